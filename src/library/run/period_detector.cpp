#include "library/run/period_detector.h"

#include <algorithm>
#include <span>

namespace cotime::run {
namespace {

// So many repetitions are no accident.
constexpr int kConvincingRepeats = 8;

}  // namespace

bool PeriodDetector::add(std::int64_t deadline) {
  if (known_ != 0 && deadline == deadlines_[0]) return false;
  std::ranges::rotate(deadlines_, deadlines_.end() - 1);
  deadlines_[0] = deadline;
  known_ = std::min(known_ + 1, deadlines_.size());

  const bool repeats_step = known_ > 2 && step(0) == step(1);
  equal_steps_ = repeats_step ? equal_steps_ + 1 : 1;
  uneven_repeats_ = repeats_after(uneven_.period) ? uneven_repeats_ + 1 : 0;
  return true;
}

bool PeriodDetector::repeats_after(std::int64_t span) const {
  const auto known = std::span(deadlines_).first(known_);
  return span != 0 && std::ranges::count(known, deadlines_[0] - span) != 0;
}

std::int64_t PeriodDetector::steady_step() const {
  return equal_steps_ >= kConvincingRepeats ? std::max<std::int64_t>(step(0), 0) : 0;
}

std::optional<PeriodDetector::Pattern> PeriodDetector::change(const Schedule& schedule, Pattern present,
                                                              std::int64_t now) {
  const std::int64_t deadline = deadlines_[0];
  const bool within_series = follow_scheduled_series(schedule);

  const std::optional<Pattern> candidate = shortest_pattern();
  const bool candidate_fits = candidate && schedule.fits(candidate->period);
  if (candidate_fits && !has_equal_steps()) note_uneven(*candidate);

  // A loop with several sleeps that skipped a period as it started was taken for a slower one.
  const bool has_just_started = known_ < deadlines_.size();
  const bool has_shorter_pattern = uneven_repeats_ > (has_just_started ? 0 : kConvincingRepeats) &&
                                   uneven_.period >= schedule.period && uneven_.period < present.period &&
                                   present.period % uneven_.period == 0;
  if (has_shorter_pattern) return Pattern{uneven_.period, present.origin};

  // A thread that sleeps from tick to tick has kept its loop, unless it leaves ticks out for good.
  const bool is_tick = present.has_tick_at(deadline);
  if (is_tick && step(0) % present.period == 0) return slower_pattern(schedule, present, now);

  // A deadline between two ticks is a part of the period, unless the loop has become a faster one.
  if (present.has_in_period(deadline) && !has_sped_up(present)) return std::nullopt;

  // Two equal steps make a loop.
  if (candidate_fits && has_equal_steps()) return with_old_tick(*candidate, present);

  // Several sleeps make a loop too, if they repeat after the schedule's period.
  if (within_series && !is_tick && repeats_after(schedule.period)) return scheduled_series(schedule);

  // So do unequal steps that repeat, but those need more evidence.
  if (!candidate_fits || !is_uneven_confirmed(schedule, present)) return std::nullopt;
  return Pattern{candidate->period, is_tick ? deadline : uneven_.origin};
}

// A loop that speeds up keeps the old loop's tick, if that is among its new deadlines.
PeriodDetector::Pattern PeriodDetector::with_old_tick(Pattern candidate, Pattern present) const {
  const std::int64_t deadline = deadlines_[0];
  const bool keeps_tick =
      present.has_in_period(deadline) && (deadline - present.origin) % candidate.period == 0;
  return {candidate.period, keeps_tick ? present.origin : candidate.origin};
}

// Extends the series to the last deadline, or begins another if it has broken off. True if that deadline lies
// within a period after where the series ended before.
bool PeriodDetector::follow_scheduled_series(const Schedule& schedule) {
  const std::int64_t deadline = deadlines_[0];
  const std::int64_t next = series_end_ + schedule.period;
  const bool within = series_end_ != 0 && deadline > series_end_ && deadline <= next;
  // The other sleeps of a period neither extend the series nor break it.
  const bool is_other_sleep = within && deadline != next;
  if (!is_other_sleep) series_end_ = repeats_after(schedule.period) ? deadline : 0;
  return within;
}

// A burst of equal steps within a period is not yet a faster loop. Those of a faster loop fill the old
// period, or else start at the tick and were not there in the period before.
bool PeriodDetector::has_sped_up(Pattern present) const {
  if (equal_steps_ <= 2) return false;
  const bool fills_period = step(0) >= present.period / equal_steps_;
  const bool starts_at_tick = (deadlines_[0] - present.origin) / equal_steps_ == step(0);
  return fills_period || (starts_at_tick && !repeats_after(present.period));
}

// A loop that overruns skips only the deadlines that have passed. One that has slowed down also skips some
// that it could have met, and does so regularly.
std::optional<PeriodDetector::Pattern> PeriodDetector::slower_pattern(const Schedule& schedule,
                                                                      Pattern present, std::int64_t now) {
  const std::int64_t deadline = deadlines_[0];
  const bool repeats_with_schedule = present.period < schedule.period && repeats_after(schedule.period);
  const bool skipped_none = step(0) == present.period;
  if (skipped_none) {
    // A loop that works in bursts may skip only once in each of the schedule's periods, so its count goes on.
    if (!repeats_with_schedule) skips_by_choice_ = 0;
    return std::nullopt;
  }

  const bool could_have_met_it = now < deadline - present.period;
  const bool skips_regularly = has_equal_steps() || repeats_with_schedule;
  skips_by_choice_ = could_have_met_it && skips_regularly ? skips_by_choice_ + 1 : 0;
  if (skips_by_choice_ < kConvincingRepeats) return std::nullopt;

  if (schedule.fits(steady_step())) return Pattern{step(0), deadline};
  if (repeats_with_schedule) return scheduled_series(schedule);
  return std::nullopt;
}

// The period is the distance back to the last step that equals the newest.
std::optional<PeriodDetector::Pattern> PeriodDetector::shortest_pattern() const {
  for (std::size_t sleeps = 1; sleeps + 2 <= known_; ++sleeps) {
    if (step(sleeps) == step(0)) return Pattern{deadlines_[0] - deadlines_[sleeps], deadlines_[sleeps + 1]};
  }
  return std::nullopt;
}

// Notes a candidate with unequal steps. Each sleep of a period offers another origin, so the first is kept
// for as long as the deadlines return to it.
void PeriodDetector::note_uneven(Pattern candidate) {
  if (candidate.period != uneven_.period) uneven_repeats_ = 0;
  uneven_.period = candidate.period;
  const auto returns_to_origin = [&](std::int64_t deadline) {
    return deadline >= candidate.origin && (deadline - uneven_.origin) % candidate.period == 0;
  };
  if (std::ranges::none_of(deadlines_, returns_to_origin)) uneven_.origin = candidate.origin;
}

// A loop that skips ticks at random has unequal steps too, but they are whole periods and do not go on
// repeating. So a candidate that might be such a loop must first repeat many times.
bool PeriodDetector::is_uneven_confirmed(const Schedule& schedule, Pattern present) const {
  if (uneven_.period < schedule.period) return false;
  const bool would_replace_a_loop = present.period != 0 && uneven_.period != present.period;
  const bool may_be_skipping = would_replace_a_loop || step(0) % schedule.period == 0;
  return !may_be_skipping || uneven_repeats_ >= kConvincingRepeats;
}

}  // namespace cotime::run
