// A VM's definition in libvirt's XML, and cotime's part of it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "hypervisor/devices.h"
#include "hypervisor/xml_text.h"

namespace cotime::vm {

class Definition : public XmlText {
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

  [[nodiscard]] pugi::xml_node metadata() const;        // cotime's own element, if `attach` has made one.
  [[nodiscard]] std::filesystem::path regions() const;  // The daemon's folder.
  [[nodiscard]] bool may_change_epoch() const;

  // What it adds to QEMU's command line.
  [[nodiscard]] std::vector<std::string> arguments() const;
  void remove_arguments(std::size_t first, std::size_t count);

  // Empty unless the VM has a device for a private region.
  [[nodiscard]] std::optional<Devices> devices() const;
  void remove_devices();

 private:
  [[nodiscard]] pugi::xml_node find_shmem(std::string_view file, bool whole_name) const;
  [[nodiscard]] std::optional<std::size_t> find_argument(std::string_view key,
                                                         std::string_view id = kRegionBackend) const;
};

constexpr const char* kMetadataNamespace = "urn:cotime:vm:1";
constexpr const char* kQemuNamespace = "http://libvirt.org/schemas/domain/qemu/1.0";

// The ivshmem carrier's two elements for <devices>. They take the first `slots` of the root bus, if any.
[[nodiscard]] std::vector<std::string> shmem_lines(const Devices& devices,
                                                   const std::vector<int>& slots = {});
[[nodiscard]] std::string shmem_xml(const Devices& devices);

}  // namespace cotime::vm
