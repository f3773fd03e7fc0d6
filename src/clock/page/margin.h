// Works out how long a model stays SYNCED if no more exchanges come.
#pragma once

#include <cmath>

#include "clock/page/clock_model.h"

namespace cotime::clock {

// Models round differently from one to the next, by less than this.
constexpr Nanos kRoundingRoom{4};

// The last moment at which the target's bound allows SYNCED; its anchor if there is none. The model's
// ceiling and slew play no part: a slew that starts within the limit stays within it.
[[nodiscard]] inline RawTime synced_end(const ClockModel& model) {
  constexpr double kLongestNs = 0x1p55;  // A year.
  constexpr double kRounding = 1e-6;
  const Bound& bound = model.bound;
  if (bound.initial >= kSyncedLimit) return model.target.anchor;
  // The root of curve x age^2 + growth x age = room, in the form that also serves for a curve of 0.
  const double room = static_cast<double>((kSyncedLimit - bound.initial).count()) - kRounding;
  const double growth = std::ldexp(static_cast<double>(bound.growth.scaled + 1), -Rate::kShift);
  const double curve = std::ldexp(static_cast<double>(bound.curve), -Bound::kCurveShift);
  const double age =
      std::min(2 * room / (growth + std::sqrt(growth * growth + 4 * curve * room)), kLongestNs);
  // The root errs early, and readers' own arithmetic decides the last nanoseconds.
  Nanos last{static_cast<std::int64_t>(age)};
  const auto holds = [&](Nanos step) {
    return error_after(bound, (last + step).count()) <= kSyncedLimit.count();
  };
  Nanos step{1};
  for (; age < kLongestNs && holds(step); step *= 2) last += step;
  for (step /= 2; step > Nanos::zero(); step /= 2) last += holds(step) ? step : Nanos::zero();
  return std::min(model.target.anchor + last, model.trusted_until - Nanos{1});
}

// The moment of synced_end(), as a time of the clock. Zero for a model that never says SYNCED.
[[nodiscard]] inline HostTime synced_until(const ClockModel& model) {
  if (model.ceiling != Status::kSynced) return {};
  return host_time(static_cast<std::int64_t>(model.target.at(synced_end(model))));
}

// The widest that a bound of `first` gets, with no more exchanges, once `passed` of its `margin` is gone. A
// model's own stays under the chord. The agent may use up the room half as fast again at first, to follow the
// estimate.
[[nodiscard]] inline Nanos widest_error(Nanos first, Nanos passed, Nanos margin) {
  if (passed >= margin) return kSyncedLimit;
  const double left = real(margin - passed) / real(margin);
  return kSyncedLimit - Nanos{static_cast<std::int64_t>(real(kSyncedLimit - first) * left * std::sqrt(left))};
}

// The same limit for `model` at `now`, counted from the model's start.
[[nodiscard]] inline Nanos widest_error(const ClockModel& model, RawTime now) {
  const RawTime start = model.slew.anchor;
  return widest_error(reading_at(model, start).error, std::max(now, start) - start,
                      synced_end(model) - start);
}

}  // namespace cotime::clock
