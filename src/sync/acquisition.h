// Pulls the clock in without overshoot, after a fresh start or a silence.
//
// A young estimate may lie on either side of the truth. The interval's near edge cannot. So until the
// estimate rests on enough rounds, a clock that was far off keeps to that edge, and any other moves only as
// the proof forces it to.
//
// At first an edge moves at a frequency that may be 1% off, and any model may be the last for hours. So until
// that is near the known frequency, a clock keeps to the known one, and stays a little short of the edge.
// A guess is no such guide. A clock that is behind then takes its edge's frequency, since being slow never
// costs it its order. One that is ahead takes the fastest that is likely and that the proof allows.
#pragma once

#include <cstdint>
#include <optional>

#include "sync/offset.h"

namespace cotime::sync {

// While the proved frequency is wider, the estimated one is a guess.
constexpr double kMatureFrequencyWidth = 10 * kPpm;

// It does not follow the noise of a young estimate.
struct KnownFrequency {
  double value = 0;
  bool settled = false;  // Otherwise it is a guess, as in a boot.
};

class Acquisition {
 public:
  struct Round {
    double clock = 0;      // The clock's own offset.
    double frequency = 0;  // And its own frequency.
    KnownFrequency known;
    bool sampled = false;
    bool fit = false;        // The lock detector would allow SYNCED.
    bool unsteered = false;  // The clock stands, or runs free.
    bool fresh = false;      // The proof is too young to hold anything from before a silence.
  };

  // A clock that is still on its way keeps to its edge.
  void restart();
  void finish();
  void forget_lead() { side_ = side_ == Side::kAhead ? Side::kInside : side_; }
  [[nodiscard]] bool done() const { return done_; }

  // Call in each round that has samples, before the rest.
  void count_round();

  // How far towards the estimate a clock may go that has come in along an edge.
  [[nodiscard]] double short_of(double estimate, const Interval& proved) const;

  // Where a clock is set.
  [[nodiscard]] StateEstimate first_aim(const Proved& proved, const StateEstimate& estimate);

  // Call in each round outside SYNCED. Gives nothing once the clock may go to the estimate.
  [[nodiscard]] std::optional<StateEstimate> aim(const Proved& proved, double frequency, const Round& round);

 private:
  enum class Side : std::uint8_t { kInside, kBehind, kAhead };

  bool done_ = false;
  Side side_ = Side::kInside;
  Side came_from_ = Side::kInside;
  bool was_wide_ = true;          // The last samples left the interval too wide for SYNCED.
  int rounds_ = 0;                // From `since_` on.
  std::optional<RawTime> since_;  // The first of the samples that the estimate can rest on.
};

}  // namespace cotime::sync
