#include "platform/placement.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace cotime::platform {

int keep_on(pthread_t thread, std::span<const int> cores) {
  cpu_set_t wanted{};
  for (const int core : cores) CPU_SET(core, &wanted);
  cpu_set_t present{};
  if (::pthread_getaffinity_np(thread, sizeof present, &present) == 0 && CPU_EQUAL(&present, &wanted))
    return 0;
  return ::pthread_setaffinity_np(thread, sizeof wanted, &wanted);
}

void ask_for_short_slice() {
  if (::sched_getscheduler(0) != SCHED_OTHER) return;
  // The kernel's struct sched_attr, which glibc declares only from 2.41.
  const struct {
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = 0;
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 100'000;  // The least that it takes.
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes{.nice = ::getpriority(PRIO_PROCESS, 0)};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace cotime::platform
