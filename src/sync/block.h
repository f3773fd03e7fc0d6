// Gathers a few rounds into one measurement of the least delay in each direction.
//
// Delays have a sharp floor and a long tail, so a low order statistic is far steadier than a mean. The two
// directions are sorted apart, since a stall or a queue seldom hits both.
#pragma once

#include <array>
#include <cstddef>

#include "sync/offset.h"

namespace cotime::sync {

class Block {
 public:
  static constexpr std::size_t kMostRounds = 8;

  // Requires fewer than kMostRounds rounds so far.
  void add(RawTime time, const Delays& least, std::size_t exchanges);
  void clear() { rounds_ = 0; }

  [[nodiscard]] std::size_t rounds() const { return rounds_; }

  // These require a round.
  [[nodiscard]] RawTime first() const { return first_; }
  [[nodiscard]] RawTime middle() const { return first_ + (last_ - first_) / 2; }
  [[nodiscard]] Delays floor() const;

  // How many full rounds it is worth.
  [[nodiscard]] double weight() const { return weight_; }

 private:
  std::size_t rounds_ = 0;
  double weight_ = 0;
  RawTime first_{};
  RawTime last_{};
  std::array<double, kMostRounds> to_host_{};
  std::array<double, kMostRounds> to_guest_{};
};

}  // namespace cotime::sync
