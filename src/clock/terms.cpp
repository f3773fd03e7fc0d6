#include "clock/terms.h"

#include <algorithm>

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

// One part in this many spans the default envelope of frequency. A running agent ages a tie by no more, for
// as long as that comes to less than kMostDrift.
constexpr int kUsualFrequency = 1000;

Nanos bound_at(const ClockModel& model, RawTime now) {
  ClockModel target = model;
  target.slew = model.target;
  return reading_at(target, std::max(now, model.target.anchor)).error;
}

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

// The latest time that the host has vouched for on the clock's timescale.
HostTime vouched(const Terms& terms, const View& view, bool marked) {
  const auto on_timescale = [&](const records::Dated& date) {
    return date.timescale != 0 && date.timescale == terms.timescale ? date.time : HostTime::min();
  };
  // After an alarm, the host's time may have stepped.
  const bool alarmed = view.markers.signal.alarms() != terms.markers.signal.alarms();
  return std::max(on_timescale(alarmed ? view.before_alarm : view.host),
                  marked ? on_timescale(view.marked) : HostTime::min());
}

// The same lines, moved so that they have begun by `now` and show at least `value` there.
ClockModel lifted(ClockModel model, RawTime now, HostTime value) {
  const Nanos early = std::max(model.slew.anchor - now, Nanos::zero());
  model.target.anchor -= early;
  model.slew.anchor -= early;
  const Nanos low = std::max(value - time_at(model, now), Nanos::zero());
  model.slew.time += low;
  // A clock that is catching up gets there sooner. Moving its target as far would carry it past the truth.
  const auto aim = host_time(static_cast<std::int64_t>(model.target.at(now)));
  model.target.time += std::clamp(value - aim, Nanos::zero(), low);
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

// A bounded model ties itself to the host. Any other carries its tie along, unless its evidence shows that
// the counter has outrun it.
void tie(Terms& terms, const View& view, bool steered) {
  terms.host_seen = view.host.time;
  terms.published_at = view.counter;
  const RawTime now = std::max(view.counter, terms.model.slew.anchor);
  const auto aim = host_time(static_cast<std::int64_t>(terms.model.target.at(now)));
  if (terms.is_bounded() || (steered && terms.tie.timescale == terms.timescale && now > reach(terms, aim))) {
    terms.tied_at = now;
    terms.tie = {terms.timescale, terms.is_bounded() ? aim - bound_at(terms.model, now) : aim};
  } else if (now > terms.tied_at && terms.model.checked_at > now - kUsualFrequency * kMostDrift) {
    const Nanos elapsed{static_cast<std::int64_t>(ns(aim) - terms.model.target.at(terms.tied_at))};
    terms.tie.time += elapsed - elapsed / kUsualFrequency;
    terms.tied_at = now;
  }
  tighten_tie(terms, now, view.host);
}

// A time just below the host's, which a model that the host has left behind is lifted to. It depends on the
// model and that time alone, and a model that comes within its bound of the host again has passed it.
HostTime just_below(const ClockModel& model, HostTime host) {
  const Nanos age = std::clamp(host - model.target.time, Nanos::zero(), Nanos{std::int64_t{1} << 60});
  return host - 2 * std::min(bound_at(model, model.target.anchor + age), kMostDrift);
}

// A model for a clock that was ahead may aim above the truth. Rising to that would overshoot.
bool has_passed(const ClockModel& model, HostTime aim, HostTime clock) {
  return ns(model.slew.time) > model.target.at(model.slew.anchor) && clock < aim;
}

}  // namespace

Verdict judge(const Terms& terms, const View& view) {
  const ClockModel& model = terms.model;
  const records::Signal signal = view.markers.signal;
  const bool marked = signal.present() && signal.marker() != terms.markers.signal.marker();
  Verdict verdict;
  if (marked || view.markers.vmclock != terms.markers.vmclock) {
    verdict.disruption = Disruption::kMarker;
  } else if (signal != terms.markers.signal) {
    verdict.disruption = Disruption::kAlarm;
  }
  if (!terms.is_set()) return verdict;

  // While a date is overdue, the one before it holds, unless the terms have taken that into account.
  const bool dated = marked && view.marked.timescale != 0 && view.marked.timescale == terms.tie.timescale &&
                     (!signal.marking() || view.marked.time > terms.tie.time);
  const bool went_back = view.counter < model.slew.anchor;
  verdict.stands = dated || model.target.rate.scaled == 0;
  Reading& reading = verdict.reading;
  reading =
      reading_at(model, std::max(dated ? reach(terms, view.marked.time) : view.counter, model.slew.anchor));
  const bool elsewhere =
      view.host.timescale != 0 && terms.timescale != 0 && view.host.timescale != terms.timescale;
  // See unvouched(). Such a counter may well go below the model's start and pass it again, so both are alike.
  const bool left_behind =
      verdict.disruption == Disruption::kNone && !terms.is_bounded() && !elsewhere &&
      host_is_ahead(view.host.time, reading_at(lapsed(model), std::max(view.counter, model.slew.anchor)));
  if (left_behind) reading.time = std::max(reading.time, just_below(lapsed(model), view.host.time));
  if (verdict.disruption == Disruption::kMarker || (went_back && !left_behind) || terms.follows_host)
    reading.time = std::max(reading.time, vouched(terms, view, marked));

  if (verdict.disruption == Disruption::kNone) {
    if (went_back) {
      verdict.disruption = Disruption::kWentBack;
    } else if (elsewhere && terms.is_bounded()) {
      verdict.disruption = Disruption::kAlarm;
    } else if (left_behind) {
      verdict.disruption = Disruption::kHostAhead;
    } else if (host_is_ahead(view.host.time, reading)) {
      verdict.disruption = Disruption::kHostAhead;
      reading.time = std::max(reading.time, just_below(model, view.host.time));
    }
  }
  if (verdict.disruption != Disruption::kNone) reading = {reading.time, kUnbounded, Status::kHoldover};
  return verdict;
}

