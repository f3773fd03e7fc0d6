// Holds the rates that the kernel states for the system clock to the steering limit.
//
// Samples of the clock show a change of rate only once it has added up to more than their errors, and a
// gradual one can pass for drift. The kernel's figures are exact, but leave out its own phase-locked loop. So
// they can show a breach, and never that the limit is kept.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>

#include "daemon/utc/system_clock_model.h"

namespace cotime::host {

class StatedRates {
 public:
  explicit StatedRates(double limit_ppm) : limit_ppm_(limit_ppm) {}

  // Each breach is reported once.
  [[nodiscard]] bool breaks_limit(const platform::SystemClock::Discipline& discipline, Nanos now) {
    if (discipline.state < 0) return false;
    // `tick` is the microseconds that the clock gains in a hundredth of a second.
    const double ppm = 100.0 * static_cast<double>(discipline.values.tick) +
                       std::ldexp(static_cast<double>(discipline.values.freq), -16);
    std::erase_if(rates_, [now](const Rate& each) { return now - each.at >= SystemClockModel::kLimitSpan; });
    const bool broken =
        std::ranges::any_of(rates_, [&](const Rate& each) { return std::abs(ppm - each.ppm) > limit_ppm_; });
    if (broken) rates_.clear();
    rates_.push_back({now, ppm});
    return broken;
  }

 private:
  struct Rate {
    Nanos at;
    double ppm;
  };

  double limit_ppm_;
  std::deque<Rate> rates_;
};

}  // namespace cotime::host
