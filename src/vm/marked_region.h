// Marking one guest's region, for the command and for the hook of a CPU that comes online.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "transport/layout.h"

namespace cotime::vm {

struct Marked {
  std::uint64_t marks = 0;
  std::string shortfall;  // As a regions::Notify returns it.
};

// Raises the marker of a region in the folder. One that gets no date falls short.
[[nodiscard]] Marked mark_region(transport::GuestRegion& region, const std::filesystem::path& folder);

}  // namespace cotime::vm
