// Taking a guest's region out of use.
//
// A mapping outlives the file's name. A guest whose region has been deleted or replaced goes on watching the
// old one, where no marker will ever arrive. So the old one is voided, which leaves its readers unbounded.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <vector>

#include "transport/layout.h"

namespace cotime::transport {

// Ends every bound that rests on the region, and withdraws its launch.
void void_region(GuestRegion& region);

// Voids the region, if the file is long enough to be one, and deletes it. False if there was none.
bool remove_region(const std::filesystem::path& path);

// The processes that still map an earlier file of a region's name. A VM among them must be restarted to be
// SYNCED again, whereas an agent that is a process moves to the new file by itself.
struct Predecessors {
  std::vector<pid_t> voided;
  std::vector<pid_t> unvoided;  // Nothing reaches their file, so they may go on reading SYNCED.
};

using BeforeVoiding = std::function<void(GuestRegion&)>;

// Voids every earlier file that had the name `path` or one of the `aliases`. It finds them through /proc, so
// it sees only this user's processes, unless it runs as root.
[[nodiscard]] Predecessors void_predecessors(const std::filesystem::path& path,
                                             const std::vector<std::filesystem::path>& aliases = {},
                                             const BeforeVoiding& before_voiding = {});

}  // namespace cotime::transport
