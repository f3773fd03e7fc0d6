// Decides when SYNCED may be entered. The bound alone makes SYNCED true; this makes it last, because leaving
// it can stop a machine.
#pragma once

#include <optional>

#include "base/time.h"

namespace cotime::sync {

// The holdover margin with which SYNCED is entered. It outlasts a preempted daemon or a run of poor samples.
constexpr Nanos kLockMargin = std::chrono::milliseconds{200};

// A slow path never gives that much. This share of it will do, once it has been seen to last.
constexpr double kLeastShare = 1.0 / 16;

class LockDetector {
 public:
  // Call in each round outside SYNCED, with the margin that the clock could have.
  [[nodiscard]] bool fit(RawTime now, Nanos margin);

  // SYNCED was lost although samples came, so the bound hovers at the limit.
  void hold_down(Nanos was_synced_for);

 private:
  std::optional<RawTime> steady_since_;  // The margin has not run low since.
  Nanos hold_down_{};
};

}  // namespace cotime::sync
