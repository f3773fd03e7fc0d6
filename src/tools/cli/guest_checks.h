// The doctor's checks of one guest, from its agent to its applications. They serve on the host and in the
// guest.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "tools/cli/finding.h"

namespace cotime::cli {

[[nodiscard]] inline bool reporting(const nlohmann::json& guest) { return guest.contains("error_ns"); }

[[nodiscard]] inline Finding unseen_without_agent(std::string link) {
  return {std::move(link), Grade::kUnknown, "cannot be seen without the agent"};
}

// The same links in the same order for every guest, of which `region` is the first.
[[nodiscard]] std::vector<Finding> check_guest(const nlohmann::json& guest, const Finding& region,
                                               bool host_broken);

// What "the agent" or "the daemon" has had to do without.
[[nodiscard]] Finding check_shortfalls(const std::string& program, const nlohmann::json& facts);

}  // namespace cotime::cli
