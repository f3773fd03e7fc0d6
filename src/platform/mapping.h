// Files and devices mapped as shared memory.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string_view>
#include <utility>

#include "platform/descriptor.h"

namespace cotime::platform {

enum class Access : bool { kRead, kWrite };

class Mapping {
 public:
  // Maps `size` bytes from `offset`, or the whole file if `size` is 0. Throws BadInput if a regular file is
  // shorter than that, and std::system_error otherwise: ENOSPC if there is no room for its unwritten pages.
  Mapping(const std::filesystem::path& path, Access access, std::size_t size = 0, std::size_t offset = 0);
  Mapping(Mapping&& other) noexcept;
  Mapping& operator=(Mapping&& other) noexcept;
  ~Mapping();

  template <class T>
  [[nodiscard]] T& as(std::size_t offset = 0) const {
    return *reinterpret_cast<T*>(static_cast<std::byte*>(address_) + offset);
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] ino_t inode() const { return inode_; }

  // True if the path now names another file, one that has been cut short, or none.
  [[nodiscard]] bool replaced() const;

  // Maps the same file at the same address, in place of the pages that survive_lost_pages() put there.
  void restore() const;

 private:
  std::filesystem::path path_;
  void* address_ = nullptr;
  std::size_t size_ = 0;
  std::size_t offset_ = 0;
  int protection_ = 0;
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

// Told the inode of a new file that does not yet have its name.
using BeforeLinking = std::function<void(ino_t)>;

// The part of a file that will be used. The rest stays a hole.
struct Extent {
  std::size_t offset = 0;
  std::size_t size = 0;  // 0 for all of the file.
};

// Creates the file, unless it exists, with `head` at the start of `used` and zeros elsewhere. Room for `used`
// is reserved, and nobody ever sees the file half made. Returns true if this call created it.
bool create_whole(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const BeforeLinking& before_linking = {}, Extent used = {});

}  // namespace cotime::platform
