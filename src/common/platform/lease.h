// Asks the kernel who else has a file. A mapping keeps its file open, and only a file's one opener gets a
// write lease. So the answer covers every user and every container, and no holder has to help.
#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <cerrno>
#include <csignal>
#include <optional>

#include "common/platform/descriptor.h"

namespace cotime::platform {

// Mappings that were made by this very descriptor do not count. Empty if the kernel will not say, as for
// another user's file. A non-blocking open() that meets the lease fails, so seldom ask about a file in use.
[[nodiscard]] inline std::optional<bool> has_other_openers(const Descriptor& file) {
  // On an overlay, a mapping holds the file beneath, and a lease takes no notice of that.
  if (struct statfs system{}; ::fstatfs(file.get(), &system) != 0 || system.f_type == OVERLAYFS_SUPER_MAGIC)
    return std::nullopt;
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // An opening during the lease would otherwise kill this process.
  if (::fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0)
    return errno == EAGAIN ? std::optional{true} : std::nullopt;
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

// A *visitor* is a command that has the file only for a look. It says so by a lock far beyond the file's end,
// which lasts as long as its mapping does.
constexpr off_t kVisitorsByte = off_t{1} << 40;

inline void note_visit(const Descriptor& file) {
  struct flock range{.l_type = F_RDLCK, .l_start = kVisitorsByte, .l_len = 1};
  ::fcntl(file.get(), F_OFD_SETLK, &range);
}

[[nodiscard]] inline bool has_visitor(const Descriptor& file) {
  struct flock range{.l_type = F_WRLCK, .l_start = kVisitorsByte, .l_len = 1};
  return ::fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace cotime::platform
