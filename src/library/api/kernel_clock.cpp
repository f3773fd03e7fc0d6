#include "library/api/kernel_clock.h"

#include <unistd.h>

#include "clock/page/tracker.h"

namespace cotime::clock {

KernelClock::KernelClock(clockid_t id) : id_(id) {
  int failure = 0;
  if (id == CLOCK_REALTIME || id == CLOCK_TAI) {
    failure = alarm_.emplace(CLOCK_REALTIME).set(Nanos::max(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET);
  } else if (id != CLOCK_MONOTONIC && id != CLOCK_MONOTONIC_RAW && id != CLOCK_BOOTTIME) {
    failure = -EINVAL;
  }
  if (failure < 0 && failure != -ECANCELED) throw std::system_error(-failure, std::generic_category());
}

// The coarse clocks stand still between the kernel's ticks, so their difference needs no bracket.
Nanos KernelClock::setting() const {
  if (!alarm_) return {};
  for (;;) {
    const Nanos utc = read_clock(CLOCK_REALTIME_COARSE);
    Nanos sum = utc - read_clock(CLOCK_MONOTONIC_COARSE);
    if (id_ == CLOCK_TAI) sum += std::chrono::round<std::chrono::seconds>(now() - utc_now());
    if (read_clock(CLOCK_REALTIME_COARSE) == utc) return sum;
  }
}

Nanos KernelClock::at_boot() const {
  const Nanos time = now();
  return time - read_clock(CLOCK_BOOTTIME);
}

bool KernelClock::was_set() {
  const Unobtrusive unobtrusive;
  std::uint64_t rings = 0;
  return alarm_ && (::read(alarm_->descriptor(), &rings, sizeof rings) >= 0 || errno != EAGAIN);
}

}  // namespace cotime::clock
