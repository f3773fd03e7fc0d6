#include "clock/publish/read_only.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/blocked_signals.h"
#include "common/platform/socket_address.h"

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

// The same before Linux 5.12, for a child in a mount namespace of its own. That mount ends with the child.
bool reopen_on_bind_mount(const char* file, const Descriptor& result) {
  const auto mount = [](const char* from, const char* to, unsigned long flags) {
    return ::syscall(SYS_mount, from, to, nullptr, flags, nullptr) == 0;
  };
  if (!mount(nullptr, "/", MS_REC | MS_SLAVE) || !mount(file, file, MS_BIND)) return false;
  const long opened = ::syscall(SYS_openat, AT_FDCWD, file, kReading);
  // A remount may not drop a limit that the mount has inherited, so it names them all.
  const bool done =
      opened >= 0 &&
      mount(nullptr, file, MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NODEV | MS_NOSUID | MS_NOEXEC) &&
      ::syscall(SYS_dup3, opened, result.get(), O_CLOEXEC) >= 0;
  ::syscall(SYS_close, opened);
  return done;
}

// A process with threads cannot enter a user namespace, so a child that shares its descriptors does.
bool reopen_in_child(long namespaces, const char* file, const Descriptor& result) {
  const BlockedSignals none_for_the_child;
  const long child = ::syscall(SYS_clone, CLONE_FILES | namespaces, 0L, 0L, 0L, 0L);
  if (child == 0)
    ::syscall(SYS_exit, reopen_on_own_mount(file, result) || reopen_on_bind_mount(file, result) ? 0 : 1);
  int status = -1;
  while (child > 0 && ::waitpid(static_cast<pid_t>(child), &status, __WALL) < 0 && errno == EINTR) {
  }
  return status == 0;
}

}  // namespace

Descriptor open_for_lending(const std::filesystem::path& file) {
  Descriptor result = Descriptor::open(file, kReading);
  if (!reopen_on_own_mount(file.c_str(), result) &&
      !reopen_in_child(CLONE_NEWUSER | CLONE_NEWNS, file.c_str(), result))
    reopen_in_child(CLONE_NEWNS, file.c_str(), result);
  return result;
}

}  // namespace cotime::clock
