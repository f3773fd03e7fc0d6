#include "sync/approach.h"

#include <cmath>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// Three rounds at the default rate.
constexpr Nanos kShortest = 15ms;

// A clock is recovering only if it is this far outside the interval.
constexpr double kOffNs = 100;

// Even if it is never trusted, or the path never gets narrow, the estimate is in the end still a better place
// than an edge.
constexpr Nanos kUntrusted = 1s;
constexpr Nanos kLongest = 10s;

// While the drift is unproved, the near edge recedes by microseconds a round. A clock that was not this far
// off would lose more by following it than it could overshoot, and runs at the estimated drift instead.
constexpr double kFarNs = 2000;

}  // namespace

Track Approach::aim(const Proved& proved, const Track& estimate, double clock, bool sampled, bool trusted) {
  const double outside = std::abs(clock - proved.lead.clamp(clock));
  if (state_ == State::kWaiting || (state_ == State::kDone && sampled && outside > kOffNs)) {
    state_ = State::kInside;
    since_ = proved.at;
    from_afar_ = false;
  }
  Nanos patience = trusted ? kShortest : kUntrusted;
  if (proved.lead.width() > 2 * real(kSyncedLimit)) patience = kLongest;
  if (sampled && proved.at - since_ >= patience) state_ = State::kDone;
  if (state_ == State::kDone) return estimate;

  if (clock < proved.lead.low) state_ = State::kFromBehind;
  if (clock > proved.lead.high) state_ = State::kFromAhead;
  from_afar_ = from_afar_ || outside > kFarNs;
  const Interval drift = from_afar_ ? proved.drift : Interval{estimate.drift, estimate.drift};
  if (state_ == State::kFromBehind) return {proved.at, proved.lead.low, drift.low};
  if (state_ == State::kFromAhead) return {proved.at, proved.lead.high, drift.high};
  return {proved.at, clock, estimate.drift};
}

}  // namespace cotime::sync
