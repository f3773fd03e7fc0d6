#include "clock/page/terms.h"

#include <algorithm>

#include "clock/page/margin.h"

namespace cotime::clock {
namespace {

using records::Signal;

// Below every time of a clock.
constexpr HostTime kNoTime = host_time(-Cover::kFarthest);

HostTime on(std::uint64_t timescale, const records::Dated& date) {
  const bool usable = date.timescale != 0 && date.timescale == timescale && ns(date.time) > 0 &&
                      ns(date.time) < Cover::kFarthest;
  return usable ? date.time : kNoTime;
}

bool is_marked(const Terms& terms, const View& view) {
  return view.markers.signal.present() && view.markers.signal.marker() != terms.markers.signal.marker();
}

// The host is marking a running guest, for the first time since the terms. So the counter is still sound.
bool awaits_first_date(const Terms& terms, const View& view) {
  return view.markers.signal.marking() && view.markers.vmclock == terms.markers.vmclock &&
         terms.marks - view.marks <= 1;
}

// No SYNCED reading from before the marker is higher, not even an observer's.
HostTime above_date(const Terms& terms, const Leg& leg, const View& view, HostTime by_counter) {
  if (!is_marked(terms, view)) return kNoTime;
  if (awaits_first_date(terms, view)) return by_counter;
  const auto latest_on = [&view](std::uint64_t timescale) {
    return std::max(on(timescale, view.marked), on(timescale, view.marked_before));
  };
  // The counter may have gone back to before the bend.
  return std::max(latest_on(leg.timescale), latest_on(terms.next.timescale)) + kSyncedLimit;
}

// A clock that has come to the end of its range stands there. A disruption would spoil the evidence for a
// consent.
Reading kept_within(const Reading& reading, HostTime step, Cover ceiling) {
  const bool at_end = ns(reading.time) >= Cover::kFarthest && ns(ceiling.foot()) >= Cover::kFarthest / 2;
  if (at_end) return {host_time(Cover::kFarthest - 1), kUnbounded, Status::kHoldover};
  return step > reading.time ? Reading{step, kUnbounded, Status::kHoldover} : reading;
}

// Without a date, that is known only from the observers themselves. They are believed no further than the
// counter and the margin reach, so a false trail can do nothing unless the counter has leapt.
HostTime observed(const Terms& terms, const View& view, HostTime by_counter) {
  if (!view.trail.present() || !lacks_a_date(terms, view)) return kNoTime;
  const HostTime margin = std::max(synced_until(terms.last.model), synced_until(terms.next.model));
  return margin == HostTime{} ? kNoTime : std::min({view.trail.foot(), by_counter, margin});
}

}  // namespace

HostTime aim_at(const ClockModel& model, RawTime now) {
  return host_time(static_cast<std::int64_t>(model.target.at(now)));
}

Nanos bound_at(const ClockModel& model, RawTime now) {
  ClockModel target = model;
  target.slew = model.target;
  return reading_at(target, std::max(now, model.target.anchor)).error;
}

bool lacks_a_date(const Terms& terms, const View& view) {
  if (!is_marked(terms, view)) return view.markers.vmclock != terms.markers.vmclock;
  const Leg& leg = terms.leg_at(std::max(view.counter, terms.published_at));
  const bool alarmed = view.markers.signal.alarms() != terms.markers.signal.alarms();
  if (view.settable && (alarmed || view.host.time == HostTime{})) return true;
  return on(leg.timescale, view.marked) == kNoTime || view.dated_marker != view.markers.signal.marker();
}

Verdict judge(const Terms& terms, Cover ceiling, const View& view) {
  Verdict verdict;
  const bool marked = is_marked(terms, view) || view.markers.vmclock != terms.markers.vmclock;
  // The date of a marker that the terms account for is no news.
  const bool signalled = ((view.markers.signal.word ^ terms.markers.signal.word) & ~Signal::kMarking) != 0;
  if (marked || signalled) verdict.disruption = marked ? Disruption::kMarker : Disruption::kAlarm;
  if (!terms.is_set()) return verdict;

  const RawTime now = std::max(view.counter, terms.published_at);
  const Leg& leg = terms.leg_at(now);
  Reading& reading = verdict.reading = reading_at(leg.model, now);
  const Nanos proved = leg.is_bounded() ? reading.error : reading_at(leg.proved(), now).error;

  // After an alarm the host's time may have stepped.
  const bool alarmed = view.markers.signal.alarms() != terms.markers.signal.alarms();
  const HostTime host = alarmed ? kNoTime : on(leg.timescale, view.host);
  const bool left_behind = Int128{ns(host)} - ns(reading.time) > proved.count();
  // Low enough that a clock which stands at the top of its quantum is still behind any SYNCED one.
  const HostTime stair = foot_of(std::max(host, kNoTime + 2 * kQuantum) - 2 * kQuantum);
  verdict.stand = top_of(std::max({ceiling.foot(), stair, above_date(terms, leg, view, reading.time),
                                   observed(terms, view, reading.time)}));

  // A clock with no bound climbs the stairs. One that has just gained a wide bound stays on the last, and
  // shows no bound while it stands. A stair is the foot of its quantum, so the ceiling tells of it if the
  // host's time is taken away.
  reading = kept_within(reading, proved == kUnbounded ? stair : std::min(stair, ceiling.foot()), ceiling);
  const bool went_back = view.counter < terms.published_at || reading.time < ceiling.foot();
  const bool out_of_range = ns(reading.time) >= Cover::kFarthest;
  const bool elsewhere = view.host.timescale != 0 && view.host.timescale != leg.timescale;

  verdict.held = marked || left_behind || went_back || out_of_range || ceiling.held();
  if (verdict.disruption == Disruption::kNone) {
    if (verdict.held) {
      const bool paused = left_behind && view.counter >= terms.published_at;
      verdict.disruption = paused ? Disruption::kHostAhead : Disruption::kWentBack;
    } else if (elsewhere && leg.is_bounded()) {
      verdict.disruption = Disruption::kAlarm;
    }
  }
  if (verdict.disruption != Disruption::kNone)
    reading = {verdict.held ? verdict.stand : reading.time, kUnbounded, Status::kHoldover};
  return verdict;
}

}  // namespace cotime::clock
