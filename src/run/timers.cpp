// The program's calls on timers.
#include <cstdarg>

#include "run/replaced.h"
#include "run/timer.h"
#include "run/timer_clock.h"

namespace cotime::run {

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int timerfd_create(int clock, int flags) noexcept {
  const int file = COTIME_NEXT(timerfd_create)(clock, flags);
  if (Timer* const earlier = Timer::find_to_read(file)) earlier->forget(file);
  return file;
}

COTIME_REPLACES int timerfd_settime(int file, int flags, const itimerspec* setting,
                                    itimerspec* old) noexcept {
  const auto with_no_timer = [&] { return COTIME_NEXT(timerfd_settime)(-1, flags, setting, nullptr); };
  if (ledger() == nullptr || is_unreadable(setting, with_no_timer))
    return COTIME_NEXT(timerfd_settime)(file, flags, setting, old);
  return set_regardless(
      old, [&, given = *setting](itimerspec* former) { return Timer::set(file, flags, given, former); });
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

COTIME_REPLACES int dup(int file) noexcept { return Timer::note_duplicate(file, COTIME_NEXT(dup)(file)); }

COTIME_REPLACES int dup2(int file, int number) noexcept {
  return Timer::note_duplicate(file, COTIME_NEXT(dup2)(file, number));
}

COTIME_REPLACES int dup3(int file, int number, int flags) noexcept {
  return Timer::note_duplicate(file, COTIME_NEXT(dup3)(file, number, flags));
}

COTIME_REPLACES int fcntl64(int file, int command, ...) {
  std::va_list rest;
  va_start(rest, command);
  const long argument = va_arg(rest, long);
  va_end(rest);
  const int result = COTIME_NEXT(fcntl64)(file, command, argument);
  return command == F_DUPFD || command == F_DUPFD_CLOEXEC ? Timer::note_duplicate(file, result) : result;
}

COTIME_REPLACES int fcntl(int file, int command, ...) __attribute__((alias("fcntl64")));

COTIME_REPLACES ssize_t read(int file, void* buffer, size_t size) {
  Timer* const timer = Timer::find_to_read(file);
  return timer != nullptr ? timer->read(file, buffer, size) : COTIME_NEXT(read)(file, buffer, size);
}

COTIME_REPLACES ssize_t readv(int file, const iovec* parts, int count) {
  Timer* const timer = Timer::find_to_read(file);
  const bool whole =
      timer != nullptr && parts != nullptr && count > 0 && parts->iov_len >= sizeof(std::uint64_t);
  // The number may be another file's by now, which needs all the parts.
  return whole && timer->is_at(file) ? timer->read(file, parts->iov_base, parts->iov_len)
                                     : COTIME_NEXT(readv)(file, parts, count);
}

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES ssize_t __read_chk(int file, void* buffer, size_t size, size_t room) {
  Timer* const timer = size <= room ? Timer::find_to_read(file) : nullptr;
  return timer != nullptr ? timer->read(file, buffer, size)
                          : COTIME_NEXT(__read_chk)(file, buffer, size, room);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
