#include "guest/statistics.h"

#include <algorithm>
#include <utility>

#include "base/shortfalls.h"
#include "clock/epoch.h"
#include "clock/margin.h"

namespace cotime::guest {
namespace {

using clock::Disruption;
using clock::Status;
using records::Cause;

constexpr Nanos kBucket = std::chrono::seconds{30};
constexpr Nanos kRecovery = std::chrono::seconds{3};  // As promised.

bool synced_at(const clock::ClockModel& model, RawTime now) {
  return clock::reading_at(model, now).status == Status::kSynced;
}

Status best_status(const clock::Reading& aged, const Statistics::Circumstances& circumstances) {
  return circumstances.dropped ? std::max(aged.status, Status::kHoldover) : Status::kSynced;
}

// The same clock, from a later start.
clock::ClockModel aged_to(clock::ClockModel model, RawTime now) {
  model.slew.time = clock::time_at(model, now);
  model.slew.anchor = now;
  return model;
}

// What readers have after the round. They keep `before` until the page takes another model, however long the
// agent is held up on the way.
clock::ClockModel in_readers_hands(const clock::ClockModel& before, const clock::ClockModel& next,
                                   const Statistics::Circumstances& circumstances) {
  const RawTime now = next.slew.anchor;
  const RawTime in_force = std::max(now, circumstances.in_force);
  if (!synced_at(before, now) || !synced_at(next, now)) return next;
  if (circumstances.dropped) return aged_to(before, now);
  return synced_at(before, in_force) && synced_at(next, in_force) ? next : aged_to(next, in_force);
}

records::LastStanding last_set(const records::GuestReport& report) {
  if (report.status == static_cast<std::int64_t>(Status::kUnsynced)) return report.sync.before_loss;
  return {report.time, report.synced_until, report.epoch};
}

void shift(records::WrongStretches& wrong, Nanos step) {
  if (wrong.count == 0) return;
  wrong.from += step;
  wrong.until += step;
}

}  // namespace

Statistics::Statistics(std::uint64_t agent_id, const std::optional<records::GuestReport>& earlier,
                       const clock::ClockModel& model)
    : inherited_(earlier),
      report_(earlier.value_or(records::GuestReport{.first_agent_id = agent_id})),
      last_set_(last_set(report_)),
      earlier_contradictions_(report_.sync.contradictions),
      published_(model),
      ever_synced_(model.ceiling == Status::kSynced || report_.dropouts > 0),
      discards_before_(report_.discards),
      widest_before_(report_.widest_recent_error) {
  if (report_.paired_host != HostTime{}) answered_ = {last_set_.epoch, report_.paired_host};
  if (is_conclusive(report_)) confirmed_ = report_.paired_host;
  report_.agent_id = report_.consent_keeper = agent_id;
  since_marker_ = std::clamp(report_.sync.since_marker, Nanos::zero(), kRecovery);
}

void Statistics::count_sample(const ptp::Sample& sample) {
  records::PathReport& path = report_.paths[sample.path];
  ++path.exchanges;
  path.residence_to_host += sample.residence_to_host;
  path.residence_to_guest += sample.residence_to_guest;
  last_sample_ = sample.t2;

  const HostTime arrived = sample.t4 - sample.residence_to_host;
  const HostTime left = sample.t1 + sample.residence_to_guest;
  const Nanos round_trip = (sample.t2 - sample.t3) - (left - arrived);
  if (round_trip < std::min(quickest_in_round_.ring, quickest_in_round_.lane)) {
    report_.round_trip = round_trip;
    report_.paired_counter = sample.t3 + (sample.t2 - sample.t3) / 2;
    report_.paired_host = arrived + (left - arrived) / 2;
  }
  path.round_trip = quickest_in_round_[sample.path] = std::min(quickest_in_round_[sample.path], round_trip);
}

// Across a disruption the counter may have jumped either way, and the clock has kept to the host's time.
Nanos Statistics::time_passed(RawTime now, HostTime time, Disruption disruption) const {
  if (published_.ceiling == Status::kUnsynced) return {};
  const Nanos by_counter = now - published_.slew.anchor;
  const Nanos by_clock = std::max(time - clock::time_at(published_, published_.slew.anchor), Nanos::zero());
  if (by_counter < Nanos::zero()) return by_clock;
  return disruption == Disruption::kNone ? by_counter : std::min(by_counter, by_clock);
}

// A clock that is held stands still, so what else the counter has seen may have passed too.
Nanos Statistics::beyond_the_clock(RawTime now, Nanos elapsed, Disruption disruption) const {
  if (disruption == Disruption::kNone || !ever_synced_ || published_.ceiling == Status::kUnsynced) return {};
  return std::max(now - published_.slew.anchor - elapsed, Nanos::zero());
}

// The last agent made a new page, and ended before a round could count the loss.
bool Statistics::inherits_a_handover() const {
  return first_round_ && inherited_ && inherited_->status == static_cast<std::int64_t>(Status::kSynced) &&
         published_.ceiling != Status::kUnsynced && inherited_->epoch != published_.epoch &&
         clock::names_timescale(inherited_->epoch, published_.epoch);
}

// A marker that a new agent finds may be as old as the last round, and explains no more than it would have
// then.
bool Statistics::outlasts_any_marker(RawTime now) const {
  const RawTime start = published_.slew.anchor;
  return first_round_ &&
         (now - start > kRecovery || (synced_at(published_, start) && !synced_at(published_, now)));
}

// A counter that has run past the margin was not yet frozen then, so readers met its end before the marker.
bool Statistics::had_left_before(const records::Dated& marked, RawTime now) const {
  if (marked.timescale == 0 || !clock::names_timescale(published_.epoch, marked.timescale)) return false;
  return now > published_.slew.anchor && synced_at(published_, published_.slew.anchor) &&
         !synced_at(published_, now) && marked.time > clock::synced_until(published_);
}

void Statistics::follow_dropouts(const clock::Reading& aged, bool is_synced, Nanos elapsed, Cause cause,
                                 const Circumstances& circumstances) {
  const RawTime start = published_.slew.anchor;
  const bool was_synced = synced_at(published_, start);
  // The last agent may have died between publishing SYNCED and reporting that.
  if (was_synced && report_.dropouts > 0) end_dropout(clock::time_at(published_, start), start);
  const bool has_lapsed = aged.status != Status::kSynced || !is_synced;
  if (was_synced && (has_lapsed || circumstances.handed_over)) {
    // A disruption or a loss came at some moment since the last round, which the counter cannot tell.
    const bool disrupted = circumstances.disruption != Disruption::kNone && cause != Cause::kAgentHeldUp;
    const RawTime left = disrupted || circumstances.handed_over
                             ? start
                             : std::clamp(clock::synced_end(published_), start, start + elapsed);
    report_.outside_synced += start + elapsed - left;
    begin_dropout(has_lapsed ? cause : Cause::kLostPage, clock::time_at(published_, left));
    awaits_exchange_ = published_.target;
    if (cause == Cause::kReferenceBroke && utc_) before_alarm_ = {left, *utc_};
  } else if (!was_synced && published_.ceiling != Status::kUnsynced &&
             report_.status == static_cast<std::int64_t>(Status::kSynced)) {
    // The last agent died between taking the bound away and reporting that.
    report_.outside_synced += elapsed;
    ever_synced_ = true;
    begin_dropout(circumstances.handed_over ? Cause::kLostPage : cause, report_.time);
  } else if (!was_synced && ever_synced_) {
    report_.outside_synced += elapsed;
  }
  follow_disruption(circumstances.disruption, elapsed);
  if ((!is_synced || first_round_) && since_marker_ > kRecovery) unplan_dropout(cause);
}

void Statistics::follow_disruption(Disruption disruption, Nanos elapsed) {
  if (disruption != Disruption::kNone) awaits_exchange_.reset();
  if (disruption != Disruption::kNone && disruption != Disruption::kAlarm) before_alarm_.reset();
  const bool marked = disruption == Disruption::kMarker;
  if (marked) since_marker_ = {};
  if (!marked || first_round_) since_marker_ += elapsed;
}

// By this round's exchange, unless the round has been held up since.
std::optional<HostTime> Statistics::host_time_at(RawTime now) const {
  const Nanos age = now - report_.paired_counter;
  if (!is_answered() || std::chrono::abs(age) > report_.period) return std::nullopt;
  return report_.paired_host + age;
}

// The counter may have leapt, so no more has passed than the host's time shows, from one answer to the next.
Nanos Statistics::most_passed(const clock::ClockModel& next) const {
  const auto time = host_time_at(next.slew.anchor);
  if (!time || !answered_ || !clock::names_timescale(answered_->epoch, next.epoch)) return kUnbounded;
  return *time < answered_->time ? kUnbounded : *time - answered_->time;  // Or it is on another timescale.
}

// A total cannot be taken back, so the share of a round that may hold a leap waits for an answer.
void Statistics::book(Nanos total_before, const clock::ClockModel& next, Nanos elapsed) {
  const Nanos share = report_.outside_synced - total_before;
  const Nanos most = most_passed(next);
  // The next round will have the new timescale's offset to UTC.
  const bool awaits_utc = answered_ && utc_ && clock::names_timescale(answered_->epoch, utc_->timescale) &&
                          !clock::names_timescale(answered_->epoch, next.epoch) &&
                          !clock::names_timescale(published_.epoch, next.epoch);
  if (const auto time = host_time_at(next.slew.anchor); time && !awaits_utc) {
    const Nanos booked = std::exchange(report_.booked_since_paired, {}) + elapsed;
    const Nanos room = most == kUnbounded ? Nanos{} : std::max(most - booked, Nanos::zero());
    report_.outside_synced += std::min(std::exchange(report_.unbooked, {}), room);
    answered_ = {next.epoch, *time};
  } else if (elapsed > kRecovery) {
    report_.outside_synced = total_before;
    report_.unbooked += share;
  } else {
    report_.booked_since_paired += elapsed;
  }
}

bool Statistics::is_answered() const {
  return std::min(quickest_in_round_.ring, quickest_in_round_.lane) != kUnbounded;
}

// The page was lost with no agent, and the clock has just been set again.
void Statistics::bridge_lost_page(const clock::ClockModel& next, HostTime now) {
  const records::LastStanding& last = last_set_;
  const bool was_synced = last.synced_until != HostTime{};
  ever_synced_ = ever_synced_ || was_synced;
  const bool same_timescale = clock::names_timescale(last.epoch, next.epoch);
  if (!same_timescale) {
    // Until UTC ties the two timescales, the last report is taken to be of just now.
    follow_epoch(now - last.time);
    if (ever_synced_) report_.unbooked = kUnbounded / 2;  // Whatever that then shows.
  } else if (ever_synced_ && answered_ && !is_answered()) {
    // `now` is only a guess, and may be far behind. What the counter has seen beyond it waits for an answer.
    const HostTime counted_until = std::max(last.time, now);
    const HostTime by_counter = report_.paired_host + (next.slew.anchor - report_.paired_counter);
    report_.booked_since_paired += counted_until - last.time;
    report_.unbooked += std::max(by_counter - counted_until, Nanos::zero());
  }
  // The loss may have come at any moment since the last round.
  const HostTime left = same_timescale ? std::min(last.time, now) : now;
  if (ever_synced_ && (was_synced || last.time != HostTime{})) report_.outside_synced += now - left;
  if (ever_synced_) note_error(kUnbounded, {});
  if (!was_synced) return;
  const bool had_lapsed = same_timescale && last.synced_until < now;
  // The operator who finishes an upgrade from 0.5.0 ends that page, which is as planned as a marker.
  const bool planned = !had_lapsed && inherited_ && inherited_->consent_keeper != inherited_->agent_id;
  if (planned) since_marker_ = {};
  const Cause unplanned = had_lapsed ? Cause::kAgentDown : Cause::kLostPage;
  begin_dropout(planned ? Cause::kMarker : unplanned, left);
}

void Statistics::count_round(const clock::ClockModel& before, clock::ClockModel next,
                             const records::SyncReport& diagnostics, Circumstances circumstances) {
  circumstances.handed_over |= inherits_a_handover();
  next = in_readers_hands(before, next, circumstances);
  const RawTime now = next.slew.anchor;
  const clock::Reading aged = clock::reading_at(before, now);
  next.ceiling = std::min(next.ceiling, best_status(aged, circumstances));
  const clock::Reading fresh = clock::reading_at(next, now);
  const Nanos elapsed = std::min(time_passed(now, aged.time, circumstances.disruption), most_passed(next));
  // A counter that has gone back brings the last exchange no nearer.
  if (last_sample_ && !is_answered() && now < published_.slew.anchor)
    *last_sample_ -= published_.slew.anchor - now + elapsed;
  const bool is_synced = fresh.status == Status::kSynced;
  Cause cause = cause_of_dropout(diagnostics, circumstances, elapsed);
  if (cause == Cause::kMarker && outlasts_any_marker(now)) cause = Cause::kAgentDown;
  if (cause == Cause::kMarker && had_left_before(circumstances.marked, now)) cause = Cause::kAgentHeldUp;

  const Nanos total_before = report_.outside_synced;
  const RawTime in_force = std::max(now, circumstances.in_force);
  follow_dropouts(aged, is_synced, elapsed, cause, circumstances);
  report_.unbooked += beyond_the_clock(now, elapsed, circumstances.disruption);
  book(total_before, next, elapsed);
  if (inherited_ && published_.ceiling == Status::kUnsynced && fresh.status != Status::kUnsynced) {
    bridge_lost_page(next, fresh.time);
  } else if (ever_synced_ && !clock::names_timescale(before.epoch, next.epoch) &&
             before.ceiling != Status::kUnsynced) {
    // Dropouts are dated by a clock that was right, so a step within their timescale moves none.
    follow_epoch(fresh.time - aged.time);
  }
  if (fresh.status != Status::kUnsynced) keep_dates_before(fresh.time);
  if (is_synced) {
    end_dropout(clock::time_at(next, in_force), in_force);
    report_.all_followed = std::min(report_.all_followed, fresh.time);
  }
  if (circumstances.has_stragglers || circumstances.handed_over) report_.all_followed = HostTime::max();
  report_.error = fresh.error;
  confirm();
  // Such handles may have outlived the counts too, with the clock's folder.
  if (circumstances.has_stragglers) note_error(kUnbounded, elapsed);
  if (ever_synced_)
    note_error(circumstances.handed_over ? kUnbounded : std::max(aged.error, fresh.error), elapsed);
  ever_synced_ = ever_synced_ || is_synced;
  published_ = next;
  first_round_ = false;
  steering_limit_ppm_ = circumstances.steering_limit_ppm;
  unanswered_rounds_ = is_answered() ? 0 : unanswered_rounds_ + 1;
  quickest_in_round_ = {kUnbounded, kUnbounded};

  note_discards();
  ++report_.rounds;
  report_.time = fresh.time;
  report_.status = static_cast<std::int64_t>(fresh.status);
  report_.synced_until = is_synced ? clock::synced_until(next) : HostTime{};
  report_.marker = circumstances.marker;
  report_.alarm = circumstances.alarm;
  report_.widest_recent_error = std::max({widest_before_, widest_in_bucket_, fresh.error});
  report_.epoch = next.epoch;
  report_.since_last_sample = last_sample_ ? std::max(now - *last_sample_, Nanos::zero()) : kUnbounded;
  report_.contested = report_.rounds < contested_until_ ? 1 : 0;
  report_.shortfalls = shortfall_bits();
  report_.sync = diagnostics;
  report_.sync.contradictions += earlier_contradictions_;
  report_.sync.since_marker = since_marker_;
  if (fresh.status == Status::kUnsynced) report_.sync.before_loss = last_set_;
}

void Statistics::note_rival() {
  // A rival runs a round within this many of ours, at any two usual rates.
  constexpr std::uint64_t kRounds = 128;
  contested_until_ = report_.rounds + kRounds;
}

void Statistics::count_wrong_stretch(HostTime from, HostTime until) {
  report_.wrong = {report_.wrong.count + 1, from, until};
}

Statistics::Dating Statistics::dating() const {
  return {report_.agent_id, utc_.value_or(UtcOffset{}), moved_since_utc_,
          before_alarm_.value_or(BeforeAlarm{})};
}

void Statistics::inherit(const Dating& dating) {
  if (!inherited_ || inherited_->agent_id != dating.agent_id || dating.utc == UtcOffset{}) return;
  utc_ = dating.utc;
  moved_since_utc_ = dating.moved_since_utc;
  // A new page may have another counter.
  if (dating.before_alarm != BeforeAlarm{} && published_.ceiling != Status::kUnsynced)
    before_alarm_ = dating.before_alarm;
}

bool Statistics::wants_utc() const {
  constexpr std::uint64_t kRounds = 128;
  return ever_synced_ &&
         (!utc_ || before_alarm_ || !clock::names_timescale(published_.epoch, utc_->timescale) ||
          report_.rounds % kRounds == 0);
}

// The step to a new timescale includes any pause for which the counter stood still. The dates must not move
// by that.
void Statistics::note_utc(const UtcOffset& utc) {
  if (!clock::names_timescale(published_.epoch, utc.timescale)) return;
  const Nanos step = utc_.value_or(utc).offset - utc.offset;
  if (utc_ && utc_->timescale != utc.timescale) {
    follow_epoch(std::min(step - moved_since_utc_, Nanos::zero()));
    if (answered_ && clock::names_timescale(answered_->epoch, utc_->timescale))
      answered_ = {published_.epoch, answered_->time + step};
  } else if (before_alarm_) {
    shift(report_.wrong, step);
  }
  utc_ = utc;
  moved_since_utc_ = {};
}

Cause Statistics::cause_of_dropout(const records::SyncReport& diagnostics, const Circumstances& circumstances,
                                   Nanos elapsed) const {
  if (circumstances.disruption == Disruption::kMarker) return Cause::kMarker;
  if (circumstances.disruption == Disruption::kHostAhead) return Cause::kUnmarkedPause;
  if (circumstances.disruption == Disruption::kWentBack) return Cause::kCounterWentBack;
  if (circumstances.disruption == Disruption::kAlarm && circumstances.reference_is_fine &&
      (circumstances.region_lost || circumstances.handed_over))
    return Cause::kLostPage;
  if (circumstances.disruption != Disruption::kNone || !circumstances.reference_is_fine)
    return Cause::kReferenceBroke;
  if (diagnostics.needs_new_epoch != 0) return Cause::kHostBehind;
  if (diagnostics.contradictions + earlier_contradictions_ > report_.sync.contradictions)
    return Cause::kContradiction;
  if (!is_vouched(report_.vouching.pauses) && report_.vouching.pauses != records::PauseVouching::kNoDaemon)
    return Cause::kUnvouched;
  if (first_round_) return Cause::kAgentDown;
  if (circumstances.steering_limit_ppm != steering_limit_ppm_) return Cause::kReferenceBroke;
  // One round without an answer, or one that is late by less than a period, is everyday luck.
  if (unanswered_rounds_ > 1) return Cause::kDaemonSilent;
  return elapsed > 2 * report_.period ? Cause::kAgentHeldUp : Cause::kNoCleanSample;
}

void Statistics::begin_dropout(Cause cause, HostTime began) {
  ++dropouts_of(cause, report_);
  report_.history.numbered(++report_.dropouts) = {cause, began};
  const auto lead = std::chrono::round<std::chrono::milliseconds>(began - confirmed_).count();
  report_.unconfirmed[report_.dropouts % report_.unconfirmed.size()] =
      lead < 0 || lead >= UINT16_MAX ? 0 : static_cast<std::uint16_t>(1 + lead);
}

// A bound that has grown for long would fit a jump too. So the exchange must find the old line still right.
void Statistics::confirm() {
  if (!is_answered() || !is_conclusive(report_)) return;
  confirmed_ = report_.paired_host;
  const auto line = std::exchange(awaits_exchange_, std::nullopt);
  if (!line) return;
  const Nanos ahead = clock::aim_at({.target = *line}, report_.paired_counter) - confirmed_;
  if (std::chrono::abs(ahead) + report_.round_trip / 2 <= kSyncedLimit) {
    report_.unconfirmed[report_.dropouts % report_.unconfirmed.size()] = 1;
  } else if (unanswered_rounds_ > 0) {
    // A leap may have used up the margin at any moment since the round before the dropout.
    records::Dropout& last = report_.history.numbered(report_.dropouts);
    const Nanos sooner = std::max(std::min(ahead, last.began - line->time), Nanos::zero());
    last.began -= sooner;
    if (last.length != kUnbounded) last.length += sooner;
  }
}

// A marker accounts for the pause and the promised recovery. Whatever keeps the guest out after that was not
// planned. The marker's count stays, since a counter that fell would read as a reset.
void Statistics::unplan_dropout(Cause cause) {
  records::Dropout& last = report_.history.numbered(report_.dropouts);
  if (report_.dropouts == 0 || last.length != kUnbounded || last.cause != Cause::kMarker) return;
  last.cause = cause;
  ++dropouts_of(cause, report_);
}

void Statistics::end_dropout(HostTime ended, RawTime now) {
  records::Dropout& last = report_.history.numbered(report_.dropouts);
  if (last.length != kUnbounded) return;
  last.length = std::max(ended - last.began, Nanos::zero());
  const auto before = std::exchange(before_alarm_, std::nullopt);
  if (!before || !utc_) return;
  // The counter may have stood in a suspend, so a step forward is left out only if UTC shows it too.
  const Nanos step = std::max(before->utc.offset - utc_->offset, Nanos::zero());
  last.length = std::max(now - before->counter, last.length - step);
  last.began = ended - last.length;
}

void Statistics::follow_epoch(Nanos step) {
  before_alarm_.reset();
  for (records::Dropout& dropout : report_.history.recent) dropout.began += step;
  shift(report_.wrong, step);
  confirmed_ += step;
  moved_since_utc_ += step;
}

// A clock that had leapt gave dates that lie ahead once it has been set back.
void Statistics::keep_dates_before(HostTime now) {
  for (records::Dropout& dropout : report_.history.recent) dropout.began = std::min(dropout.began, now);
  report_.wrong.from = std::min(report_.wrong.from, now);
  report_.wrong.until = std::min(report_.wrong.until, now);
}

void Statistics::note_discards() {
  ptp::DiscardCounts in_round{};
  std::ranges::transform(report_.discards, discards_before_, in_round.begin(), std::minus{});
  discards_before_ = report_.discards;
  const auto* most = std::ranges::max_element(in_round);
  report_.main_discard = *most == 0 ? 0 : static_cast<std::uint64_t>(most - in_round.data()) + 1;
}

void Statistics::note_error(Nanos error, Nanos elapsed) {
  bucket_age_ += elapsed;
  if (bucket_age_ >= kBucket) {
    widest_before_ = std::exchange(widest_in_bucket_, Nanos::zero());
    bucket_age_ = Nanos::zero();
  }
  widest_in_bucket_ = std::max(widest_in_bucket_, error);
}

}  // namespace cotime::guest
