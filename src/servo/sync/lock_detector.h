// Decides when SYNCED may be entered. The bound alone makes SYNCED true; this makes it last, because leaving
// it can stop a machine.
#pragma once

#include <algorithm>
#include <optional>

#include "servo/sync/margin.h"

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

  // The promised 3 s leave no time to wait for a better estimate, or for the next samples.
  [[nodiscard]] bool overdue(RawTime now) const;

  void entered() { tried_ = {}; }

  // Daemon or agent has been away for a long while, so the 3 s begin again.
  void outage();

  // The evidence was voided. Like an outage, that says nothing against the path.
  void restart();

  // Samples came this long after the last, on a host that keeps the guest waiting. It needs a longer margin.
  void waited(Nanos gap) { longest_gap_ = std::max(longest_gap_, gap); }

  // Samples came from a new daemon, or after a silence, so a recovery is promised.
  void recovery_began(RawTime now) { recovery_began_ = now; }

  // The next round may be this late, though none has been yet.
  void expect(Nanos gap) { expected_gap_ = gap; }

  // SYNCED was lost. If the last samples had left hardly any margin, the bound hovers at the limit.
  void lost(Nanos was_synced_for, Nanos last_margin);

 private:
  std::optional<RawTime> seeking_since_;  // SYNCED was lost, or an outage ended.
  Nanos tried_{};                         // For so long the margin has been good enough, in all.
  Nanos credit_{};                        // For a path that had passed its trial, and then met a silence.
  std::optional<RawTime> recovery_began_;
  RawTime judged_at_{};
  Nanos judged_margin_{};
  Nanos hold_down_{};
  Nanos expected_gap_{};
  Nanos longest_gap_{};  // Since SYNCED was last lost.
};

}  // namespace cotime::sync
