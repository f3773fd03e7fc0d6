#include "common/rescue/alarm.h"

#include <sys/timerfd.h>
#include <sys/utsname.h>

#include <string_view>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"

namespace cotime::rescue {

// Older real-time kernels say "PREEMPT RT". A kernel that will not say is taken for one.
Timers kernels_timers() {
  utsname kernel{};
  if (::uname(&kernel) != 0) return Timers::kInThreads;
  const std::string_view version{static_cast<const char*>(kernel.version)};
  const auto says = [version](std::string_view words) {
    return version.find(words) != std::string_view::npos;
  };
  return says("PREEMPT_RT") || says("PREEMPT RT") ? Timers::kInThreads : Timers::kInInterrupts;
}

Alarm::Alarm(Timers timers) : timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (timer_.get() < 0) throw_errno("cannot create a timer");
  if (timers == Timers::kInThreads) pushes_.emplace();
}

void Alarm::set(std::chrono::steady_clock::time_point time) const {
  const itimerspec once{.it_value = to_timespec(time.time_since_epoch())};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &once, nullptr);
  if (pushes_) pushes_->ring();
}

Nanos Alarm::time_left() const {
  itimerspec left{};
  ::timerfd_gettime(timer_.get(), &left);
  return std::chrono::seconds{left.it_value.tv_sec} + Nanos{left.it_value.tv_nsec};
}

}  // namespace cotime::rescue
