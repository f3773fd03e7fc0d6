#include "agent/cause_finder.h"

#include <algorithm>

#include "servo/sync/lock_detector.h"

namespace cotime::guest {

using clock::Disruption;
using records::Cause;

CauseFinder::CauseFinder(Nanos since_marker, Nanos silence)
    : answered_(silence <= Nanos::zero()),
      silence_(std::clamp(silence, Nanos::zero(), sync::kRideThrough)),
      since_marker_(std::clamp(since_marker, Nanos::zero(), kRecovery)) {
  if (!answered_) weigh(Cause::kDaemonSilent, silence_);
}

Cause CauseFinder::follow(const Round& round) {
  account_for_gap(round);
  const Cause cause = decide(round);

  const bool marked = round.disruption == Disruption::kMarker;
  // A marker that a new agent finds may be as old as the round before.
  const bool explains_gap = marked && !round.new_agent;
  if (marked) since_marker_ = {};
  since_marker_ += explains_gap ? round.ran_since_marker : round.gap;

  answered_ = round.answered;
  if (answered_) silence_ = {};
  if (explains_gap || (round.answered && round.renewed)) weight_ = silence_ = slowness_ = {};
  return cause;
}

// An agent that is away for the gap is the obstacle, unless the margin ended before its round was due.
// Otherwise the obstacle is whatever the round before had met.
void CauseFinder::account_for_gap(const Round& round) {
  const Nanos until_lapse = round.margin_ended.value_or(round.gap);
  if (round.new_agent && (answered_ || until_lapse > round.usual_gap)) {
    weigh(Cause::kAgentDown, round.gap);
  } else if (until_lapse > round.usual_gap) {
    weigh(Cause::kAgentHeldUp, round.gap);
  } else if (answered_) {
    slowness_ += until_lapse;
    weigh(Cause::kNoCleanSample, slowness_);
  } else {
    silence_ += until_lapse;
    weigh(Cause::kDaemonSilent, silence_);
  }
}

void CauseFinder::weigh(Cause obstacle, Nanos lasted) {
  if (lasted < weight_) return;
  obstacle_ = obstacle;
  weight_ = std::min(lasted, sync::kRideThrough);
}

Cause CauseFinder::decide(const Round& round) const {
  // Readers meet these by themselves, so they may have come at any time in the gap.
  if (round.disruption == Disruption::kMarker) return decide_at_marker(round);
  if (round.disruption == Disruption::kHostAhead) return Cause::kUnmarkedPause;
  if (round.disruption == Disruption::kWentBack) return Cause::kCounterWentBack;
  if (round.disruption == Disruption::kAlarm)
    return round.files_lost && round.reference_is_fine ? Cause::kLostPage : Cause::kReferenceBroke;
  if (!round.reference_is_fine) return Cause::kReferenceBroke;
  // With these two the counter may have leapt, so the margin's end by that counter proves nothing.
  if (round.host_behind) return Cause::kHostBehind;
  if (round.contradicted) return Cause::kContradiction;
  if (round.margin_ended) return obstacle_;

  // The agent takes the bound away for these, in this very round.
  if (round.was_synced && round.files_lost) return Cause::kLostPage;
  if (round.unvouched) return Cause::kUnvouched;
  if (round.was_synced && round.new_agent) return Cause::kAgentDown;  // It has other settings.
  if (round.new_steering_limit) return Cause::kReferenceBroke;
  return obstacle_;
}

Cause CauseFinder::decide_at_marker(const Round& round) const {
  if (round.marked_after_margin) return obstacle_;
  // The marker may be as old as the round before, and explains no more than it would have then.
  if (round.new_agent && (round.margin_ended || round.gap > kRecovery)) return Cause::kAgentDown;
  return round.ran_since_marker > kRecovery ? Cause::kAgentHeldUp : Cause::kMarker;
}

}  // namespace cotime::guest
