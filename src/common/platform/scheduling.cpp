#include "common/platform/scheduling.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <string>
#include <thread>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/base/shortfalls.h"
#include "common/platform/capabilities.h"
#include "common/platform/placement.h"

namespace cotime::platform {

std::vector<int> inherited_cores() {
  std::vector<int> cores = cores_of(0);
  if (cores.empty()) throw_errno("cannot read the CPU affinity");
  return cores;
}

void prepare_timing_thread(int cpu) {
  ::prctl(PR_SET_NAME, "cotime-timing");
  if (::prctl(PR_SET_TIMERSLACK, 1UL) != 0) note_shortfall(Shortfall::kScheduling, errno);
  if (cpu < 0) return;
  if (const int error = keep_on(::pthread_self(), {&cpu, 1})) note_shortfall(Shortfall::kPin, error);
}

void require_cpu(int cpu) {
  if (cpu >= ::sysconf(_SC_NPROCESSORS_CONF))
    throw BadInput("CPU " + std::to_string(cpu) + " does not exist");
}

// CAP_SYS_NICE grants any priority, and RLIMIT_RTPRIO those up to itself. A cgroup may still refuse them.
int take_priority_up_to(int wanted) {
  rlimit limit{};
  ::getrlimit(RLIMIT_RTPRIO, &limit);
  const auto within_limit = static_cast<int>(std::min(limit.rlim_cur, static_cast<rlim_t>(wanted)));
  if (wanted == 0 || take_priority(wanted)) return wanted;
  const int allowed = has_capability(CAP_SYS_NICE) ? wanted : within_limit;
  if (allowed < wanted) note_shortfall(Shortfall::kPriorityLimit, EPERM);
  if (allowed == 0 || take_priority(allowed)) return allowed;
  note_shortfall(Shortfall::kPriorityCgroup, errno);
  return 0;
}

int granted_priority(int wanted) {
  int granted = 0;
  if (wanted > 0) std::jthread([&] { granted = take_priority_up_to(wanted); }).join();
  return granted;
}

bool take_priority(int priority) {
  const sched_param wanted{priority};
  return ::sched_setscheduler(0, priority > 0 ? SCHED_FIFO : SCHED_OTHER, &wanted) == 0;
}

void take_back_priority(pthread_t thread) {
  const sched_param none{};
  ::pthread_setschedparam(thread, SCHED_OTHER, &none);
}

int own_priority() {
  sched_param own{};
  ::sched_getparam(0, &own);
  return own.sched_priority;
}

long preemptions() {
  rusage use{};
  ::getrusage(RUSAGE_THREAD, &use);
  return use.ru_nivcsw;
}

void give_way() {
  if (own_priority() > 0) ::sched_yield();
}

void sleep_for(Nanos time) {
  if (time <= Nanos::zero()) return;
  const timespec span = to_timespec(time);
  ::nanosleep(&span, nullptr);
}

}  // namespace cotime::platform
