// A guest's own event log: its changes of status, by time.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "cli/unwatched.h"

namespace cotime::cli {

// The lines that speak of the period, oldest first: those of the guest of that `name`, or else of all that
// share the folder. Throws if it holds one of the daemon's logs.
[[nodiscard]] Answer guest_events(const std::filesystem::path& state, const std::optional<std::string>& name,
                                  const Question& question);

[[nodiscard]] std::string guest_event_text(const nlohmann::json& event, bool with_exchanges);

}  // namespace cotime::cli
