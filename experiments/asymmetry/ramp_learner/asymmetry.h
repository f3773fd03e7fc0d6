// Learns how the round trip divides between the two directions.
//
// One exchange cannot tell asymmetry from offset, but a change can be told apart: the round trip does not
// depend on the clocks, so when it moves, the path has changed, and the oscillator's recent behaviour shows
// which direction moved. The estimate then follows the other direction alone, whatever the first goes on to
// do. Real paths are nearly even most of the time, so an asymmetry estimate needs a large, clear change, and
// ends as soon as the path looks even again.
#pragma once

#include <cstdint>
#include <optional>

#include "ramp_learner/path_history.h"
#include "sync/offset.h"

namespace cotime::sync::ramp_learner {

class Asymmetry {
 public:
  struct Measurement {
    Delays delays;           // By `state`.
    StateEstimate state;     // At the time of the measurement.
    double state_deviation;  // How wrong its offset may well be.
    double noisiness;        // The variance of `delays`, relative to that of a whole block.
    double frequency_deviation;
  };

  struct Finding {
    double offset = 0;    // What the delays imply.
    double variance = 0;  // Of that, from the path's jitter and from changes that could not be placed.
    std::optional<StateEstimate>
        undisturbed;  // If a ramp has been pulling the estimate: where it would be otherwise.
  };

  // `stored` has the sign of base/time.h.
  explicit Asymmetry(double stored = 0) : stored_(stored), value_(stored) {}

  // The estimate has started afresh, so its past says nothing about the next change.
  void forget_state() { history_.forget_states(); }

  [[nodiscard]] Finding weigh(const Measurement& measurement);

  [[nodiscard]] double value() const { return value_; }

 private:
  enum class Follow : std::uint8_t { kBoth, kToHost, kToGuest };

  void begin(double asymmetry, double round_trip);
  [[nodiscard]] bool place_step(const Measurement& measurement, const Delays& before, double threshold);
  [[nodiscard]] std::optional<StateEstimate> place_ramp(const Measurement& measurement, double threshold);
  void settle(const Measurement& measurement, double threshold);
  void follow(Follow direction, const Delays& delays);

  // How the present asymmetry estimate divides this round trip.
  [[nodiscard]] Delays divide(double round_trip) const;

  // The direction that made little of the change, or kBoth.
  [[nodiscard]] static Follow stood_still(const Delays& before, const Delays& now);

  Follow following_ = Follow::kBoth;
  double followed_delay_ = 0;
  double stored_;  // Until the first whole block.
  double value_;
  double unwitnessed_ = 0;  // The part of the asymmetry estimate that is hearsay or noise, and so fades.
  std::optional<RawTime> measured_at_;
  double least_round_trip_ = 0;
  double even_round_trip_ = 0;  // The usual level while there is no asymmetry estimate.
  double even_blocks_ = 0;
  PathHistory history_;
};

}  // namespace cotime::sync::ramp_learner
