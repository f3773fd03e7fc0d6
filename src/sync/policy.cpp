#include "sync/policy.h"

#include "sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::ClockModel;
using clock::Status;

// Exchanges are the only check on a shared oscillator.
constexpr Nanos kLongestPeriod = 125ms;

// The outage that is promised to cost no dropout.
constexpr Nanos kRideThrough = 400ms;

// An outage may begin just before one round is due, and end just after another.
Nanos period_for_margin(Nanos period, Nanos margin) {
  while (period > kDefaultPeriod && margin < kRideThrough + 2 * period) period /= 2;
  return period;
}

}  // namespace

Policy::Policy(const Settings& settings)
    : usual_period_(settings.period), auto_rate_(settings.auto_rate), period_(settings.period) {
  restart();
}

void Policy::restart() {
  period_ = period_for_margin(usual_period_, {});
  synced_since_.reset();
  last_sampled_.reset();
  acquisition_ = {};
  lock_ = {};
  useful_ = {};
}

void Policy::inherit(const ClockModel& model, bool shared) {
  shared_ = shared;
  if (model.ceiling != Status::kSynced) return;
  synced_since_ = model.slew.anchor;
  acquisition_.finish();
}

ClockModel Policy::steer(const ClockModel& current, const Round& round) {
  const RawTime now = round.proved.at;
  const bool silent = !last_sampled_ || now - *last_sampled_ > std::max(period_, usual_period_) + kPreemption;
  if (round.sampled()) last_sampled_ = now;
  if (synced_since_ && reading_at(current, now).status != Status::kSynced) {
    lock_.lost(now - *synced_since_, sampled_margin_);
    synced_since_.reset();
  }
  if (silent && !synced_since_) {
    lock_.interrupt();
    acquisition_.restart();
    useful_ = {};  // The path may have changed meanwhile.
  }

  const Margin margin(round.evidence, round.proved, round.epoch);
  if (round.excess) {
    useful_.add(*round.excess, margin.room());
    sampled_margin_ = margin.length();
  }
  const double aim = margin.within_reach(round.estimate.offset, round.clock);
  const ClockModel next =
      synced_since_ ? keep_lock(current, round, margin, aim) : seek_lock(current, round, margin, aim);
  shared_ = round.evidence.shared();
  period_ = round.may_sync ? next_period(round, useful_.discounted(margin), silent) : usual_period_;
  return next;
}

ClockModel Policy::keep_lock(const ClockModel& current, const Round& round, const Margin& margin,
                             double aim) {
  // What was promised on a shared oscillator lapses if that is no longer vouched for.
  const bool promised = !shared_ || round.evidence.shared();
  if (const std::optional<ClockModel> synced = margin.synced_model(aim, current, promised)) return *synced;
  if (promised) return restarted(current, round.proved.at, time_at(current, round.proved.at));
  synced_since_.reset();
  return seek_lock(current, round, margin, aim);
}

ClockModel Policy::seek_lock(const ClockModel& current, const Round& round, const Margin& margin,
                             double aim) {
  const RawTime now = round.proved.at;
  const bool fit = lock_.fit(now, margin, useful_.discounted(margin));
  if (fit && acquisition_.done() && round.sampled() && round.may_sync) {
    if (const std::optional<ClockModel> synced = margin.synced_model(aim, current, false)) {
      synced_since_ = now;
      return *synced;
    }
  }
  const StateEstimate target = acquisition_
                                   .aim(round.proved, round.estimate.frequency,
                                        {round.clock, frequency_of(current.target), round.sampled(), fit})
                                   .value_or(StateEstimate{now, aim, round.estimate.frequency});
  // A new model starts on a whole nanosecond. Round after round, that would drag a clock that is coasting.
  const bool coasts = !round.sampled() && current.ceiling == Status::kHoldover &&
                      current.bound.initial != kUnbounded && current.epoch == round.epoch &&
                      shared_ == round.evidence.shared();
  if (coasts) return restarted(current, now, time_at(current, now));
  return joined_quickly(round.evidence.model_along(target, round.proved, round.epoch), current);
}

Nanos Policy::next_period(const Round& round, Nanos margin, bool silent) const {
  // More samples narrow an interval that jitter keeps wide. A young proof needs only time.
  const bool young = round.proved.at - round.evidence.since() < kLockMargin;
  if (!silent && !young && 0ns < margin && margin < kLockMargin) return shortest_period(usual_period_);
  Nanos period = usual_period_;
  while (auto_rate_ && round.evidence.shared() && 2 * period <= kLongestPeriod) period *= 2;
  return period_for_margin(period, synced_since_ ? margin : 0ns);
}

}  // namespace cotime::sync
