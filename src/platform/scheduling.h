// Where a thread runs, and how punctually it wakes.
#pragma once

#include <vector>

#include "base/time.h"

namespace cotime::platform {

// The cores that the calling thread may run on, in order.
[[nodiscard]] std::vector<int> inherited_cores();

// Asks for punctual wake-ups, and pins the calling thread unless `cpu` is negative.
void prepare_timing_thread(int cpu);

// Throws BadInput unless this process may run on that CPU.
void require_cpu(int cpu);

// For a thread that spins, every few milliseconds. Under a real-time policy nothing else would let the
// program's other threads, which have the same priority, onto its core. Otherwise it does nothing.
void give_way();

void sleep_for(Nanos time);

}  // namespace cotime::platform
