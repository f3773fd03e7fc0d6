// What can honestly be said of a guest from its region.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "transport/layout.h"

namespace cotime::monitor {

// From 0 up these are the guest's own status. The values are those of the metric cotime_guest_status.
enum class State : std::int8_t {
  kAbsent = -3,   // No agent has ever reported here.
  kGarbled = -2,  // Something writes here, but not a report that could be true.
  kStale = -1,    // The agent has fallen silent.
  kUnsynced = 0,
  kHoldover = 1,
  kSynced = 2,
};

[[nodiscard]] std::string_view name(State state);
[[nodiscard]] std::string_view name(records::ReferenceState state);

struct Snapshot {
  State state = State::kAbsent;
  // The last plausible report. Unless current(), only its counts still mean anything.
  std::optional<records::GuestReport> report;
  // The guest has a vmclock, or `cotime mark` has been used on it.
  bool has_marker = false;

  [[nodiscard]] bool current() const { return state >= State::kUnsynced; }
};

// `alive` is the agent's heartbeat.
[[nodiscard]] Snapshot snapshot_of(const transport::GuestRegion& region, bool alive);

}  // namespace cotime::monitor
