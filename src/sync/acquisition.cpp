#include "sync/acquisition.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// The estimate needs rounds that lie this far apart, unless they have proved a margin by themselves.
constexpr Nanos kSettling = 100ms;

// Until it rests on this many rounds, it may be hundreds of nanoseconds off, or far more if they were slow.
constexpr int kSettlingRounds = 12;

// Meanwhile the clock goes only this far in from its edge. The rest of the 250 ns of overshoot that are
// allowed is for the drift until the next round.
constexpr double kFirstStepNs = 200;

// Even on a path that cannot be SYNCED, the estimate is a better place than an edge once recovery is overdue.
constexpr Nanos kLongest = 3s;

// An edge that moves at more than this from the known frequency is not followed. It is also more than a
// counter's frequency is likely to have changed at a disruption.
constexpr double kMostOffKnown = 100 * kPpm;

// Counters are made to run this close to their nominal frequency.
constexpr double kFastestLikely = 100 * kPpm;

// How a clock follows one edge of the interval.
struct Edge {
  double pace = 0;
  double leeway = 0;  // It stays this far short.
};

Edge edge_at(double frequency, double known) {
  if (std::abs(frequency - known) <= kMostOffKnown) return {frequency, 0};
  return {known, kMostOffKnown * real(kSettling)};
}

Edge low_edge(const Interval& proved, const KnownFrequency& known) {
  const bool holds = known.settled && proved.clamp(known.value) == known.value;
  return edge_at(proved.low, holds ? known.value : proved.low);
}

Edge high_edge(const Interval& proved, const KnownFrequency& known) {
  const double pace = known.settled ? known.value : std::max(known.value, kFastestLikely);
  return edge_at(proved.high, proved.clamp(pace));
}

// The host's published time lifts an unsteered clock, so one that is far behind may just now be near.
bool takes_a_side(const Acquisition::Round& round, double nearest) {
  return std::abs(round.clock - nearest) > real(kSyncedLimit) || (round.unsteered && round.clock < nearest);
}

}  // namespace

void Acquisition::restart() {
  done_ = false;
  since_.reset();
}

void Acquisition::finish() {
  done_ = true;
  came_from_ = std::exchange(side_, Side::kInside);
}

void Acquisition::count_round() { rounds_ = std::min(rounds_ + 1, kSettlingRounds); }

double Acquisition::short_of(double estimate, const Interval& proved) const {
  const Side side = done_ ? came_from_ : side_;
  if (rounds_ == kSettlingRounds || side == Side::kInside) return estimate;
  return side == Side::kBehind ? std::min(estimate, proved.low + kFirstStepNs)
                               : std::max(estimate, proved.high - kFirstStepNs);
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
  const Edge low = low_edge(proved.frequency, round.known);
  const Edge high = high_edge(proved.frequency, round.known);
  const Interval clear{proved.offset.low - low.leeway, proved.offset.high + high.leeway};
  const bool far_off = std::abs(round.clock - clear.clamp(round.clock)) > real(kSyncedLimit);
  if (takes_a_side(round, nearest)) {
    // After a narrow interval, only a young frequency or a long slew can be the cause. The rounds were good.
    if (was_wide_) since_.reset();
    done_ = false;
    side_ = round.clock < nearest ? Side::kBehind : Side::kAhead;
  }
  if (round.sampled) {
    if (!since_) rounds_ = 1;
    since_ = since_.value_or(proved.at);
    was_wide_ = proved.offset.width() > 2 * real(kSyncedLimit);
    // In an interval that only stalled exchanges have proved, a clock may be far off and not know it.
    const bool near =
        side_ == Side::kInside && proved.offset.width() <= kStalledNs && rounds_ == kSettlingRounds;
    const bool settled = proved.at - *since_ >= (round.fit || near ? kSettling : kLongest);
    if (!far_off && (settled || (round.fit && round.fresh))) finish();
  }
  // A frequency from a few exchanges may be anywhere in its interval, and soon carries the estimate far off.
  const bool young = proved.frequency.width() > kMatureFrequencyWidth;
  if (done_ && !(young && proved.offset.width() > kVagueNs)) return std::nullopt;
  if (side_ == Side::kBehind)
    return {{proved.at, std::clamp(round.clock, clear.low, proved.offset.low), low.pace}};
  if (side_ == Side::kAhead)
    return {{proved.at, std::clamp(round.clock, proved.offset.high, clear.high), high.pace}};
  return {{proved.at, nearest, young ? proved.frequency.clamp(round.frequency) : frequency}};
}

}  // namespace cotime::sync
