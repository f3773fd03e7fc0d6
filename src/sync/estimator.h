// The best guess at the lead, from the least delay in each direction.
#pragma once

#include "base/calibration.h"
#include "sync/kalman.h"
#include "sync/lead.h"

namespace cotime::sync {

class Estimator {
 public:
  void adopt(const Calibration& calibration);
  void inherit(const Track& track);

  // Forgets the lead. The drift stays, as a guess.
  void restart() { started_ = false; }

  // Returns how far the bracket's edges lie from the track.
  Interval add(const Bracket& bracket);

  // Requires a bracket since the last call.
  void end_round(const Proved& proved);

  [[nodiscard]] const Track& track() const { return kalman_.track(); }
  [[nodiscard]] Calibration calibration() const;

 private:
  Kalman kalman_;
  bool started_ = false;
  bool in_round_ = false;
  Interval round_;
  double usual_width_ = 0;
};

}  // namespace cotime::sync
