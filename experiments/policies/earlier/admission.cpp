#include "earlier/admission.h"

#include <algorithm>

#include "sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// How long past its next round a bound must hold. We ask for a preempted daemon's worth while there is
// time to wait for it, then for two stalls, and on a path that cannot give that, for one.
constexpr Nanos kTwoStalls = 17ms;
constexpr Nanos kOneStall = 9ms;
constexpr Nanos kFullPatience = 55ms;  // Recovery should take under 100 ms, wake-ups included.
constexpr int kPatienceLoss = 2;       // After that, the demand falls this many times as fast as time passes.
constexpr Nanos kLastPatience = 1s;

// A bound this wide is at the mercy of the next few samples, and no haste would meet the goal for recovery.
// So the demand stays whole for as long as the promise of 3 s allows, and the lesser one must then be met for
// a while.
constexpr Nanos kWide = 800ns;
constexpr Nanos kHalfWide = 550ns;  // Counts as wide once haste can gain nothing.
constexpr Nanos kGoalMissed = 90ms;
constexpr Nanos kWidePatience = 2s;
constexpr Nanos kWideProbation = 400ms;

// The clock must be this near the estimate and its aim, plus what it wanders in a period.
constexpr Nanos kNear = 100ns;
constexpr Nanos kNearAim = 200ns;
constexpr int kWaitPerLeeway =
    200'000;  // Once recovery is short of time, the limit widens by 5 ns a millisecond.
constexpr int kPeriodsPerWander = 2'000'000;

// The first rounds after a silence are cold and thin.
constexpr Nanos kFirstRounds = 22ms;

// A new agent is in no such haste, and first gathers this many rounds, or this long's worth.
constexpr int kRoundsAtStart = 8;
constexpr Nanos kLongestStart = 250ms;

constexpr Nanos kOutage = 30ms;

// Losing SYNCED while samples come means that the bound hovers at the limit. Each such loss doubles the
// probation, and one under probation must leave some room too: this much, or on a wide path the whole demand.
constexpr Nanos kFirstProbation = 100ms;
constexpr Nanos kLongestProbation = 1600ms;
constexpr Nanos kProbationRoom = 50ns;
constexpr Nanos kForgivenAfter = 30s;

}  // namespace

void Admission::inherit(const clock::ClockModel& model) {
  synced_ = model.ceiling == clock::Status::kSynced;
  entered_ = model.slew.anchor;
}

bool Admission::unbroken(const clock::ClockModel& current, RawTime from) const {
  return synced_ && reading_at(current, from).status == clock::Status::kSynced;
}

bool Admission::admit(const clock::ClockModel& next, const Round& round, bool arrived) {
  const RawTime now = next.slew.anchor;
  const bool outage = !last_sampled_ || now - *last_sampled_ > 2 * period_ + kOutage;
  if (round.sampled) {
    last_sampled_ = now;
    rounds_ = std::min(rounds_ + 1, kRoundsAtStart);
  }
  if (outage) {
    flowing_since_ = now;
    probation_ = {};
  }

  if (synced_) {
    synced_ = round.synced && reading_at(next, now).error <= kSyncedLimit;
    if (synced_) return true;
    if (now - entered_ > kForgivenAfter) probation_ = {};
    if (!outage) probation_ = std::clamp(2 * probation_, kFirstProbation, kLongestProbation);
    fit_since_.reset();
  }

  if (!arrived || !would_last(next, spare_for(next))) {
    fit_since_.reset();
    return false;
  }
  if (!fit_since_) fit_since_ = now;
  entered_ = now;
  const Nanos waited = now - flowing_since_;
  const Nanos wander = period_ / kPeriodsPerWander;
  const Nanos leeway = std::max(waited - kFullPatience, Nanos{}) / kWaitPerLeeway;
  const bool near = round.astray <= real(kNear + wander + leeway) && abs(gap(next)) <= kNearAim + wander;
  const bool warm =
      waited + period_ >= kFirstRounds && (rounds_ == kRoundsAtStart || rounds_ * period_ >= kLongestStart);
  const bool ready = round.sampled && warm && (round.trusted || waited >= kLastPatience);
  const bool marginal = next.bound.initial > kWide && !would_last(next, kPreemption);
  const Nanos probation = marginal ? std::max(probation_, kWideProbation) : probation_;
  synced_ = ready && now - *fit_since_ >= probation && near;
  return synced_;
}

Nanos Admission::spare_for(const clock::ClockModel& next) const {
  const Nanos waited = next.slew.anchor - flowing_since_;
  if (next.bound.initial > (waited < kGoalMissed ? kWide : kHalfWide))
    return waited < kWidePatience || probation_ > Nanos{} ? kPreemption : kTwoStalls;
  const Nanos least = waited < kLastPatience ? kTwoStalls : kOneStall;
  return std::clamp(kPreemption - kPatienceLoss * (waited - kFullPatience), least, kPreemption);
}

bool Admission::would_last(const clock::ClockModel& next, Nanos spare) const {
  const RawTime now = next.slew.anchor;
  const Nanos limit =
      probation_ > Nanos{} && next.bound.initial <= kWide ? kSyncedLimit - kProbationRoom : kSyncedLimit;
  return reading_at(next, now).error <= limit && reading_at(next, now + period_ + spare).error <= limit;
}

}  // namespace cotime::sync
