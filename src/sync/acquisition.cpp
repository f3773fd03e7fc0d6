#include "sync/acquisition.h"

#include <cmath>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// The estimate needs rounds that lie this far apart, however few come between them.
constexpr Nanos kSettling = 100ms;

// Rounds that are too slow for SYNCED may each be far off, so it needs this many of them.
constexpr int kSettlingRounds = 12;

// Even on a path that cannot be SYNCED, the estimate is a better place than an edge once recovery is overdue.
constexpr Nanos kLongest = 3s;

}  // namespace

void Acquisition::restart() {
  done_ = false;
  since_.reset();
}

void Acquisition::finish() {
  done_ = true;
  side_ = Side::kInside;
}

// In the middle of a wide interval a clock would be far off, on a side that nobody knows, and could drift
// through the truth before the next round.
StateEstimate Acquisition::first_aim(const Proved& proved, const StateEstimate& estimate) {
  if (proved.offset.width() <= kVagueNs) return estimate;
  side_ = Side::kBehind;
  return {proved.at, proved.offset.low, proved.frequency.low};
}

std::optional<StateEstimate> Acquisition::aim(const Proved& proved, double frequency, const Round& round) {
  const double nearest = proved.offset.clamp(round.clock);
  const bool far_off = std::abs(round.clock - nearest) > real(kSyncedLimit);
  if (far_off) {
    // After a narrow interval, only a young frequency or a long slew can be the cause. The rounds were good.
    if (was_wide_) since_.reset();
    done_ = false;
    side_ = round.clock < nearest ? Side::kBehind : Side::kAhead;
  }
  if (round.sampled) {
    rounds_ = since_ ? std::min(rounds_ + 1, kSettlingRounds) : 1;
    since_ = since_.value_or(proved.at);
    was_wide_ = proved.offset.width() > 2 * real(kSyncedLimit);
    // In an interval that only stalled exchanges have proved, a clock may be far off and not know it.
    const bool near =
        side_ == Side::kInside && proved.offset.width() <= kStalledNs && rounds_ == kSettlingRounds;
    if (!far_off && proved.at - *since_ >= (round.fit || near ? kSettling : kLongest)) finish();
  }
  // A frequency from a few exchanges may be anywhere in its interval, and soon carries the estimate far off.
  const bool young = proved.frequency.width() > kMatureFrequencyWidth;
  if (done_ && !(young && proved.offset.width() > kVagueNs)) return std::nullopt;
  // At the edge's own frequency, the clock stays short of the truth even if the agent now dies.
  if (side_ == Side::kBehind) return {{proved.at, proved.offset.low, proved.frequency.low}};
  if (side_ == Side::kAhead) return {{proved.at, proved.offset.high, proved.frequency.high}};
  return {{proved.at, nearest, young ? proved.frequency.clamp(round.frequency) : frequency}};
}

}  // namespace cotime::sync
