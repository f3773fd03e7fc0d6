#include "servo/sync/policy.h"

#include <cmath>
#include <utility>

#include "clock/page/margin.h"
#include "servo/sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::ClockModel;
using clock::Status;

// Exchanges are the only check on a shared oscillator.
constexpr Nanos kLongestSharedPeriod = 16 * kDefaultPeriod;

// A young line has a noisy slope, so it is not followed for more than this fraction of its own length.
constexpr int kRoundsInLine = 32;

// A stall or one lost round delays samples by less.
constexpr Nanos kLate = 2 * kDefaultPeriod;

// A host counts as busy once the rounds' interarrival jitter, smoothed as in RFC 3550, is above
// this. One outage or stall cannot take it there.
constexpr Nanos kBusyJitter = kLate / 8;
constexpr int kJitterSmoothing = 16;

// No preemption explains a longer gap. It may have been a hang, or a pause with no marker, which nothing
// else tells of.
constexpr Nanos kSilence = 2 * kPreemption;

// A slow path's exchanges never prove a long margin soon. This is as long as its trial with no stated rate.
constexpr Nanos kLongestEarly = 1s;

// A gap fades from memory in this many times its length.
constexpr int kGapMemory = 32;

// A guest that is not SYNCED and gets no answer slows down to this, so that a full host can catch up.
constexpr Nanos kUnansweredPeriod = 2 * kDefaultPeriod;

Nanos doubled_up_to(Nanos period, Nanos longest) {
  while (2 * period <= longest) period *= 2;
  return period;
}

// An outage may begin just before one round is due, and end just after another.
Nanos period_for_margin(Nanos period, Nanos margin) {
  while (period > kDefaultPeriod && margin < kRideThrough + 2 * period) period /= 2;
  return period;
}

Nanos margin_by_exchanges(const Evidence& evidence, const Margin& margin) {
  if (!evidence.uses_stated_rate()) return kUnbounded;
  const double length = std::max(margin.room(), 0.0) / (evidence.measured_frequency().width() / 2);
  return length < real(margin.length()) ? Nanos{std::llround(length)} : margin.length();
}

}  // namespace

Policy::Policy(const Settings& settings)
    : usual_period_(settings.period), auto_rate_(settings.auto_rate), period_(settings.period) {
  restart();
}

void Policy::restart() {
  period_ = burst_period_ = model_period_ = period_for_margin(usual_period_, {});
  synced_since_.reset();
  last_sampled_.reset();
  last_asked_.reset();
  outage_ended_.reset();
  acquisition_ = {};
  lock_.restart();
  useful_ = {};
}

StateEstimate Policy::set_clock(const Proved& proved, const StateEstimate& estimate) {
  restart();
  return acquisition_.first_aim(proved, estimate);
}

void Policy::inherit(const ClockModel& model, bool shared) {
  shared_ = shared;
  if (model.ceiling != Status::kSynced) return;
  synced_since_ = model.slew.anchor;
  acquisition_.finish();
}

ClockModel Policy::steer(const ClockModel& current, const Round& round) {
  const RawTime now = round.proved.at;
  const Nanos gap = now - last_sampled_.value_or(now);
  if (synced_since_ && reading_at(current, now).status != Status::kSynced) {
    lock_.lost(now - *synced_since_, sampled_margin_);
    synced_since_.reset();
  }
  heed_gap(now, gap, round.sampled());
  if (round.asked || round.sampled()) last_asked_ = now;
  shared_ = rests_on_shared(current);
  if (shared_) last_shared_ = current.target;
  if (round.sampled()) last_sampled_ = now;

  // The middle of a young frequency may be far too fast for a clock that has just caught up.
  const Interval& frequency = round.proved.frequency;
  const bool young = !round.evidence.stated_frequency() && frequency.width() > kMatureFrequencyWidth;
  const Margin margin(
      round.evidence, round.proved, round.epoch,
      young ? acquisition_.frequency_short_of(frequency.middle(), frequency) : frequency.middle());
  checked_margin_ = margin_by_exchanges(round.evidence, margin);
  // A stated rate brings SYNCED forward, but not the estimate, which on a noisy path needs as long as ever.
  const bool early = round.evidence.stated_frequency() && now - round.evidence.since() < kLongestEarly &&
                     std::min(checked_margin_, margin.length()) < kRideThrough;
  if (round.excess) {
    acquisition_.count_round(early);
    useful_.add(*round.excess, margin.room());
    sampled_margin_ = margin.length();
  }
  const double aim = aim_of(round, margin, early);
  const ClockModel next =
      synced_since_ ? keep_lock(current, round, margin, aim, early) : seek_lock(current, round, margin, aim);
  shared_ = round.evidence.shared();
  const Nanos worth = std::min(useful_.discounted(margin), checked_margin_);
  period_ = round.may_sync ? next_period(round, worth, gap) : usual_period_;
  model_period_ = period_of_work(round, worth, kDefaultPeriod);
  burst_period_ = shared_ ? period_of_work(round, worth, kLongestSharedPeriod) : model_period_;
  return next;
}

