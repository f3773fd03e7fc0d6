// Pulls the clock in without overshoot, after a fresh start or a silence.
//
// A young estimate may lie on either side of the truth. The interval's near edge cannot. So until the
// estimate rests on enough rounds, a clock that was far off keeps to that edge, and any other moves only as
// the proof forces it to.
//
// The next round may be long in coming, and a disruption may have changed the frequency. So a clock that is
// behind runs at the lowest frequency that the counter may have, and one that is ahead at the highest. A
// young proof allows 1%, which would soon add up to a long lead, so the declared envelope narrows that. But
// until the counter has been measured, a clock that is behind goes by the proof alone: being slow costs it no
// order.
//
// Where the host states the frequency, the clock runs at that, and has no drift to allow for.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "servo/sync/offset.h"

namespace cotime::sync {

// While the proved frequency is wider, the estimated one is a guess.
constexpr double kMatureFrequencyWidth = 10 * kPpm;

// It does not follow the noise of a young estimate.
struct KnownFrequency {
  double value = 0;
  bool settled = false;  // Otherwise it is a guess, as in a boot.
  double limit = 0;      // The most that the envelope and the reference's steering allow, either way.
};

// At a stated rate a clock stays where it is, so an edge that recedes in a gap is no reason to go back.
[[nodiscard]] constexpr double without_retreat(double allowed, double estimate, double clock) {
  return std::clamp(clock, std::min(allowed, estimate), std::max(allowed, estimate));
}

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
    bool stated = false;     // The estimate's frequency is the one that the host has stated.
    Proved at_exchange;      // What the last one proved, before it aged.
  };

  // A clock that is still on its way keeps to its edge.
  void restart();
  void finish();
  void forget_lead() { side_ = side_ == Side::kAhead ? Side::kInside : side_; }
  [[nodiscard]] bool done() const { return done_; }

  // Call in each round that has samples, before the rest. The estimate does not settle on an `early` one.
  void count_round(bool early);

  // How far towards the estimate a clock may go that has come in along an edge.
  [[nodiscard]] double short_of(double estimate, const Interval& proved) const;
  // The same for its frequency, until it is SYNCED.
  [[nodiscard]] double frequency_short_of(double estimate, const Interval& proved) const;

  // Whether a clock whose rate is stated may enter SYNCED before the rest is done.
  [[nodiscard]] bool is_close(double clock, const Interval& proved) const;

  // Where a clock is set.
  [[nodiscard]] StateEstimate first_aim(const Proved& proved, const StateEstimate& estimate);

  // Call in each round outside SYNCED. Gives nothing once the clock may go to the estimate.
  [[nodiscard]] std::optional<StateEstimate> aim(const Proved& proved, const StateEstimate& estimate,
                                                 const Round& round);

 private:
  enum class Side : std::uint8_t { kInside, kBehind, kAhead };

  [[nodiscard]] double near_its_edge(double estimate, const Interval& proved, double step) const;
  [[nodiscard]] std::optional<StateEstimate> course(const Proved& proved, const StateEstimate& estimate,
                                                    const Round& round) const;

  bool done_ = false;
  Side side_ = Side::kInside;
  Side came_from_ = Side::kInside;
  bool was_wide_ = true;          // The last samples left the interval too wide for SYNCED.
  int rounds_ = 0;                // From `since_` on.
  std::optional<RawTime> since_;  // The first of the samples that the estimate can rest on.
};

}  // namespace cotime::sync
