#include "tools/qualify/line_fit.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace cotime::qualify {
namespace {

// A guest reports these, so they may be anything, and are subtracted where that cannot overflow.
double host_span(const Pairing& from, const Pairing& to) {
  return static_cast<double>(Int128{ns(to.host)} - ns(from.host));
}

double counter_gain(const Pairing& from, const Pairing& to) {
  return static_cast<double>(Int128{ns(to.counter)} - ns(from.counter) -
                             (Int128{ns(to.host)} - ns(from.host)));
}

}  // namespace

// For a given slope, each pairing allows an interval of intercepts, and intervals that meet in pairs all
// meet. So a line exists exactly if some slope suits every two pairings.
std::optional<Frequencies> fit_line(std::span<const Pairing> pairings) {
  constexpr double kMillion = 1e6;
  Frequencies frequencies{-std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
  for (std::size_t j = 1; j < pairings.size(); ++j) {
    for (const Pairing& from : pairings.first(j)) {
      const Pairing& to = pairings[j];
      const double doubt = static_cast<double>(from.error.count()) + static_cast<double>(to.error.count());
      frequencies.least_ppm =
          std::max(frequencies.least_ppm, kMillion * (counter_gain(from, to) - doubt) / host_span(from, to));
      frequencies.most_ppm =
          std::min(frequencies.most_ppm, kMillion * (counter_gain(from, to) + doubt) / host_span(from, to));
    }
  }
  return frequencies.least_ppm <= frequencies.most_ppm ? std::optional{frequencies} : std::nullopt;
}

Nanos counter_shift(std::span<const Pairing> earlier, const Pairing& later) {
  const double pace =
      counter_gain(earlier.front(), earlier.back()) / host_span(earlier.front(), earlier.back());
  constexpr double kFarthest = 1e18;
  return Nanos{std::llround(std::clamp(
      counter_gain(earlier.back(), later) - pace * host_span(earlier.back(), later), -kFarthest, kFarthest))};
}

}  // namespace cotime::qualify