double Policy::aim_of(const Round& round, const Margin& margin, bool early) const {
  double allowed = acquisition_.short_of(round.estimate.offset, round.proved.offset);
  if (round.evidence.stated_frequency())
    allowed = without_retreat(allowed, round.estimate.offset, round.clock);
  // The middle of a wide interval may lie far beyond the truth, and the model in force has margin enough.
  const bool stays = early && round.proved.offset.clamp(round.clock) == round.clock;
  return stays ? allowed : margin.within_reach(allowed, round.clock);
}

void Policy::note_spot_check(RawTime now) {
  heed_gap(now, now - last_sampled_.value_or(now), true);
  last_asked_ = last_sampled_ = now;
}

// Gaps are ordinary on a full host. One that the margin outlasted takes nothing away.
void Policy::heed_gap(RawTime now, Nanos gap, bool sampled) {
  const bool outlasted = synced_since_ || (last_sampled_ && gap <= sampled_margin_);
  if (sampled && last_sampled_)
    jitter_ += (std::min(std::chrono::abs(gap - period_), kLate) - jitter_) / kJitterSmoothing;
  if (sampled && (std::exchange(daemon_is_new_, false) || gap > kSilence)) lock_.recovery_began(now);
  // A young proof has hardly any margin, but a gap only lengthens the span that it rests on.
  if (!outlasted && (!last_asked_ || now - *last_asked_ > kRideThrough + period_)) {
    outage_ended_ = now;
    acquisition_.restart();
    lock_.outage();
    useful_ = {};  // The path may have changed meanwhile.
  } else if (sampled) {
    gap =
        std::min(gap, now - outage_ended_.value_or(now - gap));  // An outage says nothing of the host's load.
    const Nanos overdue = std::clamp(gap - period_ - kLate, 0ns, kRideThrough);
    twice_overdue_ = std::max(std::min(overdue, most_overdue_), twice_overdue_ - gap / kGapMemory);
    most_overdue_ = std::max(overdue, most_overdue_ - gap / kGapMemory);
    lock_.waited(twice_overdue_);
    // Even on an idle host, two stalls may meet in one round and cost it a period more.
    if (overdue > kDefaultPeriod || jitter_ > kBusyJitter) lock_.waited(gap);
  }
}

ClockModel Policy::keep_lock(const ClockModel& current, const Round& round, const Margin& margin, double aim,
                             bool early) {
  // What was promised on a shared oscillator lapses if that is no longer vouched for.
  const bool promised = !shared_ || round.evidence.shared();
  const std::optional<ClockModel> synced = margin.synced_model(aim, current, promised);
  // An early clock stays where it is, so its bound must leave room for the rounding of a later step.
  const Nanos limit = kSyncedLimit - (early ? 4 * clock::kRoundingRoom : 0ns);
  const Nanos widest = promised && !round.sampled() ? widest_error(current, round.proved.at) : limit;
  if (synced && reading_at(*synced, round.proved.at).error < widest) return *synced;
  if (promised && round.sampled() && !early && round.evidence.uses_stated_rate()) {
    if (const std::optional<ClockModel> nearer = margin.step_to_the_middle(current, round.clock))
      return *nearer;
  }
  if (promised) return restarted(current, round.proved.at, time_at(current, round.proved.at));
  synced_since_.reset();
  return seek_lock(current, round, margin, aim);
}

