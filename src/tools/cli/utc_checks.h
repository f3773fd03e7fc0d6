// The doctor's checks of UTC: the host's system clock, and a guest's own when chrony is fed.
#pragma once

#include <nlohmann/json.hpp>

#include "tools/cli/finding.h"

namespace cotime::cli {

// Never broken, since the clock on the reference needs none of it.
[[nodiscard]] Finding check_host_clock(const nlohmann::json& survey);

[[nodiscard]] Finding check_chrony(const nlohmann::json& guest, bool excused);

}  // namespace cotime::cli
