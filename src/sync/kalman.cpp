#include "sync/kalman.h"

namespace cotime::sync {
namespace {

// The drift's random walk, in variance per nanosecond: (30 ppb)^2 a second. That is far more than a crystal
// walks, because it also stands for thermal ramps. It gives a bandwidth of about 2.5 rad/s.
constexpr double kWander = 900 * kPpb * kPpb * 1e-9;

}  // namespace

void Kalman::start(const Track& track, double lead_deviation, double drift_deviation) {
  track_ = track;
  lead_variance_ = lead_deviation * lead_deviation;
  covariance_ = 0;
  drift_variance_ = drift_deviation * drift_deviation;
}

void Kalman::update(RawTime time, double surprise, double variance) {
  const double span = real(time - track_.at);
  const double walk = kWander * span;
  lead_variance_ += span * (2 * covariance_ + span * (drift_variance_ + walk / 3));
  covariance_ += span * (drift_variance_ + walk / 2);
  drift_variance_ += walk;

  const double total = lead_variance_ + variance;
  const double drift_gain = covariance_ / total;
  track_ = {time, track_.lead_at(time) + surprise * lead_variance_ / total,
            track_.drift + surprise * drift_gain};
  drift_variance_ -= drift_gain * covariance_;
  covariance_ *= variance / total;
  lead_variance_ *= variance / total;
}

void Kalman::move_to(const Track& track) { track_ = {track_.at, track.lead_at(track_.at), track.drift}; }

}  // namespace cotime::sync
