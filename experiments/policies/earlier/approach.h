// Chooses what the clock aims at while it recovers, so that it never overshoots the reference.
//
// A young estimate may lie on either side of the truth. The interval's near edge cannot, so a clock that
// is provably off heads there, and goes on to the estimate once that rests on several narrow rounds.
#pragma once

#include <cstdint>

#include "earlier/round.h"
#include "sync/offset.h"

namespace cotime::sync {

class Approach {
 public:
  // The evidence was voided, so the clock may be anywhere.
  void restart() { stage_ = Stage::kWaiting; }

  // The clock was set on the estimate, so it has nowhere to come back from.
  void finish() { stage_ = Stage::kDone; }

  // `clock` is the clock's own offset at proved.at.
  [[nodiscard]] StateEstimate aim(const Proved& proved, const StateEstimate& estimate, double clock,
                                  const Round& round);

  // Whether the aim has left the edge, and cannot be drawn so near it again that the far edge is past 1 us.
  // With no haste, it must have reached the estimate.
  [[nodiscard]] bool allows_synced(const Proved& proved, bool in_haste) const;

 private:
  enum class Stage : std::uint8_t { kWaiting, kOnTheEdge, kRunOut, kDone };
  enum class Side : std::uint8_t { kInside, kBehind, kAhead };

  [[nodiscard]] bool arrived() const { return stage_ == Stage::kRunOut || stage_ == Stage::kDone; }
  void move_on(const Proved& proved, const Round& round);

  Stage stage_ = Stage::kDone;
  RawTime since_{};  // The start of this stage.
  Side side_ = Side::kInside;
  bool from_afar_ = false;
  bool vague_for_good_ = false;  // The path itself is slow, so waiting for a narrow interval is no use.
};

}  // namespace cotime::sync
