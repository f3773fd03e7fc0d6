// How many guests the daemon announces. Each agent rests in proportion to that.
#pragma once

#include <algorithm>

#include "host/port_table.h"
#include "rounds/timetable.h"

namespace cotime::host {

// A silent guest may be paused, and about to return with many others. Or it may have left its region for
// good. So such guests count only as far as a tick has places for them, which delays no recovery by much.
[[nodiscard]] inline std::size_t crowd_of(const PortTable& port_table, HostTime now) {
  constexpr std::size_t kPlaces = rounds::kTick / rounds::kPlace;
  constexpr Nanos kSilence = std::chrono::seconds{3};  // No guest that runs rests for so long.
  if (port_table.members.size() <= kPlaces) return port_table.members.size();
  const auto runs = [since = ns(now - kSilence)](const Member& member) {
    return member.region().next_round_ns.load(std::memory_order_relaxed) > since;
  };
  return std::max(kPlaces, static_cast<std::size_t>(std::ranges::count_if(port_table.members, runs)));
}

}  // namespace cotime::host
