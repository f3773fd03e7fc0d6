// A Kalman filter for the lead and its drift. Its variances only weigh evidence; they bound nothing.
#pragma once

#include "sync/lead.h"

namespace cotime::sync {

class Kalman {
 public:
  // The deviations are standard ones.
  void start(const Track& track, double lead_deviation, double drift_deviation);

  // `surprise` is a measurement of the lead at `time`, less track().lead_at(time).
  void update(RawTime time, double surprise, double variance);

  // Moves the track, and keeps the variances.
  void move_to(const Track& track);

  [[nodiscard]] const Track& track() const { return track_; }

 private:
  Track track_;
  double lead_variance_ = 0;
  double covariance_ = 0;
  double drift_variance_ = 0;
};

}  // namespace cotime::sync
