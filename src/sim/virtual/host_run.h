// One host and its guests in virtual time. The same scenario and seed always give the same evidence.
#pragma once

#include "sim/judge/evidence.h"

namespace cotime::sim {

[[nodiscard]] Evidence run_host(const Scenario& scenario);

}  // namespace cotime::sim
