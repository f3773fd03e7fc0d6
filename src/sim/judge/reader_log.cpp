#include "sim/judge/reader_log.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "clock/page/cover.h"
#include "clock/page/epoch.h"
#include "servo/sync/settings.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;
using clock::Status;

constexpr Nanos kEpisodeGap = 250ms;
// Two readings of two clocks, each rounded to a nanosecond.
constexpr Nanos kRounding = 4ns;
constexpr std::int64_t kRateDivisor = 2000;  // 500 ppm.
// A correction counts as a step if most of it passes in less than this.
constexpr Nanos kStepTime = 100us;
// Smaller errors are not recoveries, and may drift across zero as they please.
constexpr Nanos kCorrection = 10us;
constexpr Nanos kOvershootWatch = 100ms;

// A disruption lifts the clock to the top of a quantum, which may be the one after its date's.
constexpr Nanos kLift = std::chrono::ceil<std::chrono::microseconds>(clock::kQuantum + kSyncedLimit);
// Keeps the arithmetic within 64 bits whatever a broken clock says.
constexpr std::int64_t kWildTime = std::int64_t{1} << 61;

// How far the default envelope lets a perfectly set clock wander in this time.
Nanos wander_in(Nanos span) {
  constexpr sync::Envelope kEnvelope;
  const double seconds = in_seconds(span);
  return Nanos{std::llround(1000 * seconds * (kEnvelope.step_ppm + kEnvelope.ramp_ppm_per_s * seconds / 2))};
}

}  // namespace

ReaderLog::ReaderLog(HostTime start, Nanos length)
    : start_(start), slices_per_ns_(double{kSlices} / static_cast<double>(length.count())) {}

void ReaderLog::begin() { memory_ = {}; }

void ReaderLog::observe(const Observation& observation) {
  const clock::Reading& reading = observation.reading;
  Seen seen{.before = observation.before - start_,
            .after = observation.after - start_,
            .time = host_time(std::clamp(ns(reading.time), -kWildTime, kWildTime)) - start_,
            .bound = reading.error,
            .status = std::clamp(reading.status, Status::kUnsynced, Status::kSynced),
            .disruptions = observation.disruptions,
            .epoch = observation.epoch};
  const bool was_set = memory_.previous.status != Status::kUnsynced;

  if (seen.status == Status::kUnsynced) {
    const Nanos fall = std::max(observation.floor.time_since_epoch(), 1ns);
    if (was_set || ns(reading.time) != 0) {
      breach(Check::kOrder, seen, fall);
    } else if (ns(observation.floor) != 0) {
      breach(Check::kUnset, seen, fall);
    }
  } else {
    seen.least_error = seen.time - seen.after;
    seen.most_error = seen.time - seen.before;
    seen.near_error = std::max(seen.least_error, std::min(seen.most_error, 0ns));
    check_order(seen, observation);
    check_bound(seen);
    if (seen.disruptions != memory_.previous.disruptions) memory_.peak_error = 0ns;
    if (seen.status == Status::kSynced) check_rate(seen);
    // From a disruption until there is a bound again, the clock may stand still or go in stairs.
    const bool may_have_leapt =
        !was_set || seen.disruptions != memory_.previous.disruptions || memory_.hold_limit;
    if (!may_have_leapt) check_slew(seen);
    note_correction(seen, may_have_leapt);
    check_hold(seen);
    check_promise(seen, observation.synced_until);
    check_overshoot(seen);
  }
  track_gaps(seen);
  note_margin(seen, observation.synced_until);
  measure(seen);
  memory_.previous = seen;
  memory_.started = true;
}

void ReaderLog::check_order(const Seen& seen, const Observation& observation) {
  const Seen& previous = memory_.previous;
  Nanos floor = observation.floor - start_;
  const Nanos earlier = observation.earlier_epochs_floor - start_;
  // No scenario gives consent to set the clock back, so a handle's own order knows no epochs.
  if (previous.status != Status::kUnsynced) floor = std::max(floor, previous.time);
  if (previous.status == Status::kUnsynced || previous.epoch != seen.epoch)
    memory_.epoch_entered = seen.after;
  if (seen.time < floor) breach(Check::kOrder, seen, floor - seen.time);
  const bool parts = clock::is_private(seen.epoch);
  if (seen.time < earlier) {
    breach(parts ? Check::kPartingOrder : Check::kEpochOrder, seen, earlier - seen.time);
  } else if (const Nanos theirs = observation.observed_floor - start_; seen.time < theirs) {
    breach(parts ? Check::kPartingBelowObserver : Check::kBelowObserver, seen, theirs - seen.time);
  }
}

