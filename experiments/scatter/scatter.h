// Set aside: the daemon now stamps a ring request at once, which removed the bias that this corrected.
//
// Estimates how far a burst's least delay still lies above the floor, in each direction.
//
// On a busy ring the host notices a request late, by a random amount, so that direction's least delay is
// further from its floor than the other's, and the clock would run ahead by half the difference. The least
// few of a burst lie about as far apart as the least lies from the floor, and their spacing needs no clock.
#pragma once

#include <array>
#include <cstddef>

#include "sync/lead.h"

namespace cotime::sync {

class Scatter {
 public:
  void add(const Delays& delays);
  void end_round();

  [[nodiscard]] Delays above_floor() const { return {to_host_.above_floor, to_guest_.above_floor}; }

 private:
  static constexpr std::size_t kLeast = 3;

  struct Direction {
    std::array<double, kLeast> least{};  // Of this round, in rising order.
    double rounds = 0;
    double above_floor = 0;

    void add(double delay, std::size_t earlier);
    void end_round();
  };

  std::size_t exchanges_ = 0;
  Direction to_host_;
  Direction to_guest_;
};

}  // namespace cotime::sync
