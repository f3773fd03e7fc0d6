#include "sync/admission.h"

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

// The clock must be this near the estimate, plus what it wanders in a period.
constexpr Nanos kNear = 60ns;
constexpr Nanos kNearEnough = 120ns;  // Once recovery is short of time.
constexpr int kPeriodsPerWander = 2'000'000;

constexpr Nanos kOutage = 30ms;

// Losing SYNCED while samples come means that the bound hovers at the limit. Each such loss doubles the
// probation, and one under probation must leave some room too.
constexpr Nanos kFirstProbation = 100ms;
constexpr Nanos kLongestProbation = 1600ms;
constexpr Nanos kProbationRoom = 50ns;
constexpr Nanos kForgivenAfter = 30s;

}  // namespace

void Admission::inherit(const clock::Course& course) {
  synced_ = course.ceiling == clock::Status::kSynced;
  entered_ = course.slew.anchor;
}

bool Admission::unbroken(const clock::Course& current, RawTime from) const {
  return synced_ && reading_at(current, from).status == clock::Status::kSynced;
}

bool Admission::admit(const clock::Course& next, const Round& round, bool arrived) {
  const RawTime now = next.slew.anchor;
  const bool outage = !last_sampled_ || now - *last_sampled_ > 2 * period_ + kOutage;
  if (round.sampled) last_sampled_ = now;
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

  if (!arrived || !would_last(next)) {
    fit_since_.reset();
    return false;
  }
  if (!fit_since_) fit_since_ = now;
  entered_ = now;
  const Nanos near = now - flowing_since_ < kFullPatience ? kNear : kNearEnough;
  const bool ready = round.sampled && (round.trusted || now - flowing_since_ >= kLastPatience);
  synced_ = ready && now - *fit_since_ >= probation_ && abs(gap(next)) <= near + period_ / kPeriodsPerWander;
  return synced_;
}

bool Admission::would_last(const clock::Course& next) const {
  const RawTime now = next.slew.anchor;
  const Nanos waited = now - flowing_since_;
  const Nanos least_spare = waited < kLastPatience ? kTwoStalls : kOneStall;
  const Nanos spare =
      std::clamp(kPreemption - kPatienceLoss * (waited - kFullPatience), least_spare, kPreemption);
  const Nanos limit = probation_ > Nanos{} ? kSyncedLimit - kProbationRoom : kSyncedLimit;
  return reading_at(next, now).error <= limit && reading_at(next, now + period_ + spare).error <= limit;
}

}  // namespace cotime::sync
