// A guest that does more in shared memory than keep time: a busy neighbour, or a rogue.
#pragma once

#include "sim/live/setting.h"

namespace cotime::sim {

[[nodiscard]] bool is_sender(const Scenario& scenario, std::size_t guest);

// Acts out the guest's neighbours and rogue events. Returns after the last.
void send_as_scheduled(const Setting& setting, std::size_t guest);

}  // namespace cotime::sim
