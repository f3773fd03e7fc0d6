// `cotime sim --virtual`: hosts in seeded virtual time, on all cores.
#pragma once

#include <cstddef>
#include <filesystem>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

constexpr std::size_t kMaxHosts = 10'000;

struct FleetOptions {
  std::size_t hosts = 1;       // --hosts: host n runs with seed + n.
  bool random_faults = false;  // --random-faults: see with_random_faults().
  bool random_paths = false;   // --random-paths: see with_random_path().
  std::filesystem::path out;   // --out
  bool as_json = false;        // --json
};

// What that host runs, with all that is drawn for it.
[[nodiscard]] Scenario scenario_for(const Scenario& base, const FleetOptions& options, std::size_t host);

// Returns the exit code.
int run_virtual(const Scenario& scenario, const FleetOptions& options);

}  // namespace cotime::sim
