// The program's sleeps, and its readings of the clock.
#include <sys/syscall.h>

#include "common/base/kernel_clocks.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/sleeper.h"

namespace cotime::run {
namespace {

bool is_unreadable_time(const timespec* time) {
  constexpr clockid_t kOwnCpuTime = -2;  // No thread can sleep on it.
  return is_unreadable(
      time, [&] { return COTIME_NEXT(syscall)(SYS_clock_nanosleep, kOwnCpuTime, 0, time, nullptr); });
}

int sleep_for(clockid_t clock, const timespec* span, timespec* left) {
  const clockid_t measure = clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock;  // As the kernel has it.
  const auto length = is_moved(measure) && !is_unreadable_time(span) ? plain_time(span) : std::nullopt;
  if (const auto ended =
          length && measure == CLOCK_MONOTONIC ? sleep_if_for_deadline(*length) : std::nullopt) {
    if (ended->failure != EINTR || left == nullptr) return ended->failure;
    if (is_unreadable_time(left)) return EFAULT;
    *left = to_timespec(Nanos{ended->left});
    return EINTR;
  }
  const std::int64_t end = length ? program_now(measure) + *length : 0;
  int failure = COTIME_NEXT(clock_nanosleep)(clock, 0, span, left);
  while (length && failure == 0) {
    const std::int64_t lacking = end - program_now(measure);
    if (lacking <= 0) break;
    const timespec rest = to_timespec(Nanos{lacking});
    failure = COTIME_NEXT(clock_nanosleep)(clock, 0, &rest, left);
  }
  return failure;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!is_moved(clock)) return COTIME_NEXT(clock_gettime)(clock, time);
  *time = to_timespec(Nanos{read_for_program(clock)});
  return 0;
}

COTIME_REPLACES int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if ((flags & TIMER_ABSTIME) == 0) return sleep_for(clock, time, left);
  if (!is_moved(clock) || is_unreadable_time(time))
    return COTIME_NEXT(clock_nanosleep)(clock, flags, time, left);
  const auto deadline = clock == CLOCK_MONOTONIC ? plain_time(time) : std::nullopt;
  return deadline ? sleep_to_deadline(*deadline) : sleep_until(clock, time);
}

COTIME_REPLACES int nanosleep(const timespec* span, timespec* left) {
  return with_errno(sleep_for(CLOCK_REALTIME, span, left));
}

COTIME_REPLACES int usleep(useconds_t microseconds) {
  const timespec span = to_timespec(std::chrono::microseconds{microseconds});
  return with_errno(sleep_for(CLOCK_REALTIME, &span, nullptr));
}

COTIME_REPLACES unsigned sleep(unsigned seconds) {
  timespec span{.tv_sec = seconds};
  return with_errno(sleep_for(CLOCK_REALTIME, &span, &span)) == 0 ? 0 : span.tv_sec;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
