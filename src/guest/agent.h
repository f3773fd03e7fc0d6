// cotime-guest, put together.
#pragma once

#include "guest/options.h"

namespace cotime::guest {

// Keeps the clock until SIGTERM or SIGINT. The clock page stays, and ages, for the next agent.
void run_agent(Options options);

}  // namespace cotime::guest
