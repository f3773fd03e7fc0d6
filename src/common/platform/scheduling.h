// Where a thread runs, and how punctually it wakes.
#pragma once

#include <pthread.h>

#include <vector>

#include "common/base/time.h"

namespace cotime::platform {

// The cores that the calling thread may run on, in order.
[[nodiscard]] std::vector<int> inherited_cores();

// Asks for punctual wake-ups, and pins the calling thread unless `cpu` is negative.
void prepare_timing_thread(int cpu);

// Throws BadInput unless the machine has that CPU. It may be offline, or kept from this process for now.
void require_cpu(int cpu);

// The highest real-time priority, up to `wanted`, that this process may take. It is 0 if there is none.
// Less than `wanted` is noted as a shortfall.
[[nodiscard]] int granted_priority(int wanted);

// The same, and the calling thread takes it.
[[nodiscard]] int take_priority_up_to(int wanted);

// Gives the calling thread that real-time priority, or with 0 the normal policy. False if it is refused.
bool take_priority(int priority);

// Gives another thread the normal policy.
void take_back_priority(pthread_t thread);

// The calling thread's real-time priority, or 0.
[[nodiscard]] int own_priority();

// How often another task has taken the core from the calling thread.
[[nodiscard]] long preemptions();

// A thread that spins calls this every few milliseconds. Under a real-time policy nothing else would let the
// program's other threads, which have the same priority, onto its core. Under other policies it does nothing.
void give_way();

void sleep_for(Nanos time);

}  // namespace cotime::platform
