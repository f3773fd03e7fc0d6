#include "servo/sync/holdover_prediction.h"

#include <cmath>

namespace cotime::sync {
namespace {

constexpr double kMemoryNs = 0.7e9;

// The filter's lag behind a ramp, and half of the time for which a clock can coast and stay SYNCED.
constexpr double kAheadNs = 1.2e9;

// A gentler trend is more likely noise than warmth.
constexpr double kIdleTrend = 8 * kPpb * 1e-9;

// A frequency this far from the trend has stepped, or is still being found.
constexpr double kStep = 150 * kPpb;

}  // namespace

// A critically damped fit of a line, whose past fades.
void HoldoverPrediction::add(const StateEstimate& state) {
  const double span = last_ ? real(state.at - *last_) : 0;
  last_ = state.at;
  const double innovation = state.frequency - (level_ + trend_ * span);
  if (span <= 0 || span > kMemoryNs || std::abs(innovation) > kStep) {
    level_ = state.frequency;
    trend_ = 0;
    return;
  }
  const double kept = std::exp(-span / kMemoryNs);
  level_ += trend_ * span + (1 - kept * kept) * innovation;
  trend_ += (1 - kept) * (1 - kept) * innovation / span;
}

std::optional<double> HoldoverPrediction::frequency() const {
  if (!last_) return std::nullopt;
  // A trend that gets no weight is also taken back out of the level, which leaves a plain average.
  const double weight = trend_ * trend_ / (trend_ * trend_ + kIdleTrend * kIdleTrend);
  return level_ + trend_ * (weight * kAheadNs - (1 - weight) * kMemoryNs);
}

}  // namespace cotime::sync
