// The main thread of cotime-guest. It starts the timing thread and the services.
#pragma once

#include "agent/options.h"
#include "common/rescue/pulse.h"

namespace cotime::guest {

// Keeps the clock until SIGTERM or SIGINT. The clock page stays, and ages, for the next agent.
void run_agent(Options options, rescue::Pulses& pulses);

}  // namespace cotime::guest
