// An acknowledged calibration, or a newer one, must be what every later look finds.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using Kind = CalibrationCall::Kind;

// Whether that side's copy was damaged, or could not be read. The host keeps all guests' in one store.
bool harmed(const Hearing& hearing, Disk::Side side, const Span& during) {
  return std::ranges::any_of(hearing.all.faults, [&](const LandedFault& fault) {
    const auto* disk = hearing.scenario.events.at(fault.event).as<Disk>();
    if (disk == nullptr || disk->side != side) return false;
    if (side == Disk::Side::kGuest && !strikes(fault, hearing.scenario, hearing.guest)) return false;
    return disk->damages() ? during.touches({fault.span.at, fault.span.at})
                           : disk->fault == Disk::Fault::kError && during.touches(fault.span);
  });
}

// Only harm to both copies may lose a record. An agent starts from its own without waiting for the host's.
bool may_be_missing(const Hearing& hearing, const CalibrationCall& saved, const CalibrationCall& later) {
  const Span since{saved.span.at, later.span.until};
  return harmed(hearing, Disk::Side::kGuest, since) &&
         (later.kind == Kind::kStarted || harmed(hearing, Disk::Side::kHost, since));
}

}  // namespace

void judge_calibration(const Hearing& hearing) {
  const std::vector<CalibrationCall>& calls = hearing.evidence().calibration;
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    if (call->kind == Kind::kRefused) continue;
    const auto saved = std::find_if(std::make_reverse_iterator(call), calls.rend(), [&](const auto& earlier) {
      return earlier.kind == Kind::kSaved && earlier.span.until <= call->span.at;
    });
    if (saved == calls.rend()) continue;
    hearing.checked(Promise::kCalibration);
    const bool kept = call->version > saved->version ||
                      (call->version == saved->version && call->calibration == saved->calibration);
    if (kept || may_be_missing(hearing, *saved, *call)) continue;
    hearing.breach(Promise::kCalibration, call->span.at,
                   call->version == saved->version
                       ? fmt::format("version {} came back with other values", saved->version)
                       : fmt::format("version {} was acknowledged, and later {} was the newest",
                                     saved->version, call->version));
  }
}

}  // namespace cotime::sim
