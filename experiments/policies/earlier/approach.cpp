#include "earlier/approach.h"

#include <algorithm>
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

// While the frequency is unproved, the near edge recedes by microseconds a round. A clock that was not this
// far off would lose more by following it than it could overshoot, and runs at the estimated frequency
// instead.
constexpr double kFarNs = 2000;

// A clock that is this far ahead needs more than a round at half speed. If the agent dies meanwhile, the slew
// ends wherever its target has drifted to, so the target stays on the edge.
constexpr double kLongSlewNs = 4e6;

// While the estimate matures, a clock that came from afar stays this near its edge. The
// truth is beyond the edge, so the clock cannot pass it by more.
constexpr Nanos kRunOut = 300ms;
constexpr Nanos kSmoothRunOut = 130ms;
constexpr double kRunOutNs = 245;
constexpr double kWidestInRunOutNs = 950;
constexpr Nanos kNextRound = 8ms;  // After rough rounds, the truth may recede with the edge meanwhile.

StateEstimate near_edge(const Proved& proved, const StateEstimate& estimate, bool behind, bool smooth) {
  const Interval& offset = proved.offset;
  const double receding =
      behind ? estimate.frequency - proved.frequency.low : proved.frequency.high - estimate.frequency;
  const double room = std::max(kRunOutNs - (smooth ? 0 : receding * real(kNextRound)), 0.0);
  const double held =
      behind ? std::min(estimate.offset, offset.low + room) : std::max(estimate.offset, offset.high - room);
  return {proved.at, held, estimate.frequency};
}

}  // namespace

StateEstimate Approach::aim(const Proved& proved, const StateEstimate& estimate, double clock,
                            const Round& round) {
  const Interval& offset = proved.offset;
  const double outside = std::abs(clock - offset.clamp(clock));
  // An estimate from stalled samples alone would send the clock to and fro.
  const bool vague = offset.width() > kVagueNs;
  vague_for_good_ = vague_for_good_ && vague;
  const bool lost = outside > kOffNs || (vague && !vague_for_good_);
  if (stage_ == Stage::kWaiting || (arrived() && round.sampled && !round.synced && lost)) {
    from_afar_ = from_afar_ && stage_ == Stage::kRunOut;
    stage_ = Stage::kOnTheEdge;
    since_ = proved.at;
    side_ = Side::kInside;
  }
  if (stage_ == Stage::kOnTheEdge) {
    if (outside > 0) side_ = clock < offset.low ? Side::kBehind : Side::kAhead;
    from_afar_ = from_afar_ || outside > kFarNs;
  }
  if (side_ != Side::kAhead || outside < kLongSlewNs) move_on(proved, round);

  if (stage_ == Stage::kDone) return estimate;
  if (stage_ == Stage::kRunOut) return near_edge(proved, estimate, side_ == Side::kBehind, round.smooth);
  const Interval frequency = from_afar_ ? proved.frequency : Interval{estimate.frequency, estimate.frequency};
  if (side_ == Side::kBehind) return {proved.at, offset.low, frequency.low};
  if (side_ == Side::kAhead) return {proved.at, offset.high, frequency.high};
  return {proved.at, clock, estimate.frequency};
}

bool Approach::allows_synced(const Proved& proved, bool in_haste) const {
  if (!in_haste) return stage_ == Stage::kDone && proved.at != since_;  // The last slew is over too.
  return stage_ == Stage::kDone || (stage_ == Stage::kRunOut && proved.offset.width() < kWidestInRunOutNs);
}

void Approach::move_on(const Proved& proved, const Round& round) {
  if (!round.sampled) return;
  const Nanos spent = proved.at - since_;
  if (stage_ == Stage::kRunOut && spent >= (round.smooth ? kSmoothRunOut : kRunOut)) {
    stage_ = Stage::kDone;
    since_ = proved.at;
  }

  Nanos patience = round.trusted ? kShortest : kUntrusted;
  if (proved.offset.width() > 2 * real(kSyncedLimit)) patience = kLongest;
  if (stage_ == Stage::kOnTheEdge && spent >= patience) {
    stage_ = from_afar_ ? Stage::kRunOut : Stage::kDone;
    vague_for_good_ = patience == kLongest;
    since_ = proved.at;
  }
}

}  // namespace cotime::sync