ClockModel Policy::seek_lock(const ClockModel& current, const Round& round, const Margin& margin,
                             double aim) {
  const RawTime now = round.proved.at;
  lock_.expect(round.expected_gap);
  const bool fit = lock_.fit(now, margin, useful_.discounted(margin), round.sampled());
  const bool fresh = now - round.evidence.since() < kRideThrough;
  const bool stated = round.evidence.stated_frequency().has_value();
  const bool close = stated && acquisition_.is_close(round.clock, round.proved.offset);
  const bool ready =
      (round.sampled() && (close || acquisition_.done())) || (round.asked && lock_.overdue(now));
  if (fit && ready && round.may_sync) {
    if (const std::optional<ClockModel> synced = margin.synced_model(aim, current, false)) {
      synced_since_ = now;
      lock_.entered();
      if (!acquisition_.done()) acquisition_.finish();
      return *synced;
    }
  }
  const double own_frequency = frequency_of(current.target);
  // A clock that has restarted at a marker has no bound of either kind.
  const bool unsteered = current.free_running ||
                         (current.bound.initial == kUnbounded && current.unchecked.initial == kUnbounded);
  const std::optional<StateEstimate> course =
      acquisition_.aim(round.proved, round.estimate,
                       {round.clock, own_frequency, round.known, round.sampled(), fit, unsteered, fresh,
                        stated, round.evidence.latest()});
  const double frequency =
      stated ? round.estimate.frequency
             : acquisition_.frequency_short_of(round.estimate.frequency, round.proved.frequency);
  const StateEstimate target = course.value_or(StateEstimate{now, aim, frequency});
  // One with no bound may be standing or slewing back, and the truth may pass it before this model is shown.
  if (current.bound.initial == kUnbounded) acquisition_.forget_lead();
  // A new model starts on a whole nanosecond. Round after round, that would drag a clock that is coasting.
  const bool coasts = !round.sampled() && current.ceiling == Status::kHoldover &&
                      current.bound.initial != kUnbounded && current.epoch == round.epoch &&
                      current.target.anchor >= round.evidence.since() && shared_ == round.evidence.shared();
  if (coasts) return restarted(current, now, time_at(current, now));
  // At a stated rate the very next round may enter SYNCED, if the clock has caught up by then.
  return joined_quickly(round.evidence.model_along(target, round.proved, round.epoch), current,
                        stated ? kDefaultPeriod / 2 : kCatchUp);
}

Nanos Policy::next_period(const Round& round, Nanos margin, Nanos gap) const {
  // More samples narrow an interval that jitter keeps wide. A young proof needs only time, and a host that
  // misses rounds has none to spare.
  const Nanos age = round.proved.at - round.evidence.since();
  const bool young = age < kLockMargin;
  const bool served = gap <= period_ + kLate;
  if (served && !young && 0ns < margin && margin < kLockMargin) return shortest_period(usual_period_);
  if (!synced_since_) {
    const bool unanswered = !round.sampled() && gap > kPreemption;
    return doubled_up_to(period_for_margin(usual_period_, 0ns), unanswered ? kUnansweredPeriod : 0ns);
  }
  // On an own oscillator, a failure of the counter is promised to show within the usual period.
  const bool slows = auto_rate_ && round.evidence.shared();
  const Nanos longest = slows ? std::min(kLongestSharedPeriod, age / kRoundsInLine) : 0ns;
  return period_for_margin(doubled_up_to(usual_period_, longest), margin);
}

// How seldom a round may do more than a spot check. With no margin to spare, each does all that it can.
Nanos Policy::period_of_work(const Round& round, Nanos margin, Nanos rounds_apart) const {
  if (!synced_since_) return period_;
  const Nanos age = round.proved.at - *synced_since_;
  const Nanos longest{std::llround(real(kRoundsPerBurst * rounds_apart) / round.bursts_per_block)};
  return doubled_up_to(period_, std::min({longest, age / kRoundsInLine, (margin - kRideThrough) / 2}));
}

}  // namespace cotime::sync
