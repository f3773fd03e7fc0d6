// Learns how the round trip divides between the two directions.
//
// One exchange cannot tell asymmetry from offset, but a change can be told apart: the round trip does not
// depend on the clocks, so when it moves, the path has changed, and the oscillator's recent course shows
// which direction moved. The estimate then follows the other direction alone, whatever the first goes on to
// do. The cleanest round trip ever seen is taken to be even, so every belief ends when the path is clean.
#pragma once

#include <cstdint>
#include <optional>

#include "sync/lead.h"

namespace cotime::sync {

class Asymmetry {
 public:
  struct Measurement {
    Delays delays;           // By `track`.
    Track track;             // At the time of the measurement.
    double track_deviation;  // How wrong its lead may well be.
    double noisiness;        // The variance of `delays`, relative to that of a whole block.
  };

  struct Finding {
    double surprise;  // The lead that the delays imply, less the track's.
    double variance;  // Of that, from the path's jitter and from changes that could not be placed.
  };

  // A stored value, in the sign of base/time.h. Only the first measurement uses it.
  void adopt(double asymmetry);

  // The track has started afresh, so its past says nothing about the next change.
  void forget_track() { baseline_.reset(); }

  [[nodiscard]] Finding weigh(const Measurement& measurement);

  [[nodiscard]] double value() const { return value_; }

 private:
  enum class Follow : std::uint8_t { kBoth, kToHost, kToGuest };

  // The last moment at which the round trip was at its level.
  struct Baseline {
    Track track;
    Delays delays;
  };

  void begin(double round_trip);
  void measure_jitter(const Measurement& measurement);
  [[nodiscard]] bool place_change(const Measurement& measurement, double threshold);
  void settle(const Measurement& measurement, double threshold);
  void follow(Follow direction, const Delays& delays);
  [[nodiscard]] double implied_by(double round_trip) const;

  Follow following_ = Follow::kBoth;
  double followed_delay_ = 0;
  double value_ = 0;
  double unwitnessed_ = 0;  // The part of the belief that is hearsay or noise, and so fades.

  bool begun_ = false;
  double least_round_trip_ = 0;
  double level_ = 0;  // The round trip since its last change.
  double level_weight_ = 0;
  RawTime changed_at_{};
  RawTime measured_at_{};
  std::optional<Baseline> baseline_;

  double jitter_ = 15;  // The standard deviation of a whole block's round trip.
  double last_round_trip_ = 0;
  double last_rise_ = 0;
};

}  // namespace cotime::sync
