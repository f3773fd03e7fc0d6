#include "servo/sync/lock_detector.h"

#include <algorithm>
#include <utility>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// A real round trip wanders by 100 ns and more, and half of that comes out of the room below the limit.
constexpr double kEntryRoomNs = 60;

constexpr Nanos kTrial = 1s;
constexpr Nanos kLongestHoldDown = 1600ms;
constexpr Nanos kPromisedRecovery = 3s;
constexpr Nanos kLongestWait = 2s;  // On a full host the next round may be long in coming.
constexpr Nanos kForgivenAfter = 30s;

}  // namespace

bool LockDetector::fit(RawTime now, const Margin& margin, Nanos worth, bool sampled) {
  seeking_since_ = seeking_since_.value_or(now);
  const Nanos sought = now - *seeking_since_;
  const bool has_failed = hold_down_ > 0s || sought >= kPromisedRecovery;
  const Nanos covered =
      std::clamp(now - std::exchange(judged_at_, now), 0ns, std::exchange(judged_margin_, margin.length()));
  // On a quick path only a wide envelope keeps the margin that short, and no waiting would lengthen it.
  const bool quick = margin.room() >= real(kSyncedLimit) / 2;
  const bool brittle = margin.length() < kPreemption && !quick;
  const bool slight = worth < kLeastShare * kLockMargin;
  // Where the envelope rules out a better margin in time, any will do.
  const bool capped = margin.is_capped_below(kPreemption, kTrial);
  if (margin.room() < kEntryRoomNs || ((brittle || slight) && !capped)) {
    // Only samples speak against a path, and the promised recovery comes before our wish that it last.
    if (sampled && has_failed) tried_ = credit_ = {};
    return false;
  }
  tried_ += covered;
  if (quick && !slight && overdue(now)) return true;
  // A guest has seen little of its host when it enters, and short gaps say little of the next. So it must
  // ride out an outage that begins in the middle of its longest. Only time with no gap at all earns it less.
  const Nanos needed = kRideThrough + (longest_gap_ > 0s ? longest_gap_ / 2 : -sought);
  const bool ample = worth >= kLockMargin && margin.length() >= needed;
  // A gap that is expected must fit in the margin, or have had the time to come.
  if (margin.length() < std::min(expected_gap_, kTrial) && sought < std::min(expected_gap_, kLongestWait))
    return false;
  if (ample) return tried_ + credit_ >= hold_down_;
  // A path that has failed would pass a short trial in its first lucky second. But a margin that the envelope
  // keeps short owes nothing to luck, and in a recovery one poor round would take a long trial past 3 s.
  const bool recovering = recovery_began_ && now - *recovery_began_ < kPromisedRecovery;
  return tried_ + credit_ >= kTrial + (has_failed && !capped && !recovering ? kLongestHoldDown : hold_down_);
}

bool LockDetector::overdue(RawTime now) const { return now - seeking_since_.value_or(now) >= kLongestWait; }

void LockDetector::lost(Nanos was_synced_for, Nanos last_margin) {
  if (was_synced_for > kForgivenAfter) hold_down_ = {};
  const bool hovers = last_margin < kPreemption;
  if (hovers) hold_down_ = std::clamp(2 * hold_down_, kLockMargin, kLongestHoldDown);
  credit_ = hovers ? 0s : kTrial;
  seeking_since_.reset();
  longest_gap_ = judged_margin_ = {};
}

void LockDetector::outage() {
  seeking_since_.reset();
  hold_down_ = credit_ = judged_margin_ = {};
}

void LockDetector::restart() {
  outage();
  recovery_began_.reset();
  longest_gap_ = {};
}

}  // namespace cotime::sync
