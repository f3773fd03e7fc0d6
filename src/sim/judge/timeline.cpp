#include "sim/judge/timeline.h"

#include <algorithm>
#include <array>

#include "sim/judge/clean_samples.h"
#include "sim/oscillator/oscillator.h"

namespace cotime::sim {

using namespace std::chrono_literals;

std::string_view name(Cause cause) {
  constexpr std::array<std::string_view, 9> kNames{"boot",
                                                   "reboot of a rogue",
                                                   "pause",
                                                   "daemon outage",
                                                   "agent outage",
                                                   "spell with no clean sample",
                                                   "counter jump ahead",
                                                   "frequency outside the envelope",
                                                   "disruption with no marker"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::vector<Span> joined(std::vector<Span> spans, Nanos gap) {
  std::ranges::sort(spans, {}, &Span::at);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.at - gap > result.back().until) result.push_back(span);
    result.back().until = std::max(result.back().until, span.until);
  }
  return result;
}

bool strikes(const LandedFault& fault, const Scenario& scenario, std::size_t guest) {
  return fault.guest ? *fault.guest == guest : scenario.events.at(fault.event).guests[guest];
}

Timeline::Timeline(const Scenario& scenario, const Evidence& evidence, std::size_t guest) {
  hindrances_.push_back({{0ns, evidence.guests.at(guest).booted}, Cause::kBoot, true});
  std::vector<Span> daemon_outages;
  for (const LandedFault& fault : evidence.faults) {
    if (!strikes(fault, scenario, guest)) continue;
    const Event& event = scenario.events.at(fault.event);
    if (event.stops(Process::kHost)) daemon_outages.push_back(fault.span);
    add_landed(event, fault.span);
  }
  add_joined(daemon_outages, 0ns, Cause::kDaemonOutage);
  add_joined(spans_without_clean_samples(scenario, guest, evidence.is_virtual), 0ns, Cause::kNoCleanSample);
  add_clocks_ahead(scenario, evidence, guest);
  add_excursions(scenario, guest);
  std::ranges::stable_sort(hindrances_, {}, [](const Hindrance& each) { return each.span.at; });
  find_free_stretches(scenario.length);
}

void Timeline::add_landed(const Event& event, Span span) {
  if (const auto* pause = event.as<Pause>()) {
    hindrances_.push_back({span, Cause::kPause, pause->disrupts()});
    if (pause->disrupts() && !pause->marker) hindrances_.push_back({span, Cause::kNoMarker});
  }
  if (event.stops(Process::kAgent)) hindrances_.push_back({span, Cause::kAgentOutage});
  if (event.stops(Process::kGuest) || event.as<PowerLoss>() != nullptr)
    hindrances_.push_back({span, Cause::kBoot, true});
  if (event.as<Rogue>() != nullptr) hindrances_.push_back({span, Cause::kRogue, true});
}

// The slowing down starts with the first exchange after the jump, and one debt may follow another.
void Timeline::add_clocks_ahead(const Scenario& scenario, const Evidence& evidence, std::size_t guest) {
  std::vector<std::pair<Nanos, Nanos>> leaps;
  for (const LandedFault& fault : evidence.faults) {
    const auto* pause = scenario.events.at(fault.event).as<Pause>();
    if (pause == nullptr || !strikes(fault, scenario, guest)) continue;
    const Nanos ahead = pause->jump - (pause->frozen ? fault.span.length() : 0ns);
    if (ahead > 0ns) leaps.emplace_back(fault.span.until, ahead);
  }
  std::ranges::sort(leaps);
  for (const auto& [resume, ahead] : leaps) {
    std::vector<Span> busy(hindrances_.size());
    std::ranges::transform(hindrances_, busy.begin(), &Hindrance::span);
    Nanos from = resume;
    for (const Span& span : joined(busy, 0ns)) {
      if (span.contains(from)) from = span.until;
    }
    hindrances_.push_back({{resume, from + 2 * ahead}, Cause::kClockAhead});
  }
}

void Timeline::add_excursions(const Scenario& scenario, std::size_t guest) {
  // The oscillator follows the plan, so a pause's step is found by its planned span.
  std::vector<Span> fresh_starts;
  for (const Event& event : scenario.events) {
    if (event.as<Pause>() == nullptr || !event.as<Pause>()->bumps_marker() || !event.guests[guest]) continue;
    std::ranges::copy(event.occurrences(), std::back_inserter(fresh_starts));
  }
  for (const Hindrance& each : hindrances_) {
    if (each.cause == Cause::kBoot) fresh_starts.push_back(each.span);
  }
  std::vector<Span> excursions;
  for (const Nanos at : Oscillator::of_guest(scenario, guest).excursions({}, joined(fresh_starts, 0ns)))
    excursions.push_back({at, at});
  add_joined(excursions, kRecoveryLimit, Cause::kEnvelope);
}

void Timeline::add_joined(std::vector<Span> spans, Nanos gap, Cause cause) {
  for (const Span& span : joined(std::move(spans), gap))
    hindrances_.push_back({span, cause, cause == Cause::kEnvelope});
}

void Timeline::find_free_stretches(Nanos length) {
  Hindrance last = hindrances_.front();
  for (const Hindrance& next : hindrances_) {
    const Span between{last.span.until, std::min(next.span.at, length)};
    if (between.length() > 0ns) free_.push_back({between, last});
    if (next.span.until > last.span.until) last = next;
  }
  if (last.span.until < length) free_.push_back({{last.span.until, length}, last});
}

bool Timeline::hindered(Cause cause, const Span& during) const {
  return std::ranges::any_of(
      hindrances_, [&](const Hindrance& each) { return each.cause == cause && each.span.touches(during); });
}

Nanos Timeline::settled_after(Nanos time) const {
  for (const FreeStretch& stretch : free_) {
    const Nanos settled = std::max(stretch.span.at, time) + kRecoveryLimit;
    if (settled <= stretch.span.until) return settled;
  }
  return Nanos::max();
}

Nanos Timeline::exchanging_before(Nanos time) const {
  Nanos since{0};
  for (const Hindrance& each : hindrances_) {
    if (each.span.at < time && (each.voids_evidence || each.span.length() > kRideThrough))
      since = std::max(since, each.span.until);
  }
  Nanos total{0};
  for (const FreeStretch& stretch : free_)
    total += std::max(0ns, std::min(stretch.span.until, time) - std::max(stretch.span.at, since));
  return total;
}

}  // namespace cotime::sim
