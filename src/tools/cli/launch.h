// Starting a user's program, and standing in for it until it ends.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/base/time.h"

namespace cotime::cli {

// Runs the command, and passes on the signals that this process is sent. Calls `poll` at least once in each
// `interval`. Returns its wait status.
[[nodiscard]] int supervise(std::vector<std::string> command, Nanos interval,
                            const std::function<void()>& poll);

// Returns the exit code in a wait status, or ends this process by the signal in it.
[[nodiscard]] int end_likewise(int status);

}  // namespace cotime::cli
