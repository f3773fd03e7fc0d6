// A VM's definition in libvirt's XML, and cotime's part of it.
#pragma once

#include <filesystem>
#include <optional>
#include <pugixml.hpp>
#include <string>

#include "vm/devices.h"

namespace cotime::vm {

class Definition {
 public:
  // Takes XML as libvirt prints it, or as a person wrote it. Throws BadInput unless that is one domain.
  explicit Definition(const std::string& xml);

  [[nodiscard]] std::string name() const { return root().child_value("name"); }
  [[nodiscard]] std::string uuid() const;  // Throws BadInput unless it is one, since it names files.
  // libvirt draws a UUID for a file that has none. The stand-in is made from the VM's name.
  [[nodiscard]] std::string uuid_or_stand_in() const;
  [[nodiscard]] bool is_kvm() const;

  // Whom QEMU runs as: a name, or "+" and a number. It is known once the VM is starting, and else empty.
  [[nodiscard]] std::string qemu_user() const;

  [[nodiscard]] std::filesystem::path regions() const;  // The daemon's folder.
  [[nodiscard]] bool may_change_epoch() const;

  // Empty unless the VM has a device for a private region.
  [[nodiscard]] std::optional<Devices> devices() const;
  void add_devices(const Devices& devices);  // Requires aliases.
  void remove_devices();

  [[nodiscard]] pugi::xml_node root() const { return document_.document_element(); }
  [[nodiscard]] pugi::xml_node metadata() const;  // cotime's own element, if `attach` has made one.
  pugi::xml_node container(const char* name);     // A child of the root, which is created if need be.
  [[nodiscard]] std::string xml() const;
  [[nodiscard]] std::string indented_xml() const;  // For a file that people read.

 private:
  [[nodiscard]] pugi::xml_node find_shmem(std::string_view file_start) const;
  [[nodiscard]] pugi::xml_node find_argument(std::string_view key) const;
  [[nodiscard]] int free_slot() const;

  pugi::xml_document document_;
};

constexpr const char* kMetadataElement = "cotime:vm";
constexpr const char* kMetadataNamespace = "urn:cotime:vm:1";

// The ivshmem carrier's two elements for <devices>.
[[nodiscard]] std::string shmem_xml(const Devices& devices);

}  // namespace cotime::vm
