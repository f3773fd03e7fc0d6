// Which file a name or a descriptor leads to.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>

#include "platform/descriptor.h"

namespace cotime::platform {

// Both give zeros if there is no such file.
[[nodiscard]] inline struct stat facts_of(const std::filesystem::path& path) {
  struct stat facts{};
  ::stat(path.c_str(), &facts);
  return facts;
}

[[nodiscard]] inline struct stat facts_of(const Descriptor& file) {
  struct stat facts{};
  ::fstat(file.get(), &facts);
  return facts;
}

// A file's inode, or a device's number, since each sandbox has its own node for a device.
[[nodiscard]] inline std::uint64_t file_number(const struct stat& facts) {
  return S_ISCHR(facts.st_mode) ? facts.st_rdev | std::uint64_t{1} << 63 : facts.st_ino;
}

// A file that is open or mapped keeps its inode and its file system, so no other can have both numbers.
[[nodiscard]] inline bool is_same_file(const struct stat& one, const struct stat& other) {
  return file_number(one) == file_number(other) && (S_ISCHR(one.st_mode) || one.st_dev == other.st_dev);
}

}  // namespace cotime::platform
