// Files and devices mapped as shared memory.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/platform/descriptor.h"

namespace cotime::platform {

enum class Access : bool { kRead, kWrite };

class Mapping {
 public:
  // Maps `size` bytes from `offset`, or the whole file if `size` is 0. Throws BadInput if a regular file is
  // shorter than that, and std::system_error otherwise: ENOSPC if there is no room for its unwritten pages.
  Mapping(const std::filesystem::path& path, Access access, std::size_t size = 0, std::size_t offset = 0);
  // The same for a file that is open already, and that had that path. The other follows no link to write.
  Mapping(const Descriptor& file, const std::filesystem::path& path, Access access, std::size_t size,
          std::size_t offset = 0);

  template <class T>
  [[nodiscard]] T& as(std::size_t offset = 0) const {
    return *reinterpret_cast<T*>(memory_.get() + offset);
  }
  [[nodiscard]] std::size_t size() const { return memory_.get_deleter().size; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] ino_t inode() const { return file_.st_ino; }

  // True if the path now names another file, one that has been cut short, or none.
  [[nodiscard]] bool replaced() const;

  // Maps the same file at the same address, in place of the pages that survive_lost_pages() put there.
  void restore() const;
  void restore(const Descriptor& file) const;

 private:
  struct Unmap {
    std::size_t size;
    void operator()(std::byte* address) const;
  };

  std::filesystem::path path_;
  std::size_t offset_;
  Access access_;
  struct stat file_{};
  std::unique_ptr<std::byte, Unmap> memory_;
};

// Root in a container may be unable to give a file away, and its files are then as good as any there.
void give_if_root(const Descriptor& file, uid_t owner);

// Told the inode of a new file that does not yet have its name.
using BeforeLinking = std::function<void(ino_t)>;

// The part of a file that will be used. The rest stays a hole.
struct Extent {
  std::size_t offset = 0;
  std::size_t size = 0;  // 0 for all of the file.
};

// Creates the file, unless it exists, with `head` at the start of `used` and zeros elsewhere. Room for `used`
// is reserved, and nobody ever sees the file half made. Root gives it to `owner`. Returns true if this call
// created it.
bool create_whole(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const BeforeLinking& before_linking = {}, Extent used = {},
                  std::optional<uid_t> owner = {});

}  // namespace cotime::platform