void ReaderLog::check_bound(const Seen& seen) {
  const Nanos error = abs(seen.near_error);
  const bool synced = seen.status == Status::kSynced;
  if (error > seen.bound) {
    breach(synced ? Check::kSynced : Check::kHoldover, seen, error - std::max(seen.bound, 0ns));
  } else if (synced && seen.bound > kSyncedLimit) {
    breach(Check::kSynced, seen, seen.bound - kSyncedLimit);
  }
}

// Between any two readings i < j of a stretch, the error may grow by (after_j - before_i) / 2000:
//   2000 x least_error_j - after_j  <=  2000 x most_error_i - before_i
// so the least right-hand side so far stands for every i. Likewise for shrinking.
void ReaderLog::check_rate(const Seen& seen) {
  const auto scaled = [](Nanos error) { return kRateDivisor * std::clamp<Nanos>(error, -1h, 1h); };
  const Nanos fastest = scaled(seen.most_error) - seen.before;
  const Nanos slowest = scaled(seen.least_error) + seen.before;
  if (memory_.previous.status == Status::kSynced && memory_.previous.disruptions == seen.disruptions) {
    const Nanos excess = std::max(scaled(seen.least_error) - seen.after - memory_.fastest,
                                  memory_.slowest - scaled(seen.most_error) - seen.after);
    if (excess <= scaled(kRounding)) {
      memory_.fastest = std::min(memory_.fastest, fastest);
      memory_.slowest = std::max(memory_.slowest, slowest);
      return;
    }
    breach(Check::kRate, seen, excess / kRateDivisor);
  }
  memory_.fastest = fastest;
  memory_.slowest = slowest;
}

void ReaderLog::check_slew(const Seen& seen) {
  const Seen& previous = memory_.previous;
  const Nanos advance = seen.time - previous.time;
  const Nanos longest = seen.after - previous.before;
  const Nanos shortest = seen.before - previous.after;
  if (longest < kStepTime && seen.after > memory_.size_unknown_until &&
      advance - longest > std::max(kStepTime, memory_.largest_error / 2))
    breach(Check::kStep, seen, advance - longest);
  // Half speed is by the guest's counter, which may itself be slow.
  const Nanos least_advance = shortest / 2 - shortest / kSlowestCounter - kRounding;
  if (advance < least_advance) breach(Check::kRate, seen, least_advance - advance);
}

// A reader that was away when the clock was set or let go may come in at the end of a slew. Once it has
// watched for twice kStepTime, less than half of what it has seen of an even slew can pass in one.
void ReaderLog::note_correction(const Seen& seen, bool may_have_leapt) {
  if (may_have_leapt && seen.after - memory_.previous.before >= kStepTime)
    memory_.size_unknown_until = seen.after + 2 * kStepTime;
  const bool nearly_right = std::max(seen.most_error, -seen.least_error) <= kCorrection;
  memory_.largest_error = nearly_right ? 0ns : std::max(memory_.largest_error, abs(seen.near_error));
}

// Meanwhile it stands at the ceiling, and then runs on from there. So it gets no further ahead than it was.
void ReaderLog::check_hold(const Seen& seen) {
  const bool first = memory_.previous.status == Status::kUnsynced;
  const Seen& previous = first ? seen : memory_.previous;
  std::optional<Nanos>& limit = memory_.hold_limit;
  if (seen.bound != kUnbounded) {
    // The truth has passed the value at which the clock was held. That is no correction, seen or unseen.
    if (limit && memory_.peak_error > 0ns && previous.time < seen.before) memory_.peak_error = 0ns;
    limit.reset();
    return;
  }
  if (seen.disruptions != memory_.previous.disruptions) {
    if (!limit) memory_.read_before_hold = previous.before;
    limit = limit.value_or(std::max(previous.most_error, 0ns)) + kLift;
  }
  if (!limit) return;
  const Nanos excess = seen.least_error - *limit - (seen.after - memory_.read_before_hold) / kRateDivisor;
  if (excess > 0ns) breach(Check::kHolding, seen, excess);
}

void ReaderLog::check_promise(const Seen& seen, HostTime synced_until) {
  Nanos& promised = memory_.promised;
  if (seen.disruptions != memory_.previous.disruptions) promised = Nanos::min();
  if (seen.status != Status::kSynced && seen.time < promised)
    breach(Check::kSyncedUntil, seen, std::exchange(promised, Nanos::min()) - seen.time);
  if (ns(synced_until) == 0) return;
  ++promises;
  const Nanos until = host_time(std::clamp(ns(synced_until), -kWildTime, kWildTime)) - start_;
  const Nanos least = std::max(promised, seen.time);
  if (until < least) breach(Check::kSyncedUntil, seen, least - until);
  promised = until;
}

