// The sizes of the two devices by which a VM sees its regions.
#pragma once

#include <cstddef>

#include "transport/layout.h"

namespace cotime::transport {

// They differ because any neighbour can rewrite the ring, magic and all, but cannot change its size. So
// nobody can pass the ring off as a guest's private region.
constexpr std::size_t kPrivateDeviceSize = kRegionSize;
constexpr std::size_t kRingDeviceSize = 2 * kRegionSize;

}  // namespace cotime::transport
