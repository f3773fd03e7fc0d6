// A Kalman filter for the lead and its drift. Its variances only weigh evidence; they bound nothing.
#pragma once

#include "sync/lead.h"

namespace cotime::sync {

class Kalman {
 public:
  void start(const Track& track, double lead_variance, double drift_variance);

  // Carries the track and its variances forward.
  void advance(RawTime time);

  // `surprise` is a measurement of the lead, less track().lead.
  void update(double surprise, double variance);

  // Admits that the track may be further off than its history suggests.
  void doubt(double lead_variance, double drift_variance);

  // Changes the drift from the track's own moment on.
  void set_drift(double drift) { track_.drift = drift; }

  [[nodiscard]] const Track& track() const { return track_; }
  [[nodiscard]] double drift_variance() const { return drift_variance_; }
  [[nodiscard]] double lead_variance() const { return lead_variance_; }

 private:
  Track track_;
  double lead_variance_ = 0;
  double covariance_ = 0;
  double drift_variance_ = 0;
};

}  // namespace cotime::sync
