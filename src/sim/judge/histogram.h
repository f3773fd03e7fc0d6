// A histogram of nanoseconds, good to 3%. Unlike a library's, it is plain data that may live in shared
// memory.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::sim {

// Quantiles are rounded up, and `worst` is exact.
struct Quantiles {
  std::uint64_t count = 0;
  Nanos p50{};
  Nanos p99{};
  Nanos worst{};
};

class Histogram {
 public:
  // A negative value counts as 0.
  void add(Nanos value) {
    worst_ = std::max(worst_, value);
    const auto bits = static_cast<std::uint64_t>(std::clamp<std::int64_t>(value.count(), 0, kLargest));
    const auto shift = static_cast<std::size_t>(std::bit_width(bits >> (kFineBits + 1)));
    ++counts_[(shift << kFineBits) + (bits >> shift)];
  }

  void add(const Histogram& other) {
    worst_ = std::max(worst_, other.worst_);
    for (std::size_t i = 0; i < counts_.size(); ++i) counts_[i] += other.counts_[i];
  }

  [[nodiscard]] Quantiles quantiles() const {
    std::uint64_t total = 0;
    for (const std::uint64_t count : counts_) total += count;
    return {total, at_rank((total + 1) / 2), at_rank(total - total / 100), worst_};
  }

 private:
  static constexpr std::size_t kFineBits = 5;
  static constexpr std::size_t kBits = 40;
  static constexpr std::int64_t kLargest = (std::int64_t{1} << kBits) - 1;

  [[nodiscard]] Nanos at_rank(std::uint64_t rank) const {
    std::uint64_t seen = 0;
    for (std::size_t i = 0; i + 1 < counts_.size(); ++i) {
      seen += counts_[i];
      if (seen < rank) continue;
      const std::size_t shift = std::max<std::size_t>(i >> kFineBits, 1) - 1;
      return std::min(worst_, Nanos{((i - (shift << kFineBits) + 1) << shift) - 1});
    }
    return worst_;
  }

  std::array<std::uint64_t, (kBits - kFineBits + 1) << kFineBits> counts_{};
  Nanos worst_{};
};

}  // namespace cotime::sim
