#include "clock/page/entry.h"

#include <algorithm>

#include "clock/page/margin.h"

namespace cotime::clock {
namespace {

constexpr Nanos kRounding{2};

// The terms of the next generation, with the same clock so far.
Terms renewed(const Terms& before, const View& view, Change change) {
  Terms next = before;
  ++next.generation;
  next.markers = view.markers;
  next.published_at = view.counter;
  next.host_seen = view.host.time;
  next.marks = view.marks + (view.markers.signal.marking() ? 1 : 0);
  next.change = change;
  return next;
}

void restart(Terms& terms, const Leg& leg) {
  terms.last = terms.next = leg;
  terms.from = terms.published_at;
  terms.change = Change::kRestart;
}

// It runs on from `start` with no bound, and slews back to a line through `aim`, so that leads do not add up.
Leg adrift(Leg leg, RawTime now, HostTime start, HostTime aim) {
  ClockModel& model = leg.model;
  const Rate rate = model.target.rate;
  model = unbounded(model);
  model.target = {now, aim, rate};
  model.slew.rate = {2 * rate.scaled};  // As quickly as restarted() allows.
  model = restarted(model, now, start);
  leg.adrift = true;
  return leg;
}

// A time that the reference has passed, unless the clock was ahead and the marker has no date.
HostTime aim_after(const Leg& leg, const View& view, const Verdict& verdict) {
  const bool dated = verdict.disruption == Disruption::kMarker && leg.timescale != 0 &&
                     view.dated_marker == view.markers.signal.marker() &&
                     view.marked.timescale == leg.timescale && view.marked.time > HostTime{};
  const HostTime below = foot_of(verdict.stand) - kSyncedLimit;
  return dated ? std::min(view.marked.time, below) : below;
}

Entry heard(const Entry& before, const Terms& next, Disruption cause, bool region_lost,
            std::uint64_t served = 0) {
  Entry entry{next, before.retractions, before.bound_checker};
  const BoundChecker::Finding finding =
      entry.bound_checker.check({before.terms, next, cause, region_lost, served});
  entry.found_wrong = finding.wrong;
  if (finding.takes_back_from) entry.retractions.add(*finding.takes_back_from, before.terms.generation);
  // The old model runs on until the new one takes over, but a bound that has been withdrawn goes at once.
  const bool withdrawn = next.last.is_bounded() && !next.next.is_bounded();
  if (next.change == Change::kBend && (finding.takes_back_from || withdrawn))
    entry.terms.last.model = unbounded(next.last.model);
  return entry;
}

// No model has a bound while an alarm is held, or the region is void or absent.
Leg leg_of(const ClockModel& model, const Leg& before, const View& view) {
  const records::Signal signal = view.markers.signal;
  Leg leg{signal.sound() ? model : unbounded(model), before.timescale, before.adrift, before.steady};
  if (model.free_running) return leg;
  if (signal.sound()) leg.adrift = false;
  // The daemon answers for a moment after it has begun to hold an alarm.
  if ((signal.sound() || signal.held()) && view.host.timescale != 0) {
    leg.timescale = view.host.timescale;
    leg.steady = view.steady ? 1 : 0;
  }
  return leg;
}

// A model for a clock that was ahead runs fast, so that the clock stays ahead. If the clock has since fallen
// behind that model's aim, the same rate would carry it through the truth from below.
bool has_lost_its_lead(const ClockModel& model, const ClockModel& present, RawTime from) {
  return model.slew.time > aim_at(model, model.slew.anchor) && time_at(present, from) < aim_at(model, from);
}

// A model for a clock that was not behind may aim above the truth. One that is adrift may have slewed back
// past that since, and must not rise to it again.
ClockModel kept_level(ClockModel model, const ClockModel& present, RawTime from) {
  if (model.slew.time < aim_at(model, model.slew.anchor)) return model;
  const Nanos passed = std::max(aim_at(model, from) - time_at(present, from), Nanos::zero());
  model.target.time -= passed;
  for (Bound* const bound : {&model.bound, &model.unchecked}) {
    if (bound->initial != kUnbounded) bound->initial += passed;
  }
  return model;
}

// `model`, from where the clock is at `from`. Only a clock that is adrift, or in a new epoch, steps ahead.
ClockModel joined(const ClockModel& model, const ClockModel& present, RawTime from, bool finds_the_time) {
  HostTime start = time_at(present, from);
  if (model.epoch != present.epoch) start = std::max(start, time_at(model, from));
  // A model for a clock that was ahead may aim above the truth.
  if (finds_the_time && model.slew.time < aim_at(model, model.slew.anchor))
    start = std::max(start, aim_at(model, from));
  const Nanos step = time_at(model, from) - start;
  return step >= Nanos::zero() && step <= kRounding ? model : restarted(model, from, start);
}

// Two models part while the new one waits to take over, and their gap counts as error. That must not end
// SYNCED early.
bool is_too_late(const ClockModel& next, const ClockModel& before, RawTime from) {
  return reading_at(before, from).status == Status::kSynced &&
         reading_at(next, from).status != Status::kSynced && next.contradictions == before.contradictions &&
         synced_until(next) >= synced_until(before);
}

}  // namespace

Cover cover_under(const Terms& terms, Cover ceiling) {
  if (terms.change != Change::kRestart) return Cover::of(ceiling.foot(), terms.generation);
  return Cover::of(terms.is_set() ? time_at(terms.last.model, terms.published_at) : HostTime{},
                   terms.generation);
}

Entry unset_entry(std::uint64_t random, const View& view) {
  // Far apart, so that no stamp or mark fits two lineages.
  const std::uint64_t generation = random >> 2U | std::uint64_t{1} << 61;
  return {renewed({.generation = generation - 1, .lineage = generation}, view, Change::kRestart)};
}

Entry adrift_entry(std::uint64_t random, const View& view, HostTime least, std::uint64_t epoch,
                   std::uint64_t timescale) {
  Entry entry = unset_entry(random, view);
  const ClockModel model{
      .target{.rate{Rate::kOne}}, .ceiling = Status::kHoldover, .epoch = epoch, .free_running = true};
  restart(entry.terms,
          adrift({model, timescale}, view.counter, top_of(least), foot_of(least) - kSyncedLimit));
  entry.terms.disruptions = 1;
  return entry;
}

ClockModel model_in_force(const Terms& terms, const View& view, const Verdict& verdict) {
  ClockModel model = terms.next.model;
  if (!terms.is_set() || view.counter < terms.from) return model;
  // It may have climbed a stair. One that is catching up then gets there sooner, and keeps its target.
  const Nanos climbed = verdict.reading.time - time_at(model, view.counter);
  if (climbed <= Nanos::zero()) return model;
  if (!terms.next.is_bounded())
    model.target.time += std::max(verdict.reading.time - aim_at(model, view.counter), Nanos::zero());
  return restarted(model, view.counter, verdict.reading.time);
}

Entry disrupted(const Entry& before, const View& view, const Verdict& verdict, bool region_lost) {
  Terms next = renewed(before.terms, view, Change::kSame);
  ++next.disruptions;
  if (verdict.held) {
    // A bend that had yet to begin may never have been read.
    Leg leg = before.terms.next;
    restart(next, adrift(leg, view.counter, verdict.stand, aim_after(leg, view, verdict)));
  } else if (next.is_set()) {
    next.last.model = unbounded(next.last.model);
    next.next.model = unbounded(next.next.model);
  }
  return heard(before, next, verdict.disruption, region_lost || shows_a_loss(view.markers.signal));
}

std::optional<Entry> continued(const Entry& before, const View& view, const Verdict& verdict,
                               const ClockModel& model, Nanos lead) {
  const Terms& old = before.terms;
  if (model.ceiling == Status::kUnsynced) {
    if (old.is_set()) return std::nullopt;
    return Entry{renewed(old, view, Change::kSame)};
  }
  if (view.counter < model.slew.anchor || (old.is_set() && view.counter < old.from)) return std::nullopt;

  Leg leg = leg_of(model, old.next, view);
  Terms next = renewed(old, view, Change::kBend);
  const bool consented = old.is_set() && model.by_consent != 0 && model.epoch != old.next.model.epoch;
  if (consented) next.consented = next.generation;
  if (consented || !old.is_set()) {
    restart(next, leg);
  } else {
    const ClockModel present = model_in_force(old, view, verdict);
    next.from = view.counter + lead;
    const bool finds_the_time = old.next.adrift && !leg.adrift;
    if (finds_the_time && model.epoch == present.epoch) {
      if (has_lost_its_lead(model, present, next.from)) return std::nullopt;
      leg.model = kept_level(leg.model, present, next.from);
    }
    leg.model = joined(leg.model, present, next.from, finds_the_time);
    if (is_too_late(leg.model, present, next.from)) leg.model = present;
    next.last = old.next;
    next.next = leg;
  }
  const ClockModel& earlier = old.next.model;
  const bool shortened = model.withdraws != 0 && verdict.reading.status == Status::kSynced &&
                         synced_until(leg.model) < synced_until(earlier);
  if (shortened || leg.model.contradictions > earlier.contradictions) ++next.disruptions;
  return heard(before, next, Disruption::kNone, false, view.host.timescale);
}

Succession succeeded(const LostClock& lost, std::uint64_t epoch, const std::optional<View>& new_region) {
  const Terms& old = lost.entry.terms;
  Verdict verdict = judge(old, lost.ceiling, lost.view);
  // A marker may have been lost with the region, and the counter may have leapt under it.
  if (lost.view.markers.signal.present())
    verdict.stand = std::max(verdict.stand, top_of(verdict.reading.time));

  View view = new_region.value_or(lost.view);
  view.counter = lost.view.counter;
  if (const records::Signal signal = view.markers.signal; new_region && signal != records::Signal{}) {
    const bool marked = signal.marker() != 0 && signal.marker() != lost.view.markers.signal.marker() &&
                        signal.marker() != old.markers.signal.marker();
    if (marked || verdict.disruption == Disruption::kNone)
      verdict.disruption = marked ? Disruption::kMarker : Disruption::kAlarm;
    verdict.stand = std::max(verdict.stand, judge(old, lost.ceiling, view).stand);
  }

  Entry entry = lost.entry;
  if (verdict.disruption != Disruption::kNone) {
    // The new region's marker excuses a jump, unless the old page's readers had a bound across it.
    Verdict held = verdict;
    held.held = old.is_set();
    if (verdict.disruption == Disruption::kMarker && verdict.reading.error != kUnbounded)
      held.disruption = Disruption::kAlarm;
    const bool region_lost = new_region || shows_a_loss(lost.view.markers.signal);
    // It may stand at a time from the new region, which was read later. The clock must not gain that delay.
    if (new_region) view.counter = std::max(view.counter, new_region->counter);
    entry = disrupted(lost.entry, view, held, region_lost);
  } else {
    // It stands where the lost clock may have been read, until that one's model has passed it.
    Terms next = renewed(old, view, Change::kRestart);
    ++next.disruptions;
    if (old.is_set()) {
      next.from = std::max(old.from, view.counter + kLead);
      ClockModel& model = next.next.model = model_in_force(old, lost.view, verdict);
      if (time_at(model, next.from) < verdict.stand) model = restarted(model, next.from, verdict.stand);
      next.last.model = unbounded(next.last.model);
      next.last.model.target = next.last.model.slew = {view.counter, verdict.stand, {}};
    }
    entry = heard(lost.entry, next, Disruption::kNone, new_region.has_value());
  }
  if (old.is_set()) entry.terms.last.model.epoch = entry.terms.next.model.epoch = epoch;
  return {entry, verdict.disruption};
}

}  // namespace cotime::clock
