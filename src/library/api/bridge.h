// Between the clock and one of the guest kernel's. journal/bridge.md has the options.
//
// A read of the kernel's clock between two readings is a pair. Between two pairs, the offset of the clocks is
// interpolated. Nothing is claimed beyond the pairs, since the kernel's clock may be stepped at any moment.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <array>
#include <span>

#include "clock/page/reader.h"
#include "library/api/kernel_clock.h"

namespace cotime::clock {

class Bridge {
 public:
  static constexpr std::size_t kPairs = 1024;

  // The kernel's clock runs within `limit`, a fraction under 1, of the reference's rate. Takes the first
  // pair.
  Bridge(Reader& reader, KernelClock& kernel, double limit);

  // Each takes a pair.
  void from_kernel(std::span<const std::int64_t> times, cotime_reading* readings);
  [[nodiscard]] cotime_reading to_kernel(std::int64_t time);

 private:
  struct Pair {
    std::int64_t kernel;
    std::int64_t time;  // Midway between the two sides.
    // Stamps, so that a pair loses its bound if that is later found wrong.
    cotime_stamp before;
    cotime_stamp after;
  };

  // The time between two pairs.
  struct Link {
    std::int64_t kernel = 0;  // These two are at its start.
    std::int64_t time = 0;
    std::uint64_t length = 0;  // By the kernel's clock.
    double per_length = 0;
    double gain = 0;  // Of the reference on the kernel's clock, over the length.
    double first_error = 0;
    double last_error = 0;
    double slack = 0;       // The most that the limit lets the reference gain.
    cotime_reading like{};  // The status, the disruptions and the epoch.

    [[nodiscard]] cotime_reading at(std::int64_t elapsed) const;
  };

  // Times that the kernel's clock may have shown under an earlier setting.
  struct Doubt {
    std::int64_t from = INT64_MAX;
    std::int64_t until = INT64_MIN;

    void add(const Doubt& other) { *this = {std::min(from, other.from), std::max(until, other.until)}; }
    [[nodiscard]] bool has(std::int64_t time) const { return time <= until && time >= from; }
  };

  void take_pair();
  [[nodiscard]] const Pair& pair(std::uint64_t number) const { return pairs_[number % kPairs]; }
  // Empty unless both have a bound, with no disruption from the first to the last.
  [[nodiscard]] std::optional<Link> link(const Pair& first, const Pair& last) const;
  // The first pair from `oldest` on whose field is over `value`, or taken_.
  [[nodiscard]] std::uint64_t first_after(std::uint64_t oldest, std::int64_t Pair::* field,
                                          std::int64_t value) const;
  [[nodiscard]] cotime_reading guess(Int128 time) const;

  Reader& reader_;
  KernelClock& kernel_;
  double limit_;  // On the reference's rate, by the kernel's clock.
  Nanos setting_;
  Nanos at_boot_;  // Under that setting.
  Doubt doubt_;
  Doubt later_doubt_;  // From before a step back to below all of it.
  cotime_reading latest_{};
  std::uint64_t narrowest_ = 0;  // Of the pairs, since the last that could not come near it.
  std::uint64_t taken_ = 0;
  std::uint64_t oldest_ = 0;    // The first pair that is left, and follows the last step or broken limit.
  std::uint64_t unbroken_ = 0;  // Likewise, and it follows the last disruption.
  std::array<Pair, kPairs> pairs_{};
};

}  // namespace cotime::clock
