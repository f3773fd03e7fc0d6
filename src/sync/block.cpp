#include "sync/block.h"

#include <algorithm>

namespace cotime::sync {
namespace {

// The second least of five or more, which one lucky round cannot move.
double low_value(std::array<double, Block::kMostRounds> values, std::size_t count) {
  const auto rank = static_cast<std::ptrdiff_t>(count > 4 ? 1 : 0);
  std::partial_sort(values.begin(), values.begin() + rank + 1, values.begin() + count);
  return values[rank];
}

}  // namespace

void Block::add(RawTime time, const Delays& least) {
  if (rounds_ == 0) first_ = time;
  last_ = time;
  to_host_[rounds_] = least.to_host;
  to_guest_[rounds_] = least.to_guest;
  ++rounds_;
}

Delays Block::floor() const { return {low_value(to_host_, rounds_), low_value(to_guest_, rounds_)}; }

}  // namespace cotime::sync
