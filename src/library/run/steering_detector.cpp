#include "library/run/steering_detector.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>

#include "library/run/clock_offset.h"

namespace cotime::run {

// Servos correct a period by up to 1%. A loop that changes to another multiple of the schedule's period, or
// to another of its usual fractions, changes by more than this.
bool is_about(const Schedule& schedule, std::int64_t span, std::int64_t period) {
  constexpr int kPeriodPerCorrection = 64;
  return period > 0 && std::abs(span - period) <= std::min(period, schedule.period) / kPeriodPerCorrection;
}

bool counts_from_reading(std::int64_t deadline, std::int64_t reading, std::int64_t period) {
  const std::int64_t span = deadline - reading;
  return span % period == 0 || (span + reading % 1000) % period == 0;
}

void note_steered_loop(Ledger& ledger, std::int64_t period, std::int64_t until) {
  ledger.steered_process = ::getpid();
  raise_to(ledger.steered_until, until);
  ledger.steered_period = period;
  // A correction that lasted a while has passed for a steady period that does not fit.
  if (is_about(ledger.schedule, ledger.unfit_period, period)) ledger.unfit_period = 0;
}

bool RemainderDetector::add(std::int64_t deadline, std::int64_t first_reading, std::int64_t second_reading) {
  constexpr std::int64_t kRounding = 2;  // Such programs count seconds in floating point.
  constexpr int kBeyondChance = 4;
  const std::int64_t gap = second_reading - first_reading;
  const std::int64_t period = deadline - gap - std::exchange(due_, deadline - gap);
  const bool is_steady = std::abs(period - std::exchange(period_, period)) <= kRounding;
  const bool has_wavered = std::abs(gap - std::exchange(gap_, gap)) > 2 * kRounding;
  explained_ = is_steady ? explained_ + (has_wavered ? 1 : 0) : 0;
  return explained_ >= kBeyondChance;
}

std::optional<std::int64_t> SteeringDetector::judge(const Schedule& schedule, std::int64_t deadline,
                                                    std::int64_t reading, Pattern present,
                                                    std::optional<Pattern> proposed) {
  std::ranges::rotate(sleeps_, sleeps_.end() - 1);
  sleeps_[0] = {deadline, reading, present.period != 0 && (deadline - present.origin) % present.period == 0};
  known_ = std::min(known_ + 1, sleeps_.size());
  if (known_ < 2) return std::nullopt;
  if (has_left_its_tick(schedule, present)) return present.period;
  if (proposed && began_with_correction(schedule, *proposed)) return proposed->period;
  if (count_wavering(schedule)) return rough_period_;
  return std::nullopt;
}

// The sleep that is nearest to a period before this one, or null if none is about there.
const SteeringDetector::Sleep* SteeringDetector::period_before(const Schedule& schedule, const Sleep& sleep,
                                                               std::int64_t period) const {
  const std::span earlier(&sleep + 1, sleeps_.data() + known_);
  const auto nearest = std::ranges::min_element(
      earlier, {}, [&](const Sleep& each) { return std::abs(sleep.deadline - each.deadline - period); });
  return nearest != earlier.end() && is_about(schedule, sleep.deadline - nearest->deadline, period)
             ? &*nearest
             : nullptr;
}

// If this sleep is a correction, the sleep of the period before. Else null.
const SteeringDetector::Sleep* SteeringDetector::corrected_from(const Schedule& schedule, const Sleep& sleep,
                                                                std::int64_t period) const {
  const Sleep* const before = period_before(schedule, sleep, period);
  if (sleep.is_tick || before == nullptr || sleep.deadline - before->deadline == period) return nullptr;
  if (sleep.reading == before->reading) return before;
  // The thread has read the clock in between. It may have found that it overran, count from that reading, or
  // be starting its loop after a single sleep of about that length.
  const bool overran_a_tick = before->is_tick && sleep.deadline < sleep.reading;
  if (overran_a_tick || counts_from_reading(sleep.deadline, sleep.reading, period)) return nullptr;
  return period_before(schedule, *before, period) != nullptr ? before : nullptr;
}

// Whether it ends as long after a reading of the clock as an earlier sleep between ticks did. A stall can put
// such a deadline anywhere.
bool SteeringDetector::repeats_relative_sleep(const Sleep& sleep) const {
  return std::ranges::any_of(std::span(&sleep + 1, sleeps_.data() + known_), [&](const Sleep& each) {
    return !each.is_tick && each.deadline - each.reading == sleep.deadline - sleep.reading;
  });
}

// A loop on the schedule has passed its next tick, and has slept to a corrected deadline in its place.
bool SteeringDetector::has_left_its_tick(const Schedule& schedule, Pattern present) const {
  // A loop of half the schedule's period may be one with a pulse, whose width is free to change.
  const std::int64_t period = 2 * present.period == schedule.period ? schedule.period : present.period;
  if (period == 0 || sleeps_[0].deadline <= present.origin + period) return false;
  return std::ranges::any_of(std::span(sleeps_).first(2), [&](const Sleep& sleep) {
    const Sleep* const before = corrected_from(schedule, sleep, period);
    const bool has_overrun_a_half =
        period != present.period && before == &sleep + 1 && sleep.reading != before->reading;
    return before != nullptr && !has_overrun_a_half && before->deadline == present.origin &&
           !repeats_relative_sleep(sleep);
  });
}

// A steered loop has a few exact periods now and then, which the period detector takes for a new loop.
bool SteeringDetector::began_with_correction(const Schedule& schedule, Pattern proposed) const {
  return std::ranges::any_of(std::span(sleeps_).first(known_), [&](const Sleep& sleep) {
    return (sleep.deadline - proposed.origin) % proposed.period == 0 &&
           corrected_from(schedule, sleep, proposed.period) != nullptr;
  });
}

// A loop that steers all the time may never be proposed. True once its period has wavered for longer than any
// steady loop takes to reach the schedule.
bool SteeringDetector::count_wavering(const Schedule& schedule) {
  const Sleep& last = sleeps_[0];
  const Sleep& previous = sleeps_[1];
  const bool is_relative = last.deadline - last.reading == previous.deadline - previous.reading;
  const Sleep* const before = period_before(schedule, last, rough_period_);
  if (last.is_tick || is_relative || before == nullptr) {
    const bool has_schedules = period_before(schedule, last, schedule.period) != nullptr;
    rough_period_ = has_schedules ? schedule.period : last.deadline - previous.deadline;
    changes_ = 0;
    return false;
  }
  const std::int64_t span = last.deadline - before->deadline;
  if (std::exchange(last_span_, span) != span) ++changes_;
  return changes_ >= sleeps_.size();
}

}  // namespace cotime::run
