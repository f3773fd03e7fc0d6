// The doctor's checks of one guest, from its agent to its applications. They serve on the host and in the
// guest. `excused` says that an earlier link is broken.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/finding.h"

namespace cotime::cli {

[[nodiscard]] inline bool reporting(const nlohmann::json& guest) { return guest.contains("error_ns"); }

[[nodiscard]] inline Finding unseen_without_agent(std::string link) {
  return {std::move(link), Grade::kUnknown, "cannot be seen without the agent"};
}

[[nodiscard]] Finding check_agent(const nlohmann::json& guest, bool excused);
[[nodiscard]] Finding check_marker(const nlohmann::json& guest);
[[nodiscard]] Finding check_oscillator(const nlohmann::json& guest);
[[nodiscard]] Finding check_application(const nlohmann::json& guest, bool excused);
[[nodiscard]] Finding check_dropouts(const nlohmann::json& guest);

}  // namespace cotime::cli
