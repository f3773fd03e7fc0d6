#include "vm/definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <sstream>

#include "base/errors.h"
#include "transport/device.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using transport::Carrier;

constexpr std::string_view kSharedMemory = "/dev/shm";

fs::path file_of(pugi::xml_node device) {
  if (std::string_view{device.name()} == "memory") return device.child("source").child_value("path");
  return fs::path{kSharedMemory} / device.attribute("name").value();
}

// The first device whose file has an alias of the folder that `wanted` accepts.
pugi::xml_node find_device(const Definition& definition, const auto& wanted) {
  for (const auto& found :
       definition.root().select_nodes("devices/shmem | devices/memory[@model='virtio-pmem']")) {
    const fs::path file = file_of(found.node());
    const std::string prefix = definition.regions().string() + "-";
    if (file.parent_path() == kSharedMemory && file.string().starts_with(prefix) &&
        wanted(file.string().substr(prefix.size()))) {
      return found.node();
    }
  }
  return {};
}

void append_size(pugi::xml_node parent, std::size_t bytes) {
  auto size = parent.append_child("size");
  size.append_attribute("unit") = "M";
  size.text() = bytes >> 20U;
}

// The role "peer" keeps a saved or migrated VM from bringing old bytes back into a live region.
void append_shmem(pugi::xml_node parent, const fs::path& alias, std::size_t bytes) {
  auto shmem = parent.append_child("shmem");
  shmem.append_attribute("name") = alias.filename().c_str();
  shmem.append_attribute("role") = "peer";
  shmem.append_child("model").append_attribute("type") = "ivshmem-plain";
  append_size(shmem, bytes);
}

void append_pmem(pugi::xml_node parent, const fs::path& alias) {
  auto memory = parent.append_child("memory");
  memory.append_attribute("model") = "virtio-pmem";
  memory.append_attribute("access") = "shared";
  memory.append_child("source").append_child("path").text() = alias.c_str();
  append_size(memory.append_child("target"), transport::kPmemFileSize);
}

std::string text_of(const pugi::xml_document& document, unsigned format) {
  std::ostringstream text;
  document.save(text, "  ", format | pugi::format_no_declaration | pugi::format_attribute_single_quote);
  return text.str();
}

}  // namespace

std::string_view name(Carrier carrier) { return carrier == Carrier::kPmem ? "pmem" : "ivshmem"; }

Carrier carrier_named(std::string_view text) {
  for (const Carrier carrier : {Carrier::kPmem, Carrier::kIvshmem}) {
    if (text == name(carrier)) return carrier;
  }
  throw BadInput(fmt::format("the carrier {:?} is not pmem or ivshmem", text));
}

Definition::Definition(const std::string& xml) {
  // White space is kept, since it may be part of a description or of another program's metadata.
  const auto result = document_.load_string(xml.c_str(), pugi::parse_default | pugi::parse_ws_pcdata);
  if (!result) throw BadInput(fmt::format("the VM's definition is not XML: {}", result.description()));
  if (std::string_view{root().name()} != "domain") throw BadInput("the XML does not define a VM");
}

std::string Definition::uuid() const {
  const std::string uuid = root().child_value("uuid");
  if (uuid.size() != 36 || uuid.find_first_not_of("0123456789abcdef-") != std::string::npos) {
    throw BadInput(fmt::format("{:?} is not a UUID", uuid));
  }
  return uuid;
}

bool Definition::is_kvm() const { return std::string_view{root().attribute("type").value()} == "kvm"; }

pugi::xml_node Definition::metadata() const { return root().child("metadata").child(kMetadataElement); }

fs::path Definition::regions() const {
  return metadata().attribute("regions").as_string(std::string{transport::kDefaultRegionFolder}.c_str());
}

bool Definition::may_change_epoch() const { return metadata().attribute("may_change_epoch").as_bool(); }

pugi::xml_node Definition::region_element() const {
  return find_device(*this, [](const std::string& file) { return file.starts_with("guest-"); });
}

pugi::xml_node Definition::ring_element() const {
  return find_device(*this, [](const std::string& file) { return file == "ring"; });
}

std::optional<Devices> Definition::devices() const {
  const auto region = region_element();
  if (region.empty()) return std::nullopt;
  const auto ring = ring_element();
  return Devices{.carrier = std::string_view{region.name()} == "memory" ? Carrier::kPmem : Carrier::kIvshmem,
                 .region = file_of(region),
                 .ring = ring.empty() ? fs::path{} : file_of(ring)};
}

std::string Definition::qemu_user() const {
  const std::string label = root().find_child_by_attribute("seclabel", "model", "dac").child_value("label");
  return label.substr(0, label.find(':'));
}

std::string Definition::xml() const { return text_of(document_, pugi::format_raw); }

std::optional<fs::path> libvirt_alias(const fs::path& file) {
  const auto folder = file.parent_path();
  const bool plain = std::ranges::all_of(file.string(), [](char c) {
    return std::isalnum(static_cast<unsigned char>(c)) != 0 ||
           std::string_view{"._-/"}.find(c) != std::string_view::npos;
  });
  if (folder.parent_path() != kSharedMemory || !plain) return std::nullopt;
  return folder.string() + "-" + file.filename().string();
}

void append_devices(pugi::xml_node parent, const Devices& devices) {
  if (!devices.ring.empty()) append_shmem(parent, devices.ring, transport::kRingDeviceSize);
  if (devices.carrier == Carrier::kPmem) {
    append_pmem(parent, devices.region);
  } else {
    append_shmem(parent, devices.region, transport::kPrivateDeviceSize);
  }
}

std::string devices_xml(const Devices& devices) {
  pugi::xml_document document;
  append_devices(document, devices);
  return text_of(document, pugi::format_indent);
}

}  // namespace cotime::vm
