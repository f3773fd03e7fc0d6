#include "sync/lock_detector.h"

#include <algorithm>
#include <utility>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// A real round trip wanders by 100 ns and more, and half of that comes out of the room below the limit.
constexpr double kEntryRoomNs = 60;

constexpr Nanos kTrial = 1s;
constexpr Nanos kLongestHoldDown = 1600ms;
// On a full host, gaps would keep a short margin on trial for ever. This leaves time to keep the promised 3
// s.
constexpr Nanos kLongestWait = 2s;
// On a slow path, brief dips can do the same. Just before the 3 s run out, twice the trial in pieces will do.
constexpr Nanos kLastChance = 2500ms;
constexpr Nanos kPromisedRecovery = 3s;
constexpr Nanos kForgivenAfter = 30s;

}  // namespace

bool LockDetector::fit(RawTime now, const Margin& margin, Nanos worth, bool sampled) {
  if (sampled && !seeking_since_) seeking_since_ = now;
  if (const RawTime before = std::exchange(judged_at_, now); steady_since_) steady_in_all_ += now - before;
  // On a quick path only a wide envelope keeps the margin that short, and no waiting would lengthen it.
  const bool quick = margin.room() >= real(kSyncedLimit) / 2;
  const bool brittle = margin.length() < kPreemption && !quick;
  const bool slight = worth < kLeastShare * kLockMargin;
  // Where the envelope rules out a better margin in time, any will do that outlasts every gap of its trial.
  const bool capped = margin.is_capped_below(kPreemption, kTrial);
  if (margin.room() < kEntryRoomNs || ((brittle || slight) && !capped)) {
    steady_since_.reset();
    return false;
  }
  const Nanos sought = now - seeking_since_.value_or(now);
  if (quick && !slight && sought >= kLongestWait) return true;
  if (!steady_since_) steady_since_ = now;
  const bool last_chance = kLastChance <= sought && sought < kPromisedRecovery && hold_down_ == 0s;
  if (last_chance && steady_in_all_ >= 2 * kTrial) return true;
  // A guest has seen little of its host when it enters, and short gaps say little of the next. So it must
  // ride out an outage that begins in the middle of its longest. Only time with no gap at all earns it less.
  const Nanos needed = kRideThrough + (longest_gap_ > 0s ? longest_gap_ / 2 : -sought);
  const bool ample = worth >= kLockMargin && margin.length() >= needed;
  // A gap that is expected must fit in the margin, or have had the time to come.
  if (margin.length() < std::min(expected_gap_, kTrial) && sought < std::min(expected_gap_, kLongestWait))
    return false;
  return now - *steady_since_ >= hold_down_ + (ample ? 0s : kTrial);
}

void LockDetector::lost(Nanos was_synced_for, Nanos last_margin) {
  if (was_synced_for > kForgivenAfter) hold_down_ = {};
  if (last_margin < kLockMargin) hold_down_ = std::clamp(2 * hold_down_, kLockMargin, kLongestHoldDown);
  steady_since_.reset();
  seeking_since_.reset();
  longest_gap_ = steady_in_all_ = {};
}

void LockDetector::outage() {
  seeking_since_.reset();
  hold_down_ = steady_in_all_ = {};
}

}  // namespace cotime::sync
