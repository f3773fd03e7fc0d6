// Work that another user or a disk can make last for ever, and that the caller can do without.
#pragma once

#include <functional>
#include <vector>

#include "base/time.h"

namespace cotime::platform {

using Errand = std::function<void()>;

// Runs each on a thread that nobody joins, and returns which have ended within the patience. Time in which
// the caller cannot run does not count. An errand must own all that it uses, and no descriptor can pass in or
// out.
[[nodiscard]] std::vector<bool> run_errands(const std::vector<Errand>& errands, Nanos patience);

}  // namespace cotime::platform
