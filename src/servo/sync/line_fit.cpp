#include "servo/sync/line_fit.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync {

void LineFit::add(RawTime at, double offset, double round_trip) {
  if (weight_ == 0) first_ = at;
  const double weight = std::pow(1 + std::max(round_trip, 0.0) / kStampNoiseNs, -kSteepness);
  const double later = real(at - first_) - mean_time_;
  const double higher = offset - mean_offset_;
  const double share = weight / (weight_ + weight);
  time_by_time_ += weight_ * share * later * later;
  time_by_offset_ += weight_ * share * later * higher;
  mean_time_ += share * later;
  mean_offset_ += share * higher;
  weight_ += weight;
}

std::optional<StateEstimate> LineFit::at(RawTime time, const Interval& slopes) const {
  if (time_by_time_ == 0) return std::nullopt;
  const double frequency = slopes.clamp(time_by_offset_ / time_by_time_);
  return StateEstimate{time, mean_offset_ + frequency * (real(time - first_) - mean_time_), frequency};
}

}  // namespace cotime::sync
