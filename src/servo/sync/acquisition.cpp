#include "servo/sync/acquisition.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "servo/sync/lock_detector.h"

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

// Its frequency goes only this far in, which is 1 ppm, so that a preemption cannot use up more than that
// rest. Half of it would cover longer stalls, but delays SYNCED in a crowd. See
// journal/bugs/young-frequency-outruns-the-first-step.md.
constexpr double kFirstFrequencyStep = (250 - kFirstStepNs) / real(kPreemption);

// The error that is allowed to a clock which enters SYNCED on its first two rounds.
constexpr double kCloseNs = 250;

// Even on a path that cannot be SYNCED, the estimate is a better place than an edge once recovery is overdue.
constexpr Nanos kLongest = 3s;

// The frequencies that the counter may have. The declared limit counts from the known frequency, if that is
// beyond it.
Interval likely_frequency(const Interval& proved, const KnownFrequency& known) {
  const double value = proved.clamp(known.value);
  const double most = known.limit + (std::abs(value) > known.limit ? std::abs(value) : 0);
  const bool holds = known.settled && value == known.value;
  return proved.intersect({holds ? -most : proved.low, most});
}

// The host's published time lifts an unsteered clock, so one that is far behind may just now be near.
bool takes_a_side(const Acquisition::Round& round, double nearest) {
  return std::abs(round.clock - nearest) > real(kSyncedLimit) || (round.unsteered && round.clock < nearest);
}

// After a marker the proof grows by 1%, so in a round that is held up it soon covers a clock that was far
// off. The declared envelope still tells the side.
Interval likely_offset(const Proved& proved, const Acquisition::Round& round) {
  const Proved& then = round.at_exchange;
  const double drift = (round.known.limit + std::abs(round.known.value)) * real(proved.at - then.at);
  const Interval likely = proved.offset.intersect({then.offset.low - drift, then.offset.high + drift});
  return round.sampled && !likely.empty() ? likely : proved.offset;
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

void Acquisition::count_round(bool early) {
  rounds_ = std::min(rounds_ + 1, kSettlingRounds - (early ? 1 : 0));
}

double Acquisition::short_of(double estimate, const Interval& proved) const {
  return near_its_edge(estimate, proved, kFirstStepNs);
}

double Acquisition::frequency_short_of(double estimate, const Interval& proved) const {
  return near_its_edge(estimate, proved, kFirstFrequencyStep);
}

double Acquisition::near_its_edge(double estimate, const Interval& proved, double step) const {
  const Side side = done_ ? came_from_ : side_;
  if (rounds_ == kSettlingRounds || side == Side::kInside) return estimate;
  return side == Side::kBehind ? std::min(estimate, proved.low + step)
                               : std::max(estimate, proved.high - step);
}

// A stated rate gives a long margin even to one wide round, or to a clock whose quick slew has yet to end.
// But a width that round after round has is the path's own, and no reason to wait.
bool Acquisition::is_close(double clock, const Interval& proved) const {
  return proved.clamp(clock) == clock && proved.farthest_from(clock) <= kCloseNs * std::max(rounds_ - 1, 1);
}

// In the middle of a wide interval a clock would be far off, on a side that nobody knows, and could drift
// through the truth before the next round.
StateEstimate Acquisition::first_aim(const Proved& proved, const StateEstimate& estimate) {
  if (proved.offset.width() <= kVagueNs) return estimate;
  side_ = Side::kBehind;
  return {proved.at, proved.offset.low, proved.frequency.low};
}

std::optional<StateEstimate> Acquisition::aim(const Proved& proved, const StateEstimate& estimate,
                                              const Round& round) {
  const double nearest = proved.offset.clamp(round.clock);
  const bool far_off = std::abs(round.clock - nearest) > real(kSyncedLimit);
  if (const double likely = likely_offset(proved, round).clamp(round.clock); takes_a_side(round, likely)) {
    // After a narrow interval, only a young frequency or a long slew can be the cause. The rounds were good.
    if (was_wide_) since_.reset();
    done_ = false;
    side_ = round.clock < likely ? Side::kBehind : Side::kAhead;
  }
  if (round.sampled) {
    if (!since_) rounds_ = 1;
    since_ = since_.value_or(proved.at);
    was_wide_ = proved.offset.width() > 2 * real(kSyncedLimit);
    // In an interval that only stalled exchanges have proved, a clock may be far off and not know it.
    const bool near =
        side_ == Side::kInside && proved.offset.width() <= kStalledNs && rounds_ == kSettlingRounds;
    // A margin that rests on a stated rate says nothing of how many rounds the estimate has.
    const bool fit = round.fit && (!round.stated || rounds_ == kSettlingRounds);
    const bool settled = proved.at - *since_ >= (fit || near ? kSettling : kLongest);
    if (!far_off && (settled || (fit && round.fresh))) finish();
  }
  return course(proved, estimate, round);
}

std::optional<StateEstimate> Acquisition::course(const Proved& proved, const StateEstimate& estimate,
                                                 const Round& round) const {
  const double nearest = proved.offset.clamp(round.clock);
  // A frequency from a few exchanges may be anywhere in its interval, and soon carries the estimate far off.
  const bool young = !round.stated && proved.frequency.width() > kMatureFrequencyWidth;
  if (done_ && !(young && proved.offset.width() > kVagueNs)) return std::nullopt;
  if (round.stated && (side_ != Side::kInside || proved.offset.width() <= 2 * kCloseNs)) {
    double from = nearest;
    if (side_ != Side::kInside) from = side_ == Side::kBehind ? proved.offset.low : proved.offset.high;
    const double allowed = std::clamp(estimate.offset, from - kFirstStepNs, from + kFirstStepNs);
    const bool arrived = nearest == round.clock;
    return {{proved.at, arrived ? without_retreat(allowed, estimate.offset, nearest) : allowed,
             estimate.frequency}};
  }
  const Interval likely = likely_frequency(proved.frequency, round.known);
  if (side_ == Side::kBehind) return {{proved.at, proved.offset.low, likely.low}};
  if (side_ == Side::kAhead) return {{proved.at, proved.offset.high, likely.high}};
  return {{proved.at, nearest, young ? proved.frequency.clamp(round.frequency) : estimate.frequency}};
}

}  // namespace cotime::sync
