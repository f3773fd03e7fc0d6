// The program's waits for descriptors. The kernel's clock may change its rate while a timer's expiry is far
// off, so the thread that serves the timer comes up now and then to set it again.
#include <sys/syscall.h>

#include <cstring>

#include "common/base/blocked_signals.h"
#include "common/base/kernel_clocks.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/timer.h"

namespace cotime::run {
namespace {

constexpr std::int64_t kMillisecond = 1'000'000;
constexpr std::int64_t kForever = INT64_MAX / 2;

std::int64_t from_milliseconds(int timeout) { return timeout < 0 ? kForever : timeout * kMillisecond; }

// One that the kernel would refuse goes straight to it, as 0 does.
std::int64_t from_timespec(const timespec* timeout) {
  return timeout == nullptr ? kForever : plain_time(timeout).value_or(0);
}

bool takes_stages(std::int64_t timeout) {
  const std::optional<std::int64_t> stage = Timer::renew_expiries();
  return stage && *stage < timeout;
}

// Signals are let in only during a stage, so that one which comes between two still ends the wait.
template <class Wait>
int in_stages(std::int64_t timeout, const sigset_t* mask, Wait wait) {
  const BlockedSignals blocked;
  for (const std::int64_t end = kernel_now() + timeout;;) {
    const std::int64_t stage = Timer::renew_expiries().value_or(kForever);
    const std::int64_t rest = timeout == kForever ? kForever : std::max<std::int64_t>(end - kernel_now(), 0);
    const std::int64_t span = std::min(stage, rest);
    const timespec limit = to_timespec(Nanos{span});
    const int ready = wait(span != kForever ? &limit : nullptr, mask != nullptr ? mask : &blocked.usual());
    if (ready != 0 || kernel_now() >= end) return ready;
  }
}

int poll_in_stages(pollfd* files, nfds_t count, std::int64_t timeout, const sigset_t* mask) {
  return in_stages(timeout, mask, [&](const timespec* span, const sigset_t* admitted) {
    return COTIME_NEXT(ppoll)(files, count, span, admitted);
  });
}

// It sleeps by polling the set itself. epoll_pwait() takes only whole ms, and fails if it lets in a signal
// that the program ignores.
int epoll_in_stages(int set, epoll_event* events, int most, std::int64_t timeout, const sigset_t* mask) {
  const auto take = [&](int milliseconds, const sigset_t* admitted) {
    return COTIME_NEXT(epoll_pwait)(set, events, most, milliseconds, admitted);
  };
  if (const int ready = take(0, nullptr)) return ready;
  return in_stages(timeout, mask, [&](const timespec* span, const sigset_t* admitted) {
    pollfd itself{set, POLLIN, 0};
    const int ready = COTIME_NEXT(ppoll)(&itself, 1, span, admitted);
    if (ready < 0 && errno == EINVAL) return take(1, admitted);  // A sandbox's limit on files may be 0.
    return ready > 0 ? take(0, nullptr) : ready;
  });
}

std::size_t words_in_set(int count) { return (count + NFDBITS - 1) / NFDBITS; }

// No select() leaves a set as it was. But stages change the signal mask, which is as long as a word.
bool can_copy(const fd_set* set, int count) {
  const auto is_bad = [](const fd_mask* word) {
    return is_unreadable(
        word, [&] { return COTIME_NEXT(syscall)(SYS_rt_sigprocmask, -1, word, nullptr, sizeof *word); });
  };
  return set == nullptr || (!is_bad(set->fds_bits) && !is_bad(set->fds_bits + words_in_set(count) - 1));
}

bool select_takes_stages(int count, std::array<fd_set*, 3> sets, std::int64_t timeout) {
  return count > 0 && count <= FD_SETSIZE && takes_stages(timeout) &&
         std::ranges::all_of(sets, [&](const fd_set* set) { return can_copy(set, count); });
}

// A stage that times out clears the sets.
int select_in_stages(int count, std::array<fd_set*, 3> sets, std::int64_t timeout, const sigset_t* mask) {
  const std::size_t size = words_in_set(count) * sizeof(fd_mask);
  std::array<fd_set, 3> asked{};
  for (std::size_t each = 0; each < sets.size(); ++each) {
    if (sets[each] != nullptr) std::memcpy(&asked[each], sets[each], size);
  }
  bool cleared = false;
  return in_stages(timeout, mask, [&](const timespec* span, const sigset_t* admitted) {
    for (std::size_t each = 0; each < sets.size(); ++each) {
      if (cleared && sets[each] != nullptr) std::memcpy(sets[each], &asked[each], size);
    }
    cleared = true;
    return COTIME_NEXT(pselect)(count, sets[0], sets[1], sets[2], span, admitted);
  });
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int poll(pollfd* files, nfds_t count, int milliseconds) {
  const std::int64_t timeout = from_milliseconds(milliseconds);
  return takes_stages(timeout) ? poll_in_stages(files, count, timeout, nullptr)
                               : COTIME_NEXT(poll)(files, count, milliseconds);
}

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES int __poll_chk(pollfd* files, nfds_t count, int milliseconds, size_t room) {
  return count <= room / sizeof *files ? run::poll(files, count, milliseconds)
                                       : COTIME_NEXT(__poll_chk)(files, count, milliseconds, room);
}

// With no descriptor it is a sleep, such as those of a wait for a tick.
COTIME_REPLACES int ppoll(pollfd* files, nfds_t count, const timespec* span, const sigset_t* mask) {
  const std::int64_t timeout = from_timespec(span);
  return count != 0 && takes_stages(timeout) ? poll_in_stages(files, count, timeout, mask)
                                             : COTIME_NEXT(ppoll)(files, count, span, mask);
}

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES int __ppoll_chk(pollfd* files, nfds_t count, const timespec* span, const sigset_t* mask,
                                size_t room) {
  return count <= room / sizeof *files ? run::ppoll(files, count, span, mask)
                                       : COTIME_NEXT(__ppoll_chk)(files, count, span, mask, room);
}

COTIME_REPLACES int epoll_wait(int set, epoll_event* events, int most, int milliseconds) {
  const std::int64_t timeout = from_milliseconds(milliseconds);
  return takes_stages(timeout) ? epoll_in_stages(set, events, most, timeout, nullptr)
                               : COTIME_NEXT(epoll_wait)(set, events, most, milliseconds);
}

COTIME_REPLACES int epoll_pwait(int set, epoll_event* events, int most, int milliseconds,
                                const sigset_t* mask) {
  const std::int64_t timeout = from_milliseconds(milliseconds);
  return takes_stages(timeout) ? epoll_in_stages(set, events, most, timeout, mask)
                               : COTIME_NEXT(epoll_pwait)(set, events, most, milliseconds, mask);
}

COTIME_REPLACES int epoll_pwait2(int set, epoll_event* events, int most, const timespec* span,
                                 const sigset_t* mask) {
  const auto wait = [&](int room) { return COTIME_NEXT(epoll_pwait2)(set, events, room, span, mask); };
  if (span != nullptr && is_unreadable(span, [&] { return wait(0); })) return wait(most);
  const std::int64_t timeout = from_timespec(span);
  return takes_stages(timeout) ? epoll_in_stages(set, events, most, timeout, mask) : wait(most);
}

COTIME_REPLACES int pselect(int count, fd_set* readable, fd_set* writable, fd_set* odd, const timespec* span,
                            const sigset_t* mask) {
  const std::int64_t timeout = from_timespec(span);
  return select_takes_stages(count, {readable, writable, odd}, timeout)
             ? select_in_stages(count, {readable, writable, odd}, timeout, mask)
             : COTIME_NEXT(pselect)(count, readable, writable, odd, span, mask);
}

COTIME_REPLACES int select(int count, fd_set* readable, fd_set* writable, fd_set* odd, timeval* left) {
  const timespec span = left != nullptr
                            ? timespec{left->tv_sec, std::clamp<long>(left->tv_usec, -1, 1'000'000) * 1000}
                            : timespec{};
  const std::int64_t timeout = from_timespec(left != nullptr ? &span : nullptr);
  if (!select_takes_stages(count, {readable, writable, odd}, timeout))
    return COTIME_NEXT(select)(count, readable, writable, odd, left);
  const std::int64_t end = kernel_now() + timeout;
  const int ready = select_in_stages(count, {readable, writable, odd}, timeout, nullptr);
  const timespec rest = to_timespec(Nanos{std::max<std::int64_t>(end - kernel_now(), 0)});
  if (left != nullptr) *left = {rest.tv_sec, rest.tv_nsec / 1000};
  return ready;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
