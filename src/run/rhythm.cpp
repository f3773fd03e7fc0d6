#include "run/rhythm.h"

#include <algorithm>
#include <span>
#include <utility>

namespace cotime::run {
namespace {

// So many repetitions are no accident.
constexpr int kHabit = 8;

}  // namespace

bool Rhythm::note(std::int64_t deadline) {
  if (known_ != 0 && deadline == deadlines_[0]) return false;
  std::ranges::rotate(deadlines_, deadlines_.end() - 1);
  deadlines_[0] = deadline;
  known_ = std::min(known_ + 1, deadlines_.size());
  equal_steps_ = known_ > 2 && step(0) == step(1) ? equal_steps_ + 1 : 1;
  equal_beats_ = repeats_after(last_period_) ? equal_beats_ + 1 : 0;
  return true;
}

bool Rhythm::repeats_after(std::int64_t span) const {
  return span != 0 && std::ranges::count(std::span(deadlines_).first(known_), deadlines_[0] - span) != 0;
}

std::int64_t Rhythm::steady_step() const {
  return equal_steps_ >= kHabit ? std::max<std::int64_t>(step(0), 0) : 0;
}

std::optional<Rhythm::Beat> Rhythm::shortest_beat() const {
  for (std::size_t sleeps = 1; sleeps + 2 <= known_; ++sleeps) {
    if (step(sleeps) == step(0)) return Beat{deadlines_[0] - deadlines_[sleeps], deadlines_[sleeps + 1]};
  }
  return std::nullopt;
}

std::optional<Rhythm::Beat> Rhythm::slowing(const Schedule& schedule, Beat present, std::int64_t now) {
  const std::int64_t deadline = deadlines_[0];
  const bool in_rounds = present.period < schedule.period && repeats_after(schedule.period);
  if (step(0) == present.period) {
    if (!in_rounds) skips_by_choice_ = 0;
    return std::nullopt;
  }
  // A loop that overruns skips only the deadlines that have passed. One that has slowed down skips more.
  const bool by_choice = now < deadline - present.period;
  skips_by_choice_ = by_choice && (equal_steps_ > 1 || in_rounds) ? skips_by_choice_ + 1 : 0;
  if (skips_by_choice_ < kHabit) return std::nullopt;
  if (schedule.fits(steady_step())) return Beat{step(0), deadline};
  return in_rounds ? std::optional(Beat{schedule.period, round_}) : std::nullopt;
}

std::optional<Rhythm::Beat> Rhythm::change(const Schedule& schedule, Beat present, std::int64_t now) {
  const std::int64_t deadline = deadlines_[0];
  const bool repeats = repeats_after(schedule.period);
  const bool in_round = round_ != 0 && deadline > round_ && deadline <= round_ + schedule.period;
  if (!in_round || deadline == round_ + schedule.period) round_ = repeats ? deadline : 0;
  const std::int64_t since_tick = deadline - present.origin;
  const bool continues = present.period != 0 && since_tick % present.period == 0;
  if (continues && step(0) % present.period == 0) return slowing(schedule, present, now);
  // While it sleeps to every tick, whatever lies between is a part of the period. A faster loop's steps fill
  // that, or are new and go on from the tick.
  const bool goes_on = !repeats_after(present.period) && since_tick / equal_steps_ == step(0);
  const bool is_faster = equal_steps_ > 2 && (goes_on || step(0) >= present.period / equal_steps_);
  const bool in_period = since_tick > 0 && since_tick <= present.period;
  if (in_period && !is_faster) return std::nullopt;
  const std::optional<Beat> beat = shortest_beat();
  const bool fits = beat && schedule.fits(beat->period);
  if (fits && equal_steps_ > 1)
    return in_period && since_tick % beat->period == 0 ? Beat{beat->period, present.origin} : beat;
  if (repeats && in_round && !continues) return Beat{schedule.period, round_};
  if (!fits || !has_lasted(*beat, schedule, present)) return std::nullopt;
  return Beat{beat->period, continues ? deadline : first_origin_};
}

// For a beat with unequal steps.
bool Rhythm::has_lasted(Beat beat, const Schedule& schedule, Beat present) {
  if (std::exchange(last_period_, beat.period) != beat.period) equal_beats_ = 0;
  const auto begins_one = [&](std::int64_t each) { return (each - first_origin_) % beat.period == 0; };
  if (std::ranges::none_of(deadlines_,
                           [&](std::int64_t each) { return each >= beat.origin && begins_one(each); }))
    first_origin_ = beat.origin;
  // A loop that skips at random has unequal steps too, but they are whole periods and do not go on repeating.
  const bool is_new = present.period != 0 && beat.period != present.period;
  const bool is_doubtful = is_new || step(0) % schedule.period == 0;
  return beat.period >= schedule.period && (!is_doubtful || equal_beats_ >= kHabit);
}

}  // namespace cotime::run
