// What the daemon and an agent tell each other besides time. Every field is eight bytes wide, and any bit
// pattern may come from a hostile guest.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/path.h"
#include "base/time.h"
#include "clock/writer.h"
#include "ptp/sample.h"
#include "sync/synchronizer.h"

namespace cotime::transport {

enum class ReferenceState : std::uint64_t { kFine, kUnreadable, kStepped, kOversteered };

// Written by the daemon ten times a second.
struct HostInfo {
  std::uint64_t host_id = 0;    // The machine. It outlasts reboots.
  std::uint64_t timescale = 0;  // The boot and the choice of reference.
  std::uint64_t guest_id = 0;   // From the region's name; the clock identity in the guest's requests.
  std::uint64_t port = 0;
  double steering_limit_ppm = 0;
  ReferenceState reference = ReferenceState::kFine;  // The daemon answers only while it is fine.
  // The daemon listens from each multiple of window_period, for window_length. Both are 0 if it always does.
  // If they are equal, it always listens too, and no guest may have more than one round in that period.
  Nanos window_period{};
  Nanos window_length{};
  double phase = 0;  // The guest's place in its period or window, from 0 to 1.
  clock::Translation translation;
  std::uint64_t serial = 0;  // Rises with each write, so it shows life even without a reference.

  [[nodiscard]] bool sleeps() const { return window_length < window_period; }
};

// A guest's period, as a whole number of the daemon's.
[[nodiscard]] constexpr Nanos period_within(Nanos wanted, Nanos window_period) {
  return window_period * std::max<std::int64_t>(1, wanted / window_period);
}

// An older GuestRegion::waiting_since_ns was left by an agent that has died.
constexpr Nanos kLongestWait = std::chrono::seconds{1};

struct PathReport {
  std::uint64_t exchanges = 0;  // Completed.
  Nanos residence_to_host{};    // Sums over those exchanges.
  Nanos residence_to_guest{};
};

// Written by the agent after each round. Counts start with the agent.
struct GuestReport {
  std::uint64_t agent_id = 0;  // Drawn at the agent's start.
  std::uint64_t rounds = 0;
  Nanos period{};
  HostTime time{};  // The guest's clock at the end of the round.
  // The last time that the agent had from the host, moved on by its counter. It dates the report for the
  // host even while the clock is unset or far off.
  HostTime host_time{};
  std::int64_t status = 0;  // A clock::Status.
  Nanos error = kUnbounded;
  Nanos widest_recent_error{};  // That a reader could have got in the last 30 to 60 s.
  std::uint64_t dropouts = 0;   // Every leaving of SYNCED, whatever its cause.
  Nanos outside_synced{};       // Since the first SYNCED.
  std::uint64_t disruptions = 0;
  std::uint64_t epoch = 0;
  std::uint64_t has_vmclock = 0;
  Nanos since_last_sample = kUnbounded;
  PerPath<PathReport> paths;
  ptp::DiscardCounts discards{};
  sync::Diagnostics sync;
};

}  // namespace cotime::transport
