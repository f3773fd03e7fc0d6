// A guest's first epoch on a timescale has that timescale's id. Any other has its low half, and a top half
// that is drawn. A count would repeat after a snapshot's revert, or after the files that kept it were lost.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace cotime::clock {

// The most that a clock may be ahead and still be slewed back. Running at half speed removes this much within
// the 3 s that recovery may take. A clock that is further ahead needs consent.
constexpr Nanos kMostAhead = std::chrono::seconds{1};

// A private epoch is one handle's own. Its id has these top bits, and the rest is random.
constexpr std::uint64_t kPrivateEpochs = std::uint64_t{0xFFFF} << 48U;

[[nodiscard]] constexpr bool is_private(std::uint64_t epoch) { return epoch >= kPrivateEpochs; }

[[nodiscard]] constexpr bool names_timescale(std::uint64_t epoch, std::uint64_t timescale) {
  return static_cast<std::uint32_t>(epoch - timescale) == 0;
}

// Another id on the timescale that `epoch` names. `seed` need not be random, but must not repeat.
[[nodiscard]] constexpr std::uint64_t drawn_epoch(std::uint64_t epoch, std::uint64_t seed) {
  std::uint64_t drawn = epoch;
  while (drawn == epoch || is_private(drawn))
    drawn += ((drawn + ++seed) * 0x9E37'79B9'7F4A'7C15U) & ~std::uint64_t{UINT32_MAX};
  return drawn;
}

}  // namespace cotime::clock
