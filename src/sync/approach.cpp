#include "sync/approach.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// Three rounds at the default rate.
constexpr Nanos kShortest = 15ms;

// On a path that never gets narrow, the estimate is in the end still a better place than an edge.
constexpr Nanos kLongest = 10s;

}  // namespace

Track Approach::aim(const Proved& proved, const Track& estimate, double clock, bool sampled) {
  const bool behind = clock < proved.lead.low;
  const bool ahead = clock > proved.lead.high;
  if (state_ == State::kWaiting || (state_ == State::kDone && sampled && (behind || ahead))) {
    state_ = State::kInside;
    since_ = proved.at;
  }
  const bool narrow = proved.lead.width() <= 2 * real(kSyncedLimit);
  if (sampled && proved.at - since_ >= (narrow ? kShortest : kLongest)) state_ = State::kDone;
  if (state_ == State::kDone) return estimate;

  if (behind) state_ = State::kFromBehind;
  if (ahead) state_ = State::kFromAhead;
  if (state_ == State::kFromBehind) return {proved.at, proved.lead.low, proved.drift.low};
  if (state_ == State::kFromAhead) return {proved.at, proved.lead.high, proved.drift.high};
  return {proved.at, clock, estimate.drift};
}

}  // namespace cotime::sync
