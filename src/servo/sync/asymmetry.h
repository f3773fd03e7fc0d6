// Learns how the round trip divides between the two directions.
//
// One exchange cannot tell asymmetry from offset. But the offset does not jump. So if the rounds' midpoints
// leave a settled estimate, and the round trip is long enough to explain that, the path has changed. The
// asymmetry is then the distance between the two. A shared oscillator's line stays where it is, and so shows
// a ramp as well as a step. An own oscillator's filter follows a ramp as it follows wander, and shows only a
// step.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "servo/sync/jitter.h"
#include "servo/sync/offset.h"

namespace cotime::sync {

class Asymmetry {
 public:
  // One block of rounds.
  struct Measurement {
    RawTime at{};
    Delays delays;         // By the estimate.
    bool by_line = false;  // The estimate is a shared oscillator's line.
    double deviation = 0;  // How wrong the estimate may well be.
    double noisiness = 1;  // The variance of `delays`, relative to that of a whole block.
  };

  // `stored` has the sign of common/base/time.h.
  explicit Asymmetry(double stored = 0) : value_(stored), kept_(stored) {}

  // Goes on from an earlier agent's value() and unused().
  Asymmetry(double value, double unused);

  // A stored value that came too late to be used. It stays the one to store, unless more is known.
  void remember(double stored);

  // The estimate has started afresh, so it cannot judge the path until it has settled.
  void forget_estimate() { blocks_on_estimate_ = 0; }

  // Returns the variance of the block's midpoint, from jitter and from changes that are not yet learned.
  [[nodiscard]] double add(const Measurement& measurement);

  [[nodiscard]] double value() const { return value_; }

  // What to add to value() for storing, since only the path's own evidence may change a stored value.
  [[nodiscard]] double unused() const { return kept_ ? *kept_ - value_ : faded_; }

  // The latest blocks were as quick as any, so they hold no asymmetry worth learning.
  [[nodiscard]] bool path_is_clean() const;

 private:
  // The path is judged by the quickest of so many blocks, so that a passing delay teaches nothing.
  static constexpr std::size_t kRecentBlocks = 3;

  // `least` is the smallest asymmetry that is believed.
  void learn(const Measurement& measurement, const Delays& best, double least);
  [[nodiscard]] bool believes(double seen, const Measurement& measurement, double least) const;
  void fade(RawTime now);
  void question_kept(double least);

  // The value was handed down to this agent, and its own estimate has not yet had time to bear that out.
  [[nodiscard]] bool stored() const { return fading_ > 0; }

  double value_;
  std::optional<double> kept_;  // The stored value, until the path is seen to change.
  double faded_ = 0;            // How much of it has gone out of use with no such evidence.
  bool inherited_ = false;      // An earlier agent has said what it used.
  double fading_ = 0;           // The part of a stored value that has yet to fade.
  double level_ = 0;            // The least round trip of the recent blocks.
  double first_level_ = 0;      // That, when it had just settled.
  double cleanest_ = 0;         // The least round trip that the path is known to have without asymmetry.
  RawTime last_at_{};
  std::size_t blocks_ = 0;
  std::size_t blocks_on_estimate_ = 0;
  std::array<Delays, kRecentBlocks> recent_{};
  Jitter to_host_;
  Jitter to_guest_;
  Jitter difference_;
};

}  // namespace cotime::sync
