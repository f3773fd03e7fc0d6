// Trades accuracy for staying SYNCED, when a lopsided path forces the choice.
//
// The bound is the distance from the target to the interval's far edge. A good estimate near one edge can
// thus lose SYNCED where the middle would keep it. So while the path can still prove a microsecond, the
// target is drawn towards the middle by just enough to ride out an outage. Once it cannot, SYNCED is lost
// anyway, and the estimate is left alone.
#pragma once

#include <optional>

#include "sync/offset.h"

namespace cotime::sync {

class Reserve {
 public:
  explicit Reserve(Nanos period) : period_(period) {}

  // `width` is that of the interval which one round gave by itself.
  void note_round(RawTime time, double width);

  [[nodiscard]] StateEstimate keep(const StateEstimate& estimate, const Proved& proved,
                                   Nanos evidence_span) const;

  // As far towards `aim` as a SYNCED clock can be sent in one round. What it has yet to slew counts as error,
  // so a sudden move towards an edge would cost SYNCED, though both its ends are well within the limit. Nor
  // is it sent outwards to where a preempted daemon would cost SYNCED.
  [[nodiscard]] StateEstimate within_reach(const StateEstimate& aim, const Proved& proved,
                                           double clock) const;

 private:
  Nanos period_;
  std::optional<RawTime> last_narrow_round_;
  std::optional<RawTime> resumed_;  // When narrow rounds last came back after it had given up.
};

}  // namespace cotime::sync
