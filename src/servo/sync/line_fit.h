// The best guess at the offset of a shared oscillator: one straight line through every round so far.
//
// It is a weighted least-squares fit to the middles of the rounds. A round's middle is off by half the
// difference between its two delays, so a slow round says less than a quick one. The weight falls so steeply
// that a congested hour does not move a line that a clean minute has fixed.
#pragma once

#include <optional>

#include "servo/sync/offset.h"

namespace cotime::sync {

class LineFit {
 public:
  // Declared floors can bring a round trip near zero, and its stamps are no better for that.
  static constexpr double kStampNoiseNs = 100;
  // Less lets a slowly congesting path drag the line. More leaves it to the few rounds in which the guest ran
  // near the daemon, and the slope that those give is noisy.
  static constexpr double kSteepness = 5;

  void add(RawTime at, double offset, double round_trip);

  // Empty until two rounds at different times have come. It is the best line with one of these slopes.
  [[nodiscard]] std::optional<StateEstimate> at(RawTime time, const Interval& slopes = kAnyFrequency) const;

  // When the first round came.
  [[nodiscard]] RawTime first() const { return first_; }

 private:
  // Sums about the weighted means, as Welford's method keeps them. Times count from `first_`.
  RawTime first_{};
  double weight_ = 0;
  double mean_time_ = 0;
  double mean_offset_ = 0;
  double time_by_time_ = 0;
  double time_by_offset_ = 0;
};

}  // namespace cotime::sync
