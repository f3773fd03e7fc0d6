// What a guest's completed exchanges proved about its offset, at any moment of the run.
//
// This is the judge's own arithmetic, and shares nothing with src/servo/sync. It uses every pair of
// exchanges, so no agent can know more. An offset of at least `low` at one time and at most `high` a span T
// later gives
//
//   frequency from then on <= (high - low) / T + step + ramp x (T / 2 + time since)
//
// and likewise from below.
#pragma once

#include <vector>

#include "sim/judge/timeline.h"

namespace cotime::sim {

// About the interval's middle. It leaves an agent 100 ns for rounding, and for a clock that is not there.
constexpr Nanos kProvableLimit{900};

class Provable {
 public:
  Provable(const GuestSetup& setup, const ExchangeLog& exchanges, const Timeline& timeline);

  // Whether the exchanges completed by `known` still proved a bound of `limit` at `time`.
  [[nodiscard]] bool holds(Nanos known, Nanos time, Nanos limit = kProvableLimit) const;

  // From each burst to the next, if its proof would have lasted for `margin` with no other.
  [[nodiscard]] SpanSet lasting(Nanos margin) const;

 private:
  // The interval after one burst. Its width after a span T is width + growth x T + ramp x T^2.
  struct Interval {
    Nanos at{};
    Nanos valid_until{};
    float width_ns = 0;
    float growth_ppb = 0;
    float ramp_ppb_per_s = 0;

    [[nodiscard]] bool holds_at(Nanos time, Nanos limit = kProvableLimit) const;
  };

  std::vector<Interval> intervals_;
};

}  // namespace cotime::sim
