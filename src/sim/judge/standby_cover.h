// When a host's standby is owed to a guest. The judge excuses no failure of the daemon then, and virtual
// time lets the standby serve.
#pragma once

#include <vector>

#include "sim/judge/evidence.h"
#include "sim/judge/spans.h"

namespace cotime::sim {

// The standby learns from the daemon whom to serve, and both must have run for this long before it has to
// know.
constexpr Nanos kTimeToLearn = std::chrono::milliseconds{300};

// The times at which the standby runs, and has had kTimeToLearn beside a daemon since it started, since the
// guest's region or the ring was made, and since the reference last broke its limit. Empty with no standby.
[[nodiscard]] SpanSet standby_cover(const Scenario& scenario, const std::vector<LandedFault>& faults,
                                    std::size_t guest);

}  // namespace cotime::sim
