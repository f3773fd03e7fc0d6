#include "monitor/snapshot.h"

#include <cmath>
#include <thread>

namespace cotime::monitor {
namespace {

bool plausible(const records::GuestReport& report) {
  const auto synced = static_cast<std::int64_t>(State::kSynced);
  return report.status >= 0 && report.status <= synced && report.error >= Nanos{} &&
         (report.status != synced || report.error <= kSyncedLimit) && report.period > Nanos{} &&
         report.outside_synced >= Nanos{} && std::abs(report.sync.calibration.frequency_ppb) < 1e9;
}

// A living agent may be descheduled half-way through its write, which does not make its report rubbish.
std::optional<records::GuestReport> read_patiently(const transport::GuestRegion& region) {
  constexpr int kTries = 10;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    if (auto report = region.report.read()) return report;
    std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  return std::nullopt;
}

}  // namespace

std::string_view name(State state) {
  switch (state) {
    case State::kAbsent:
      return "absent";
    case State::kGarbled:
      return "garbled";
    case State::kStale:
      return "stale";
    case State::kUnsynced:
      return "UNSYNCED";
    case State::kHoldover:
      return "HOLDOVER";
    case State::kSynced:
      return "SYNCED";
  }
  return "garbled";
}

std::string_view name(records::ReferenceState state) {
  switch (state) {
    case records::ReferenceState::kFine:
      return "fine";
    case records::ReferenceState::kUnreadable:
      return "unreadable";
    case records::ReferenceState::kStepped:
      return "stepped";
    case records::ReferenceState::kOversteered:
      return "oversteered";
    case records::ReferenceState::kTscWithdrawn:
      return "tsc_withdrawn";
    case records::ReferenceState::kSourceChanged:
      return "source_changed";
    case records::ReferenceState::kSuspended:
      return "suspended";
  }
  return "unknown";
}

Snapshot snapshot_of(const transport::GuestRegion& region, bool alive) {
  if (region.report.seal() == 0) return {};
  Snapshot snapshot{.report = alive ? read_patiently(region) : region.report.read()};
  if (snapshot.report && !plausible(*snapshot.report)) snapshot.report.reset();
  if (!alive) {
    snapshot.state = State::kStale;
  } else {
    snapshot.state = snapshot.report ? static_cast<State>(snapshot.report->status) : State::kGarbled;
  }
  snapshot.has_marker = (snapshot.report && snapshot.report->has_vmclock != 0) ||
                        region.notice.marker.load(std::memory_order_relaxed) != 0;
  return snapshot;
}

}  // namespace cotime::monitor
