#include "library/run/aim.h"

#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/session.h"

namespace cotime::run {

Aim::End Aim::approach(bool may_spin, std::int64_t short_of) const {
  if (!on_tick || (!may_spin && left > short_of)) {
    const timespec due = for_kernel(fix.kernel + left - short_of, 0);
    if (COTIME_NEXT(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr) == EINTR)
      return End::kSignal;
    if (!on_tick) return fix.trusted ? End::kOffSchedule : End::kUntrusted;
  }
  const Schedule& schedule = ledger()->schedule;
  const cotime_wait wait{.deadline_ns = fix.reference.time_ns + left - short_of,
                         .tolerance_ns = schedule.tolerance,
                         .max_error_ns = fix.trusted ? schedule.max_error : 2 * fix.now.error_ns};
  const int verdict = wait_on_reference(wait, fix.reference);
  if (verdict < 0) return End::kSignal;
  if (verdict == COTIME_UNTRUSTED) return End::kLost;
  if (!fix.trusted) return End::kUntrusted;
  return verdict == COTIME_ON_TIME ? End::kOnTime : End::kLate;
}

void Aim::arrive(End end, Tally* tally) const {
  constexpr std::array kCounts{&Tally::on_time, &Tally::late, &Tally::untrusted, &Tally::off_schedule};
  // A fixed sleep that counted from a reading of exactly `time` would pass for one until a later tick.
  reach(time + 1);
  if (tally != nullptr) ++(tally->*kCounts.at(static_cast<std::size_t>(end)));
}

}  // namespace cotime::run
