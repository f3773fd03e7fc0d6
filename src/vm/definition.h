// A VM's definition in libvirt's XML, and what cotime reads from it.
#pragma once

#include <filesystem>
#include <optional>
#include <pugixml.hpp>
#include <string>

#include "transport/regions.h"

namespace cotime::vm {

[[nodiscard]] std::string_view name(transport::Carrier carrier);
[[nodiscard]] transport::Carrier carrier_named(std::string_view text);  // Throws BadInput.

// The files that a VM's QEMU opens.
struct Devices {
  transport::Carrier carrier = transport::Carrier::kPmem;
  std::filesystem::path region;
  std::filesystem::path ring;  // Empty if it has none.
};

class Definition {
 public:
  // Takes XML as libvirt prints it. Throws BadInput unless that is a domain.
  explicit Definition(const std::string& xml);

  [[nodiscard]] std::string name() const { return root().child_value("name"); }
  [[nodiscard]] std::string uuid() const;  // Throws BadInput unless it is one, since it names files.
  [[nodiscard]] bool is_kvm() const;

  // Empty unless the VM has a device for a private region.
  [[nodiscard]] std::optional<Devices> devices() const;
  [[nodiscard]] std::filesystem::path regions() const;  // The daemon's folder.
  [[nodiscard]] bool may_change_epoch() const;

  // Whom QEMU runs as: a name, or "+" and a number. It is known once the VM is starting, and else empty.
  [[nodiscard]] std::string qemu_user() const;

  [[nodiscard]] pugi::xml_node root() const { return document_.document_element(); }
  [[nodiscard]] pugi::xml_node metadata() const;  // cotime's own element, if `attach` has made one.
  [[nodiscard]] pugi::xml_node region_element() const;
  [[nodiscard]] pugi::xml_node ring_element() const;
  [[nodiscard]] std::string xml() const;

 private:
  pugi::xml_document document_;
};

constexpr const char* kMetadataElement = "cotime:vm";
constexpr const char* kMetadataNamespace = "urn:cotime:vm:1";

// libvirt opens shared memory only directly in /dev/shm. So /dev/shm/FOLDER/FILE gets the second name
// /dev/shm/FOLDER-FILE, which this returns. A file anywhere else has none.
[[nodiscard]] std::optional<std::filesystem::path> libvirt_alias(const std::filesystem::path& file);

// Appends the elements to <devices>. Requires aliases.
void append_devices(pugi::xml_node parent, const Devices& devices);

// The same elements, as text.
[[nodiscard]] std::string devices_xml(const Devices& devices);

}  // namespace cotime::vm
