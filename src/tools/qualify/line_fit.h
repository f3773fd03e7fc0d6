// Whether a guest's counter is one fixed multiple of the reference, and what a pause does to it.
//
// It shares no code with the agent's own test of the same, which it is meant to check.
#pragma once

#include <optional>
#include <span>

#include "common/base/time.h"

namespace cotime::qualify {

// When the counter read this, the reference was within `error` of that.
struct Pairing {
  RawTime counter{};
  HostTime host{};
  Nanos error{};
};

// The counter's frequency error lies between these.
struct Frequencies {
  double least_ppm = 0;
  double most_ppm = 0;
};

// Those of all the lines that pass through every pairing. Empty if none does. Requires rising host times.
[[nodiscard]] std::optional<Frequencies> fit_line(std::span<const Pairing> pairings);

// How far the counter is ahead at `later`, of where its pace in `earlier` would have put it. Requires two.
[[nodiscard]] Nanos counter_shift(std::span<const Pairing> earlier, const Pairing& later);

}  // namespace cotime::qualify
