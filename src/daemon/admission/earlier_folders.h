// The folders of regions that this host has served earlier in its boot. A guest stays in one if the setting
// `regions` changes and its own does not, and no file in the new folder tells of it. So the state folder
// lists them.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace cotime::host {

using Folders = std::vector<std::filesystem::path>;

// Returns the earlier folders that still have a guest, and lists them and `regions` for the next daemon. It
// may wait for the disk.
[[nodiscard]] Folders swap_folder_list(const std::filesystem::path& state,
                                       const std::filesystem::path& regions);

// The guests whose regions are in those folders, unless another daemon serves them.
[[nodiscard]] std::set<std::string> guests_left_in(const Folders& folders);

}  // namespace cotime::host
