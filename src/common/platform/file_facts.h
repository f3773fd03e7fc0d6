// Which file a name or a descriptor leads to.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "common/platform/descriptor.h"

namespace cotime::platform {

// Both give zeros if there is no such file.
[[nodiscard]] inline struct stat facts_of(const std::filesystem::path& path) {
  struct stat facts{};
  ::stat(path.c_str(), &facts);
  return facts;
}

[[nodiscard]] inline struct stat facts_of(const Descriptor& file) {
  struct stat facts{};
  if (file.get() >= 0) ::fstat(file.get(), &facts);
  return facts;
}

// Whether that entry is in a folder such as /tmp, and is neither root's, this user's nor the folder owner's.
[[nodiscard]] inline bool is_a_strangers(const std::filesystem::path& entry) {
  struct stat facts{};
  if (::lstat(entry.c_str(), &facts) != 0 || facts.st_uid == 0 || facts.st_uid == ::geteuid()) return false;
  const struct stat folder = facts_of(entry.parent_path() / ".");
  return (folder.st_mode & (S_IWGRP | S_IWOTH)) != 0 && facts.st_uid != folder.st_uid;
}

// The fields of `stat` that cotime uses, from the kernel's cache, since the file system's server may hang.
// The other arguments are as for fstatat().
[[nodiscard]] inline struct stat cached_facts_of(const std::filesystem::path& path, int flags = 0,
                                                 int from = AT_FDCWD) {
  struct statx cached{};
  ::statx(from, path.c_str(), AT_STATX_DONT_SYNC | flags, STATX_BASIC_STATS, &cached);
  struct stat facts{};
  facts.st_dev = makedev(cached.stx_dev_major, cached.stx_dev_minor);
  facts.st_ino = cached.stx_ino;
  facts.st_mode = cached.stx_mode;
  facts.st_uid = cached.stx_uid;
  facts.st_nlink = cached.stx_nlink;
  facts.st_size = static_cast<off_t>(cached.stx_size);
  facts.st_mtim = {cached.stx_mtime.tv_sec, cached.stx_mtime.tv_nsec};
  facts.st_ctim = {cached.stx_ctime.tv_sec, cached.stx_ctime.tv_nsec};
  return facts;
}

// When the file was made, by the system clock. 0 if that is not known.
[[nodiscard]] inline std::chrono::nanoseconds birth_of(const std::filesystem::path& path) {
  struct statx facts{};
  ::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &facts);
  return std::chrono::seconds{facts.stx_btime.tv_sec} + std::chrono::nanoseconds{facts.stx_btime.tv_nsec};
}

// Changes whenever the file does, and no copy or move keeps it. 0 if there is no file.
[[nodiscard]] inline std::uint64_t imprint_of(const struct stat& facts) {
  return facts.st_ino +
         static_cast<std::uint64_t>(facts.st_ctim.tv_sec * 1'000'000'000 + facts.st_ctim.tv_nsec);
}

constexpr std::string_view kOwnDescriptors = "/proc/thread-self/fd/";

// The calling thread's name for an open file, whatever becomes of its others. Threads that wait for a disk
// have descriptors of their own.
[[nodiscard]] inline std::filesystem::path path_of(const Descriptor& file) {
  return std::string{kOwnDescriptors} + std::to_string(file.get());
}

// Another file system may have the same inode.
using FileId = std::pair<dev_t, ino_t>;

[[nodiscard]] inline FileId id_of(const struct stat& facts) { return {facts.st_dev, facts.st_ino}; }
[[nodiscard]] inline FileId id_of(const std::filesystem::path& path) { return id_of(facts_of(path)); }

// A file's inode, or a device's number, since each sandbox has its own node for a device.
[[nodiscard]] inline std::uint64_t file_number(const struct stat& facts) {
  return S_ISCHR(facts.st_mode) ? facts.st_rdev | std::uint64_t{1} << 63 : facts.st_ino;
}

// A file that is open or mapped keeps its inode and its file system, so no other can have both numbers.
[[nodiscard]] inline bool is_same_file(const struct stat& one, const struct stat& other) {
  return file_number(one) == file_number(other) && (S_ISCHR(one.st_mode) || one.st_dev == other.st_dev);
}

}  // namespace cotime::platform