// Watches a correction until a little after it arrives.
void ReaderLog::check_overshoot(const Seen& seen) {
  Nanos& peak = memory_.peak_error;
  // An unbounded clock is not being corrected: it holds or coasts, and the truth may pass it.
  if (seen.before > memory_.watch_until || seen.bound == kUnbounded) peak = 0ns;
  // It may have arrived while the guest was paused, and wandered since.
  const Nanos unseen = seen.after - memory_.previous.before;
  if (unseen > kOvershootWatch && abs(seen.near_error) <= wander_in(unseen)) peak = 0ns;
  if (peak == 0ns) {
    memory_.watch_until = Nanos::max();
    if (abs(seen.near_error) > kCorrection) peak = seen.near_error;
    return;
  }
  const Nanos left = peak > 0ns ? seen.near_error : -seen.near_error;
  if (left > abs(peak)) peak = seen.near_error;
  if (left <= kSyncedLimit && seen.after - seen.before < kCorrection)
    memory_.watch_until = std::min(memory_.watch_until, seen.after + kOvershootWatch);
  worst_overshoot = std::max(worst_overshoot, -left);
  if (-left > kOvershootLimit) breach(Check::kOvershoot, seen, -left - kOvershootLimit);
}

void ReaderLog::track_gaps(const Seen& seen) {
  const bool synced = seen.status == Status::kSynced;
  if (memory_.started && synced == (memory_.previous.status == Status::kSynced)) return;
  const auto in_gap = [&] { return gaps.size > 0 && gaps.back().span.until == Gap::kNever; };
  if (!in_gap() && (!synced || !memory_.started)) {
    if (gaps.full()) {
      ++unlisted_gaps;
    } else if (memory_.started) {
      gaps.push({memory_.previous.before, {seen.after, Gap::kNever}});
    } else {
      gaps.push({Gap::kNever, {observed.until, Gap::kNever}});
    }
  }
  if (synced && in_gap()) gaps.back().span.until = seen.after;
}

void ReaderLog::note_margin(const Seen& seen, HostTime synced_until) {
  if (seen.status != Status::kSynced || ns(synced_until) == 0 || gaps.size == 0) return;
  if (Nanos& margin = gaps.back().margin_after; margin == Gap::kNever) margin = memory_.promised - seen.time;
}

void ReaderLog::measure(const Seen& seen) {
  const auto status = static_cast<std::size_t>(seen.status);
  ++readings[status];
  observed = {std::min(observed.at, seen.after), seen.after};
  const double place = static_cast<double>(seen.after.count()) * slices_per_ns_;
  Slice& slice = slices[static_cast<std::size_t>(std::clamp(place, 0.0, kSlices - 1.0))];
  slice.statuses |= static_cast<std::uint8_t>(1U << status);
  if (seen.status == Status::kUnsynced) return;

  const bool narrow = seen.after - seen.before <= kNarrowBracket;
  if (narrow || abs(seen.near_error) > std::min(seen.bound, 8 * (seen.after - seen.before))) {
    const Nanos error = narrow ? (seen.least_error + seen.most_error) / 2 : seen.near_error;
    slice.least_error = std::min(slice.least_error, error);
    slice.most_error = std::max(slice.most_error, error);
  }
  slice.most_bound = std::max(slice.most_bound, seen.bound);
  if (seen.status == Status::kSynced) {
    synced_bound.add(seen.bound);
    if (narrow) synced_error.add(std::max(seen.most_error, -seen.least_error));
  } else if (seen.bound != kUnbounded) {
    worst_holdover_bound = std::max(worst_holdover_bound, seen.bound);
  }
}

void ReaderLog::breach(Check check, const Seen& seen, Nanos by) {
  auto& list = episodes[static_cast<std::size_t>(check)];
  if (list.size == 0 || (seen.after - list.back().span.until > kEpisodeGap && !list.full())) {
    list.push({.span = {seen.after, seen.after},
               .read_before = check == Check::kHolding ? memory_.read_before_hold : memory_.previous.before});
  }
  Episode& episode = list.back();
  episode.span.until = seen.after;
  episode.epoch_entered = memory_.epoch_entered;
  ++episode.readings;
  episode.worst = std::max(episode.worst, by);
  episode.bounded = episode.bounded || std::min(seen.bound, memory_.previous.bound) != kUnbounded;
}

}  // namespace cotime::sim
