// What a hypervisor must be told, so that a VM gets the ring and its private region.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace cotime::cli {

struct VmFiles {
  std::filesystem::path ring;
  std::filesystem::path region;
};

// libvirt opens shared memory only directly in /dev/shm. So /dev/shm/FOLDER/FILE gets the second name
// /dev/shm/FOLDER-FILE, which this returns. A file anywhere else has none.
[[nodiscard]] std::optional<std::filesystem::path> libvirt_alias(const std::filesystem::path& file);

// For <devices>. Requires aliases.
[[nodiscard]] std::string libvirt_devices(const VmFiles& files);

[[nodiscard]] std::vector<std::string> qemu_arguments(const VmFiles& files);

// Options and their values in pairs, a pair a line, quoted for a shell.
[[nodiscard]] std::string as_shell_lines(const std::vector<std::string>& arguments);

}  // namespace cotime::cli
