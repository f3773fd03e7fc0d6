// What the host vouches for, about the guest that is running on a region now. Whoever launches the guest
// writes it first, and clears it when the guest is gone. A region without one is vouched for by nobody.
#pragma once

#include <array>
#include <cstdint>

namespace cotime::records {

// The rate that the hypervisor really gives the guest's counter: its ticks for each tick of the host's TSC.
// It counts only beside `shared_oscillator`. It may change only while the guest is stopped and marked.
struct StatedRate {
  static constexpr int kShift = 48;
  static constexpr std::uint64_t kUnscaled = std::uint64_t{1} << kShift;

  std::uint64_t ratio = 0;     // In units of 2^-48. 0 states nothing.
  std::uint64_t rounding = 0;  // The most by which the true ratio differs, in the same units.
  std::uint64_t host_boot =
      0;  // As HostInfo::boot_id, so that a copy of the region states nothing elsewhere.

  friend bool operator==(const StatedRate&, const StatedRate&) = default;
};

struct Launch {
  std::uint64_t pauses_are_marked = 0;  // 1: the counter cannot freeze or jump, or is marked first.
  std::uint64_t shared_oscillator = 0;  // 1: the counter is a fixed multiple of the host's TSC.
  std::uint64_t may_change_epoch = 0;   // 1: consent, given in advance, to any new timescale.
  StatedRate rate;
  std::array<std::uint64_t, 9> spare{};
};
static_assert(sizeof(Launch) == 120);

}  // namespace cotime::records
