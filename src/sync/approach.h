// Chooses what the clock aims at while it recovers, so that it never overshoots the reference.
//
// A young estimate may lie on either side of the truth. The interval's near edge cannot, so a clock that
// is provably off heads there, and goes on to the estimate once that rests on several narrow rounds.
#pragma once

#include <cstdint>

#include "sync/lead.h"

namespace cotime::sync {

class Approach {
 public:
  // The evidence was voided, so the clock may be anywhere.
  void restart() { state_ = State::kWaiting; }

  // The clock was set on the estimate, or is SYNCED: it has nowhere to come back from.
  void finish() { state_ = State::kDone; }

  // `clock` is the clock's own lead at proved.at. `sampled` says whether this round brought evidence, and
  // `trusted` whether the estimate is steady and agrees with the proof.
  [[nodiscard]] Track aim(const Proved& proved, const Track& estimate, double clock, bool sampled,
                          bool trusted);

  [[nodiscard]] bool done() const { return state_ == State::kDone; }

 private:
  enum class State : std::uint8_t { kDone, kWaiting, kInside, kFromBehind, kFromAhead };

  State state_ = State::kDone;
  RawTime since_{};
  bool from_afar_ = false;
};

}  // namespace cotime::sync
