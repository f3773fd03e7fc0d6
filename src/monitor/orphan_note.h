// The daemon's note, in the folder of regions, of the guests that run on without a region.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace cotime::monitor {

// With no names there is no file. False if it could not be written.
bool note_orphans(const std::filesystem::path& regions, const std::set<std::string>& names);

// Whether the last daemon had any, even one that it could not name.
[[nodiscard]] bool has_orphans(const std::filesystem::path& regions);

// It means nothing while no daemon runs.
[[nodiscard]] std::set<std::string> noted_orphans(const std::filesystem::path& regions);

}  // namespace cotime::monitor
