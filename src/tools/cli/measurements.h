// The measurements of `cotime qualify`, as JSON. Each throws std::runtime_error if a stop signal comes.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/platform/stop_signal.h"
#include "hypervisor/launch_record.h"
#include "tools/qualify/pause.h"

namespace cotime::cli {

struct Stopwatch {
  const platform::StopSignal& stop;
  Nanos span;  // For which a guest is watched.
};

// The kernel's verdict on the TSC, and its agreement across all CPUs that are online.
[[nodiscard]] nlohmann::json measure_machine(const platform::StopSignal& stop);

// On a host: a daemon and an agent that are started for the purpose.
[[nodiscard]] nlohmann::json measure_trial(const std::vector<std::string>& daemon_flags,
                                           const Stopwatch& watch);

// On a host: a running guest, by its region. It is then paused and marked, unless `pauser` is empty.
// With one, call it before any other thread exists.
[[nodiscard]] nlohmann::json measure_named_guest(const std::filesystem::path& region,
                                                 const qualify::Pauser& pauser, const Stopwatch& watch);

// On a host: the frequency errors that the launch's rate allows the guest's counter, or why none are known.
[[nodiscard]] nlohmann::json measure_stated_rate(const vm::LaunchRecord& launch);

// In a guest: its own agent and clock.
[[nodiscard]] nlohmann::json measure_this_guest(const std::filesystem::path& clock, const Stopwatch& watch);

}  // namespace cotime::cli
