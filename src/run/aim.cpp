#include "run/aim.h"

#include "run/program_clock.h"
#include "run/replaced.h"
#include "run/session.h"

namespace cotime::run {

Aim::End Aim::approach(bool may_spin, std::int64_t short_of) const {
  if (!on_tick || (!may_spin && left > short_of)) {
    const timespec due = for_kernel(fix.kernel + left - short_of, 0);
    if (COTIME_NEXT(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr) == EINTR)
      return End::kSignal;
    if (!on_tick) return fix.trusted ? End::kOffSchedule : End::kUntrusted;
  }
  const Schedule& schedule = ledger()->schedule;
  cotime_clock* const clock = schedule_clock().clock;
  cotime_wait wait{.deadline_ns = fix.reference.time_ns + left - short_of,
                   .tolerance_ns = schedule.tolerance,
                   .max_error_ns = fix.trusted ? schedule.max_error : 2 * fix.now.error_ns};
  int verdict = COTIME_WAITING;
  while (verdict == COTIME_WAITING) {
    cotime_reading now = cotime_now(clock);
    if (now.epoch != fix.reference.epoch || now.disruptions != fix.reference.disruptions) return End::kLost;
    verdict = cotime_wait_step(clock, &wait, &now);
  }
  if (verdict < 0) return End::kSignal;
  if (verdict == COTIME_UNTRUSTED) return End::kLost;
  if (!fix.trusted) return End::kUntrusted;
  return verdict == COTIME_ON_TIME ? End::kOnTime : End::kLate;
}

void Aim::arrive(End end, Tally* tally) const {
  constexpr std::array kCounts{&Tally::on_time, &Tally::late, &Tally::untrusted, &Tally::off_schedule};
  reach(time);
  if (tally != nullptr) ++(tally->*kCounts.at(static_cast<std::size_t>(end)));
}

}  // namespace cotime::run
