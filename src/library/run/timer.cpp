// The program's settings of a timer: timerfd_settime() and timerfd_gettime().
//
// The kernel gets each setting first, so it checks the arguments and keeps the old setting as it always does.
// If the period fits the schedule, the setting is then *moved*: its expiries are put on the schedule's ticks.
#include "library/run/timer.h"

#include "library/run/replaced.h"
#include "library/run/steering_detector.h"
#include "library/run/timer_clock.h"
#include "library/run/timer_lock.h"

namespace cotime::run {
namespace {

// What timerfd_gettime() last told this thread of a timer's next expiry.
constinit thread_local std::int64_t told_left = 0;

bool is_absolute(int flags) { return (flags & TFD_TIMER_ABSTIME) != 0; }

// 0 for a timer that expires only once.
std::int64_t interval_of(const itimerspec& setting) { return plain_time(&setting.it_interval).value_or(0); }

// These two rewrite a setting's first expiry for the kernel, and return it on the program's CLOCK_MONOTONIC.

std::int64_t translate_relative(itimerspec& setting) {
  const std::int64_t given = first_expiry(setting);
  const std::int64_t first = program_now(CLOCK_MONOTONIC) + given;
  setting.it_value = for_kernel(given + slack_until(first), 0);
  return first;
}

// If the timer's clock is not moved, this leaves the setting alone and returns 0. Only a trial setting can
// show which clock it is. The trial has then stored the old setting, so `old` is set to null.
std::int64_t translate_absolute(int file, int flags, itimerspec& setting, itimerspec*& old) {
  const auto ahead = moved_clock_ahead([&](itimerspec& trial) {
    if (COTIME_NEXT(timerfd_settime)(file, flags, &trial, old) != 0) return false;
    old = nullptr;
    return COTIME_NEXT(timerfd_gettime)(file, &trial) == 0;
  });
  if (!ahead) return 0;
  const std::int64_t given = first_expiry(setting);
  const std::int64_t first = given - *ahead;
  setting.it_value = for_kernel(given + slack_until(first), program_offset());
  return first;
}

}  // namespace

struct Timer::Setting {
  std::int64_t first;  // On the program's CLOCK_MONOTONIC. 0 on a clock that is not moved.
  std::int64_t period;

