// A Kalman filter for the offset and its frequency. Its variances only weigh evidence; they bound nothing.
#pragma once

#include "servo/sync/offset.h"

namespace cotime::sync {

class Kalman {
 public:
  void start(const StateEstimate& state, double offset_variance, double frequency_variance);

  // Carries the estimate and its variances forward.
  void advance(RawTime time);

  // `innovation` is a measurement of the offset, less state().offset.
  void update(double innovation, double variance);

  // Admits that the estimate may be further off than its history suggests.
  void doubt(double offset_variance) { offset_variance_ += offset_variance; }

  // Changes the frequency from the estimate's own moment on.
  void set_frequency(double frequency) { state_.frequency = frequency; }

  [[nodiscard]] const StateEstimate& state() const { return state_; }
  [[nodiscard]] double frequency_variance() const { return frequency_variance_; }
  [[nodiscard]] double offset_variance() const { return offset_variance_; }

 private:
  StateEstimate state_;
  double offset_variance_ = 0;
  double covariance_ = 0;
  double frequency_variance_ = 0;
};

}  // namespace cotime::sync
