// The clock as an application sees it, through libcotime.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace cotime::cli {

// The fields of a cotime_reading, with its UTC and TAI and "host_clock" where the host has published them.
// Throws BadInput if the file is not this release's clock page, and std::runtime_error if it cannot be
// opened.
[[nodiscard]] nlohmann::json take_reading(const std::filesystem::path& page);

}  // namespace cotime::cli
