#include "publish/read_only.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

#include "base/blocked_signals.h"
#include "platform/socket_address.h"

namespace cotime::clock {
namespace {

using platform::Descriptor;

constexpr int kReading = O_RDONLY | O_NONBLOCK | O_CLOEXEC;

// Puts the file, on a new mount, in the place of `result`. It runs in a bare child too, so it only makes
// system calls. Once `tree` is closed, nobody can change that mount again.
bool reopen_on_own_mount(const char* file, const Descriptor& result) {
  const long tree = ::syscall(SYS_open_tree, AT_FDCWD, file, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (tree < 0) return false;
  const long opened =
      ::syscall(SYS_openat, AT_FDCWD, platform::path_of_descriptor(static_cast<int>(tree)).data(), kReading);
  mount_attr locked{.attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NODEV};
  const bool done = opened >= 0 &&
                    ::syscall(SYS_mount_setattr, tree, "", AT_EMPTY_PATH, &locked, sizeof locked) == 0 &&
                    ::syscall(SYS_dup3, opened, result.get(), O_CLOEXEC) >= 0;
  ::syscall(SYS_close, opened);
  ::syscall(SYS_close, tree);
  return done;
}

}  // namespace

Descriptor open_for_lending(const std::filesystem::path& file) {
  Descriptor result = Descriptor::open(file, kReading);
  if (reopen_on_own_mount(file.c_str(), result)) return result;
  // A process with threads cannot enter a user namespace, so a child that shares its descriptors does.
  const BlockedSignals none_for_the_child;
  const long child = ::syscall(SYS_clone, CLONE_FILES | CLONE_NEWUSER | CLONE_NEWNS, 0L, 0L, 0L, 0L);
  if (child == 0) ::syscall(SYS_exit, reopen_on_own_mount(file.c_str(), result) ? 0 : 1);
  while (child > 0 && ::waitpid(static_cast<pid_t>(child), nullptr, __WALL) < 0 && errno == EINTR) {
  }
  return result;
}

}  // namespace cotime::clock
