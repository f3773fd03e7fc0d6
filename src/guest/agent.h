// cotime-guest, put together.
#pragma once

#include <functional>

#include "guest/options.h"

namespace cotime::guest {

// Keeps the clock until SIGTERM or SIGINT. The clock page stays, and ages, for the next agent.
// Calls `feed_watchdog` at least once a second, for as long as rounds are run.
void run_agent(Options options, const std::function<void()>& feed_watchdog);

}  // namespace cotime::guest
