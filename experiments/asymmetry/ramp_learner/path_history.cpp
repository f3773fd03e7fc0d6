#include "ramp_learner/path_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cotime::sync::ramp_learner {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kBaselineSpacing = 180ms;

// An older baseline says more about the oscillator's wander than about the path.
constexpr Nanos kOldestBaseline = 2800ms;
constexpr Nanos kFreshStep = 800ms;

// The filter has no state for a thermal ramp, so its frequency trails one by this long.
constexpr Nanos kFilterLag = 550ms;
constexpr Nanos kRampMemory = 2s;
constexpr double kSteepestRamp = 0.15 * kPpm * 1e-9;

// The round trip must have been level for this many baselines before the one that a change is judged by.
constexpr std::size_t kLevelBefore = 6;

constexpr double kJitterBlocks = 32;

}  // namespace

StateEstimate PathHistory::Baseline::carried_to(RawTime time) const {
  const double age = real(time - state.at);
  return {time, state.offset_at(time) + ramp * age * (real(kFilterLag) + age / 2),
          state.frequency + ramp * age};
}

// From second differences, which a ramp does not raise; and clipped, so that a step hardly does.
void PathHistory::Jitter::add(double delay, double scale) {
  const double rise = delay - last;
  deviation +=
      (std::min(std::abs(rise - last_rise) / 2 / scale, 2 * deviation + 1) - deviation) / kJitterBlocks;
  last = delay;
  last_rise = rise;
}

void PathHistory::add(const Delays& delays, double noisiness) {
  const double scale = std::sqrt(noisiness);
  to_host_.add(delays.to_host, scale);
  to_guest_.add(delays.to_guest, scale);
  round_trips_[added_++ % kLevelBlocks] = delays.round_trip();
  auto sorted = round_trips_;
  std::ranges::sort(sorted);
  level_ = sorted[kLevelBlocks / 2];
}

void PathHistory::start_level(double round_trip) {
  round_trips_.fill(round_trip);
  level_ = round_trip;
  forget_states();
}

void PathHistory::remember(const StateEstimate& state, const Delays& delays) {
  if (remembered_ > 0) {
    const StateEstimate& last = baselines_[(remembered_ - 1) % kBaselines].state;
    const Nanos span = state.at - last.at;
    if (span < kBaselineSpacing) return;
    const double ramp =
        std::clamp((state.frequency - last.frequency) / real(span), -kSteepestRamp, kSteepestRamp);
    ramp_ += (ramp - ramp_) * real(span) / real(span + kRampMemory);
  }
  baselines_[remembered_++ % kBaselines] = {state, delays, ramp_};
}

std::optional<PathHistory::Change> PathHistory::change(RawTime now, double threshold) const {
  const std::size_t held = std::min(remembered_, kBaselines);
  const auto earlier = [&](std::size_t back) -> const Baseline& {
    return baselines_[(remembered_ - back) % kBaselines];
  };
  std::optional<Change> chosen;
  double farthest = 0;
  double later = level_;
  RawTime later_at = now;
  bool stepped = false;
  for (std::size_t back = 1; back + kLevelBefore <= held; ++back) {
    const Baseline& baseline = earlier(back);
    const double round_trip = baseline.delays.round_trip();
    // Few rounds leave baselines further apart, and a ramp is no more abrupt for that.
    const Nanos span =
        std::max(std::exchange(later_at, baseline.state.at) - baseline.state.at, kBaselineSpacing);
    const double least_step = threshold * 2 / 3 * real(span) / real(kBaselineSpacing);
    stepped = stepped || std::abs(std::exchange(later, round_trip) - round_trip) > least_step;
    if (now - baseline.state.at > (stepped ? kFreshStep : kOldestBaseline)) break;
    // In the midst of a ramp the estimate's frequency is already bent, and would blame the wrong direction.
    // That is, unless it was following the other direction alone.
    const Delays& before = earlier(back + kLevelBefore).delays;
    if (before.asymmetry() == 0 && std::abs(round_trip - before.round_trip()) > threshold / 4) continue;
    const double distance = std::abs(level_ - round_trip);
    if (distance <= farthest) continue;
    farthest = distance;
    chosen = {baseline, stepped};
  }
  return chosen;
}

}  // namespace cotime::sync::ramp_learner
