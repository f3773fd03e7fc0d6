#include "agent/statistics.h"

#include <algorithm>
#include <utility>

#include "clock/page/epoch.h"
#include "clock/page/margin.h"
#include "common/base/shortfalls.h"

namespace cotime::guest {
namespace {

using clock::Disruption;
using clock::Status;
using records::Cause;

bool synced_at(const clock::ClockModel& model, RawTime now) {
  return clock::reading_at(model, now).status == Status::kSynced;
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

bool says_synced(const records::GuestReport& report) {
  return report.status == static_cast<std::int64_t>(Status::kSynced);
}

records::LastStanding last_set(const records::GuestReport& report) {
  if (report.status == static_cast<std::int64_t>(Status::kUnsynced)) return report.sync.before_loss;
  return {report.time, report.synced_until, report.epoch};
}

// A report of an unset clock has lost them, so any time of the lost page may have been in doubt.
records::ClockNotes notes_in(const records::GuestReport& report) {
  if (report.status == static_cast<std::int64_t>(Status::kUnsynced)) return {last_set(report).time};
  return report.sync.clock_notes();
}

std::optional<OutsideTime::Fix> last_fix(const records::GuestReport& report) {
  if (report.paired_host == HostTime{}) return std::nullopt;
  return OutsideTime::Fix{last_set(report).epoch, report.paired_host};
}

// Counted on from the report's last exchange.
HostTime time_by_counter(const records::GuestReport& report, RawTime now) {
  return report.paired_host + (now - report.paired_counter);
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
      causes_(report_.sync.since_marker, notes_in(report_).silence),
      confirmation_(report_, model, notes_in(report_).doubted_until),
      outside_(last_fix(report_)),
      widest_(report_.widest_recent_error) {
  report_.agent_id = agent_id;
}

void Statistics::count_sample(const ptp::Sample& sample) {
  records::PathReport& path = report_.paths[sample.path];
  ++path.exchanges;
  path.residence_to_host += sample.residence_to_host;
  path.residence_to_guest += sample.residence_to_guest;
  last_sample_ = sample.t2;

  const Nanos round_trip = sample.round_trip();
  if (round_trip < std::min(quickest_in_round_.ring, quickest_in_round_.lane)) {
    report_.round_trip = round_trip;
    report_.paired_counter = sample.t3 + (sample.t2 - sample.t3) / 2;
    report_.paired_host = sample.arrived() + (sample.left() - sample.arrived()) / 2;
  }
  path.round_trip = quickest_in_round_[sample.path] = std::min(quickest_in_round_[sample.path], round_trip);
}

void Statistics::count_spot_check(const ptp::Sample& sample, const Circumstances& later) {
  count_sample(sample);
  // It saw the markers and the counter, but not the files or the ceiling. Trouble with those may be older.
  const bool was_seen = later.disruption == Disruption::kNone ||
                        (!later.region_lost &&
                         (later.disruption == Disruption::kMarker || later.disruption == Disruption::kAlarm));
  if (was_seen && !later.handed_over) {
    records::SyncReport diagnostics = report_.sync;
    diagnostics.contradictions -= earlier_contradictions_;
    // The agent cannot have slept for longer before this round than before all of them.
    undisturbed_.slept = std::min(sample.t2 - published_.slew.anchor, later.slept);
    count_round(clock::ClockModel{published_}, aged_to(published_, sample.t2), diagnostics, undisturbed_);
  } else {
    confirmation_.note_exchange(report_, published_, false);
    ++report_.rounds;
    quickest_in_round_ = {kUnbounded, kUnbounded};
  }
  spot_checked_ = sample.arrived();
}

void Statistics::count_round(const clock::ClockModel& before, const clock::ClockModel& next,
                             const records::SyncReport& diagnostics, Circumstances circumstances) {
  circumstances.handed_over |= inherits_a_handover();
  const Round round = as_readers_met_it(before, next, circumstances);
  const Cause cause = causes_.follow(facts_of(round, diagnostics));

  const Nanos outside = follow_dropouts(round, cause);
  book_time_outside(round, outside);
  if (round.resets_lost_clock) {
    bridge_lost_page(round, cause);
  } else if (changes_timescale(before, round)) {
    // Dropouts are dated by a clock that was right, so only a step to another timescale moves their dates.
    shift_dates(round.fresh.time - round.aged.time, round);
  }
  if (const auto utc = std::exchange(next_utc_, std::nullopt)) tie_dates(*utc, round.next.epoch);
  settle_dates(round);

  follow_handles(round);
  follow_errors(round);
  if (is_answered()) confirmation_.note_exchange(report_, round.next, !was_answered_);
  write_standing(round, diagnostics);
  prepare_for_next(round);
}

// False before the first SYNCED, since no dropout has a date yet.
bool Statistics::changes_timescale(const clock::ClockModel& before, const Round& round) const {
  return ever_synced_ && before.ceiling != Status::kUnsynced &&
         !clock::names_timescale(before.epoch, round.next.epoch);
}

// No date may lie in the clock's future. A dropout ends only when readers get the new model, which is after
// the round if the agent was held up.
void Statistics::settle_dates(const Round& round) {
  if (round.fresh.status != Status::kUnsynced) keep_dates_before(report_, round.fresh.time);
  if (!round.is_synced()) return;
  const RawTime in_force = std::max(round.now, round.circumstances.in_force);
  dates_.end_dropout(report_, clock::time_at(round.next, in_force), in_force);
}

// Keeps what the next round is to be compared with, and forgets this one's samples.
void Statistics::prepare_for_next(const Round& round) {
  const Circumstances& met = round.circumstances;
  ever_synced_ = ever_synced_ || round.is_synced();
  published_ = round.next;
  first_round_ = false;
  undisturbed_ = {.reference_is_fine = met.reference_is_fine,
                  .steering_limit_ppm = met.steering_limit_ppm,
                  .has_stragglers = met.has_stragglers,
                  .marker = met.marker,
                  .alarm = met.alarm};
  spot_checked_.reset();
  was_answered_ = is_answered();
  quickest_in_round_ = {kUnbounded, kUnbounded};
}

Statistics::Round Statistics::as_readers_met_it(const clock::ClockModel& before,
                                                const clock::ClockModel& next,
                                                const Circumstances& circumstances) const {
  Round round{circumstances, in_readers_hands(before, next, circumstances), published_.slew.anchor};
  round.now = round.next.slew.anchor;
  round.aged = clock::reading_at(before, round.now);
  if (circumstances.dropped)
    round.next.ceiling = std::min(round.next.ceiling, std::max(round.aged.status, Status::kHoldover));
  round.fresh = clock::reading_at(round.next, round.now);
  round.fix = fix_at(round.next);
  round.gap = std::min(gap_before(round), outside_.most_passed(round.fix));
  round.was_synced = synced_at(published_, round.start);
  round.margin_ended = round.was_synced && round.now > round.start && !synced_at(published_, round.now);
  round.marked_after_margin = is_marked_after_margin(round);
  if (round.marked_after_margin) {
    // The whole margin has passed, even if the counter has since been set back.
    round.margin_ended = true;
    round.gap = std::max(round.gap, clock::synced_end(published_) - round.start);
  }
  round.resets_lost_clock =
      inherited_ && published_.ceiling == Status::kUnsynced && round.fresh.status != Status::kUnsynced;
  return round;
}

bool Statistics::is_answered() const {
  return std::min(quickest_in_round_.ring, quickest_in_round_.lane) != kUnbounded;
}

// The last agent made a new page, and ended before a round could count the loss.
bool Statistics::inherits_a_handover() const {
  return first_round_ && inherited_ && says_synced(*inherited_) && published_.ceiling != Status::kUnsynced &&
         inherited_->epoch != published_.epoch && clock::names_timescale(inherited_->epoch, published_.epoch);
}

// This round's exchange gives none if the agent has been held up since.
std::optional<OutsideTime::Fix> Statistics::fix_at(const clock::ClockModel& next) const {
  const Nanos age = next.slew.anchor - report_.paired_counter;
  if (!is_answered() || std::chrono::abs(age) > report_.period) return std::nullopt;
  return OutsideTime::Fix{next.epoch, report_.paired_host + age};
}

// Across a disruption the counter may have jumped either way, and the clock has kept to the host's time.
Nanos Statistics::gap_before(const Round& round) const {
  if (published_.ceiling == Status::kUnsynced) return {};
  const Nanos by_counter = round.now - round.start;
  const Nanos by_clock = std::max(round.aged.time - clock::time_at(published_, round.start), Nanos::zero());
  if (by_counter < Nanos::zero()) return by_clock;
  return round.is_disrupted() ? std::min(by_counter, by_clock) : by_counter;
}

// The part of the gap that the margin covered.
Nanos Statistics::margin_at_start(const Round& round) const {
  return std::clamp(clock::synced_end(published_) - round.start, Nanos::zero(), round.gap);
}

// Readers met the margin's end first if a member says so, or if the counter ran past it and the marker's date
// is later. A member may have read after a leap, so the host's time can overrule it.
bool Statistics::is_marked_after_margin(const Round& round) const {
  const Circumstances& met = round.circumstances;
  if (met.disruption != Disruption::kMarker || !round.was_synced) return false;
  if (met.marked.timescale != 0 && clock::names_timescale(published_.epoch, met.marked.timescale))
    return (met.lapse_was_read || round.margin_ended) && met.marked.time > clock::synced_until(published_);
  return met.lapse_was_read && clock::synced_end(published_) - round.start <= outside_.most_passed(round.fix);
}

CauseFinder::Round Statistics::facts_of(const Round& round, const records::SyncReport& diagnostics) const {
  const Circumstances& met = round.circumstances;
  const records::PauseVouching pauses = report_.vouching.pauses;
  CauseFinder::Round facts{
      .gap = round.gap,
      .usual_gap = std::max(met.slept, report_.period) + report_.period,
      .new_agent = first_round_,
      .was_synced = round.was_synced || says_synced(report_),
      .margin_ended = round.margin_ended ? std::optional{margin_at_start(round)} : std::nullopt,
      .disruption = met.disruption,
      .marked_after_margin = round.marked_after_margin,
      .ran_since_marker = std::clamp(met.marker_was_met, Nanos::zero(), round.gap),
      .files_lost = met.handed_over || (round.is_disrupted() && met.region_lost),
      .reference_is_fine = met.reference_is_fine,
      .new_steering_limit = !first_round_ && met.steering_limit_ppm != undisturbed_.steering_limit_ppm,
      .host_behind = diagnostics.needs_new_epoch != 0,
      .contradicted = diagnostics.contradictions + earlier_contradictions_ > report_.sync.contradictions,
      .unvouched = !is_vouched(pauses) && pauses != records::PauseVouching::kNoDaemon,
      .answered = is_answered(),
      .renewed = round.is_synced() && clock::synced_until(round.next) > report_.synced_until};
  // A marker holds the clock, so only the counter may have seen how long there was no agent.
  if (first_round_ && published_.ceiling != Status::kUnsynced && round.is_disrupted())
    facts.gap = std::max(round.gap, round.now - round.start);
  if (round.resets_lost_clock) add_lost_clock(round, facts);
  return facts;
}

// No round can measure its gap while the clock is unset. So the one that sets it again stands for all the
// time since the lost page's last round.
void Statistics::add_lost_clock(const Round& round, CauseFinder::Round& facts) const {
  facts.new_agent = facts.files_lost = true;
  facts.disruption = Disruption::kNone;
  facts.was_synced = last_set_.synced_until != HostTime{};
  if (last_set_.time == HostTime{}) return;
  const bool same_timescale = clock::names_timescale(last_set_.epoch, round.next.epoch);
  // With no answer, the new clock is only a guess, and may be far behind. On another timescale it is no use.
  if (same_timescale) facts.gap = std::max(round.fresh.time - last_set_.time, Nanos::zero());
  if ((!same_timescale || !is_answered()) && inherited_ && inherited_->paired_host != HostTime{})
    facts.gap = std::max(facts.gap, time_by_counter(*inherited_, round.now) - last_set_.time);
  if (const Nanos margin = last_set_.synced_until - last_set_.time; facts.was_synced && margin < facts.gap)
    facts.margin_ended = margin;
}

// Returns the part of the gap that lay outside SYNCED.
Nanos Statistics::follow_dropouts(const Round& round, Cause cause) {
  Nanos outside{};
  if (round.was_synced) {
    // The last agent may have died between publishing SYNCED and reporting that.
    if (report_.dropouts > 0)
      dates_.end_dropout(report_, clock::time_at(published_, round.start), round.start);
    const bool stayed_synced =
        round.aged.status == Status::kSynced && round.is_synced() && !round.circumstances.handed_over;
    if (!stayed_synced) outside = leave_synced(round, cause);
  } else if (published_.ceiling != Status::kUnsynced && says_synced(report_)) {
    // The last agent died between taking the bound away and reporting that.
    outside = round.gap;
    ever_synced_ = true;
    begin_dropout(cause, report_.time);
  } else if (ever_synced_) {
    outside = round.gap;
  }
  if (round.is_disrupted()) confirmation_.note_disruption();
  if (round.is_disrupted() && round.circumstances.disruption != Disruption::kAlarm) dates_.forget_alarm();
  if (causes_.since_marker() > CauseFinder::kRecovery) unplan_dropout(cause);
  return outside;
}

// Begins a dropout in a round that started SYNCED. Returns the part of the gap that lay outside SYNCED.
Nanos Statistics::leave_synced(const Round& round, Cause cause) {
  // A disruption or a loss came at some moment since the last round, which the counter cannot tell. So the
  // whole gap counts as outside.
  const bool is_undated =
      round.circumstances.handed_over || (round.is_disrupted() && !round.marked_after_margin);
  const Nanos inside = is_undated ? Nanos{} : margin_at_start(round);
  begin_dropout(cause, clock::time_at(published_, round.start + inside));
  confirmation_.await_exchange(published_.target);
  if (cause == Cause::kReferenceBroke) dates_.note_alarm(round.start + inside);
  return round.gap - inside;
}

void Statistics::begin_dropout(Cause cause, HostTime began) {
  ++dropouts_of(cause, report_);
  report_.history.numbered(++report_.dropouts) = {cause, began};
  confirmation_.note_dropout(report_);
}

// Whatever keeps a marked guest out after the promised recovery was not planned. The marker's count stays,
// since a counter that fell would read as a reset.
void Statistics::unplan_dropout(Cause cause) {
  records::Dropout& last = report_.history.numbered(report_.dropouts);
  if (report_.dropouts == 0 || last.length != kUnbounded || last.cause != Cause::kMarker) return;
  last.cause = cause;
  ++dropouts_of(cause, report_);
}

void Statistics::book_time_outside(const Round& round, Nanos outside) {
  // A disruption holds the clock, so the rest of what the counter has seen may have passed too.
  if (round.is_disrupted() && ever_synced_ && published_.ceiling != Status::kUnsynced)
    report_.unbooked += std::max(round.now - round.start - round.gap, Nanos::zero());
  // A fix on a new timescale waits for the next round, whose offset to UTC will tie it to the last fix.
  const auto& last = outside_.last_fix();
  const auto& utc = dates_.utc();
  const bool awaits_utc = last && utc && clock::names_timescale(last->epoch, utc->timescale) &&
                          !clock::names_timescale(last->epoch, round.next.epoch) &&
                          !clock::names_timescale(published_.epoch, round.next.epoch);
  outside_.book(report_, outside, round.gap, awaits_utc ? std::nullopt : round.fix);
}

// Accounts for the time since the lost page's last round.
void Statistics::bridge_lost_page(const Round& round, Cause cause) {
  const records::LastStanding& last = last_set_;
  const HostTime now = round.fresh.time;
  const bool was_synced = last.synced_until != HostTime{};
  ever_synced_ = ever_synced_ || was_synced;
  const bool same_timescale = clock::names_timescale(last.epoch, round.next.epoch);
  if (!same_timescale) {
    // Until UTC ties the two timescales, the last report is taken to be of just now.
    shift_dates(now - last.time, round);
    if (ever_synced_) report_.unbooked = kUnbounded / 2;  // Whatever that then shows.
  } else if (ever_synced_ && outside_.last_fix() && !is_answered()) {
    // `now` is only a guess, and may be far behind. What the counter has seen beyond it waits for an answer.
    const HostTime counted_until = std::max(last.time, now);
    report_.booked_since_paired += counted_until - last.time;
    report_.unbooked += std::max(time_by_counter(report_, round.now) - counted_until, Nanos::zero());
  }
  // The loss may have come at any moment since the last round.
  const HostTime left = same_timescale ? std::min(last.time, now) : now;
  if (ever_synced_ && (was_synced || last.time != HostTime{})) report_.outside_synced += now - left;
  if (ever_synced_) widest_.note(kUnbounded, {});
  if (was_synced) begin_dropout(cause, left);
}

void Statistics::shift_dates(Nanos step, const Round& round) {
  dates_.shift(report_, step);
  if (ever_synced_) confirmation_.note_new_timescale(round.fresh.time);
}

void Statistics::tie_dates(const UtcOffset& utc, std::uint64_t epoch) {
  if (!ever_synced_ || !clock::names_timescale(epoch, utc.timescale)) return;
  if (const auto& last = dates_.utc(); last && last->timescale != utc.timescale)
    outside_.follow_timescale(last->timescale, epoch, dates_.step_to(utc));
  dates_.note_utc(report_, utc);
}

void Statistics::follow_handles(const Round& round) {
  if (round.circumstances.has_stragglers || round.circumstances.handed_over) {
    report_.all_followed = HostTime::max();
  } else if (round.is_synced()) {
    report_.all_followed = std::min(report_.all_followed, round.fresh.time);
  }
}

void Statistics::follow_errors(const Round& round) {
  const Circumstances& met = round.circumstances;
  report_.error = round.fresh.error;
  // Handles on a lost page may have outlived the counts too, with the clock's folder.
  if (met.has_stragglers || (ever_synced_ && met.handed_over)) {
    widest_.note(kUnbounded, round.gap);
  } else if (ever_synced_) {
    widest_.note(std::max(round.aged.error, round.fresh.error), round.gap);
  }
  report_.widest_recent_error = std::max(widest_.value(), round.fresh.error);
}

void Statistics::write_standing(const Round& round, const records::SyncReport& diagnostics) {
  // A counter that has gone back brings the last exchange no nearer.
  if (last_sample_ && !is_answered() && round.now < round.start)
    *last_sample_ -= round.start - round.now + round.gap;
  note_discards();
  ++report_.rounds;
  report_.time = round.fresh.time;
  report_.status = static_cast<std::int64_t>(round.fresh.status);
  report_.synced_until = round.is_synced() ? clock::synced_until(round.next) : HostTime{};
  report_.marker = round.circumstances.marker;
  report_.alarm = round.circumstances.alarm;
  report_.epoch = round.next.epoch;
  report_.since_last_sample = last_sample_ ? std::max(round.now - *last_sample_, Nanos::zero()) : kUnbounded;
  report_.contested = report_.rounds < contested_until_ ? 1 : 0;
  report_.shortfalls = shortfall_bits();
  report_.sync = diagnostics;
  report_.sync.contradictions += earlier_contradictions_;
  report_.sync.since_marker = causes_.since_marker();
  report_.sync.set_clock_notes({.doubted_until = confirmation_.doubted_until(),
                                .uses_stated_rate = diagnostics.clock_notes().uses_stated_rate,
                                .silence = causes_.silence()});
  if (round.fresh.status == Status::kUnsynced) report_.sync.before_loss = last_set_;
}

void Statistics::note_discards() {
  ptp::DiscardCounts in_round{};
  std::ranges::transform(report_.discards, discards_before_, in_round.begin(), std::minus{});
  discards_before_ = report_.discards;
  const auto* most = std::ranges::max_element(in_round);
  report_.main_discard = *most == 0 ? 0 : static_cast<std::uint64_t>(most - in_round.data()) + 1;
}

void Statistics::note_rival() {
  // A rival writes its report within this many of our rounds, at any two usual rates.
  constexpr std::uint64_t kRounds = 128;
  contested_until_ = report_.rounds + kRounds;
}

void Statistics::count_wrong_stretch(HostTime from, HostTime until, bool drifted) {
  // If it begins before the model's own exchange, even that was in doubt.
  if (spot_checked_ && !drifted && from >= clock::aim_at(published_, published_.checked_at))
    from = std::max(from, std::min(*spot_checked_, until));
  report_.wrong = {report_.wrong.count + 1, from, until};
  widest_.note(kUnbounded, {});  // The old model loses its bound at once, before the next one takes over.
}

Statistics::Dating Statistics::dating() const { return dates_.save(report_.agent_id); }

// A new page may have another counter.
void Statistics::inherit(const Dating& dating) {
  if (inherited_ && inherited_->agent_id == dating.agent_id)
    dates_.restore(dating, published_.ceiling != Status::kUnsynced);
}

bool Statistics::wants_utc() const {
  constexpr std::uint64_t kRounds = 128;
  const auto& utc = dates_.utc();
  return ever_synced_ &&
         (!utc || dates_.awaits_end_of_alarm() || !clock::names_timescale(published_.epoch, utc->timescale) ||
          report_.rounds - utc_noted_at_ >= kRounds);
}

void Statistics::note_utc(const UtcOffset& utc) {
  utc_noted_at_ = report_.rounds;
  if (!clock::names_timescale(published_.epoch, utc.timescale)) next_utc_ = utc;
  tie_dates(utc, published_.epoch);
}

}  // namespace cotime::guest
