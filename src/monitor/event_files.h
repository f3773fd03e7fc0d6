// The event log on disk: a few rotating files in the agent's state folder, with one JSON object a line.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace cotime::monitor {

// Appends and flushes, dropping the oldest events to stay within 2 MiB. Throws if the disk fails.
void append_events(const std::filesystem::path& state, const std::vector<std::string>& lines);

// Oldest first. Lines that a crash or the disk has damaged are left out. Throws if a file is unreadable.
[[nodiscard]] std::vector<nlohmann::json> read_events(const std::filesystem::path& state);

}  // namespace cotime::monitor
