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
  std::filesystem::path out;   // --out
  bool as_json = false;        // --json
};

// Returns the exit code.
int run_virtual(const Scenario& scenario, const FleetOptions& options);

}  // namespace cotime::sim
