#include "sim/judge/standby_cover.h"

#include <algorithm>

#include "daemon/serve/cadence.h"
#include "sim/judge/timeline.h"

namespace cotime::sim {
namespace {

// The standby must have raised the alarm this long after a fault of the reference.
constexpr Nanos kTimeToAlarm = std::chrono::milliseconds{20};

// Only a daemon admits a region, mends one, or clears an alarm.
bool needs_a_daemon(const Event& event) {
  const auto* const loss = event.as<FileLoss>();
  return (loss != nullptr && loss->file != FileLoss::File::kPage) || event.as<PowerLoss>() != nullptr ||
         (event.as<Kill>() != nullptr && event.stops(Process::kStandby)) || event.as<Rogue>() != nullptr;
}

// The spans in which what the standby knows goes out of date.
SpanSet outdated(const Scenario& scenario, const std::vector<LandedFault>& faults, std::size_t guest) {
  std::vector<Span> spans{{Nanos{0}, scenario.guests.at(guest).start}};
  for (const LandedFault& fault : faults) {
    if (!strikes(fault, scenario, guest)) continue;
    const Event& event = scenario.events.at(fault.event);
    if (needs_a_daemon(event)) spans.push_back(fault.span);
    if (event.as<Kill>() != nullptr && event.as<Kill>()->recreate_regions)
      spans.push_back({fault.span.until, fault.span.until});
  }
  for (const Event& event : scenario.events) {
    if (event.as<Reference>() == nullptr) continue;
    for (const Span& span : event.occurrences())
      spans.push_back({span.at + kTimeToAlarm, span.at + kTimeToAlarm + host::kHoldDown});
  }
  return SpanSet(std::move(spans));
}

SpanSet stops_of(Process process, const Scenario& scenario, const std::vector<LandedFault>& faults) {
  std::vector<Span> spans;
  for (const LandedFault& fault : faults) {
    if (scenario.events.at(fault.event).stops(process)) spans.push_back(fault.span);
  }
  return SpanSet(std::move(spans));
}

}  // namespace

SpanSet standby_cover(const Scenario& scenario, const std::vector<LandedFault>& faults, std::size_t guest) {
  if (!scenario.standby) return {};
  const SpanSet standby_stopped = stops_of(Process::kStandby, scenario, faults);
  const SpanSet up_to_date = SpanSet({{Nanos{0}, Nanos::max()}}).without(outdated(scenario, faults, guest));
  const SpanSet both_run = up_to_date.without(standby_stopped | stops_of(Process::kHost, scenario, faults));
  std::vector<Span> informed;
  for (const Span& span : up_to_date.spans()) {
    const auto chances = both_run.touching(span);
    const auto first = std::ranges::find_if(chances, [&](const Span& chance) {
      return std::min(chance.until, span.until) - std::max(chance.at, span.at) >= kTimeToLearn;
    });
    if (first != chances.end()) informed.push_back({first->at + kTimeToLearn, span.until});
  }
  return SpanSet(std::move(informed)).without(standby_stopped);
}

}  // namespace cotime::sim
