#include "vm/definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/string_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <sstream>
#include <utility>

#include "base/errors.h"
#include "transport/device.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using transport::Carrier;

// libvirt has an element for virtio-pmem, but version 9.0 cannot start a VM that has one. So that device goes
// on QEMU's command line, which every version takes.
constexpr const char* kCommandLine = "qemu:commandline";
constexpr const char* kQemuNamespace = "http://libvirt.org/schemas/domain/qemu/1.0";

fs::path file_of(pugi::xml_node shmem) {
  return shmem.empty() ? fs::path{} : fs::path{"/dev/shm"} / shmem.attribute("name").value();
}

// The role "peer" keeps a saved or migrated VM from bringing old bytes back into a live region.
void append_shmem(pugi::xml_node parent, const Devices& devices) {
  for (const auto& [alias, bytes] : {std::pair{devices.ring, transport::kRingDeviceSize},
                                     std::pair{devices.region, transport::kPrivateDeviceSize}}) {
    auto shmem = parent.append_child("shmem");
    shmem.append_attribute("name") = alias.filename().c_str();
    shmem.append_attribute("role") = "peer";
    shmem.append_child("model").append_attribute("type") = "ivshmem-plain";
    auto size = shmem.append_child("size");
    size.append_attribute("unit") = "M";
    size.text() = bytes >> 20U;
  }
}

std::string text_of(const pugi::xml_document& document, unsigned format) {
  std::ostringstream text;
  document.save(text, "  ", format | pugi::format_no_declaration | pugi::format_attribute_single_quote);
  return text.str();
}

constexpr unsigned kKeepAll = pugi::parse_default | pugi::parse_comments | pugi::parse_pi |
                              pugi::parse_declaration | pugi::parse_doctype;

}  // namespace

Definition::Definition(const std::string& xml) {
  // White space is kept, since it may be part of a description or of another program's metadata.
  const auto result = document_.load_buffer(xml.data(), xml.size(), kKeepAll | pugi::parse_ws_pcdata);
  const bool utf8 = result.encoding == pugi::encoding_utf8;
  if (!result) {
    const auto line = std::ranges::count(xml.substr(0, static_cast<std::size_t>(result.offset)), '\n') + 1;
    throw BadInput(fmt::format("the VM's definition is not XML: {}{}", result.description(),
                               utf8 ? fmt::format(", in line {}", line) : ""));
  }
  if (std::string_view{root().name()} != "domain" || document_.select_nodes("*").size() != 1)
    throw BadInput("the XML must define one VM, as <domain>");
  for (auto node = document_.first_child(); node != root();) {
    if (node.type() == pugi::node_doctype)
      throw BadInput("the XML has a DOCTYPE, which cotime does not expand");
    const auto seen = std::exchange(node, node.next_sibling());
    if (seen.type() == pugi::node_declaration && !utf8) document_.remove_child(seen);  // It is UTF-8 now.
  }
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
  return metadata().attribute("regions").as_string(std::string{transport::kDefaultRegionFolder}.c_str());
}

bool Definition::may_change_epoch() const { return metadata().attribute("may_change_epoch").as_bool(); }

std::optional<Devices> Definition::devices() const {
  const std::string backend = find_argument("id").attribute("value").value();
  const std::string key = "mem-path=";
  if (const std::size_t at = backend.find(key + regions().string() + "-guest-"); at != std::string::npos) {
    const fs::path region = backend.substr(at + key.size(), backend.find(',', at) - at - key.size());
    if (region.parent_path() == "/dev/shm") return Devices{.carrier = Carrier::kPmem, .region = region};
  }
  const auto region = find_shmem("guest-");
  if (region.empty()) return std::nullopt;
  return Devices{
      .carrier = Carrier::kIvshmem, .region = file_of(region), .ring = file_of(find_shmem("ring"))};
}

void Definition::add_devices(const Devices& devices) {
  if (devices.carrier == Carrier::kIvshmem) return append_shmem(container("devices"), devices);
  auto arguments = qemu_arguments(devices);
  arguments.back() += fmt::format(",addr={:#x}", free_slot());
  if (root().attribute("xmlns:qemu").empty()) root().append_attribute("xmlns:qemu") = kQemuNamespace;
  for (const std::string& argument : arguments) {
    container(kCommandLine).append_child("qemu:arg").append_attribute("value") = argument.c_str();
  }
}

void Definition::remove_devices() {
  for (const char* file : {"guest-", "ring"}) root().child("devices").remove_child(find_shmem(file));
  for (const char* key : {"id", "memdev"}) {
    const auto value = find_argument(key);
    root().child(kCommandLine).remove_child(value.previous_sibling("qemu:arg"));
    root().child(kCommandLine).remove_child(value);
  }
  if (!root().child(kCommandLine).select_node("*")) root().remove_child(kCommandLine);
}

pugi::xml_node Definition::metadata() const { return root().child("metadata").child(kMetadataElement); }

// NOLINTNEXTLINE(readability-make-member-function-const): it changes the document, through a handle.
pugi::xml_node Definition::container(const char* name) {
  return root().child(name).empty() ? root().append_child(name) : root().child(name);
}

std::string Definition::xml() const { return text_of(document_, pugi::format_raw); }

std::string Definition::indented_xml() const {
  pugi::xml_document without_indents;
  without_indents.load_string(xml().c_str(), kKeepAll | pugi::parse_ws_pcdata_single);
  // What `detach` has emptied still holds its indents.
  for (const auto& text :
       without_indents.select_nodes("/*/*[self::cpu or self::clock or self::devices]/text()"))
    text.parent().remove_child(text.node());
  return text_of(without_indents, pugi::format_indent);
}

pugi::xml_node Definition::find_shmem(std::string_view file_start) const {
  const std::string start = fmt::format("{}-{}", regions().string(), file_start);
  return root().child("devices").find_child([&start](pugi::xml_node device) {
    return std::string_view{device.name()} == "shmem" && file_of(device).string().starts_with(start);
  });
}

// The argument in which that key names the region's memory.
pugi::xml_node Definition::find_argument(std::string_view key) const {
  const std::string wanted = fmt::format(",{}={},", key, kRegionBackend);
  return root().child(kCommandLine).find_child([&wanted](pugi::xml_node argument) {
    return fmt::format("{},", argument.attribute("value").value()).find(wanted) != std::string::npos;
  });
}

// libvirt does not know of the device. It fills the root bus from below, and keeps the slots above for the
// chipset.
int Definition::free_slot() const {
  constexpr int kHighest = 0x19;
  const auto addresses = root().select_nodes("devices//address[@type='pci']");
  const auto number = [](const pugi::xpath_node& address, const char* part) {
    return std::strtol(address.node().attribute(part).value(), nullptr, 0);
  };
  for (int slot = kHighest; slot > 0; --slot) {
    const auto takes = [&](const auto& address) {
      return number(address, "bus") == 0 && number(address, "slot") == slot;
    };
    if (std::ranges::none_of(addresses, takes)) return slot;
  }
  throw BadInput("this VM's root PCI bus has no free slot. Use --carrier ivshmem");
}

std::string shmem_xml(const Devices& devices) {
  pugi::xml_document document;
  append_shmem(document.root(), devices);
  return text_of(document, pugi::format_indent);
}

}  // namespace cotime::vm
