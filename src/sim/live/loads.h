// The threads that act out `load` events: real loops, which the kernel schedules as it would a plant's.
#pragma once

#include <thread>
#include <vector>

#include "sim/live/child.h"
#include "sim/live/setting.h"

namespace cotime::sim {

// In the calling process, and so in its scheduling group and on its cores. They end by themselves.
[[nodiscard]] std::vector<std::jthread> start_guest_loads(const Setting& setting, std::size_t guest);

// Call it before second 0. Each is a scheduling group of its own, tied to one core.
[[nodiscard]] std::vector<Child> start_host_loads(const Setting& setting);

}  // namespace cotime::sim
