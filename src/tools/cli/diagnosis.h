// Follows the links from the reference to the application, and says which is broken and what to do.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "tools/cli/finding.h"

namespace cotime::cli {

// Takes a survey of either side. The findings are in the order of the links.
[[nodiscard]] std::vector<Finding> diagnose(const nlohmann::json& survey);

// "healthy", or the earliest link of the worst grade, which is the one to mend first.
[[nodiscard]] std::string verdict_on(const std::vector<Finding>& findings);

}  // namespace cotime::cli