  [[nodiscard]] bool is_on_moved_clock() const { return first != 0; }
};

int Timer::set(int file, int flags, itimerspec setting, itimerspec* old) {
  const Schedule& schedule = ledger()->schedule;
  Timer* const timer = find_or_place(schedule, file, setting);
  // The old setting shows whether the program steers the timer, so we need it even if the program does not.
  itimerspec unwanted{};
  return with_errno(apply(schedule, timer, file, flags, setting, old != nullptr ? old : &unwanted));
}

// The table is small, so a timer gets a place only with a setting that may be moved. Null if it has none.
Timer* Timer::find_or_place(const Schedule& schedule, int file, const itimerspec& setting) {
  if (Timer* const known = find(file)) {
    if (!known->is_another_at(file)) return known;
    note_new(file);
  }
  const bool may_be_moved = file >= 0 && first_expiry(setting) != 0 && schedule.fits(interval_of(setting));
  return may_be_moved ? find_place(file) : nullptr;
}

// Makes the setting in the kernel, and in `timer` unless that is null. Returns 0 or an errno.
int Timer::apply(const Schedule& schedule, Timer* timer, int file, int flags, const itimerspec& setting,
                 itimerspec* old) {
  std::optional<Lock> lock;
  if (timer != nullptr) lock.emplace(*timer);
  const std::optional<Setting> made = give_to_kernel(file, flags, setting, old);
  if (!made) return errno;

  // Another thread may have given the place to another timer before we had the lock.
  const bool has_place = timer != nullptr && timer->has_number(file);
  const bool is_steered = detect_steering(has_place ? timer : nullptr, flags, setting, *made, *old);
  const bool moves = has_place && !is_steered && made->is_on_moved_clock() && schedule.fits(made->period);
  // The report tells the user of a periodic timer that was left alone. It has other words for a steered one.
  if (!moves && !is_steered && made->period != 0) ledger()->unfit_period = made->period;
  if (!has_place) return 0;

  timer->take_up_setting(made->first, moves ? made->period : 0, *old);
  if (is_steered) timer->loop_.leave_alone();
  if (moves) timer->note_first_expiry(file);
  return 0;
}

// Gives the program's setting to the kernel, translated for its clock. Empty if the kernel refuses it.
std::optional<Timer::Setting> Timer::give_to_kernel(int file, int flags, itimerspec setting,
                                                    itimerspec* old) {
  Setting made{.first = kNoExpiry, .period = 0};
  if (first_expiry(setting) != 0) {
    made.period = interval_of(setting);
    made.first =
        is_absolute(flags) ? translate_absolute(file, flags, setting, old) : translate_relative(setting);
  }
  if (COTIME_NEXT(timerfd_settime)(file, flags, &setting, old) != 0) return std::nullopt;
  return made;
}

// A program steers a running timer by correcting its interval, or its next expiry. True if this one is
// steered. `timer` is null if it has no place, as when none of its intervals has fitted the schedule.
bool Timer::detect_steering(Timer* timer, int flags, const itimerspec& setting, Setting made,
                            const itimerspec& old) {
  const std::int64_t old_period = interval_of(old);
  const bool corrects_interval = is_corrected(ledger()->schedule, made.period, old_period);
  if (timer == nullptr) {
    // It is never moved, but a step of the program's clock would still upset it.
    if (corrects_interval && made.is_on_moved_clock()) note_steered_loop(*ledger(), old_period);
    return corrects_interval;
  }
  if (corrects_interval || timer->corrects_expiry(flags, setting, made, old_period)) {
    note_steered_loop(*ledger(), old_period);
    timer->is_steered_ = true;
  }
  return timer->is_steered_;
}

// Whether a new setting steers the next expiry of a timer that was running with `period`. `setting` is as the
// program gave it.
bool Timer::corrects_expiry(int flags, const itimerspec& setting, Setting made, std::int64_t period) const {
  if (period == 0 || made.period == 0) return false;
  const std::int64_t given = first_expiry(setting);
  // A program that counts from the present, or puts back what it was told, follows no other clock.
  const bool begins_again =
      is_absolute(flags) ? counts_from_reading(given, last_reading(), period) : given == told_left;
  const std::int64_t last_expiry = next_ - period;
  const std::int64_t span = is_absolute(flags) ? made.first - last_expiry : given;
  return was_read_ && !begins_again && is_corrected(ledger()->schedule, span, period);
}

// `period` is 0 unless the new setting is moved. `old` is the kernel's last setting, and is turned into the
// program's.
void Timer::take_up_setting(std::int64_t first, std::int64_t period, itimerspec& old) {
  // The expiries that the program has not read are now lost, so the report counts them as late.
  const std::int64_t overdue = program_now(CLOCK_MONOTONIC) - next_ - loop_.delay();
  const bool was_armed_early = restore_programs_expiry(old);
  const std::int64_t unread = was_armed_early && overdue >= 0 ? overdue / period_ + 1 : 0;
  loop_.stop(unread);

  if (period != 0) loop_.start(period, first);
  period_ = period;
  next_ = first;
  armed_for_ = renewal_ = 0;
  was_read_ = false;
  forks_at_setting_ = forks_either_way();
  suspended_ = time_suspended();
  ++settings_;
}

// After a fork, two processes have the same timer in the kernel.
bool Timer::is_shared() const { return forks_at_setting_ != forks_either_way(); }

int Timer::get(int file, itimerspec* setting) {
  // Releasing the lock makes system calls, so errno is set only after that.
  return with_errno([&] {
    const Lock lock(*this);
    if (COTIME_NEXT(timerfd_gettime)(file, setting) != 0) return errno;
    if (has_number(file)) restore_programs_expiry(*setting);
    told_left = first_expiry(*setting);
    return 0;
  }());
}

// The program must not see that the kernel's timer is armed early. If it is, this puts the time until the
// program's next expiry into `setting`, and returns true.
bool Timer::restore_programs_expiry(itimerspec& setting) const {
  if (armed_for_ == 0 || plain_time(&setting.it_interval) != period_.load()) return false;
  const std::int64_t left = next_ + loop_.delay() - program_now(CLOCK_MONOTONIC);
  // Only the first expiry can be more than a period away. Any later one is between 1 ns and a period away.
  const bool is_before_first = !was_read_ && left > 0;
  setting.it_value = to_timespec(Nanos{is_before_first ? left : modulo(left - 1, period_) + 1});
  return true;
}

}  // namespace cotime::run
