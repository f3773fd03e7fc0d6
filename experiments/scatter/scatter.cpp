#include "scatter.h"

#include <algorithm>
#include <utility>

namespace cotime::sync {
namespace {

// Of the span from the least delay to the third least. A flat density would give 0.5; real ones thin out
// towards the floor.
constexpr double kShareOfSpan = 0.75;

// A wider span reaches into stalls or hidden delay, and says nothing about the floor.
constexpr double kWidestSpan = 400;

constexpr double kMemoryRounds = 24;

}  // namespace

void Scatter::Direction::add(double delay, std::size_t earlier) {
  for (std::size_t rank = 0; rank < std::min(earlier, kLeast); ++rank) {
    if (delay < least[rank]) std::swap(delay, least[rank]);
  }
  if (earlier < kLeast) least[earlier] = delay;
}

void Scatter::Direction::end_round() {
  const double span = least.back() - least.front();
  if (span > kWidestSpan) return;
  rounds = std::min(rounds + 1, kMemoryRounds);
  above_floor += (kShareOfSpan * span - above_floor) / rounds;
}

void Scatter::add(const Delays& delays) {
  to_host_.add(delays.to_host, exchanges_);
  to_guest_.add(delays.to_guest, exchanges_);
  ++exchanges_;
}

void Scatter::end_round() {
  if (std::exchange(exchanges_, 0) <= kLeast) return;
  to_host_.end_round();
  to_guest_.end_round();
}

}  // namespace cotime::sync
