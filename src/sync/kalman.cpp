#include "sync/kalman.h"

namespace cotime::sync {
namespace {

// The drift's random walk, in variance per nanosecond: (30 ppb)^2 a second. That is far more than a crystal
// walks, because it also stands for thermal ramps. It gives a bandwidth of about 2.5 rad/s.
constexpr double kWander = 900 * kPpb * kPpb * 1e-9;

}  // namespace

void Kalman::start(const Track& track, double lead_variance, double drift_variance) {
  track_ = track;
  lead_variance_ = lead_variance;
  covariance_ = 0;
  drift_variance_ = drift_variance;
}

void Kalman::advance(RawTime time) {
  if (time <= track_.at) return;
  const double span = real(time - track_.at);
  const double walk = kWander * span;
  lead_variance_ += span * (2 * covariance_ + span * (drift_variance_ + walk / 3));
  covariance_ += span * (drift_variance_ + walk / 2);
  drift_variance_ += walk;
  track_ = {time, track_.lead_at(time), track_.drift};
}

void Kalman::update(double surprise, double variance) {
  const double total = lead_variance_ + variance;
  const double drift_gain = covariance_ / total;
  track_.lead += surprise * lead_variance_ / total;
  track_.drift += surprise * drift_gain;
  drift_variance_ -= drift_gain * covariance_;
  covariance_ *= variance / total;
  lead_variance_ *= variance / total;
}

void Kalman::doubt(double lead_variance, double drift_variance) {
  lead_variance_ += lead_variance;
  drift_variance_ += drift_variance;
}

}  // namespace cotime::sync
