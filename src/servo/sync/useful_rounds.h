// What share of the rounds do anything to keep SYNCED.
//
// A margin that rests on a few lucky samples is worth less than one that every round renews. A round is
// useful to an edge of the interval if it would hold that edge by itself, within the room that is left.
#pragma once

#include <algorithm>

#include "servo/sync/lock_detector.h"
#include "servo/sync/offset.h"

namespace cotime::sync {

class UsefulRounds {
 public:
  // `excess` is how far the round's quickest message in each direction fell outside the proved interval.
  void add(const Delays& excess, double room) {
    rounds_ = std::min(rounds_ + 1, kMemory);
    to_host_ += ((excess.to_host < room ? 1 : 0) - to_host_) / rounds_;
    to_guest_ += ((excess.to_guest < room ? 1 : 0) - to_guest_) / rounds_;
  }

  // What `margin` is worth. A long one with room to spare is worth something however few rounds are useful.
  [[nodiscard]] Nanos discounted(const Margin& margin) const {
    const double share =
        std::max(std::min(to_host_, to_guest_), margin.room() >= kLeastRoomNs ? kLeastShare : 0);
    return Nanos{static_cast<std::int64_t>(real(margin.length()) * share)};
  }

 private:
  // A bound that grows slowly has a long margin even at the very limit, where only luck renews it.
  static constexpr double kLeastRoomNs = 100;
  static constexpr double kMemory = 256;

  double rounds_ = 0;
  double to_host_ = 1;
  double to_guest_ = 1;
};

}  // namespace cotime::sync
