// An acknowledged calibration, or a newer one of the same guest, must be what every later look finds.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "sim/judge/checks.h"
#include "sim/oscillator/oscillator.h"

namespace cotime::sim {
namespace {

using Kind = CalibrationCall::Kind;

// An agent saves a frequency that it has proved to 2 ppm, or has measured for a second.
constexpr double kOwnFrequencyPpm = 10;

// When one side's copy was damaged, and when it could not be read.
struct Harm {
  SpanSet damage;
  SpanSet errors;

  [[nodiscard]] bool came(const Span& since) const { return damage.touches(since) || errors.touches(since); }
  // An error that has passed may have kept a copy from being made, but hides none for long.
  [[nodiscard]] bool lasts(const Span& since, const Span& look) const {
    return damage.touches(since) || errors.touches({look.at - kRecoveryLimit, look.until});
  }
};

// The host keeps all guests' copies in one store.
Harm harm_to(const CheckContext& context, Disk::Side side) {
  std::vector<Span> damage;
  std::vector<Span> errors;
  for (const LandedFault& fault : context.all.faults) {
    const auto* disk = context.scenario.events.at(fault.event).as<Disk>();
    if (disk == nullptr || disk->side != side) continue;
    if (side == Disk::Side::kGuest && !strikes(fault, context.scenario, context.guest)) continue;
    if (disk->damages()) damage.push_back({fault.span.at, fault.span.at});
    if (disk->fault == Disk::Fault::kError) errors.push_back(fault.span);
  }
  return {SpanSet(std::move(damage)), SpanSet(std::move(errors))};
}

// A record names no owner, so it is known by a frequency that this guest's counter has had.
bool is_own(const CalibrationCall& call, const Range& ppm) {
  const double recorded = call.calibration.frequency_ppb / 1000;
  return recorded >= ppm.from - kOwnFrequencyPpm && recorded <= ppm.to + kOwnFrequencyPpm;
}

}  // namespace

void judge_calibration(const CheckContext& context) {
  const std::vector<CalibrationCall>& calls = context.evidence().calibration;
  if (calls.empty()) return;
  const Harm own_harm = harm_to(context, Disk::Side::kGuest);
  const Harm host_harm = harm_to(context, Disk::Side::kHost);
  const Range ppm = Oscillator::of_guest(context.scenario, context.guest).ppm_range();
  std::vector<CalibrationCall> saves;
  for (const CalibrationCall& call : calls) {
    if (call.kind == Kind::kRefused) continue;
    if (call.kind != Kind::kStarted && call.version != 0 && !is_own(call, ppm)) {
      context.breach(Promise::kCalibration, call.span.at,
                     fmt::format("version {} has {:.0f} ppb, which this guest's counter never had",
                                 call.version, call.calibration.frequency_ppb));
    }
    const auto later =
        std::ranges::upper_bound(saves, call.span.at, {}, [](const auto& save) { return save.span.until; });
    const auto saved = later == saves.begin() ? std::nullopt : std::optional{*std::prev(later)};
    if (call.kind == Kind::kSaved) saves.push_back(call);
    if (!saved) continue;
    context.checked(Promise::kCalibration);
    if (call.version > saved->version ||
        (call.version == saved->version && call.calibration == saved->calibration))
      continue;
    // Only harm to both copies may lose a record. That holds for a start too: the agent has read both before
    // it answers or saves, and its first save has a higher version whatever it found.
    const Span since{saved->span.at, call.span.until};
    const bool lasts = own_harm.lasts(since, call.span) || host_harm.lasts(since, call.span);
    if (own_harm.came(since) && host_harm.came(since) && lasts) continue;
    context.breach(Promise::kCalibration, call.span.at,
                   call.version == saved->version
                       ? fmt::format("version {} came back with other values", saved->version)
                       : fmt::format("version {} was acknowledged, and later {} was the newest",
                                     saved->version, call.version));
  }
}

// Guests whose frequencies lie close together are told apart by this: no two measure the very same.
void judge_calibration_owners(const Evidence& evidence, Verdict& verdict) {
  struct Appearance {
    Nanos at{};
    std::size_t guest = 0;
  };
  std::map<std::tuple<std::uint64_t, double, std::int64_t>, std::vector<Appearance>> appearances;
  for (std::size_t guest = 0; guest < evidence.guests.size(); ++guest) {
    for (const auto& [kind, span, version, values] : evidence.guests[guest].calibration) {
      if (kind != Kind::kStarted && version != 0)
        appearances[{version, values.frequency_ppb, values.asymmetry_ns}].push_back({span.until, guest});
    }
  }
  for (const auto& [record, all] : appearances) {
    const std::size_t owner = std::ranges::min(all, {}, &Appearance::at).guest;
    const auto other =
        std::ranges::find_if(all, [&](const Appearance& appearance) { return appearance.guest != owner; });
    if (other == all.end()) continue;
    verdict.breaches.push_back(
        {.promise = Promise::kCalibration,
         .guest = other->guest,
         .at = other->at,
         .what = fmt::format("its version {} is guest {}'s", std::get<0>(record), owner)});
  }
}

}  // namespace cotime::sim
