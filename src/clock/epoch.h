// An epoch's id is its timescale's. A guest that needs another epoch on one timescale counts up in the top
// bits.
#pragma once

#include <cstdint>

namespace cotime::clock {

constexpr std::uint64_t kNextSetting = std::uint64_t{1} << 48;

[[nodiscard]] constexpr bool names_timescale(std::uint64_t epoch, std::uint64_t timescale) {
  return (epoch - timescale) % kNextSetting == 0;
}

// A private epoch is one handle's own. Its id has these top bits, and the rest is random.
constexpr std::uint64_t kPrivateEpochs = 0xFFFF * kNextSetting;

[[nodiscard]] constexpr bool is_private(std::uint64_t epoch) { return epoch >= kPrivateEpochs; }

}  // namespace cotime::clock
