// What tells a VM's cotime devices from each other, and from other programs'.
#pragma once

#include <cstddef>
#include <string_view>

#include "protocol/transport/layout.h"

namespace cotime::transport {

// They differ because any neighbour can rewrite the ring, magic and all, but cannot change its size. So
// nobody can pass the ring off as a guest's private region.
constexpr std::size_t kPrivateDeviceSize = kRegionSize;
constexpr std::size_t kRingDeviceSize = 2 * kRegionSize;

// The UUID of the namespace in every pmem device that holds a private region.
constexpr std::string_view kNamespaceUuid = "3f0c7a52-9b1e-4d66-8c35-636f74696d65";

}  // namespace cotime::transport
