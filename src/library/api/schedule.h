// Where a cycle's ticks fall. A schedule has a whole number of ticks in each span of whole nanoseconds:
//
//   tick n falls at floor(n * span / ticks) + phase
//
// A period is one tick in a span, and a rate is many ticks in a second. Each time is worked out from the
// tick's number, so that no rounding adds up.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

namespace cotime::clock {

class Schedule {
 public:
  // These are empty unless the period is from 1 ns to 366 days, and the phase is from 0 to just under it.
  [[nodiscard]] static constexpr std::optional<Schedule> of_period(Nanos period, Nanos phase) {
    return checked(period, 1, phase);
  }
  [[nodiscard]] static constexpr std::optional<Schedule> of_rate(std::int64_t hz, Nanos phase) {
    return checked(std::chrono::seconds{1}, hz, phase);
  }

  // The period in ns, rounded down. Two ticks may be 1 ns further apart.
  [[nodiscard]] constexpr std::int64_t period() const { return period_; }

  [[nodiscard]] constexpr std::int64_t time_of(std::int64_t number) const {
    const auto [spans, ticks] = divided(number, ticks_);
    return spans * span_ + ticks * span_ / ticks_ + phase_;
  }

  // The number of the last tick that falls at `time` or before it.
  [[nodiscard]] constexpr std::int64_t newest_at(std::int64_t time) const {
    const auto [spans, rest] = divided(time - phase_, span_);
    return spans * ticks_ + ((rest + 1) * ticks_ - 1) / span_;
  }

 private:
  static constexpr Nanos kLongestSpan = std::chrono::days{366};

  struct Division {
    std::int64_t quotient;
    std::int64_t remainder;  // It is never negative.
  };

  constexpr Schedule(std::int64_t span, std::int64_t ticks, std::int64_t phase)
      : span_(span), ticks_(ticks), phase_(phase), period_(span / ticks) {}

  [[nodiscard]] static constexpr std::optional<Schedule> checked(Nanos span, std::int64_t ticks,
                                                                 Nanos phase) {
    if (ticks < 1 || ticks > span.count() || span > kLongestSpan || phase < Nanos::zero() ||
        phase.count() > (span.count() - 1) / ticks)
      return std::nullopt;
    return Schedule{span.count(), ticks, phase.count()};
  }

  [[nodiscard]] static constexpr Division divided(std::int64_t whole, std::int64_t by) {
    const std::int64_t rest = whole % by;
    return rest < 0 ? Division{whole / by - 1, rest + by} : Division{whole / by, rest};
  }

  // Their product is at most 10^18, so the arithmetic above fits in 64 bits.
  std::int64_t span_;
  std::int64_t ticks_;
  std::int64_t phase_;
  std::int64_t period_;
};

}  // namespace cotime::clock
