// One reading for a user who may not open the region, while no agent can lend it.
//
// An application gets no handle in that way. Nobody could learn that it had no bound, so an audit would call
// that time good.
#pragma once

#include <cotime.h>

#include <filesystem>
#include <optional>

namespace cotime::clock {

// The reading has no bound, and a private epoch. It is empty if anything besides the region is amiss.
[[nodiscard]] std::optional<cotime_reading> read_without_region(const std::filesystem::path& page);

}  // namespace cotime::clock
