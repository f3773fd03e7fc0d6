// Decides the cause of each dropout. No other code does. No I/O and no clock.
//
// SYNCED ends in one of two ways. Something takes the bound away, and is then the cause. Or the holdover
// margin runs out, because some obstacle kept exchanges from renewing it: no agent, a held-up agent, a silent
// daemon or a slow path. Several obstacles may follow each other within one margin. The cause is then the
// last one that lasted as long as every guest is promised to ride out, or the longest if none did.
#pragma once

#include <optional>

#include "clock/page/terms.h"
#include "protocol/records/dropouts.h"

namespace cotime::guest {

class CauseFinder {
 public:
  static constexpr Nanos kRecovery = records::kExplainedByMarker;

  // One round, and the gap between it and the round before.
  struct Round {
    Nanos gap{};
    Nanos usual_gap{};                  // A longer gap means that the agent was held up.
    bool new_agent = false;             // Another agent ran the round before.
    bool was_synced = false;            // The guest was SYNCED after the round before.
    std::optional<Nanos> margin_ended;  // How far into the gap the margin ended, if it did.

    clock::Disruption disruption = clock::Disruption::kNone;
    bool marked_after_margin = false;  // The marker is known to be later than the margin's end.
    Nanos ran_since_marker{};  // The guest is known to have run for so much of the gap, so that was no pause.
    bool files_lost = false;   // The page or the region was lost.
    bool reference_is_fine = true;
    bool new_steering_limit = false;
    bool host_behind = false;
    bool contradicted = false;
    bool unvouched = false;

    bool answered = false;
    bool renewed = false;  // SYNCED now lasts to a later time than it did.
  };

  // Pass the values that the last agent left, or 0 if there was none.
  CauseFinder(Nanos since_marker, Nanos silence);

  // Why the guest has left SYNCED, or is still outside it. The answer means nothing if neither is so. Call
  // this for every round.
  [[nodiscard]] records::Cause follow(const Round& round);

  // A dropout is no longer planned once this has passed kRecovery.
  [[nodiscard]] Nanos since_marker() const { return since_marker_; }
  [[nodiscard]] Nanos silence() const { return silence_; }

 private:
  void account_for_gap(const Round& round);
  void weigh(records::Cause obstacle, Nanos lasted);
  [[nodiscard]] records::Cause decide(const Round& round) const;
  [[nodiscard]] records::Cause decide_at_marker(const Round& round) const;

  // The obstacle to blame so far, and how long another must last to take its place.
  records::Cause obstacle_ = records::Cause::kNoCleanSample;
  Nanos weight_{};
  bool answered_;  // Whether the last round got an answer.
  // Both count only gaps of the usual length.
  Nanos silence_;     // Since the last answer.
  Nanos slowness_{};  // After answers that did not renew the margin.
  Nanos since_marker_;
};

}  // namespace cotime::guest
