#include "earlier/reserve.h"

#include <algorithm>

#include "earlier/round.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// The limit, less room for rounding and for a slew in progress.
constexpr double kWidestBound = real(kSyncedLimit) - 30;
constexpr double kWidestInterval = 2 * real(kSyncedLimit);

// An outage of 400 ms must be ridden out after 1 s of exchanges. A younger proof only allows for a preempted
// daemon.
constexpr Nanos kRideThrough = 410ms;
constexpr Nanos kMature = 900ms;
constexpr Nanos kStalls = 20ms;

constexpr Nanos kGivenUpAfter = 900ms;

// A young proof on a narrow path has room to spare within a few rounds, so little accuracy is traded for it.
constexpr double kNarrowNs = 850;
constexpr double kYoungTradeNs = 60;

// A clock that is kept from a receding edge still runs at a young estimate's frequency, which could carry it
// past the reference. So it may give way by this share of what is unproved, unless a stall would then cost
// SYNCED.
constexpr double kDoubtedShare = 0.25;

// Where a target with this frequency keeps its bound for so long. If there is no such place, the middle.
Interval lasting(const Proved& proved, double frequency, Nanos span) {
  const double ahead = real(span);
  const double growth = (proved.frequency.farthest_from(frequency) + proved.drift * ahead / 2) * ahead;
  const double reach = std::max(kWidestBound - growth, proved.offset.width() / 2);
  return {proved.offset.high - reach, proved.offset.low + reach};
}

}  // namespace

void Reserve::note_round(RawTime time, double width) {
  if (width > kWidestInterval) return;
  if (last_narrow_round_ && time - *last_narrow_round_ > period_ + kGivenUpAfter) resumed_ = time;
  last_narrow_round_ = time;
}

StateEstimate Reserve::keep(const StateEstimate& estimate, const Proved& proved, Nanos evidence_span) const {
  if (!last_narrow_round_ || proved.offset.width() > kWidestInterval) return estimate;
  const Nanos since = proved.at - *last_narrow_round_;
  if (since > period_ + kGivenUpAfter) return estimate;

  const bool young = evidence_span < kMature || (resumed_ && abs(proved.at - *resumed_) < kMature);
  const Nanos outage = young ? kPreemption : std::max(kRideThrough - since, kStalls);
  const double offset = lasting(proved, estimate.frequency, period_ + outage).clamp(estimate.offset);
  if (!young || proved.offset.width() > kNarrowNs) return {estimate.at, offset, estimate.frequency};
  return {estimate.at, std::clamp(offset, estimate.offset - kYoungTradeNs, estimate.offset + kYoungTradeNs),
          estimate.frequency};
}

// A reading's error is the aim's distance to the far edge, plus the clock's to the aim. For an aim above the
// clock that is (aim - low) + (aim - clock), and likewise below.
StateEstimate Reserve::within_reach(const StateEstimate& aim, const Proved& proved, double clock) const {
  const Interval& offset = proved.offset;
  const Interval safe = lasting(proved, aim.frequency, period_ + kPreemption);
  const Interval brink = lasting(proved, aim.frequency, period_ + kStalls);
  const double slip = kDoubtedShare * proved.frequency.farthest_from(aim.frequency) * real(period_);
  const Interval outwards{std::min({safe.low, clock, std::max(clock - slip, brink.low)}),
                          std::max({safe.high, clock, std::min(clock + slip, brink.high)})};
  const double limit = std::max(kWidestBound, offset.farthest_from(clock));
  const Interval allowed{(offset.high + clock - limit) / 2, (offset.low + clock + limit) / 2};
  return {aim.at, allowed.clamp(outwards.clamp(aim.offset)), aim.frequency};
}

}  // namespace cotime::sync
