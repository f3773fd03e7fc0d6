// Gathers a few rounds into one measurement of the least delay in each direction.
//
// Delays have a sharp minimum and a long tail, so the least is far steadier than a mean. The two directions
// are taken apart, since a stall or a queue seldom hits both.
#pragma once

#include <algorithm>
#include <cstddef>

#include "servo/sync/offset.h"

namespace cotime::sync {

class Block {
 public:
  static constexpr std::size_t kMostRounds = 8;

  void add(RawTime time, const Delays& least, std::size_t exchanges) {
    if (rounds_++ == 0) {
      first_ = time;
      least_ = least;
      weight_ = 0;
    }
    const double fullness = std::min(static_cast<double>(exchanges) / kFullRound, 1.0);
    weight_ += fullness * fullness;
    last_ = time;
    least_ = least_of(least_, least);
  }
  void clear() { rounds_ = 0; }

  [[nodiscard]] std::size_t rounds() const { return rounds_; }

  // These require a round.
  [[nodiscard]] RawTime first() const { return first_; }
  [[nodiscard]] RawTime middle() const { return first_ + (last_ - first_) / 2; }
  [[nodiscard]] Delays least() const { return least_; }

  // How many full rounds it is worth.
  [[nodiscard]] double weight() const { return weight_; }

 private:
  // The least of n delays varies as 1 / n, and a round's first exchanges are its slowest.
  static constexpr double kFullRound = 5;

  std::size_t rounds_ = 0;
  double weight_ = 0;
  RawTime first_{};
  RawTime last_{};
  Delays least_;
};

}  // namespace cotime::sync
