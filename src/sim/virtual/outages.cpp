#include "sim/virtual/outages.h"

#include "daemon/serve/cadence.h"
#include "servo/rounds/burst.h"
#include "servo/rounds/timetable.h"
#include "sim/judge/timeline.h"
#include "sim/oscillator/oscillator.h"
#include "sim/scenario/gap_draws.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The model's figures for what the real daemon does.
constexpr Nanos kStartUp = 5ms;
// The standby serves this long after a tick that the daemon has missed.
constexpr Nanos kTakeOver = 2ms;
// How long an agent takes to find new regions. It looks more often once it has noticed the silence.
constexpr Nanos kSlowPoll = 100ms;
constexpr Nanos kQuickPoll = 10ms;
constexpr Nanos kSilenceNoticed = 150ms;

// The stalls that other guests' exchanges draw. A guest's own are drawn as it runs.
void add_others_stalls(const Scenario& scenario, const Event& event, Random& random,
                       std::vector<Span>& stops) {
  const Stall& stall = *event.as<Stall>();
  double exchanges_per_s = 0;
  for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest)
    exchanges_per_s += event.guests[guest] ? scenario.guests[guest].sync_hz * rounds::Burst::kExchanges : 0;
  const double per_s =
      stall.share * exchanges_per_s * (1 - 1.0 / static_cast<double>(scenario.guests.size()));
  if (per_s <= 0) return;
  const auto whole = [](double count) { return Nanos{static_cast<std::int64_t>(std::min(count, 1e18))}; };
  for (const Span& span : event.occurrences()) {
    for (Nanos at = span.at; (at += whole(random.exponential(1e9 / per_s))) < span.until;
         at = stops.back().until)
      stops.push_back({at, at + whole(random.within(stall.ms) * 1e6)});
  }
}

template <class Select>
std::vector<Span> spans_where(const Scenario& scenario, Select select) {
  std::vector<Span> spans;
  for (const Event& event : scenario.events) {
    if (select(event)) std::ranges::copy(event.occurrences(), std::back_inserter(spans));
  }
  return spans;
}

std::vector<Span> rogue_spans(const Scenario& scenario, Rogue::Does does) {
  return spans_where(scenario, [&](const Event& event) {
    return event.as<Rogue>() != nullptr && event.as<Rogue>()->does == does;
  });
}

std::vector<Span> deaths(const Scenario& scenario) {
  std::vector<Span> spans;
  for (const Event& event : scenario.events) {
    const auto* kill = event.as<Kill>();
    if (event.as<PowerLoss>() == nullptr && (kill == nullptr || kill->process != Process::kHost)) continue;
    for (const Span& span : event.occurrences()) {
      const Nanos poll = std::clamp(kSilenceNoticed - span.length(), kQuickPoll, kSlowPoll);
      spans.push_back(
          {span.at, span.until + kStartUp + (kill != nullptr && kill->recreate_regions ? poll : 0ns)});
    }
  }
  return spans;
}

// Requests wait for a standby that takes over, as they do for a daemon that is stopped.
std::vector<Span> take_overs(const SpanSet& no_daemon, const SpanSet& cover) {
  std::vector<Span> spans = no_daemon.without(no_daemon.without(cover)).spans();
  for (Span& span : spans) {
    const Nanos missed = rounds::next_multiple(kVirtualStart + span.at - 1ns, rounds::kTick) - kVirtualStart;
    span.until = std::min(span.until, missed + kTakeOver);
  }
  return spans;
}

std::vector<Span> stops(const Scenario& scenario, const SpanSet& cover) {
  const SpanSet hangs(spans_where(scenario, [](const Event& event) {
    return event.as<Hang>() != nullptr && event.stops(Process::kHost);
  }));
  std::vector<Span> spans = hangs.without(cover).spans();
  std::ranges::copy(take_overs(hangs | SpanSet(deaths(scenario)), cover), std::back_inserter(spans));
  Random random(scenario.seed, {kMachineStream});
  for (const Event& event : scenario.events) {
    if (event.as<Stall>() != nullptr && event.as<Stall>()->scope == Process::kHost)
      add_others_stalls(scenario, event, random, spans);
    std::ranges::copy(virtual_gaps(scenario, event, std::nullopt), std::back_inserter(spans));
  }
  return spans;
}

}  // namespace

SpanCursor::SpanCursor(std::vector<Span> spans) : spans_(joined(std::move(spans), 0ns)) {}

Outages::Outages(const Scenario& scenario, const SpanSet& cover)
    : deaths_(SpanSet(deaths(scenario)).without(cover).spans()),
      stopped_(stops(scenario, cover)),
      flooded_(rogue_spans(scenario, Rogue::Does::kFlood)),
      scribbled_(rogue_spans(scenario, Rogue::Does::kScribble)) {
  const bool polls = scenario.host_mode.value_or(host::Options{}.mode) == host::Mode::kPoll;
  std::vector<Span> silences = deaths_;
  silent_ = SpanCursor(silences);
  for (const Nanos excursion : Oscillator::of_host(scenario).excursions({}, {})) {
    // At the latest: a daemon that sleeps looks when it wakes.
    Nanos seen = polls ? excursion + host::kHousePeriod
                       : rounds::next_multiple(kVirtualStart + excursion, rounds::kTick) - kVirtualStart;
    if (const Span* stopped = stop(seen)) seen = stopped->until;
    if (silence(seen) != nullptr) continue;
    alarms_.push_back(seen);
    silences.push_back({seen, seen + host::kHoldDown});
  }
  silent_ = SpanCursor(silences);
}

Nanos Outages::daemon_started(Nanos time) const {
  const auto next = std::ranges::upper_bound(deaths_, time, {}, &Span::until);
  return next == deaths_.begin() ? 0ns : std::prev(next)->until;
}

}  // namespace cotime::sim
