#include "hypervisor/definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/string_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <utility>

#include "common/base/errors.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using regions::Carrier;

fs::path file_of(pugi::xml_node shmem) {
  return shmem.empty() ? fs::path{} : fs::path{"/dev/shm"} / shmem.attribute("name").value();
}

pugi::xpath_node_set argument_elements(const Definition& definition) {
  const std::string path =
      in_namespace(kQemuNamespace, "commandline") + "/" + in_namespace(kQemuNamespace, "arg");
  auto elements = definition.root().select_nodes(path.c_str());
  elements.sort();
  return elements;
}

}  // namespace

Definition::Definition(const std::string& xml) : XmlText(xml) {
  if (std::string_view{root().name()} != "domain" || root().select_nodes("/*").size() != 1)
    throw BadInput("the XML must define one VM, as <domain>");
}

std::string Definition::uuid() const {
  const std::string text = boost::trim_copy(std::string{root().child_value("uuid")});
  try {
    return to_string(boost::uuids::string_generator{}(text));
  } catch (const std::runtime_error&) {
    throw BadInput(fmt::format("{:?} is not a UUID", text));
  }
}

std::string Definition::uuid_or_stand_in() const {
  if (!root().child("uuid").empty()) return uuid();
  return to_string(boost::uuids::name_generator_sha1{boost::uuids::ns::url()}(name()));
}

bool Definition::is_kvm() const { return std::string_view{root().attribute("type").value()} == "kvm"; }

std::string Definition::qemu_user() const {
  const std::string label = root().find_child_by_attribute("seclabel", "model", "dac").child_value("label");
  return label.substr(0, label.find(':'));
}

fs::path Definition::regions() const {
  return metadata().attribute("regions").as_string(std::string{regions::kDefaultRegionFolder}.c_str());
}

bool Definition::may_change_epoch() const { return metadata().attribute("may_change_epoch").as_bool(); }

pugi::xml_node Definition::metadata() const {
  return find("metadata/" + in_namespace(kMetadataNamespace, "vm"));
}

std::vector<std::string> Definition::arguments() const {
  std::vector<std::string> values;
  for (const auto& element : argument_elements(*this))
    values.emplace_back(element.node().attribute("value").value());
  return values;
}

void Definition::remove_arguments(std::size_t first, std::size_t count) {
  for (; count > 0; --count) remove(argument_elements(*this)[first].node());
}

std::optional<Devices> Definition::devices() const {
  const auto index = find_argument("id");
  const std::string backend = index ? arguments().at(*index) : "";
  const std::string key = "mem-path=";
  if (const std::size_t at = backend.find(key + regions().string() + "-guest-"); at != std::string::npos) {
    const fs::path region = backend.substr(at + key.size(), backend.find(',', at) - at - key.size());
    const auto device = find_argument("memdev");
    const bool is_nvdimm = device && arguments().at(*device).starts_with("nvdimm,");
    if (region.parent_path() == "/dev/shm")
      return Devices{.carrier = is_nvdimm ? Carrier::kNvdimm : Carrier::kPmem, .region = region};
  }
  const auto region = find_shmem("guest-", false);
  if (region.empty()) return std::nullopt;
  return Devices{
      .carrier = Carrier::kIvshmem, .region = file_of(region), .ring = file_of(find_shmem("ring", true))};
}

void Definition::remove_devices() {
  remove(find_shmem("guest-", false));
  remove(find_shmem("ring", true));
  for (const char* key : {"id", "memdev"}) {
    if (const auto index = find_argument(key)) remove_arguments(*index - 1, 2);
  }
  if (const auto index = find_argument("id", kWatcherId)) {
    const bool follows_machine = *index >= 3 && arguments()[*index - 2] == kTakesNvdimms;
    remove_arguments(*index - (follows_machine ? 3 : 1), follows_machine ? 4 : 2);
  }
}

pugi::xml_node Definition::find_shmem(std::string_view file, bool whole_name) const {
  const std::string alias = fmt::format("{}-{}", regions().string(), file);
  return root().child("devices").find_child([&](pugi::xml_node device) {
    const std::string its = file_of(device);
    return std::string_view{device.name()} == "shmem" && (whole_name ? its == alias : its.starts_with(alias));
  });
}

// The value, after an option, in which that key has that id.
std::optional<std::size_t> Definition::find_argument(std::string_view key, std::string_view id) const {
  const std::string wanted = fmt::format(",{}={},", key, id);
  const auto values = arguments();
  for (std::size_t index = 1; index < values.size(); ++index) {
    if ((values[index] + ",").find(wanted) != std::string::npos) return index;
  }
  return std::nullopt;
}

// The role "peer" keeps a saved or migrated VM from bringing old bytes back into a live region.
std::vector<std::string> shmem_lines(const Devices& devices, const std::vector<int>& slots) {
  std::vector<std::string> lines;
  auto slot = slots.begin();
  for (const auto& [alias, bytes] : {std::pair{devices.ring, transport::kRingDeviceSize},
                                     std::pair{devices.region, transport::kPrivateDeviceSize}}) {
    lines.insert(lines.end(), {fmt::format("<shmem name='{}' role='peer'>", alias.filename().string()),
                               "  <model type='ivshmem-plain' />",
                               fmt::format("  <size unit='M'>{}</size>", bytes >> 20U)});
    if (slot != slots.end())
      lines.push_back(fmt::format(
          "  <address type='pci' domain='0x0000' bus='0x00' slot='{:#04x}' function='0x0' />", *slot++));
    lines.emplace_back("</shmem>");
  }
  return lines;
}

std::string shmem_xml(const Devices& devices) {
  return fmt::format("{}\n", fmt::join(shmem_lines(devices), "\n"));
}

}  // namespace cotime::vm
