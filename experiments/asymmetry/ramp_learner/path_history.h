// What the path has been like lately: its round trip, its jitter, and how things stood a moment ago.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "sync/offset.h"

namespace cotime::sync::ramp_learner {

class PathHistory {
 public:
  struct Baseline {
    StateEstimate state;
    Delays delays;
    double ramp = 0;  // How fast the frequency had been changing.

    [[nodiscard]] StateEstimate carried_to(RawTime time) const;
  };

  struct Change {
    Baseline from;  // The one from which the round trip has gone furthest.
    bool abrupt = false;
  };

  // `noisiness` is the variance of `delays`, relative to that of a whole block.
  void add(const Delays& delays, double noisiness);

  // The round trip has stepped, so nothing earlier describes the path.
  void start_level(double round_trip);

  void remember(const StateEstimate& state, const Delays& delays);
  void forget_states() { remembered_ = 0; }

  // The round trip: the median of the last few.
  [[nodiscard]] double level() const { return level_; }

  // The standard deviation of the steadier direction, in a whole block.
  [[nodiscard]] double jitter() const { return std::min(to_host_.deviation, to_guest_.deviation); }

  // How the round trip came to its level. An abrupt change is reported only while it is fresh.
  // `threshold` is the least change that is looked into.
  [[nodiscard]] std::optional<Change> change(RawTime now, double threshold) const;

 private:
  struct Jitter {
    double deviation = 10;
    double last = 0;
    double last_rise = 0;

    void add(double delay, double scale);
  };

  static constexpr std::size_t kLevelBlocks = 5;
  static constexpr std::size_t kBaselines = 22;

  Jitter to_host_;
  Jitter to_guest_;
  double level_ = 0;
  double ramp_ = 0;
  std::size_t added_ = 0;
  std::array<double, kLevelBlocks> round_trips_{};
  std::size_t remembered_ = 0;  // Ever, since they were last forgotten; the array holds the newest.
  std::array<Baseline, kBaselines> baselines_{};
};

}  // namespace cotime::sync::ramp_learner
