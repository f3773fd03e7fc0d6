#include "servo/sync/delay_variation.h"

#include <algorithm>
#include <utility>

namespace cotime::sync {
namespace {

// A wider span reaches into stalls, hidden delay or a wait for another guest, and says nothing about the
// floor.
constexpr double kWidestSpan = 250;

// The average starts from nothing, as if it had the lesser number of rounds already.
constexpr double kLeastMemory = 8;
constexpr double kMostMemory = 32;

// The least of seven delays with an exponential tail lies 0.39 spans above the floor, and further if they
// have several sources. On real paths a larger share adds a bias: see journal/spot-checks.md.
constexpr double kSpansAboveFloor = 0.44;

}  // namespace

void DelayVariation::add(Delays delays) {
  for (std::size_t rank = 0; rank < std::min(exchanges_, kLeast); ++rank) {
    if (delays.to_host < least_[rank].to_host) std::swap(delays.to_host, least_[rank].to_host);
    if (delays.to_guest < least_[rank].to_guest) std::swap(delays.to_guest, least_[rank].to_guest);
  }
  if (exchanges_ < kLeast) least_[exchanges_] = delays;
  ++exchanges_;
}

void DelayVariation::end_round() {
  if (std::exchange(exchanges_, 0) <= kLeast) return;
  const Delays span{least_.back().to_host - least_.front().to_host,
                    least_.back().to_guest - least_.front().to_guest};
  if (std::max(span.to_host, span.to_guest) > kWidestSpan) return;
  rounds_ = std::min(rounds_ + 1, kMostMemory);
  lopsidedness_ += (span.asymmetry() - lopsidedness_) / std::max(rounds_, kLeastMemory);
}

double DelayVariation::asymmetry() const { return kSpansAboveFloor * lopsidedness_; }

}  // namespace cotime::sync
