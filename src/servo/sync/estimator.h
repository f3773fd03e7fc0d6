// The best guess at the offset. It takes the least delay in each direction over all paths, so a clean path
// hides a dirty one; gathers rounds into blocks; allows for asymmetry and delay variation; and feeds a Kalman
// filter.
#pragma once

#include <cstddef>
#include <optional>

#include "common/base/calibration.h"
#include "common/base/path.h"
#include "servo/sync/asymmetry.h"
#include "servo/sync/block.h"
#include "servo/sync/delay_variation.h"
#include "servo/sync/earlier_line.h"
#include "servo/sync/holdover_prediction.h"
#include "servo/sync/jitter.h"
#include "servo/sync/kalman.h"
#include "servo/sync/offset.h"

namespace cotime::sync {

class Estimator {
 public:
  // Starts afresh from a stored calibration. A frequency that has been measured already is kept.
  void adopt(const Calibration& calibration);

  // Carries on from an earlier agent's estimate.
  void inherit(const StateEstimate& state);

  // After inherit(): what that agent had learned, with its unused asymmetry.
  void take_over(const Calibration& calibration, std::int64_t unused_asymmetry_ns);

  // A stored calibration that is not to be used.
  void remember(const Calibration& calibration);

  // Forgets the offset. The frequency and the asymmetry stay, as guesses.
  void restart();

  // The bracket's delays by the present estimate. If there is no estimate, one is started from the bracket.
  [[nodiscard]] Delays delays_of(const Bracket& bracket);

  void add(const Delays& delays);
  // `period` is the time since the burst before, if none was missed. `line` is a shared oscillator's. If an
  // asymmetry is found, the line loses the rounds that it crept in with.
  void end_round(const Proved& proved, Nanos period, LineFit* line = nullptr);

  // The offset at that time, however long ago the last round was.
  [[nodiscard]] StateEstimate guess(RawTime time) const;

  // How many bursts a block needs on this path, to be as good as the filter will believe. At least 1.
  [[nodiscard]] double bursts_per_block() const;

  [[nodiscard]] const StateEstimate& state() const { return kalman_.state(); }
  [[nodiscard]] Calibration calibration() const;
  [[nodiscard]] std::int64_t unused_asymmetry_ns() const;  // See Asymmetry::unused().

 private:
  void end_block(const Proved& proved, std::size_t whole_block, LineFit* line);
  // These two teach the asymmetry a block, and return the variance of its midpoint.
  [[nodiscard]] double judge_path(const Delays& delays, double noisiness, bool by_line);
  [[nodiscard]] double judge_path_by(LineFit& line, const Delays& delays, double noisiness);

  bool started_ = false;
  std::optional<Delays> round_;
  std::size_t exchanges_ = 0;  // In this round.
  std::size_t rounds_ = 0;     // Since the start.
  Block block_;
  Jitter midpoints_;  // Of single bursts.
  DelayVariation delay_variation_;
  Asymmetry asymmetry_;
  EarlierLine earlier_line_;
  Kalman kalman_;
  HoldoverPrediction prediction_;
};

}  // namespace cotime::sync
