#include "servo/sync/kalman.h"

namespace cotime::sync {
namespace {

// The frequency's random walk, in variance per nanosecond: (30 ppb)^2 a second. That is far more than a
// crystal walks, because it also stands for thermal ramps. It gives a bandwidth of about 2.5 rad/s.
constexpr double kWander = 900 * kPpb * kPpb * 1e-9;

}  // namespace

void Kalman::start(const StateEstimate& state, double offset_variance, double frequency_variance) {
  state_ = state;
  offset_variance_ = offset_variance;
  covariance_ = 0;
  frequency_variance_ = frequency_variance;
}

void Kalman::advance(RawTime time) {
  if (time <= state_.at) return;
  const double span = real(time - state_.at);
  const double walk = kWander * span;
  offset_variance_ += span * (2 * covariance_ + span * (frequency_variance_ + walk / 3));
  covariance_ += span * (frequency_variance_ + walk / 2);
  frequency_variance_ += walk;
  state_ = {time, state_.offset_at(time), state_.frequency};
}

void Kalman::update(double innovation, double variance) {
  const double total = offset_variance_ + variance;
  const double frequency_gain = covariance_ / total;
  state_.offset += innovation * offset_variance_ / total;
  state_.frequency += innovation * frequency_gain;
  frequency_variance_ -= frequency_gain * covariance_;
  covariance_ *= variance / total;
  offset_variance_ *= variance / total;
}

}  // namespace cotime::sync
