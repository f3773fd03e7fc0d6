// Estimates how far the host's system clock is from its source, from the offsets that the time daemons
// measure.
//
// It is no proof. No time daemon can measure the asymmetry of the network, and offsets between two questions
// are not seen.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <limits>

#include "common/base/time.h"

namespace cotime::host {

// Adds one more link to an estimate. Both are as records::SourceQuality has them, where 0 is none.
[[nodiscard]] constexpr std::uint32_t estimate_with(std::uint32_t estimate_ns, Nanos link) {
  const bool fits = link.count() <= std::int64_t{std::numeric_limits<std::uint32_t>::max() - estimate_ns};
  return estimate_ns != 0 && fits ? estimate_ns + static_cast<std::uint32_t>(link.count()) : 0;
}

class ErrorEstimate {
 public:
  // Takes the offsets of the links between the source and the clock, as one answer gives them. Returns the
  // worst recent sum of their sizes, as records::SourceQuality has it: at least 1, or 0 if it does not fit.
  [[nodiscard]] std::uint32_t add(std::initializer_list<Nanos> offsets) {
    double& sum = recent_[count_++ % recent_.size()] = 0;
    for (const Nanos offset : offsets) sum += std::abs(real(offset));
    const double worst = std::max(std::ranges::max(recent_), 1.0);
    return worst <= std::numeric_limits<std::uint32_t>::max() ? static_cast<std::uint32_t>(worst) : 0;
  }

 private:
  // A servo's offset passes through zero all the time, so the last one alone would flatter. These cover 8 s,
  // which is eight samples at PTP's default rate.
  std::array<double, 16> recent_{};
  std::size_t count_ = 0;
};

}  // namespace cotime::host
