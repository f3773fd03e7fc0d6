// The program's calls on timers.
#include <cstdarg>

#include "library/run/replaced.h"
#include "library/run/timer.h"
#include "library/run/timer_clock.h"

namespace cotime::run {
namespace {

ssize_t make(const Timer::Read& call) {
  Timer* const timer = Timer::find(call.file);
  return timer != nullptr ? timer->read(call) : call.pass_on(call);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int timerfd_create(int clock, int flags) noexcept {
  return Timer::note_new(COTIME_NEXT(timerfd_create)(clock, flags));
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
  const iovec whole{buffer, size};
  return make({file, &whole, 1, 0, [](const Timer::Read& call) {
                 return COTIME_NEXT(read)(call.file, call.parts->iov_base, call.parts->iov_len);
               }});
}

COTIME_REPLACES ssize_t readv(int file, const iovec* parts, int count) {
  return make({file, parts, count, 0, [](const Timer::Read& call) {
                 return COTIME_NEXT(readv)(call.file, call.parts, call.count);
               }});
}

// A timer refuses any other offset.
COTIME_REPLACES ssize_t preadv64v2(int file, const iovec* parts, int count, off64_t offset, int flags) {
  if (offset != -1) return COTIME_NEXT(preadv64v2)(file, parts, count, offset, flags);
  return make({file, parts, count, flags, [](const Timer::Read& call) {
                 return COTIME_NEXT(preadv64v2)(call.file, call.parts, call.count, -1, call.flags);
               }});
}

COTIME_REPLACES ssize_t preadv2(int file, const iovec* parts, int count, off_t offset, int flags)
    __attribute__((alias("preadv64v2")));

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES ssize_t __read_chk(int file, void* buffer, size_t size, size_t room) {
  return size <= room ? run::read(file, buffer, size) : COTIME_NEXT(__read_chk)(file, buffer, size, room);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
