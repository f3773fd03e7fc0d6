// The daemon's note, in the folder of regions, of the guests that run on without a region.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace cotime::monitor {

// With no names there is no file. False if it could not be written.
bool note_orphans(const std::filesystem::path& regions, const std::set<std::string>& names);

// It means nothing while no daemon runs.
[[nodiscard]] std::set<std::string> noted_orphans(const std::filesystem::path& regions);

}  // namespace cotime::monitor
