// Runs a scenario with the shipped programs as real processes.
#pragma once

#include <filesystem>

#include "sim/judge/evidence.h"
#include "sim/live/setting.h"

namespace cotime::sim {

// Call it under run_with_janitor(), with that workspace, from a process that has one thread.
[[nodiscard]] Evidence run_live(const Scenario& scenario, const LiveOptions& options,
                                const std::filesystem::path& workspace);

}  // namespace cotime::sim
