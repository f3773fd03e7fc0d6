#include "common/platform/detached.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>

#include "common/base/blocked_signals.h"
#include "common/platform/procfs.h"

namespace cotime::platform {
namespace {

pid_t supervised_program = 0;

int run_in_child(void* work) noexcept {
  ::prctl(PR_SET_NAME, kDetachedProcess);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  (*static_cast<std::function<void()>*>(work))();
  return 0;
}

}  // namespace

void detach_into_processes() {
  if (std::getenv("NOTIFY_SOCKET") != nullptr) supervised_program = ::getpid();
}

pid_t program_id() { return supervised_program != 0 ? supervised_program : ::getpid(); }

// The child borrows this thread's stack and local storage, as after vfork, so the thread takes no signal and
// makes only bare system calls meanwhile. A real vfork's wait would count in the load average.
void run_apart(const std::function<void()>& work) {
  if (supervised_program == 0) return work();
  const BlockedSignals left_to_the_program;
  std::function<void()> unless_orphaned = [&work, parent = ::getpid()] {
    if (::getppid() == parent) work();
  };
  constexpr std::ptrdiff_t kOwnStack = 32 << 10;
  const pid_t child = ::clone(run_in_child, static_cast<char*>(__builtin_frame_address(0)) - kOwnStack,
                              CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND, &unless_orphaned);
  if (child < 0) return work();
  // To wait for a lock that names the child passes on any priority which the rescuer lends this thread.
  pid_t lock = child;
  ::syscall(SYS_futex, &lock, FUTEX_LOCK_PI_PRIVATE, 0, nullptr);
  int status = 0;
  ::syscall(SYS_wait4, child, &status, __WALL, nullptr);
  if (status != 0) std::abort();  // It may have died with one of the program's locks.
}

std::chrono::steady_clock::time_point deadline_in(Nanos time) {
  return std::chrono::steady_clock::now() + time;
}

}  // namespace cotime::platform
