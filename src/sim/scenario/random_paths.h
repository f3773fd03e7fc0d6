// Draws paths that nobody has tuned to, with pauses and outages to recover from on them.
#pragma once

#include "sim/scenario/scenario.h"

namespace cotime::sim {

// `base` with a path drawn from its seed, and a rate and a transport unless it names its own. The result's
// text is a scenario file that gives the same run.
[[nodiscard]] Scenario with_random_path(const Scenario& base);

}  // namespace cotime::sim
