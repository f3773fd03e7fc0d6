// Whether the TSC can be trusted to read the same on every CPU.
#pragma once

#include <filesystem>

namespace cotime::platform {

// Throws std::runtime_error, with the remedy, unless it can. Takes microseconds, and disturbs no other CPU.
void require_stable_counter(const std::filesystem::path& sysfs = "/sys");

}  // namespace cotime::platform
