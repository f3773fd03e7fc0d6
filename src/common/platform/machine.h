// Names for this machine and for its current boot.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace cotime::platform {

constexpr std::string_view kHostNamePrefix = "hostname:";

// The machine id under `root`. Containers often have none, and are then named by their host name. That is
// safe, since an identity only decides which stored calibration is tried first, and never grants SYNCED.
[[nodiscard]] std::string machine_id(const std::filesystem::path& root = "/");

// Differs after every boot of the kernel. Throws std::runtime_error if /proc does not give it.
[[nodiscard]] std::string boot_id(const std::filesystem::path& root = "/");

// The first word of a small text file, or "" if it has none or cannot be read.
[[nodiscard]] std::string first_word_of(const std::filesystem::path& file);

}  // namespace cotime::platform
