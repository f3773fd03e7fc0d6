// What the host vouches for, about the guest that is running on a region now. Whoever launches the guest
// writes it first, and clears it when the guest is gone. A region without one is vouched for by nobody.
#pragma once

#include <array>
#include <cstdint>

namespace cotime::records {

struct Launch {
  std::uint64_t pauses_are_marked = 0;  // 1: the counter cannot freeze or jump, or is marked first.
  std::uint64_t shared_oscillator = 0;  // 1: the counter is a fixed multiple of the host's TSC.
  std::uint64_t may_change_epoch = 0;   // 1: consent, given in advance, to any new timescale.
  std::array<std::uint64_t, 12> spare{};
};
static_assert(sizeof(Launch) == 120);

}  // namespace cotime::records
