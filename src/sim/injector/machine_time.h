// The truth: this machine's CLOCK_MONOTONIC_RAW. Only the simulator's own code may read it in a guest.
#pragma once

#include "common/base/kernel_clocks.h"

namespace cotime::sim {

[[nodiscard]] inline HostTime true_now() { return HostTime{read_clock(CLOCK_MONOTONIC_RAW)}; }

}  // namespace cotime::sim
