// The built-in actuator. Its threads wait on one cotime_cycle, and note each tick for the judge.
#pragma once

#include "sim/live/setting.h"

namespace cotime::sim {

// Returns at the scenario's end.
void fire_actuator(const Setting& setting, std::size_t guest);

}  // namespace cotime::sim
