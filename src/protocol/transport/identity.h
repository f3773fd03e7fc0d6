// Names, as the 64-bit identities that messages and records carry.
#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/transport/checksummed.h"

namespace cotime::transport {

// Never 0. Stored calibration is keyed by these, so the function cannot change.
[[nodiscard]] inline std::uint64_t identity_of(std::string_view name) {
  return XXH3_64bits(name.data(), name.size()) | 1U;
}

}  // namespace cotime::transport
