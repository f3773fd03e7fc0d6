// The program's calls on timers.
#include "run/replaced.h"
#include "run/timer.h"
#include "run/timer_clock.h"

namespace cotime::run {

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int timerfd_create(int clock, int flags) noexcept {
  const int file = COTIME_NEXT(timerfd_create)(clock, flags);
  if (Timer* const earlier = Timer::find(file)) earlier->forget(file);
  return file;
}

COTIME_REPLACES int timerfd_settime(int file, int flags, const itimerspec* setting,
                                    itimerspec* old) noexcept {
  if (ledger() == nullptr || setting == nullptr)
    return COTIME_NEXT(timerfd_settime)(file, flags, setting, old);
  return Timer::set(file, flags, *setting, old);
}

COTIME_REPLACES int timerfd_gettime(int file, itimerspec* setting) noexcept {
  Timer* const timer = Timer::find(file);
  return timer != nullptr ? timer->get(file, setting) : COTIME_NEXT(timerfd_gettime)(file, setting);
}

COTIME_REPLACES int timer_settime(timer_t timer, int flags, const itimerspec* setting,
                                  itimerspec* old) noexcept {
  return set_signal_timer(
      flags, setting, old,
      [&](const itimerspec* value, itimerspec* former) {
        return COTIME_NEXT(timer_settime)(timer, flags, value, former);
      },
      [&](itimerspec* value) { return ::timer_gettime(timer, value); });
}

COTIME_REPLACES ssize_t read(int file, void* buffer, size_t size) {
  Timer* const timer = Timer::find(file);
  return timer != nullptr ? timer->read(file, buffer, size) : COTIME_NEXT(read)(file, buffer, size);
}

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES ssize_t __read_chk(int file, void* buffer, size_t size, size_t room) {
  Timer* const timer = size <= room ? Timer::find(file) : nullptr;
  return timer != nullptr ? timer->read(file, buffer, size)
                          : COTIME_NEXT(__read_chk)(file, buffer, size, room);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
