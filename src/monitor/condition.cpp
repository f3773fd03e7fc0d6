#include "monitor/condition.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "records/marking.h"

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

Condition condition_of(const transport::GuestRegion& region, bool alive, std::optional<HostTime> now) {
  if (region.report.checksum() == 0) return {};
  auto report = alive ? read_patiently(region) : region.report.read();
  if (!report || !plausible(*report)) return {.state = alive ? State::kGarbled : State::kStale};

  // Nobody can tell which of two guests a report speaks for.
  if (report->contested != 0) return {.state = alive ? State::kGarbled : State::kStale, .report = report};

  Condition condition{.state = alive ? static_cast<State>(report->status) : State::kStale,
                      .marked = region.host_status.marker.load() != report->marker,
                      .alarmed = region.host_status.alarm.load() != report->alarm};
  if (condition.marked || condition.alarmed) {
    report->error = kUnbounded;
  } else if (static_cast<State>(report->status) == State::kSynced && report->page_lost == 0 &&
             (now || alive)) {
    condition.holdover_margin =
        std::max(saturating_difference(report->synced_until, now.value_or(report->time)), Nanos::zero());
  }
  if (condition.state == State::kSynced && !condition.synced()) {
    condition.state = State::kHoldover;
    report->error = kUnbounded;  // The page has a bound, but it is no longer the report's.
  }
  condition.report = report;
  return condition;
}

std::optional<HostTime> reference_now(const transport::GuestRegion& region) {
  const records::Dated now = records::ServedReference(region.host_status).now();
  return now.timescale == 0 ? std::nullopt : std::optional{now.time};
}

Nanos saturating_difference(HostTime later, HostTime earlier) {
  constexpr Int128 kLongest = Int128{1} << 61;  // 73 years, so that a date can still be added.
  return Nanos{static_cast<std::int64_t>(std::clamp(Int128{ns(later)} - ns(earlier), -kLongest, kLongest))};
}

}  // namespace cotime::monitor
