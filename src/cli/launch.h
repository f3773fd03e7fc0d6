// Starting a user's program with a library preloaded, and standing in for it until it ends.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/time.h"

namespace cotime::cli {

// Throws BadInput if the program cannot be found, or if a preloaded library would not reach its calls.
void require_reachable(const std::string& program);

// Runs the command, and passes on the signals that this process is sent. Calls `look` at least once in each
// `interval`. Returns its wait status.
[[nodiscard]] int supervise(std::vector<std::string> command, Nanos interval,
                            const std::function<void()>& look);

// Returns the exit code in a wait status, or ends this process by the signal in it.
[[nodiscard]] int end_likewise(int status);

}  // namespace cotime::cli
