// The best guess at the lead. It takes the least delay in each direction over all paths, so a clean path
// hides a dirty one; gathers rounds into blocks; allows for asymmetry and scatter; and feeds a Kalman filter.
#pragma once

#include <cstddef>
#include <optional>

#include "base/calibration.h"
#include "base/path.h"
#include "sync/asymmetry.h"
#include "sync/block.h"
#include "sync/forecast.h"
#include "sync/kalman.h"
#include "sync/lead.h"
#include "sync/scatter.h"

namespace cotime::sync {

class Estimator {
 public:
  explicit Estimator(Nanos period);

  // Starts afresh from a stored calibration. A drift that has been measured already is kept.
  void adopt(const Calibration& calibration);

  // Carries on from an earlier agent's estimate.
  void inherit(const Track& track);

  // Forgets the lead. The drift and the asymmetry stay, as guesses.
  void restart();

  // The bracket's delays by the present track. If there is no track, one is started from the bracket.
  [[nodiscard]] Delays delays_of(const Bracket& bracket);

  void add(const Delays& delays);
  void end_round(const Proved& proved);

  // Whether the track rests on enough rounds to stay good through a few lost ones.
  [[nodiscard]] bool steady() const;

  // Whether every block since the track was last young has been full, and much as expected.
  [[nodiscard]] bool smooth() const;

  // The lead at that time, however long ago the last round was.
  [[nodiscard]] Track guess(RawTime time) const;

  [[nodiscard]] const Track& track() const { return kalman_.track(); }
  [[nodiscard]] Calibration calibration() const;

 private:
  [[nodiscard]] bool stays_within(double deviation) const;
  void end_block(const Proved& proved);

  Nanos period_;
  std::size_t rounds_per_block_;
  bool started_ = false;
  bool smooth_ = true;
  std::optional<Delays> round_;
  std::size_t exchanges_ = 0;  // In this round.
  RawTime last_round_{};
  std::size_t rounds_in_a_row_ = 0;
  double last_outlier_ = 0;  // The last block's surprise, if it was far too large; else 0.
  Block block_;
  Scatter scatter_;
  Asymmetry asymmetry_;
  Kalman kalman_;
  Forecast forecast_;
};

}  // namespace cotime::sync
