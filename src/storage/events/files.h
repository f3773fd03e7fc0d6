// An event log on disk: a few rotating files in one folder, with one JSON object a line.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "common/platform/descriptor.h"

namespace cotime::events {

// For the files of a log's folder, which a lesser user may own. Both throw for anything but a file of its
// own. The first creates a missing file, and the second takes it for empty.
[[nodiscard]] platform::Descriptor open_log_file(const std::filesystem::path& path, int flags);
[[nodiscard]] std::string contents_of(const std::string& path);

// Appends and flushes, dropping the oldest events to stay within `most_bytes`. Throws if the disk fails.
void append_events(const std::filesystem::path& folder, const std::vector<std::string>& lines,
                   std::size_t most_bytes);

// Shows `is_enough` the lines from the newest back, until it returns true. Throws if a file is unreadable.
void read_back(const std::filesystem::path& folder, const std::function<bool(std::string_view)>& is_enough);

// Oldest first, and each once. Lines that a crash or the disk has damaged are left out. Throws the same.
[[nodiscard]] std::vector<nlohmann::json> read_events(const std::filesystem::path& folder);

// The guests' names that follow `prefix` in the folder's entries, sorted.
[[nodiscard]] std::vector<std::string> names_after(std::string_view prefix,
                                                   const std::filesystem::path& folder);

// On a host each guest has a log of its own, so that one which flaps or lies cannot push out another's
// history. The one with no guest's name has the dropouts of UTC, which are the same for all.
[[nodiscard]] std::filesystem::path logs_folder(const std::filesystem::path& state_or_regions);
[[nodiscard]] std::filesystem::path log_folder(const std::filesystem::path& logs, std::string_view guest);
[[nodiscard]] std::vector<std::string> logged_guests(const std::filesystem::path& logs);

}  // namespace cotime::events
