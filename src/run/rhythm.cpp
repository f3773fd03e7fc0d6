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
  // While it sleeps to every tick, whatever lies between is a part of the period, until it has long been a
  // faster loop.
  const bool is_faster = step(0) / kHabit >= present.period / equal_steps_;
  if (since_tick > 0 && since_tick <= present.period && !is_faster) return std::nullopt;
  const std::optional<Beat> beat = shortest_beat();
  const bool fits = beat && schedule.fits(beat->period);
  if (fits && equal_steps_ > 1) return beat;
  if (repeats && in_round && !continues) return Beat{schedule.period, round_};
  if (!fits) return std::nullopt;
  if (std::exchange(last_period_, beat->period) != beat->period) equal_beats_ = 0;
  // A loop that skips at random has unequal steps too, but they are whole periods or do not go on repeating.
  const bool has_several = beat->period >= schedule.period && step(0) % schedule.period != 0;
  const bool is_new = present.period != 0 && beat->period != present.period;
  if (!has_several || (is_new && equal_beats_ < kHabit)) return std::nullopt;
  return Beat{beat->period, continues ? deadline : beat->origin};
}

}  // namespace cotime::run
