// The name that ties stored calibration to this guest.
#pragma once

#include <filesystem>
#include <string>

namespace cotime::guest {

// It is the machine id. An image with none goes by its host name, which DHCP or a start script may change at
// any time. So the first one is kept in the `state` folder. This then waits for that disk, a second at most.
[[nodiscard]] std::string default_identity(const std::filesystem::path& state,
                                           const std::filesystem::path& root = "/");

}  // namespace cotime::guest
