// Draws fault schedules that stay within what the promises assume.
#pragma once

#include "sim/scenario/scenario.h"

namespace cotime::sim {

// `base` with events drawn from its seed. The result's text is a scenario file that gives the same run.
[[nodiscard]] Scenario with_random_faults(const Scenario& base);

}  // namespace cotime::sim
