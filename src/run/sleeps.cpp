// The program's sleeps. A thread becomes a loop once the step between its absolute deadlines has repeated.
#include <pthread.h>
#include <unistd.h>

#include <utility>

#include "base/kernel_clocks.h"
#include "run/loop.h"
#include "run/program_clock.h"
#include "run/session.h"

namespace cotime::run {
namespace {

// A loop that overruns skips ticks, which looks like a longer period for a while.
constexpr int kStepsToSlowDown = 8;

class Sleeper {
 public:
  // The loop of which this deadline is a tick, if any.
  Loop* loop_for(std::int64_t deadline) {
    if (deadline != last_) {  // Else it is the same sleep again, after a signal.
      const std::int64_t step = deadline - std::exchange(last_, deadline);
      equal_steps_ = step == std::exchange(step_, step) ? equal_steps_ + 1 : 1;
    }
    const bool continues = loop_.continues_at(deadline);
    if (equal_steps_ >= (continues ? kStepsToSlowDown : 2) && Loop::admits(step_)) {
      loop_.set_period(step_);
      return &loop_;
    }
    if (!continues) loop_.count_off_schedule();
    return continues ? &loop_ : nullptr;
  }

 private:
  std::int64_t last_ = 0;
  std::int64_t step_ = 0;
  std::int64_t equal_steps_ = 0;
  Loop loop_;
};

constinit thread_local Sleeper sleeper;

int sleep_for(clockid_t clock, const timespec* span, timespec* left) {
  const clockid_t measure = clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock;  // As the kernel has it.
  const auto length = is_moved(measure) ? plain_time(span) : std::nullopt;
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

int with_errno(int failure) {
  if (failure != 0) errno = failure;
  return failure != 0 ? -1 : 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if ((flags & TIMER_ABSTIME) == 0) return sleep_for(clock, time, left);
  const auto deadline = clock == CLOCK_MONOTONIC ? plain_time(time) : std::nullopt;
  Loop* const loop = deadline ? sleeper.loop_for(*deadline) : nullptr;
  if (loop == nullptr) return sleep_until(clock, time);
  ::pthread_testcancel();  // A short wait only spins.
  const int usual_errno = errno;
  const bool ended = loop->wait(*deadline);
  errno = usual_errno;
  return ended ? 0 : EINTR;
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
