// What `provision` and `mark` do about a guest that still maps an earlier file of its region's name.
#pragma once

#include <filesystem>
#include <vector>

#include "transport/replacement.h"

namespace cotime::cli {

// Voids those files, for regions of one folder. Says so on stderr, and returns kExitCheckFailed, if a guest
// must be restarted.
[[nodiscard]] int void_earlier_regions(const std::vector<std::filesystem::path>& regions,
                                       const transport::BeforeVoiding& before_voiding = {});

}  // namespace cotime::cli
