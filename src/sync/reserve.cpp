#include "sync/reserve.h"

#include <algorithm>

#include "sync/round.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// The limit, less room for rounding and for a slew in progress.
constexpr double kWidestBound = real(kSyncedLimit) - 30;

// An outage of 400 ms must be ridden out after 1 s of exchanges. A younger proof only allows for a preempted
// daemon.
constexpr Nanos kRideThrough = 410ms;
constexpr Nanos kMature = 900ms;
constexpr Nanos kStalls = 20ms;

constexpr Nanos kGivenUpAfter = 900ms;

}  // namespace

void Reserve::note_round(RawTime time, double width) {
  if (width <= 2 * kWidestBound) last_narrow_round_ = time;
}

Track Reserve::keep(const Track& estimate, const Proved& proved, Nanos evidence_span) const {
  if (!last_narrow_round_ || proved.lead.width() > 2 * kWidestBound) return estimate;
  const Nanos since = proved.at - *last_narrow_round_;
  if (since > period_ + kGivenUpAfter) return estimate;

  const double ahead =
      real(period_ + (evidence_span < kMature ? kPreemption : std::max(kRideThrough - since, kStalls)));
  const double growth = (proved.drift.farthest_from(estimate.drift) + proved.ramp * ahead / 2) * ahead;
  const double reach = std::max(kWidestBound - growth, proved.lead.width() / 2);
  const Interval allowed{proved.lead.high - reach, proved.lead.low + reach};
  return {estimate.at, allowed.clamp(estimate.lead), estimate.drift};
}

// A reading's error is the aim's distance to the far edge, plus the clock's to the aim. For an aim above the
// clock that is (aim - low) + (aim - clock), and likewise below.
Track within_reach(const Track& aim, const Interval& lead, double clock) {
  if (lead.farthest_from(clock) > kWidestBound) return aim;
  const Interval allowed{(lead.high + clock - kWidestBound) / 2, (lead.low + clock + kWidestBound) / 2};
  return {aim.at, allowed.clamp(aim.lead), aim.drift};
}

}  // namespace cotime::sync
