#include "clock/terms.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "clock/epoch.h"
#include "clock/margin.h"

namespace cotime::clock {
namespace {

constexpr Nanos kRounding{2};

// One part in this many is the widest envelope of frequency that a counter can be given.
constexpr int kWorstFrequency = 100;

// The most that a marker allows for the clock having drifted ahead unknown to the agent. The bound alone
// would put a guest that was saved for a day minutes ahead.
constexpr Nanos kMostDrift = std::chrono::milliseconds{100};

// From this age of its tie on, a clock with no bound may have drifted by more than that.
constexpr Nanos kOldTie = kWorstFrequency * kMostDrift;

// A tie follows a growing bound this far. With kMostDrift, that lead is paid back well within the 3 s.
constexpr Nanos kWidestTie = std::chrono::milliseconds{600};

// One part in this many spans the default envelope of frequency.
constexpr int kUsualFrequency = 1000;

// A reference that steps back by more than this begins a new timescale.
constexpr Nanos kLongestStep = std::chrono::seconds{1};

}  // namespace

HostTime aim_at(const ClockModel& model, RawTime now) {
  return host_time(static_cast<std::int64_t>(model.target.at(now)));
}

Nanos bound_at(const ClockModel& model, RawTime now) {
  ClockModel target = model;
  target.slew = model.target;
  return reading_at(target, std::max(now, model.target.anchor)).error;
}

ClockModel proved_by(const Terms& terms) { return terms.is_bounded() ? terms.model : lapsed(terms.model); }

namespace {

// The furthest that the counter can have got, had it neither frozen nor jumped, when the host's time was
// `time`.
RawTime reach(const Terms& terms, HostTime time) {
  const ClockModel& model = terms.model;
  if (time < terms.tie.time || model.target.rate.scaled <= 0) return terms.tied_at;
  constexpr Nanos kLongest{std::int64_t{1} << 60};
  const Nanos elapsed = std::min(time - terms.tie.time, kLongest);
  Nanos drift = elapsed / kWorstFrequency;
  if (terms.is_bounded())
    drift = std::min(drift,
                     bound_at(model, terms.tied_at + elapsed + 2 * drift) - bound_at(model, terms.tied_at));
  const Int128 span = Int128{(elapsed + std::min(drift, kMostDrift) + kRounding).count()} << Rate::kShift;
  return terms.tied_at + Nanos{static_cast<std::int64_t>(span / model.target.rate.scaled)} + kRounding;
}

bool has_old_tie(const Terms& terms) { return terms.published_at + kMostDrift - terms.tied_at > kOldTie; }

// Whether the clock may have drifted by more than its tie allows.
bool outruns_tie(const Terms& terms) {
  if (!terms.is_bounded()) return has_old_tie(terms);
  const Nanos allowed = aim_at(terms.model, terms.tied_at) - terms.tie.time;
  return bound_at(terms.model, terms.published_at) > std::max(allowed, kWidestTie);
}

// The counter's value at which a marker of that date holds the clock. One that outruns its tie is held beyond
// the agent's last round, too. Its lead is then its true drift, and not the most that it might have had. No
// other clock is, because a library of release 0.4.0 goes by the tie alone.
RawTime held_at(const Terms& terms, HostTime date) {
  const RawTime reached = std::max(reach(terms, date), terms.model.slew.anchor);
  return outruns_tie(terms) ? std::max(reached, terms.published_at + kMostDrift) : reached;
}

HostTime on(std::uint64_t timescale, const records::Dated& date) {
  return date.timescale != 0 && date.timescale == timescale ? date.time : HostTime::min();
}

// Of the last marker that has one on that timescale.
HostTime last_date(std::uint64_t timescale, const View& view) {
  return on(timescale, view.marked.timescale == timescale ? view.marked : view.marked_before);
}

bool is_elsewhere(const Terms& terms, const View& view) {
  return view.host.timescale != 0 && view.host.timescale != terms.timescale;
}

bool alarmed(const Terms& terms, const View& view) {
  return view.markers.signal.alarms() != terms.markers.signal.alarms();
}

bool marked(const Terms& terms, const View& view) {
  return view.markers.signal.present() && view.markers.signal.marker() != terms.markers.signal.marker();
}

// The latest time that the host has vouched for on the clock's timescale.
HostTime vouched(const Terms& terms, const View& view, bool with_dates) {
  // After an alarm, the host's time may have stepped.
  const HostTime host = on(terms.timescale, alarmed(terms, view) ? view.before_alarm : view.host);
  return with_dates ? std::max(host, last_date(terms.timescale, view)) : host;
}

// The same lines, moved so that they have begun by `now` and show at least `value` there.
ClockModel lifted(ClockModel model, RawTime now, HostTime value) {
  const Nanos early = std::max(model.slew.anchor - now, Nanos::zero());
  model.target.anchor -= early;
  model.slew.anchor -= early;
  const Nanos low = std::max(value - time_at(model, now), Nanos::zero());
  model.slew.time += low;
  // A clock that is catching up gets there sooner. Moving its target as far would carry it past the truth.
  model.target.time += std::clamp(value - aim_at(model, now), Nanos::zero(), low);
  return model;
}

Rate rate_at(const ClockModel& model, RawTime now) {
  now = std::max(now, model.slew.anchor);
  return ns(time_at(model, now)) == model.target.at(now) ? model.target.rate : model.slew.rate;
}

// Any time that the host has passed is a true tie, however stale. Only one that narrows the reach is taken.
void tighten_tie(Terms& terms, RawTime now, const records::Dated& passed) {
  if (passed.timescale == 0 || ns(passed.time) == 0) return;
  if (passed.timescale == terms.tie.timescale &&
      (passed.time <= terms.tie.time || (now != terms.tied_at && now >= reach(terms, passed.time))))
    return;
  terms.tied_at = now;
  terms.tie = passed;
}

// A time on another timescale than the tie's may be that of a stopped daemon, unless it has just been
// published.
void tie_to_host(Terms& next, const Terms& before, const View& view, RawTime now) {
  if (view.host.timescale == next.tie.timescale || view.host.time != before.host_seen)
    tighten_tie(next, now, view.host);
}

// How far the reference gets between two values of the counter, by the model's rate.
Nanos time_between(const ClockModel& model, RawTime from, RawTime to) {
  const Rate rate = model.target.rate.scaled > 0 ? model.target.rate : Rate{Rate::kOne};
  return Nanos{static_cast<std::int64_t>(Line{from, {}, rate}.at(to))};
}

// A time that the host has passed at `now`, by the tie alone. It errs low by twice what reach() allows.
HostTime carried(const Terms& terms, RawTime now) {
  const Nanos elapsed = time_between(terms.model, terms.tied_at, now);
  return terms.tie.time + elapsed - std::min(2 * std::chrono::abs(elapsed) / kWorstFrequency, kMostDrift);
}

// Never 0.
std::uint32_t tag_of(std::uint64_t name) { return static_cast<std::uint32_t>(name % Terms::kTags) + 1; }

void take_signal(Terms& terms, const View& view) {
  if (view.markers.signal == terms.markers.signal) return;
  terms.markers.signal = view.markers.signal;
  terms.date_tag = tag_of(view.last_with_a_date) & Terms::kTags;
}

bool can_compare_tags(const Terms& terms, const View& view) {
  return terms.date_tag != 0 && view.last_with_a_date != 0;
}

bool has_met_last_date(const Terms& terms, const View& view) {
  return can_compare_tags(terms, view) && terms.date_tag == tag_of(view.last_with_a_date);
}

// Whether the last date may have come since the terms were published. After a step back, a new date can be
// earlier than the tie, and an old one later.
bool may_be_new(const Terms& terms, const View& view, HostTime date) {
  if (has_met_last_date(terms, view)) return false;
  return date > terms.tie.time ||
         (view.followed == terms.tie.timescale && date > carried(terms, terms.published_at));
}

// The value of the counter at which the clock is read. `by_date` if a date holds it there.
struct Position {
  RawTime counter;
  bool by_date = false;
};

// If the last marker has no date that the tie can place, the one before holds, unless the terms have taken it
// into account. Where that is not known, the clock is no lower than either.
Position position(const Terms& terms, const View& view) {
  const RawTime now = std::max(view.counter, terms.model.slew.anchor);
  if (!marked(terms, view) || terms.tie.timescale == 0) return {now};
  const bool own = !view.marked_is_stale && view.marked.timescale == terms.tie.timescale;
  const HostTime date = last_date(terms.tie.timescale, view);
  if (!own && !may_be_new(terms, view, date)) return {now};
  const bool later = date > terms.tie.time;
  const RawTime held = held_at(terms, own || later ? date : HostTime::min());
  // Once the host has left the tie's timescale, another tag may be that of a date on its new one.
  const bool named = can_compare_tags(terms, view) && view.host.timescale == terms.tie.timescale;
  // Terms with no tag have met no alarm.
  const bool may_have_stepped = terms.date_tag != 0 && !view.never_steps_back;
  const bool is_new = own || named || (later && (!may_have_stepped || date - terms.tie.time > kLongestStep));
  return {is_new ? held : std::max(now, held), is_new};
}

// The near edge of the bound is a tie. After a stalled exchange or a long silence, the old one is far
// tighter, and is kept unless the bound refutes it.
void tie_by_bound(Terms& terms, const Terms& before, RawTime now) {
  const bool comparable = before.is_set() && before.tie.timescale == terms.timescale;
  const HostTime aim = aim_at(terms.model, now);
  const Nanos bound = bound_at(proved_by(terms), now);
  const bool coasts = comparable && before.is_bounded() && before.model.target == terms.model.target;
  // Here order rests on the tie alone, and carried() may allow too little.
  const bool follows = bound > kMostDrift && bound <= kWidestTie;
  if (coasts && !follows) return;
  terms.tied_at = now;
  terms.tie = {terms.timescale, aim - bound};
  if (!comparable) return;
  // A reference that stepped back may have yet to pass the old tie's time again.
  const HostTime passed = before.tied_at <= now ? before.tie.time : carried(before, now);
  for (const HostTime kept : {passed, follows ? passed : carried(before, now)}) {
    if (kept - aim <= bound) terms.tie.time = std::max(terms.tie.time, kept);
  }
}

// With no bound, the tie goes along with a rate that has been measured, for as long as that keeps it within
// kMostDrift of the estimate. Otherwise it stays where it is, and reach() allows for any rate.
void tie_by_rate(Terms& terms, RawTime now) {
  const ClockModel& model = terms.model;
  const bool measured =
      model.checked_at != RawTime::min() && model.unchecked.growth.scaled <= Rate::kOne / kUsualFrequency;
  const Nanos elapsed = aim_at(model, now) - aim_at(model, terms.tied_at);
  const HostTime aged = terms.tie.time + elapsed - elapsed / kUsualFrequency;
  if (!measured || terms.tie.timescale != terms.timescale || now <= terms.tied_at ||
      aim_at(model, now) - aged > kMostDrift)
    return;
  terms.tied_at = now;
  terms.tie.time = aged;
}

// The tie of terms with a new model.
void tie(Terms& next, const Terms& before, const View& view) {
  next.host_seen = view.host.time;
  next.published_at = view.counter;
  const RawTime start = std::max(view.counter, next.model.slew.anchor);
  // With nobody to vouch for the counter, a bound is good only at the exchange that gave it.
  const bool sampled = next.model.checked_at != before.model.checked_at;
  if (next.is_bounded() || (sampled && next.model.unchecked.initial != kUnbounded)) {
    tie_by_bound(next, before, start);
  } else {
    tie_by_rate(next, start);
  }
  tie_to_host(next, before, view, start);
}

// The daemon answers for a moment after a hold has begun.
bool is_on_hosts_timescale(const ClockModel& model, const View& view) {
  const records::Signal signal = view.markers.signal;
  return (signal.sound() || signal.held()) && !model.free_running && view.host.timescale != 0;
}

// A hold takes away the bound of `model`, and the host's time. A new timescale needs a tie all the same.
void tie_under_hold(Terms& next, const Terms& before, const ClockModel& model, RawTime now) {
  if (next.timescale == before.timescale || next.timescale == next.tie.timescale) return;
  const Nanos bound = bound_at(proved_by({.model = model}), now);
  if (bound != kUnbounded) tighten_tie(next, now, {next.timescale, aim_at(model, now) - bound});
}

// The latest time that the host had passed when the terms were published, and so before the disruption.
HostTime passed_when_published(const Terms& terms) {
  const RawTime then = terms.published_at;
  if (terms.tie.timescale == 0 || then <= terms.tied_at) return terms.tie.time;
  const HostTime passed = std::max(terms.tie.time, carried(terms, then));
  if (!terms.is_bounded() || terms.tie.timescale != terms.timescale) return passed;
  return std::max(passed, aim_at(terms.model, then) - bound_at(terms.model, then));
}

// The host counts steps back that follow each other within a second as one, so one allowance covers them.
bool allows_for_a_step(const Terms& terms) {
  return ns(terms.host_seen) == 0 && terms.tied_at - terms.published_at > kLongestStep / 2;
}

// For a region on another timescale than the tie's. An agent has seen it there, so it may have been put back,
// with a time that is long past. The tie waits for that time to advance, unless it might then still be
// earlier than the last marker's date.
bool may_be_old_copy(const Terms& before, const View& view) {
  return view.followed == view.host.timescale && view.host.time != before.host_seen &&
         last_date(view.host.timescale, view) <= view.host.time;
}

// A time that the host has passed by now, if the daemon has accounted for every alarm since the terms were
// published, and the counter has not been marked. The daemon publishes no time after an alarm until its
// account is complete.
std::optional<HostTime> passed_by_account(const Terms& before, const View& view) {
  const HostTime seen = std::min(before.host_seen, passed_when_published(before));
  const std::optional<Nanos> lost = view.account.lost_after(seen);
  const Nanos elapsed = time_between(before.model, before.published_at, view.counter);
  if (!lost || !view.markers.signal.sound() || ns(view.host.time) == 0 || view.account.time < seen - *lost ||
      view.account.timescale != before.tie.timescale || elapsed < Nanos::zero())
    return std::nullopt;
  // The alarm may have been for a new rate of a steered reference, which no earlier bound covers.
  Nanos drift = 2 * elapsed / kWorstFrequency;
  if (const Nanos bound = bound_at(proved_by(before), view.counter);
      view.account.steered == 0 && bound < drift)
    drift = std::min(drift, 2 * bound + kMostDrift);
  return seen + elapsed - drift - *lost;
}

// The host's published time may be long past, in an outage or under a held alarm. The account does better.
void tie_by_account(Terms& next, const Terms& before, const View& view, Disruption cause) {
  const std::uint64_t timescale = view.account.timescale;
  if (timescale != next.tie.timescale || timescale != view.host.timescale) return;
  const Nanos step = view.never_steps_back ? Nanos::zero() : kLongestStep;
  tighten_tie(next, view.counter, {timescale, view.account.time - step});
  if (const auto passed = cause == Disruption::kAlarm ? passed_by_account(before, view) : std::nullopt)
    tighten_tie(next, view.counter, {timescale, *passed});
}

// The tie after a disruption. It gives up what the counter said of the time since the agent's last round.
void retie(Terms& next, const Terms& before, const View& view, Disruption cause) {
  const records::Signal signal = view.markers.signal;
  const bool broke =
      signal.present() && !signal.voided() && before.markers.signal.present() && alarmed(before, view);
  const bool was_held = broke && before.markers.signal.held();
  const bool may_have_stepped = broke && !view.never_steps_back;
  if (broke || cause == Disruption::kMarker || cause == Disruption::kWentBack) {
    // Carrying a tie that the clock outruns would make it false. A date takes its place, or it keeps its age.
    const bool dated = position(before, view).by_date;
    const bool stays_old = outruns_tie(before) && has_old_tie(before) && !was_held && !may_have_stepped &&
                           !dated && last_date(before.tie.timescale, view) <= before.tie.time;
    // It lies ahead while a reference that stepped back has yet to pass it again.
    const Nanos ahead = before.tied_at - before.published_at;
    next.tied_at = view.counter + (stays_old ? ahead : std::max(ahead, Nanos::zero()));
    if (!dated && !stays_old) next.tie.time = passed_when_published(before);
  }
  const std::uint64_t served = view.host.timescale;
  if (served != next.tie.timescale && !may_be_old_copy(before, view))
    tighten_tie(next, view.counter, {served, std::max(view.host.time, last_date(served, view))});
  const std::uint64_t timescale = next.tie.timescale;
  // The reference may have stepped back below an old date. A handover has only just taken its region's.
  const bool old_date = !view.never_steps_back && !broke && view.markers != before.markers &&
                        timescale == before.tie.timescale && has_met_last_date(before, view);
  const HostTime passed = std::max(old_date ? HostTime::min() : last_date(timescale, view),
                                   broke ? on(timescale, view.before_alarm) : HostTime::min());
  // The time that the daemon leaves at the end of a held alarm was read after any step.
  const bool fresh =
      was_held && signal.alarms() == before.markers.signal.alarmed().alarms() && passed > next.tie.time;
  // The reference may have stood still under the alarm, while the tie went along with the counter. Only its
  // lifting says how far the reference has got.
  if (was_held && !signal.held() && passed != HostTime::min())
    next.tie.time = std::min(next.tie.time, passed);
  tighten_tie(next, view.counter, {timescale, passed});
  const bool allowed = allows_for_a_step(before) && next.tied_at > view.counter;
  if (may_have_stepped && !fresh && !allowed) next.tied_at += kLongestStep;
  if (served == timescale) tighten_tie(next, view.counter, view.host);
  tie_by_account(next, before, view, cause);
}

// What the model shows just before it comes within its bound of `host`.
HostTime last_left_behind(const ClockModel& model, HostTime host) {
  const Nanos age = std::clamp(host - model.slew.time, Nanos::zero(), Nanos{std::int64_t{1} << 58});
  RawTime last = model.slew.anchor;
  for (Nanos step{std::bit_floor(4 * static_cast<std::uint64_t>(age.count()))}; step > Nanos::zero();
       step /= 2) {
    if (host_is_ahead(host, reading_at(model, last + step))) last += step;
  }
  return time_at(model, last);
}

// A time just below the host's, which a model that the host has left behind is lifted to. It depends on the
// model and that time alone, and a model that comes within its bound of the host again has passed it.
HostTime just_below(const ClockModel& model, HostTime host) {
  const Nanos age = std::clamp(host - model.target.time, Nanos::zero(), Nanos{std::int64_t{1} << 60});
  return std::min(host - 2 * std::min(bound_at(model, model.target.anchor + age), kMostDrift),
                  last_left_behind(model, host));
}

// A model for a clock that was ahead may aim above the truth. Rising to that would overshoot.
bool has_passed(const ClockModel& model, HostTime aim, HostTime clock) {
  return ns(model.slew.time) > model.target.at(model.slew.anchor) && clock < aim;
}

// One that aims at the clock's own time may be above the truth too, so it comes down to a clock that it has
// passed. Dropping it would leave no bound for as long as exchanges are slow.
ClockModel kept_level(ClockModel model, RawTime now, HostTime clock) {
  if (model.slew.time != aim_at(model, model.slew.anchor)) return model;
  const Nanos passed = std::max(aim_at(model, now) - clock, Nanos::zero());
  model.target.time -= passed;
  model.slew.time -= passed;
  for (Bound* const bound : {&model.bound, &model.unchecked}) {
    if (bound->initial != kUnbounded) bound->initial += passed;
  }
  return model;
}

// Only the first model of an epoch may step ahead of the one before.
HostTime least_start(const ClockModel& before, const ClockModel& next, RawTime now) {
  const HostTime shown = held_time(before, now);
  return next.epoch == before.epoch ? shown : std::max(shown, time_at(next, now));
}

// Two models part as the flip grows late, and their gap counts as error. It must not end SYNCED early.
bool is_too_late(const ClockModel& next, const ClockModel& before, RawTime now) {
  return reading_at(next, now).status != Status::kSynced && next.contradictions == before.contradictions &&
         synced_until(next) >= synced_until(before);
}

// Where a file has been lost, a marker may have been too, and the counter may have leapt under it.
View without_account(View view) {
  view.account = {};
  return view;
}

// The host's last time on the clock's timescale, whatever signal has come since. 0 if there is none.
HostTime last_published(const Terms& terms, const View& view, bool elsewhere) {
  if (alarmed(terms, view)) return std::max(on(terms.timescale, view.before_alarm), HostTime{});
  return elsewhere ? HostTime{} : view.host.time;
}

}  // namespace

Verdict judge(const Terms& terms, const View& view) {
  const ClockModel& model = terms.model;
  Verdict verdict;
  if (marked(terms, view) || view.markers.vmclock != terms.markers.vmclock) {
    verdict.disruption = Disruption::kMarker;
  } else if (view.markers.signal != terms.markers.signal) {
    verdict.disruption = Disruption::kAlarm;
  }
  if (!terms.is_set()) return verdict;

  const Position at = position(terms, view);
  const bool went_back = view.counter < model.slew.anchor;
  const RawTime now = std::max(view.counter, model.slew.anchor);
  verdict.stands = at.by_date || model.target.rate.scaled == 0;
  Reading& reading = verdict.reading;
  reading = reading_at(model, at.counter);

  // The host's time lifts a clock that it has left behind, whatever signal has come since.
  const bool elsewhere = terms.timescale != 0 && is_elsewhere(terms, view);
  const HostTime host = last_published(terms, view, elsewhere);
  const ClockModel proved = proved_by(terms);
  const bool left_behind = host_is_ahead(host, reading_at(proved, now));
  if (left_behind) reading.time = std::max(reading.time, just_below(proved, host));

  // A counter that nobody vouches for may well go below the model's start and pass it again, so both are
  // alike.
  const bool lifted_instead = left_behind && !terms.is_bounded() && verdict.disruption == Disruption::kNone;
  if (verdict.disruption == Disruption::kMarker || (went_back && !lifted_instead) || terms.follows_host)
    reading.time = std::max(reading.time, vouched(terms, view, marked(terms, view)));

  if (verdict.disruption == Disruption::kNone) {
    if (went_back) {
      verdict.disruption = Disruption::kWentBack;
    } else if (elsewhere && terms.is_bounded()) {
      verdict.disruption = Disruption::kAlarm;
    } else if (left_behind) {
      verdict.disruption = Disruption::kHostAhead;
    }
  }
  if (verdict.disruption != Disruption::kNone) reading = {reading.time, kUnbounded, Status::kHoldover};
  return verdict;
}

ClockModel model_in_force(const Terms& terms, const View& view) {
  if (!terms.is_set()) return terms.model;
  const Verdict verdict = judge(terms, view);
  if (!terms.follows_host && verdict.disruption != Disruption::kNone) return terms.model;
  return lifted(terms.model, view.counter, verdict.reading.time);
}

Terms disrupted(const Terms& before, const View& view, const Verdict& verdict) {
  Terms next = before;
  take_signal(next, view);
  next.markers.vmclock = view.markers.vmclock;
  next.host_seen = view.host.time;
  next.published_at = view.counter;
  ++next.disruptions;
  if (!before.is_set()) return next;
  next.follows_host = before.follows_host || verdict.disruption != Disruption::kAlarm;
  ClockModel& model = next.model;
  HostTime time = verdict.reading.time;
  // The host's times on the timescale that it has left may now be written over, so none must be left to lift
  // it.
  if (view.host.timescale != before.timescale)
    time = std::max({time, on(before.timescale, view.before_alarm), last_date(before.timescale, view)});
  model = unbounded(lifted(before.model, view.counter, time));
  if (verdict.stands) {
    // The date shows how far ahead the clock stands. It aims at the date, so that it pays that lead back.
    HostTime aim = before.model.target.rate.scaled == 0 ? model.target.time : time;
    if (position(before, view).by_date && before.tie.timescale == before.timescale)
      aim = vouched(before, view, true);
    model.slew = {view.counter, time, {}};
    model.target = {view.counter, std::min(aim, time), {}};
  }
  retie(next, before, view, verdict.disruption);
  return next;
}

Handover handed_over(const Terms& before, const View& last, const Verdict& verdict,
                     const std::optional<View>& new_region) {
  Handover next{before, verdict.disruption};
  next.terms.model = model_in_force(before, last);
  tie_to_host(next.terms, before, last, last.counter);
  if (verdict.disruption != Disruption::kNone) next.terms = disrupted(before, without_account(last), verdict);
  next.terms.model.epoch += kNextSetting;
  if (verdict.disruption == Disruption::kNone) ++next.terms.disruptions;
  if (!new_region) return next;

  // The old region's readers may have missed the new one's marker, so its date may lift the clock, but not
  // lower it.
  const records::Signal signal = new_region->markers.signal;
  take_signal(next.terms, *new_region);
  if (signal == records::Signal{}) return next;
  Verdict lift = judge(next.terms, *new_region);
  const bool marked = signal.marker() != 0 && signal.marker() != last.markers.signal.marker();
  lift.disruption = marked ? Disruption::kMarker : Disruption::kAlarm;
  if (next.terms.is_set())
    lift.reading.time = std::max(lift.reading.time, vouched(next.terms, *new_region, true));
  return {disrupted(next.terms, without_account(*new_region), lift),
          next.found == Disruption::kMarker ? next.found : lift.disruption};
}

std::optional<Terms> started_at_marker(const View& view, std::uint64_t epoch_offset) {
  const HostTime marked_at = last_date(view.host.timescale, view);
  if (marked_at == HostTime::min()) return std::nullopt;
  const records::Dated date{view.host.timescale, std::max(marked_at, view.host.time)};
  const Line line{view.counter, date.time, {Rate::kOne}};
  return Terms{.model = {.target = line,
                         .slew = line,
                         .ceiling = Status::kHoldover,
                         .epoch = date.timescale + epoch_offset,
                         .free_running = true},
               .markers = view.markers,
               .timescale = date.timescale,
               .tie = date,
               .tied_at = view.counter,
               .published_at = view.counter,
               .disruptions = 1,
               .follows_host = true};
}

void inherit_tie(Terms& first, const Terms& lost, const View& last, RawTime now) {
  if (lost.tie.timescale != first.tie.timescale || judge(lost, last).disruption != Disruption::kNone) return;
  Terms renewed = lost;
  tie(renewed, lost, last);
  // The new clock may run at another rate, so its tie keeps only the age that held_at() must see.
  const Nanos age = outruns_tie(renewed) && has_old_tie(renewed) ? kOldTie : Nanos::zero();
  const HostTime passed = std::max(lost.tie.time, passed_when_published(renewed) - age);
  const Nanos ahead = std::max(renewed.tied_at - last.counter, Nanos::zero());
  const records::Dated own = std::exchange(first.tie, {lost.tie.timescale, passed});
  const RawTime own_at = std::exchange(first.tied_at, now - age + ahead);
  tighten_tie(first, own_at, own);
}

std::optional<Terms> continued(const Terms& before, const View& view, const ClockModel& model) {
  const Verdict verdict = judge(before, view);
  if (verdict.disruption != Disruption::kNone) return std::nullopt;
  if (model.ceiling == Status::kUnsynced) {
    Terms same = before;
    same.published_at = view.counter;
    return same;
  }

  const RawTime now = std::max(view.counter, model.slew.anchor);
  const bool sound = view.markers.signal.sound();
  const bool steered = sound && !model.free_running;
  Terms next = before;
  next.model = sound ? model : unbounded(model);
  // On another timescale the host's time is of no use to follow.
  next.follows_host = before.follows_host && !steered && sound && !is_elsewhere(before, view);
  if (is_on_hosts_timescale(model, view)) next.timescale = view.host.timescale;

  if (!sets_clock(before, next)) {
    HostTime present = std::max(verdict.reading.time, least_start(before.model, model, now));
    // The last stair, which leaves the host's published time behind for good.
    if (before.follows_host && steered) {
      if (has_passed(model, aim_at(model, now), present)) return std::nullopt;
      next.model = kept_level(next.model, now, present);
      present = std::max(present, aim_at(next.model, now));
    }
    if (const Nanos step = time_at(next.model, now) - present; step < Nanos::zero() || step > kRounding)
      next.model = restarted(next.model, now, present);

    if (verdict.reading.status == Status::kSynced && is_too_late(next.model, before.model, now))
      next.model = before.model;

    // Never slow a fast catch-up midway. If that update came late, readers would already be far ahead of it.
    if (rate_at(before.model, now).scaled > rate_at(next.model, now).scaled + Rate::kOne) {
      next = before;
      next.model = unbounded(lifted(before.model, now, verdict.reading.time));
      next.model.contradictions = model.contradictions;
    }
  }
  const bool withdrawn = model.withdraws != 0 && verdict.reading.status == Status::kSynced &&
                         synced_until(next.model) < synced_until(before.model);
  if (withdrawn || next.model.contradictions > before.model.contradictions) ++next.disruptions;
  tie(next, before, view);
  if (!sound) tie_under_hold(next, before, model, now);
  return next;
}

bool sets_clock(const Terms& before, const Terms& next) {
  return !before.is_set() || (next.model.epoch != before.model.epoch && next.model.by_consent != 0);
}

}  // namespace cotime::clock
