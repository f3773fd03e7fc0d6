#include "sync/forecast.h"

#include <cmath>

namespace cotime::sync {
namespace {

constexpr double kMemoryNs = 0.7e9;

// The filter's lag behind a ramp, and half of the time for which a clock can coast and stay SYNCED.
constexpr double kAheadNs = 1.2e9;

// A gentler trend is more likely noise than warmth.
constexpr double kIdleTrend = 8 * kPpb * 1e-9;

// A drift this far from the trend has stepped, or is still being found.
constexpr double kStep = 150 * kPpb;

}  // namespace

// A critically damped fit of a line, whose past fades.
void Forecast::add(const Track& track) {
  const double span = last_ ? real(track.at - *last_) : 0;
  last_ = track.at;
  const double surprise = track.drift - (level_ + trend_ * span);
  if (span <= 0 || span > kMemoryNs || std::abs(surprise) > kStep) {
    level_ = track.drift;
    trend_ = 0;
    return;
  }
  const double kept = std::exp(-span / kMemoryNs);
  level_ += trend_ * span + (1 - kept * kept) * surprise;
  trend_ += (1 - kept) * (1 - kept) * surprise / span;
}

std::optional<double> Forecast::drift() const {
  if (!last_) return std::nullopt;
  // A trend that is not believed is also taken back out of the level, which leaves a plain average.
  const double belief = trend_ * trend_ / (trend_ * trend_ + kIdleTrend * kIdleTrend);
  return level_ + trend_ * (belief * kAheadNs - (1 - belief) * kMemoryNs);
}

}  // namespace cotime::sync
