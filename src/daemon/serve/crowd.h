// How many guests the daemon announces. Each agent rests in proportion to that.
#pragma once

#include <algorithm>
#include <cmath>

#include "daemon/serve/port_table.h"
#include "servo/rounds/timetable.h"

namespace cotime::host {

[[nodiscard]] inline bool runs(const Member& member, HostTime now) {
  constexpr Nanos kSilence = std::chrono::seconds{3};  // No guest that runs rests for so long.
  return member.region().next_round_ns.load(std::memory_order_relaxed) > ns(now - kSilence);
}

// A silent guest may be paused, and about to return with many others. Or it may have left its region for
// good. So such guests count only as far as a tick has places for them, which delays no recovery by much.
[[nodiscard]] inline std::size_t crowd_of(const PortTable& port_table, HostTime now) {
  constexpr std::size_t kPlaces = rounds::kTick / rounds::kPlace;
  if (port_table.members.size() <= kPlaces) return port_table.members.size();
  const auto running =
      std::ranges::count_if(port_table.members, [now](const Member& member) { return runs(member, now); });
  return std::max(kPlaces, static_cast<std::size_t>(running));
}

// HostInfo::demand. An own oscillator sets its rate by this, so it counts in full whatever that rate is.
[[nodiscard]] inline std::uint64_t demand_of(const PortTable& port_table, HostTime now) {
  double demand = 0;
  for (const Member& member : port_table.members) {
    if (!runs(member, now)) continue;
    const auto report = member.region().report.read();
    const bool settled = report && report->sync.oscillator == records::Oscillator::kShared &&
                         report->sync.holdover_margin > Nanos::zero();
    demand += settled ? real(rounds::kTick) / real(std::max(report->period, rounds::kTick)) : 1;
  }
  return static_cast<std::uint64_t>(std::max(std::ceil(demand), 1.0));
}

}  // namespace cotime::host
