// A timerfd that never blocks.
#pragma once

#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "common/base/kernel_clocks.h"
#include "common/platform/descriptor.h"

namespace cotime::clock {

// Nothing rings when the clock recovers, so a descriptor rings this often until then.
constexpr Nanos kRecoveryPollPeriod = std::chrono::milliseconds{100};

class Timer {
 public:
  // Throws std::system_error.
  explicit Timer(clockid_t clock = CLOCK_BOOTTIME)
      : file_(::timerfd_create(clock, TFD_CLOEXEC | TFD_NONBLOCK)) {
    if (file_.get() < 0) throw std::system_error(errno, std::generic_category());
  }

  [[nodiscard]] int descriptor() const { return file_.get(); }

  // It is not readable until then. Returns 0 or a negative errno.
  [[nodiscard]] int set(Nanos when, int flags = 0) const {
    const itimerspec once{.it_value = to_timespec(std::max(when, Nanos{1}))};  // Zero would disarm it.
    return ::timerfd_settime(file_.get(), flags, &once, nullptr) == 0 ? 0 : -errno;
  }

  [[nodiscard]] bool has_rung() const {
    itimerspec left{};
    return ::timerfd_gettime(file_.get(), &left) == 0 && left.it_value.tv_sec == 0 &&
           left.it_value.tv_nsec == 0;
  }

 private:
  platform::Descriptor file_;
};

}  // namespace cotime::clock
