// Each guest's place in the period.
#pragma once

#include <cmath>
#include <cstdint>

namespace cotime::host {

// Multiples of the golden ratio stay evenly spread for any number of guests, and nobody moves when one
// joins or leaves.
[[nodiscard]] inline double phase_of(std::uint16_t port) { return std::fmod(port * 0.6180339887498949, 1.0); }

}  // namespace cotime::host
