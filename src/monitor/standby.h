// Whether a host's standby is ready to keep the time, and whether it is doing so.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "protocol/records/duty.h"

namespace cotime::monitor {

// The values are those of the metric cotime_host_standby_state.
enum class StandbyState : std::uint8_t {
  kReady,
  kUnused,      // None has ever stood by here, and the daemon was not started by its packaged unit.
  kAbsent,      // None runs, or it waits for a daemon to brief it.
  kSilent,      // It is stopped, hung or starved.
  kIncomplete,  // Its list of guests is not the daemon's.
  kUnknown,     // A daemon runs, but its notes cannot be read, and a standby shows only there.
};

[[nodiscard]] std::string_view name(StandbyState state);

struct Standby {
  StandbyState state = StandbyState::kUnused;
  std::optional<pid_t> pid;
  bool in_charge = false;  // The daemon is dead, or has been silent for longer than kRiddenOut.
  records::DutyReport duty;
};

struct StandbyFacts {
  std::optional<pid_t> pid;
  records::DutyReport duty;
  bool has_notes = true;
  bool daemon_runs = true;
  bool daemon_is_packaged = false;
  std::size_t served_guests = 0;
};

[[nodiscard]] Standby standby_by(const StandbyFacts& facts);

// If a guest has just come or gone, it waits up to kRiddenOut for the daemon to tell the standby.
[[nodiscard]] Standby probe_standby(const std::filesystem::path& regions, std::optional<pid_t> daemon,
                                    std::size_t served_guests);

}  // namespace cotime::monitor
