// The program's timers. A periodic timerfd becomes a loop at its first read. From then on the kernel makes it
// readable a little before each tick, and the read waits for the rest.
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/kernel_clocks.h"
#include "run/loop.h"
#include "run/program_clock.h"
#include "run/session.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier): what a fortified program calls for read().
extern "C" ssize_t __read_chk(int file, void* buffer, size_t size, size_t room);

namespace cotime::run {
namespace {

// Covers nearly every wake-up, and leaves the wait enough for a sleep from which it learns how long to spin.
constexpr std::int64_t kLead = 300'000;
// The kernel's clock may lose 500 ppm, which is this part of a period.
constexpr std::int64_t kDriftPart = 2000;

struct Timer {
  std::atomic<int> file = -1;
  std::atomic<std::int64_t> period;
  std::mutex mutex;  // For the rest, and for setting the kernel's timer. Never held through a wait.
  std::uint64_t changes = 0;
  std::int64_t next = 0;   // The first expiry that has not been read, on the program's clock.
  std::int64_t lead = 0;   // By how much the kernel's timer is early.
  std::int64_t rings = 0;  // When that is, on the kernel's clock. Known once there is a lead.
  Loop loop;
};

constinit std::array<Timer, 64> timers;
constinit std::atomic<bool> any_timer;

Timer* find_timer(int file) {
  if (!any_timer || file < 0) return nullptr;
  auto* const found = std::ranges::find(timers, file, [](const Timer& timer) { return timer.file.load(); });
  return found != timers.end() ? found : nullptr;
}

// A descriptor can be closed in too many ways to watch them all.
bool is_open(const Timer& timer) {
  const int usual_errno = errno;
  itimerspec setting{};
  const bool open = COTIME_NEXT(timerfd_gettime)(timer.file, &setting) == 0 &&
                    plain_time(&setting.it_interval) == timer.period.load();
  errno = usual_errno;
  return open;
}

// Takes the place of a timer that is gone, and holds its mutex. Null if there is none.
Timer* add_timer(int file, std::unique_lock<std::mutex>& held) {
  for (Timer& timer : timers) {
    std::unique_lock lock(timer.mutex, std::try_to_lock);
    if (!lock || is_open(timer)) continue;
    timer.file = file;
    any_timer = true;
    held = std::move(lock);
    return &timer;
  }
  return nullptr;
}

// One thread may serve all the timers, so the wait for one must not cover a tick of another.
std::int64_t common_lead() {
  std::int64_t lead = INT64_MAX;
  for (const Timer& timer : timers) {
    if (timer.file >= 0)
      lead = std::min({lead, timer.period - timer.period / 4, kLead + timer.period / kDriftPart});
  }
  return lead;
}

void hide_lead(const Timer& timer, itimerspec* setting) {
  if (setting != nullptr && plain_time(&setting->it_interval) == timer.period.load())
    setting->it_value =
        to_timespec(Nanos{(plain_time(&setting->it_value).value_or(0) + timer.lead - 1) % timer.period + 1});
}

// No call tells a timer's clock. But the calendar's times are decades from those that count from the boot.
bool is_on_calendar(std::int64_t time) { return time > (kernel_now() + utc_now().count()) / 2; }

// By how much the timer's own clock is ahead of the kernel's CLOCK_MONOTONIC, or a little less. That shows in
// the time left until a distant expiry, so the timer must be set again. Its former setting goes to `old`.
std::int64_t clock_ahead(int file, itimerspec* old) {
  constexpr std::int64_t kDistant = INT64_MAX / 2;
  itimerspec setting{.it_value = to_timespec(Nanos{kDistant})};
  COTIME_NEXT(timerfd_settime)(file, TFD_TIMER_ABSTIME, &setting, old);
  COTIME_NEXT(timerfd_gettime)(file, &setting);
  const Nanos left = std::chrono::seconds{setting.it_value.tv_sec} + Nanos{setting.it_value.tv_nsec};
  return std::max<std::int64_t>(kDistant - left.count() - kernel_now(), 0);
}

itimerspec for_kernel(itimerspec setting, bool absolute) {
  const std::int64_t first = plain_time(&setting.it_value).value_or(0);
  if (absolute && first != 0 && is_moved(CLOCK_MONOTONIC) && !is_on_calendar(first))
    setting.it_value = run::for_kernel(first);
  return setting;
}

// After the kernel has reported `expiries`: waits for the tick, and returns how many the program is told of.
std::uint64_t finish_read(Timer& timer, int file, std::uint64_t expiries) {
  std::unique_lock lock(timer.mutex);
  if (timer.file != file) return expiries;
  if (!is_open(timer)) {
    timer.file = -1;
    return expiries;
  }
  const std::int64_t period = timer.period;
  // The kernel's count is short if the timer was set late, and on CLOCK_BOOTTIME it takes in a suspend.
  const std::int64_t skipped = timer.lead == 0
                                   ? static_cast<std::int64_t>(expiries - 1)
                                   : std::max<std::int64_t>(kernel_now() - timer.rings, 0) / period;
  const std::int64_t deadline = timer.next + skipped * period;
  const std::int64_t offset = timer.loop.aim_at(deadline);
  timer.next = deadline + period;
  timer.lead = common_lead();
  timer.rings = timer.next - timer.lead - offset;
  // Before the wait, so that no system call comes between the tick and the program. A relative time means the
  // same on every clock.
  const std::int64_t now = kernel_now();
  const itimerspec early{to_timespec(Nanos{period}), run::for_kernel(timer.rings, now)};
  COTIME_NEXT(timerfd_settime)(file, 0, &early, nullptr);
  // A thread's second timer has just been given a later tick. To wait for that would stop the first.
  const bool distant = deadline - offset - std::max(now, deadline - thread_offset()) > 2 * timer.lead;
  const std::uint64_t changes = ++timer.changes;
  Loop loop = timer.loop;
  lock.unlock();
  if (distant) loop.count_off_schedule();
  const timespec due = to_timespec(Nanos{deadline});
  // The expiry has been taken, so a signal cannot end the read.
  while (distant ? sleep_until(CLOCK_MONOTONIC, &due) == EINTR : !loop.wait(deadline)) {
  }
  lock.lock();
  if (timer.changes == changes) timer.loop = loop;
  return std::max<std::uint64_t>(expiries, skipped + 1);
}

ssize_t after_read(int file, void* buffer, ssize_t size) {
  std::uint64_t expiries = 0;
  Timer* const timer = size == sizeof expiries ? find_timer(file) : nullptr;
  if (timer == nullptr) return size;
  const int usual_errno = errno;
  std::memcpy(&expiries, buffer, sizeof expiries);
  expiries = finish_read(*timer, file, expiries);
  std::memcpy(buffer, &expiries, sizeof expiries);
  errno = usual_errno;
  return size;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int timerfd_settime(int file, int flags, const itimerspec* setting,
                                    itimerspec* old) noexcept {
  if (session.ledger == nullptr || setting == nullptr)
    return COTIME_NEXT(timerfd_settime)(file, flags, setting, old);
  const bool absolute = (flags & TFD_TIMER_ABSTIME) != 0;
  const std::int64_t first = plain_time(&setting->it_value).value_or(0);
  const std::int64_t period = plain_time(&setting->it_interval).value_or(0);
  const bool periodic = first != 0 && period != 0;
  const itimerspec given = *setting;  // `old` may be the same object.

  Timer* timer = find_timer(file);
  auto lock = timer != nullptr ? std::unique_lock(timer->mutex) : std::unique_lock<std::mutex>();
  itimerspec* unfilled = old;
  const std::int64_t ahead = absolute && periodic ? clock_ahead(file, std::exchange(unfilled, nullptr)) : 0;
  const bool on_calendar = is_on_calendar(kernel_now() + ahead);
  const std::int64_t next = absolute ? first - ahead : kernel_now() + thread_offset() + first;
  const itimerspec translated = for_kernel(given, absolute && !on_calendar);
  if (COTIME_NEXT(timerfd_settime)(file, flags, &translated, unfilled) != 0) return -1;
  if (timer != nullptr && timer->lead != 0) hide_lead(*timer, old);
  const bool movable = periodic && !on_calendar && Loop::admits(period);
  if (movable && timer == nullptr) timer = add_timer(file, lock);
  if (!movable || timer == nullptr) {
    if (timer != nullptr) timer->file = -1;
    if (periodic && session.clock != nullptr) session.ledger->unfit_period = period;
    return 0;
  }
  timer->period = period;
  timer->loop.set_period(period);
  timer->next = next;
  timer->lead = 0;
  ++timer->changes;
  return 0;
}

COTIME_REPLACES int timerfd_gettime(int file, itimerspec* setting) noexcept {
  Timer* const timer = find_timer(file);
  if (timer == nullptr) return COTIME_NEXT(timerfd_gettime)(file, setting);
  const std::scoped_lock lock(timer->mutex);
  const int result = COTIME_NEXT(timerfd_gettime)(file, setting);
  if (result == 0 && timer->lead != 0) hide_lead(*timer, setting);
  return result;
}

COTIME_REPLACES int timer_settime(timer_t timer, int flags, const itimerspec* setting,
                                  itimerspec* old) noexcept {
  if (setting == nullptr) return COTIME_NEXT(timer_settime)(timer, flags, setting, old);
  const itimerspec translated = for_kernel(*setting, (flags & TIMER_ABSTIME) != 0);
  return COTIME_NEXT(timer_settime)(timer, flags, &translated, old);
}

COTIME_REPLACES ssize_t read(int file, void* buffer, size_t size) {
  return after_read(file, buffer, COTIME_NEXT(read)(file, buffer, size));
}

// NOLINTNEXTLINE(bugprone-reserved-identifier)
COTIME_REPLACES ssize_t __read_chk(int file, void* buffer, size_t size, size_t room) {
  return after_read(file, buffer, COTIME_NEXT(__read_chk)(file, buffer, size, room));
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
