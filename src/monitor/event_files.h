// An event log on disk: a few rotating files in one folder, with one JSON object a line.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "platform/descriptor.h"

namespace cotime::monitor {

// For the files of a log's folder, which a lesser user may own. Both throw for anything but a file of its
// own.
[[nodiscard]] platform::Descriptor open_log_file(const std::filesystem::path& path,
                                                 int flags);               // Creates it.
[[nodiscard]] std::vector<std::string> lines_of(const std::string& path);  // None if it is missing.

// Appends and flushes, dropping the oldest events to stay within `most_bytes`. Throws if the disk fails.
void append_events(const std::filesystem::path& folder, const std::vector<std::string>& lines,
                   std::size_t most_bytes);

// Is shown the events from the newest back, and says when no older one is wanted.
using Enough = std::function<bool(const nlohmann::json&)>;

// Oldest first, and each once. Lines that a crash or the disk has damaged are left out. Throws if a file is
// unreadable.
[[nodiscard]] std::vector<nlohmann::json> read_events(const std::filesystem::path& folder,
                                                      const Enough& enough = {});

}  // namespace cotime::monitor
