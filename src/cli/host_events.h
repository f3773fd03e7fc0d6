// The host's event log: every guest's dropouts, by time.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/unwatched.h"

namespace cotime::cli {

// Those of `guest`, or of all if it is empty, that overlap the period; oldest first. If `regions` is given,
// what they show is added to the logs. Throws BadInput for an unknown guest.
[[nodiscard]] Answer host_events(const std::filesystem::path& logs, const std::filesystem::path& regions,
                                 const std::string& guest, const Question& question);

[[nodiscard]] std::string host_events_text(const std::vector<nlohmann::json>& events);

}  // namespace cotime::cli
