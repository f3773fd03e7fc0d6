#include "daemon/serve/startup_boost.h"

#include <sched.h>

#include <utility>

#include "common/base/kernel_clocks.h"
#include "common/platform/scheduling.h"

namespace cotime::host {
namespace {

constexpr std::chrono::milliseconds kStarvedAfter{100};

// A start with a thousand guests takes far less.
constexpr std::chrono::seconds kMostCpuTime{1};

}  // namespace

StartupBoost::StartupBoost(int wanted) {
  if (wanted == 0 || ::sched_getscheduler(0) != SCHED_OTHER) return;
  granted_ = platform::take_priority_up_to(wanted);
  if (granted_ > 0) {
    guard_ = std::jthread([this, starting = ::pthread_self()] { guard(starting); });
    platform::take_priority(1);
  }
}

void StartupBoost::guard(pthread_t starting) {
  clockid_t cpu_time{};
  ::pthread_getcpuclockid(starting, &cpu_time);
  for (Nanos used = read_clock(cpu_time); used < kMostCpuTime && !ended_.try_acquire_for(kStarvedAfter);) {
    if (const Nanos before = std::exchange(used, read_clock(cpu_time)); used == before) break;
  }
  platform::take_back_priority(starting);
}

void StartupBoost::end() {
  if (!guard_.joinable()) return;
  ended_.release();
  guard_.join();
  platform::take_priority(0);  // A stall may have let the guard act before the priority was taken.
}

}  // namespace cotime::host
