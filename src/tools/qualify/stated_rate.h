// What a stated rate says of a guest's pairings. It shares no code with the agent's use of the statement.
#pragma once

#include <cstdint>

#include "protocol/records/host_info.h"
#include "protocol/records/launch.h"
#include "tools/qualify/line_fit.h"

namespace cotime::qualify {

// The guest's TSC makes `rate` ticks in each of the host's, which lasts `host_tick`. The guest counts
// `tick_scale` for each of its own, as platform::Counter does.
[[nodiscard]] Frequencies stated_frequencies(const records::StatedRate& rate,
                                             const records::TickLength& host_tick, std::uint64_t tick_scale);

}  // namespace cotime::qualify
