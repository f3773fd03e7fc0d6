// Decides when SYNCED may be entered. The bound alone makes SYNCED true; this makes it last, because leaving
// it can stop a machine.
#pragma once

#include <algorithm>
#include <optional>

#include "sync/margin.h"

namespace cotime::sync {

// The least holdover margin with which SYNCED is entered at once. It outlasts a run of poor samples.
constexpr Nanos kLockMargin = std::chrono::milliseconds{200};

// A slow path never gives that much. This share of it will do, once it has been seen to last.
constexpr double kLeastShare = 1.0 / 16;

// Even on an idle host, the daemon may be kept off its core for this long.
constexpr Nanos kPreemption = std::chrono::milliseconds{50};

// The outage that is promised to cost no dropout.
constexpr Nanos kRideThrough = std::chrono::milliseconds{400};

class LockDetector {
 public:
  // Call in each round outside SYNCED, with the margin that the clock could have, and what that is worth.
  [[nodiscard]] bool fit(RawTime now, const Margin& margin, Nanos worth, bool sampled);

  // The margin ran out between two rounds.
  void interrupt() { steady_since_.reset(); }

  // No samples have come for a long while. That says nothing against the path.
  void outage();

  // Samples came this long after the last, on a host that keeps the guest waiting. It needs a longer margin.
  void waited(Nanos gap) { longest_gap_ = std::max(longest_gap_, gap); }

  // The next round may be this late, though none has been yet.
  void expect(Nanos gap) { expected_gap_ = gap; }

  // SYNCED was lost. If the last samples had left a short margin, the bound hovers at the limit.
  void lost(Nanos was_synced_for, Nanos last_margin);

 private:
  std::optional<RawTime> steady_since_;   // The margin has not run low since.
  std::optional<RawTime> seeking_since_;  // The first samples since SYNCED was lost, or an outage ended.
  Nanos steady_in_all_{};                 // Since then.
  RawTime judged_at_{};
  Nanos hold_down_{};
  Nanos expected_gap_{};
  Nanos longest_gap_{};  // Since SYNCED was last lost.
};

}  // namespace cotime::sync
