// Whether the daemon has a core that no controller uses.
#pragma once

#include <sys/types.h>

#include <optional>

#include "tools/cli/finding.h"

namespace cotime::cli {

// Returns a warning if a real-time thread is tied to each of the daemon's cores. It judges by the threads
// that the caller may see.
[[nodiscard]] std::optional<Finding> lack_of_free_core(pid_t daemon);

}  // namespace cotime::cli
