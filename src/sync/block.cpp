#include "sync/block.h"

#include <algorithm>

namespace cotime::sync {
namespace {

// The least of n delays scatters as 1 / n, and a round's first exchanges are its slowest.
constexpr double kFullRound = 5;

// The second least of four or more, which one lucky round cannot move.
double low_value(std::array<double, Block::kMostRounds> values, std::size_t count) {
  const auto rank = static_cast<std::ptrdiff_t>(count > 3 ? 1 : 0);
  std::partial_sort(values.begin(), values.begin() + rank + 1, values.begin() + count);
  return values[rank];
}

}  // namespace

void Block::add(RawTime time, const Delays& least, std::size_t exchanges) {
  if (rounds_ == 0) {
    first_ = time;
    weight_ = 0;
  }
  const double fullness = std::min(static_cast<double>(exchanges) / kFullRound, 1.0);
  weight_ += fullness * fullness;
  last_ = time;
  to_host_[rounds_] = least.to_host;
  to_guest_[rounds_] = least.to_guest;
  ++rounds_;
}

Delays Block::floor() const { return {low_value(to_host_, rounds_), low_value(to_guest_, rounds_)}; }

}  // namespace cotime::sync
