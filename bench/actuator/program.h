// The command line, the trials and the table, which experiments/waits shares.
#pragma once

#include "actuator/contest.h"

namespace cotime::bench {

// Runs `contenders` beside clock_nanosleep, a spin loop and cotime_wait_until, and returns the exit code.
[[nodiscard]] int run_contest(int argc, char** argv, const std::vector<Contender>& contenders);

}  // namespace cotime::bench
