// Reads a daemon's metrics, in Prometheus's text format. Debian has no C++ library that does.
#pragma once

#include <string_view>

#include "tools/cli/top/fleet.h"

namespace cotime::top {

// The host has no name yet. Throws BadInput if the text is not cotime's metrics. Series that it does not know
// are passed over, so any release of the daemon will do.
[[nodiscard]] Host host_of_metrics(std::string_view text);

}  // namespace cotime::top
