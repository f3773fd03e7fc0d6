// The clock as an application sees it, through libcotime.
#pragma once

#include <cotime.h>

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>

namespace cotime::cli {

using OpenClock = std::unique_ptr<cotime_clock, decltype(&cotime_close)>;

// Throws BadInput if the file is not this release's clock page, and std::runtime_error if it cannot be
// opened.
[[nodiscard]] OpenClock open_clock(const std::filesystem::path& page);

// The fields of a cotime_reading, with its UTC and TAI and "host_clock" where the host has published them.
[[nodiscard]] nlohmann::json take_reading(const std::filesystem::path& page);

// The same, but a user who lacks only the agent's loan gets the page's time, with no bound.
[[nodiscard]] nlohmann::json take_any_reading(const std::filesystem::path& page);

// Waits for the page too. Returns what was still lacking at the timeout, or nothing.
[[nodiscard]] std::string wait_until_synced(const std::filesystem::path& page, double margin_s,
                                            double timeout_s);

}  // namespace cotime::cli
