// Reports as JSON: the form that `cotime status --json` prints, and that its tables are drawn from.
#pragma once

#include <nlohmann/json.hpp>

#include "monitor/snapshot.h"
#include "ptp/sample.h"

namespace cotime::monitor {

// Always "status". Counts if there is a report, and measurements only if it is current.
[[nodiscard]] nlohmann::json describe(const Snapshot& snapshot);

[[nodiscard]] nlohmann::json describe(const ptp::DiscardCounts& discards);

}  // namespace cotime::monitor
