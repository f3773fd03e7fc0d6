// Preloaded, it refuses every real-time priority, as the kernel does in a cgroup with no real-time budget.
#include <sched.h>

#include <cerrno>

extern "C" int sched_setscheduler(pid_t /*thread*/, int policy, const sched_param* /*priority*/) noexcept {
  errno = EPERM;
  return policy == SCHED_OTHER ? 0 : -1;
}
