#include "sync/lock_detector.h"

#include <algorithm>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kTrial = 1s;
constexpr Nanos kLongestHoldDown = 1600ms;
constexpr Nanos kForgivenAfter = 30s;

}  // namespace

bool LockDetector::fit(RawTime now, Nanos margin) {
  if (margin < kLeastShare * kLockMargin) {
    steady_since_.reset();
    return false;
  }
  if (!steady_since_) steady_since_ = now;
  return now - *steady_since_ >= hold_down_ + (margin < kLockMargin ? kTrial : 0s);
}

void LockDetector::hold_down(Nanos was_synced_for) {
  if (was_synced_for > kForgivenAfter) hold_down_ = {};
  hold_down_ = std::clamp(2 * hold_down_, kLockMargin, kLongestHoldDown);
  steady_since_.reset();
}

}  // namespace cotime::sync
