#pragma once

#include <string>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

// Twenty seconds with seed 1. `rest` begins on line 3.
inline Scenario scenario_with(const std::string& rest, int guests = 2) {
  return parse_scenario("seconds = 20\nguests = " + std::to_string(guests) + "\n" + rest, "s.toml", 1);
}

}  // namespace cotime::sim
