#include "monitor/condition.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "protocol/records/marking.h"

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

// An agent dates its bookings by the daemon's published time, so without that they mean nothing.
std::optional<Nanos> age_of(const std::atomic<std::int64_t>& date, const transport::GuestRegion& region,
                            std::optional<HostTime> now) {
  const std::int64_t then = date.load(std::memory_order_relaxed);
  if (!now || then == 0 || region.host_status.host_time_ns.load(std::memory_order_relaxed) == 0)
    return std::nullopt;
  return saturating_difference(*now, host_time(then));
}

std::optional<records::Release> release_of(const transport::GuestRegion& region, std::uint64_t agent_id) {
  const auto version = region.agent_version.read();
  return version && version->agent_id == agent_id ? std::optional{version->release} : std::nullopt;
}

}  // namespace

std::string_view name(State state) {
  constexpr std::array<std::string_view, 6> kNames{"absent",   "garbled",  "stale",
                                                   "UNSYNCED", "HOLDOVER", "SYNCED"};
  return name_in(kNames, static_cast<int>(state) - static_cast<int>(State::kAbsent));
}

std::string_view name(records::ReferenceState state) {
  constexpr std::array<std::string_view, 7> kNames{
      "fine", "unreadable", "stepped", "oversteered", "tsc_withdrawn", "source_changed", "suspended"};
  return name_in(kNames, state);
}

std::optional<Nanos> past_booking(const transport::GuestRegion& region, std::optional<HostTime> now) {
  return age_of(region.next_round_ns, region, now);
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
  if (condition.marked && !alive) {
    const records::HostStatus& status = region.host_status;
    const records::Dated mark =
        (status.marker - report->marker > 1 ? status.marked_before : status.marked).load();
    // Not past_booking(), since the mark itself may have taken the daemon's time away.
    const std::int64_t booked = region.next_round_ns.load(std::memory_order_relaxed);
    const bool is_dated = booked != 0 && (status.host_time_ns != 0 || !condition.alarmed);
    condition.silent_before_mark =
        is_dated && saturating_difference(mark.time, host_time(booked)) > kRiddenOut;
  }
  if (condition.marked || condition.alarmed) {
    report->error = kUnbounded;
  } else if (static_cast<State>(report->status) == State::kSynced && report->page_lost == 0 &&
             (now || alive)) {
    condition.reported_margin =
        std::max(saturating_difference(report->synced_until, now.value_or(report->time)), Nanos::zero());
  }
  if (condition.state == State::kSynced && !condition.synced()) {
    condition.state = State::kHoldover;
    report->error = kUnbounded;  // The page has a bound, but it is no longer the report's.
  }
  condition.report = report;
  condition.release = release_of(region, report->agent_id);
  condition.overdue = std::max(past_booking(region, now).value_or(Nanos{}), Nanos{});
  condition.unserved = std::max(age_of(region.unserved_since_ns, region, now).value_or(Nanos{}), Nanos{});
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
