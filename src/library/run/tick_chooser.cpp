#include "library/run/tick_chooser.h"

#include <algorithm>
#include <utility>

#include "library/run/clock_offset.h"

namespace cotime::run {

void TickChooser::add(std::int64_t deadline, std::int64_t length) {
  if (known_ != 0 && deadline == sleeps_[0].deadline) return;
  if (known_ == 0) anchor_ = {0, deadline};
  if (known_ == 1) first_step_ = deadline - tick_;
  const bool is_tick = known_ == 0 || (period_ != 0 && in_step(deadline, tick_));
  if (is_tick && deadline - tick_ == period_ && has_deadline(tick_ - period_)) note_shape(true);
  if (is_tick) tick_ = deadline;
  sleeps_since_tick_ = is_tick ? 0 : sleeps_since_tick_ + 1;

  std::ranges::rotate(sleeps_, sleeps_.end() - 1);
  sleeps_[0] = {deadline, length};
  known_ = std::min(known_ + 1, sleeps_.size());
}

// The first sleep is the tick, and after a new start it is the one that has the same place among the others.
// But a relative sleep is left out when its deadline has passed, so chance would decide which is the first.
// There the longest gap decides.
std::optional<TickChooser::Pattern> TickChooser::choose(const Schedule& schedule, Pattern proposed) {
  // A loop of half the schedule's period may be one with a pulse.
  const std::int64_t period = 2 * proposed.period == schedule.period ? schedule.period : proposed.period;
  const bool begins_again = std::exchange(period_, period) == period && has_chosen_;
  if (!begins_again) shape_ = {}, has_chosen_ = false;

  const bool by_gaps = !begins_again && sleeps_[0].length != 0;
  const auto tick = by_gaps ? after_longest_gap(proposed.origin) : as_before();
  const bool awaits_more = !tick && (by_gaps || (begins_again && shape_[0] != 0));
  if (awaits_more && ++refusals_ <= PeriodDetector::kMostSleepsInPeriod) return std::nullopt;
  refusals_ = 0;
  has_chosen_ = true;

  if (tick && !in_step(*tick, proposed.origin)) proposed.origin = *tick;
  tick_ = sleeps_[0].deadline - modulo(sleeps_[0].deadline - proposed.origin, period);
  sleeps_since_tick_ =
      std::ranges::count_if(last_period(), [&](const Sleep& each) { return each.deadline > tick_; });
  // A loop that skips periods passes for a slower one for a while, whose tick may be any of its sleeps.
  if (period < anchor_.period || anchor_.period == 0) anchor_.period = period;
  if (period == anchor_.period && (begins_again || by_gaps)) anchor_.origin = tick_;
  if (by_gaps) first_step_ = 0;
  if (!begins_again || !tick || shape_[0] == 0) note_shape(false);
  return proposed;
}

bool TickChooser::has_left_out_a_sleep(std::int64_t now) const {
  const std::int64_t previous = sleeps_[1].deadline;
  const auto was_left_out = [&](std::int64_t offset) {
    return previous + modulo(tick_ + offset - previous - 1, period_) + 1 < std::min(now, sleeps_[0].deadline);
  };
  return has_chosen_ && shape_[0] != 0 && (was_left_out(0) || std::ranges::any_of(shape_, was_left_out));
}

// Three sleeps in six periods, so that those of the program's start do not count.
bool TickChooser::has_inferred_pulse() const {
  const auto is_pulse = [&](const Sleep& sleep) {
    return sleep.deadline > tick_ - 6 * period_ && sleep.deadline < tick_ &&
           !in_step(sleep.deadline, tick_) && has_own_length(sleep);
  };
  return period_ != 0 && std::ranges::count_if(known(), is_pulse) >= 3;
}

std::span<const TickChooser::Sleep> TickChooser::last_period() const {
  const auto is_older = [&](const Sleep& each) { return each.deadline <= sleeps_[0].deadline - period_; };
  return {known().begin(), std::ranges::find_if(known(), is_older)};
}

bool TickChooser::has_deadline(std::int64_t time) const {
  return std::ranges::count(known(), time, &Sleep::deadline) != 0;
}

// A sleep of a fixed length has not.
bool TickChooser::has_own_length(const Sleep& sleep) const {
  return sleep.length != 0 && std::ranges::count(known(), sleep.length, &Sleep::length) == 1;
}

bool TickChooser::in_step(std::int64_t one, std::int64_t other) const { return (one - other) % period_ == 0; }

// Only deadlines that repeat count, and only since the series of `origin` began, which must be two periods
// ago. Of equal gaps, that before the thread's first deadline wins.
std::optional<std::int64_t> TickChooser::after_longest_gap(std::int64_t origin) const {
  const auto in_series_of = [&](std::int64_t time) {
    return [this, time](const Sleep& each) { return in_step(each.deadline, time); };
  };
  if (std::ranges::count_if(known(), in_series_of(origin)) < 3) return std::nullopt;
  const std::span series(known().begin(),
                         std::find_if(known().rbegin(), known().rend(), in_series_of(origin)).base());
  decltype(sleeps_) repeating{};
  const auto repeats = [&](const Sleep& sleep) {
    return std::ranges::count_if(series, in_series_of(sleep.deadline)) > 1;
  };
  const auto may_yet_repeat = [&](const Sleep& sleep) { return !repeats(sleep) && has_own_length(sleep); };
  if (refusals_ < PeriodDetector::kMostSleepsInPeriod && std::ranges::any_of(series, may_yet_repeat))
    return std::nullopt;
  const std::span candidates(repeating.begin(), std::ranges::copy_if(series, repeating.begin(), repeats).out);
  const auto rank = [&](const Sleep& sleep) {
    std::int64_t gap = period_;
    for (const Sleep& other : candidates)
      gap = std::min(gap, modulo(sleep.deadline - other.deadline - 1, period_) + 1);
    return std::pair(gap, in_step(sleep.deadline, tick_));
  };
  return std::ranges::max(candidates, {}, rank).deadline;
}

// The deadline that continues the old ticks, or else the one that has most of the old shape after it. Where
// the gaps are equal, the count of sleeps decides.
std::optional<std::int64_t> TickChooser::as_before() const {
  const std::span<const Sleep> candidates = last_period();
  const auto has_in_step = [&](std::int64_t time) {
    return std::ranges::any_of(candidates, [&](const Sleep& each) { return in_step(each.deadline, time); });
  };
  for (const std::int64_t old : {anchor_.origin, tick_}) {
    if (has_in_step(old)) return sleeps_[0].deadline - modulo(sleeps_[0].deadline - old, period_);
  }
  const auto rank = [&](const Sleep& sleep) {
    const auto is_followed_after = [&](std::int64_t offset) {
      return !in_step(offset, 0) && has_in_step(sleep.deadline + offset);
    };
    const auto matches = std::ranges::count_if(shape_, is_followed_after) +
                         (is_followed_after(first_step_) ? std::ssize(shape_) : 0);
    const auto age = static_cast<std::size_t>(&sleep - sleeps_.data());
    return std::pair(matches, age == sleeps_since_tick_ % candidates.size());
  };
  const Sleep& best = *std::ranges::max_element(candidates, {}, rank);
  return rank(best).first != 0 ? std::optional(best.deadline) : std::nullopt;
}

// From the last period. Only a loop that has run for two shows which of its deadlines repeat. It keeps its
// shape through periods with one sleep, which may have left the others out.
void TickChooser::note_shape(bool has_run_twice) {
  decltype(shape_) shape{};
  std::size_t count = 0;
  for (const Sleep& sleep : last_period()) {
    if (!in_step(sleep.deadline, tick_) && count < shape_.size() &&
        (!has_run_twice || has_deadline(sleep.deadline - period_)))
      shape[count++] = modulo(sleep.deadline - tick_, period_);
  }
  if (count != 0 || !has_run_twice) shape_ = shape;
  if (count != 0 && has_run_twice) first_step_ = 0;
}

}  // namespace cotime::run