ClockModel model_in_force(const Terms& terms, const View& view) {
  if (!terms.follows_host) return terms.model;
  return lifted(terms.model, view.counter, judge(terms, view).reading.time);
}

Terms disrupted(const Terms& before, const View& view, const Verdict& verdict) {
  Terms next = before;
  next.markers = view.markers;
  next.host_seen = view.host.time;
  next.published_at = view.counter;
  ++next.disruptions;
  if (!before.is_set()) return next;
  next.follows_host = before.follows_host || verdict.disruption != Disruption::kAlarm;
  next.model = unbounded(lifted(before.model, view.counter, verdict.reading.time));
  if (verdict.stands) next.model.target = next.model.slew = {view.counter, verdict.reading.time, {}};

  // The counter's earlier values say nothing after a jump, and the host's earlier times nothing after a step.
  const records::Signal signal = view.markers.signal;
  if (verdict.disruption == Disruption::kMarker || verdict.disruption == Disruption::kWentBack)
    next.tied_at = view.counter;
  if (signal.present() && !signal.voided() && before.markers.signal.present() &&
      signal.alarms() != before.markers.signal.alarms()) {
    next.tie = {};
  } else if (next.tie.timescale == before.timescale) {
    tighten_tie(next, view.counter,
                {before.timescale, vouched(before, view, verdict.disruption == Disruption::kMarker)});
  }
  tighten_tie(next, view.counter, view.host);
  return next;
}

Handover handed_over(const Terms& before, const View& last, const Verdict& verdict,
                     const std::optional<View>& new_region) {
  Handover next{before, verdict.disruption};
  next.terms.model = model_in_force(before, last);
  tighten_tie(next.terms, last.counter, last.host);
  if (verdict.disruption != Disruption::kNone) next.terms = disrupted(before, last, verdict);
  next.terms.model.epoch += kNextSetting;
  if (verdict.disruption == Disruption::kNone) ++next.terms.disruptions;
  if (!new_region) return next;

  // The old region's readers may have missed the new one's marker, so its date may lift the clock, but not
  // lower it.
  const records::Signal signal = new_region->markers.signal;
  next.terms.markers.signal = signal;
  if (signal == records::Signal{}) return next;
  Verdict lift = judge(next.terms, *new_region);
  const bool marked = signal.marker() != 0 && signal.marker() != last.markers.signal.marker();
  lift.disruption = marked ? Disruption::kMarker : Disruption::kAlarm;
  if (next.terms.is_set())
    lift.reading.time = std::max(lift.reading.time, vouched(next.terms, *new_region, true));
  return {disrupted(next.terms, *new_region, lift),
          next.found == Disruption::kMarker ? next.found : lift.disruption};
}

std::optional<Terms> started_at_marker(const View& view, std::uint64_t epoch_offset) {
  if (view.marked.timescale == 0 || view.marked.timescale != view.host.timescale) return std::nullopt;
  const records::Dated date{view.marked.timescale, std::max(view.marked.time, view.host.time)};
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
  next.follows_host = before.follows_host && !steered && sound &&
                      (view.host.timescale == 0 || view.host.timescale == before.timescale);
  if (steered && view.host.timescale != 0) next.timescale = view.host.timescale;

  if (!sets_clock(before, next)) {
    HostTime present = std::max(verdict.reading.time, held_time(before.model, now));
    // The last stair, which leaves the host's published time behind for good.
    const bool last = before.follows_host && steered;
    const auto aim = host_time(static_cast<std::int64_t>(model.target.at(now)));
    if (last && has_passed(model, aim, present)) return std::nullopt;
    if (last) present = std::max(present, aim);
    if (const Nanos step = time_at(next.model, now) - present; step < Nanos::zero() || step > kRounding)
      next.model = restarted(next.model, now, present);

    // Two models part as the flip grows late, and their gap counts as error. It must not end SYNCED early.
    if (verdict.reading.status == Status::kSynced && reading_at(next.model, now).status != Status::kSynced &&
        model.contradictions == before.model.contradictions &&
        synced_until(next.model) >= synced_until(before.model))
      next.model = before.model;

    // Never slow a fast catch-up midway. If that update came late, readers would already be far ahead of it.
    if (rate_at(before.model, now).scaled > rate_at(next.model, now).scaled + Rate::kOne) {
      next = before;
      next.model = unbounded(lifted(before.model, now, verdict.reading.time));
      next.model.contradictions = model.contradictions;
    }
  }
  if (model.withdraws != 0 && verdict.reading.status == Status::kSynced &&
      synced_until(next.model) < synced_until(before.model))
    ++next.disruptions;
  tie(next, view, steered);
  return next;
}

bool sets_clock(const Terms& before, const Terms& next) {
  return !before.is_set() || next.model.epoch != before.model.epoch;
}

std::optional<Stretch> found_wrong(const Terms& before, const Terms& next, Disruption cause) {
  const bool contradicted = next.model.contradictions > before.model.contradictions;
  // Whatever came after a marker was never given a bound.
  const bool unannounced = cause != Disruption::kNone && cause != Disruption::kMarker;
  if (!before.is_bounded() || !(contradicted || unannounced)) return std::nullopt;
  const ClockModel& model = before.model;
  const RawTime since = model.checked_at == RawTime::min() ? model.slew.anchor : model.checked_at;
  const auto from = host_time(static_cast<std::int64_t>(model.target.at(since)));
  return Stretch{from, std::max(from, held_time(model, next.published_at))};
}

}  // namespace cotime::clock
