// An acknowledged calibration, or a newer one, must be what every later look finds.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using Kind = CalibrationCall::Kind;

// The first fault of that side's disk in the span. The host keeps all guests' copies in one store.
std::optional<Nanos> disk_fault(const Hearing& hearing, Disk::Side side, const Span& during) {
  for (const LandedFault& fault : hearing.all.faults) {
    const auto* disk = hearing.scenario.events.at(fault.event).as<Disk>();
    if (disk == nullptr || disk->side != side) continue;
    if (side == Disk::Side::kGuest && !(disk->damages() && strikes(fault, hearing.scenario, hearing.guest)))
      continue;
    if (during.touches({fault.span.at, disk->damages() ? fault.span.at : fault.span.until}))
      return fault.span.at;
  }
  return std::nullopt;
}

// A record may be missing only after damage to the guest's disk: for good if the host's copy was harmed or
// could not be made, and otherwise while the guest has not had the usual time to fetch it.
bool may_be_missing(const Hearing& hearing, const CalibrationCall& saved, const CalibrationCall& later) {
  const Timeline& timeline = hearing.timeline;
  const Span since{saved.span.at, later.span.until};
  const auto damaged = disk_fault(hearing, Disk::Side::kGuest, since);
  if (!damaged) return false;
  const bool never_copied =
      timeline.hindered(Cause::kDaemonOutage, saved.span) && timeline.settled_after(saved.span.at) > *damaged;
  return never_copied || disk_fault(hearing, Disk::Side::kHost, since) ||
         timeline.settled_after(std::max(*damaged, later.span.at - kRecoveryLimit)) > later.span.at;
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
