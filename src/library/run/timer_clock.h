// Which clock a timer is on. No call tells it, and an absolute time must be translated only on one that is
// moved.
#pragma once

#include <sys/syscall.h>

#include <cstdint>
#include <ctime>
#include <optional>

#include "common/base/kernel_clocks.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/session.h"

namespace cotime::run {

// The first expiry, or 0 if the setting disarms the timer, means "never", or would be refused.
[[nodiscard]] inline std::int64_t first_expiry(const itimerspec& setting) {
  return plain_time(&setting.it_interval) ? plain_time(&setting.it_value).value_or(0) : 0;
}

// By how much a timer's clock is ahead of CLOCK_MONOTONIC, if it is moved. That shows in the time left until
// a distant expiry, so the timer must be set again. `set_and_get` sets an absolute time, and reads the
// setting back.
template <class SetAndGet>
[[nodiscard]] std::optional<std::int64_t> moved_clock_ahead(SetAndGet set_and_get) {
  constexpr std::int64_t kDistant = INT64_MAX / 2;
  itimerspec setting{.it_value = to_timespec(Nanos{kDistant})};
  const std::int64_t before = kernel_now();
  const std::int64_t suspended = time_suspended();
  if (!set_and_get(setting)) return std::nullopt;
  const std::int64_t width = kernel_now() - before;
  const Nanos left = std::chrono::seconds{setting.it_value.tv_sec} + Nanos{setting.it_value.tv_nsec};
  for (const std::int64_t ahead : {std::int64_t{0}, suspended}) {
    const std::int64_t passed = kDistant - left.count() - ahead - before;
    if (passed >= 0 && passed <= 2 * width) return ahead;
  }
  return std::nullopt;
}

// By how much a span of the schedule's clock will be longer on the kernel's. A time daemon's fast slew is
// soon over.
[[nodiscard]] inline std::int64_t drift_over(std::int64_t span) {
  constexpr double kMostLasting = 500e-6;
  constexpr double kSoon = 1e9;
  const double drift = ledger()->drift;
  const double whole = std::max(static_cast<double>(span), 0.0);
  const double soon = std::min(whole, kSoon);
  return static_cast<std::int64_t>(soon * drift +
                                   (whole - soon) * std::clamp(drift, -kMostLasting, kMostLasting));
}

// What a timer's expiry is put off by. The program's clock has the kernel's rate until a loop locks, and then
// the schedule's. The timer must be early at neither.
[[nodiscard]] inline std::int64_t slack_until(std::int64_t time) {
  return std::max<std::int64_t>(drift_over(time - program_now(CLOCK_MONOTONIC)), 0);
}

// The kernel makes a setting even if it cannot store the old one. `set` takes the place for that.
template <class Set>
int set_regardless(itimerspec* old, Set set) {
  if (set(old) == 0) return 0;
  return errno == EFAULT && set(nullptr) == 0 ? with_errno(EFAULT) : -1;
}

// As timer_settime() does. `set` and `get` are the kernel's calls for that timer.
template <class Set, class Get>
int set_signal_timer(int flags, const itimerspec* setting, itimerspec* old, Set set, Get get) {
  const auto with_no_timer = [&] {
    return COTIME_NEXT(syscall)(SYS_timer_settime, -1, flags, setting, nullptr);
  };
  const bool absolute = (flags & TIMER_ABSTIME) != 0 && ledger() != nullptr;
  const std::int64_t first = absolute && !is_unreadable(setting, with_no_timer) ? first_expiry(*setting) : 0;
  if (first == 0) return set(setting, old);
  itimerspec translated = *setting;  // `old` may be the same object.
  return set_regardless(old, [&](itimerspec* former) {
    bool probed = false;
    const auto ahead = moved_clock_ahead(
        [&](itimerspec& probe) { return probed = set(&probe, former) == 0 && get(&probe) == 0; });
    if (ahead) translated.it_value = for_kernel(first + slack_until(first - *ahead));
    return probed || errno != EFAULT ? set(&translated, nullptr) : -1;
  });
}

}  // namespace cotime::run
