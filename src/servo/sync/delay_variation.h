// Measures how far each direction's least delays lie above their floor.
//
// A direction that varies more stays further above it, and half of the difference would be clock error.
// The spacing of one burst's least delays shows the variation, and needs no clock.
#pragma once

#include <array>
#include <cstddef>

#include "servo/sync/offset.h"

namespace cotime::sync {

class DelayVariation {
 public:
  void add(Delays delays);
  void end_round();

  // What delay variation alone adds to the asymmetry of the least delays.
  [[nodiscard]] double asymmetry() const;

 private:
  static constexpr std::size_t kLeast = 3;

  std::array<Delays, kLeast> least_{};  // Each direction is in its own order.
  std::size_t exchanges_ = 0;           // In this round.
  double lopsidedness_ = 0;  // The mean asymmetry of the spans from the least delay to the third least.
  double rounds_ = 0;
};

}  // namespace cotime::sync
