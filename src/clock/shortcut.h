// The first quarter second of a course, worked out so that a read needs two multiplications side by side.
//
// It has two straight legs: the slew, and then the target. Its time equals time_at()'s exactly. Its error is
// the chord of reading_at()'s, which curves upward, so it is never smaller and at most a few ns larger.
#pragma once

#include <cstdint>

#include "clock/course.h"

namespace cotime::clock {

struct Leg {
  RawTime anchor{};
  HostTime time{};
  Rate rate{};
  Nanos error{};
  Rate error_rate{};

  // Requires 0 <= now - anchor < 2^39 ns. Shifting first leaves each result in the product's upper half.
  [[nodiscard, gnu::always_inline]] constexpr Reading at(RawTime now, Status ceiling) const {
    const auto age =
        static_cast<std::int64_t>(static_cast<std::uint64_t>((now - anchor).count()) << (64 - Rate::kShift));
    const auto times = [age](Rate factor) {
      return Nanos{static_cast<std::int64_t>((Int128{age} * factor.scaled) >> 64)};
    };
    const Nanos aged = error + times(error_rate);
    return {time + times(rate), aged, aged <= kSyncedLimit ? ceiling : Status::kHoldover};
  }
};

struct Shortcut {
  RawTime start{};
  Nanos turn{};  // The slew lasts this long from the start.
  Nanos span{};  // Zero if the course is unset, unbounded or too extreme for 64 bits.
  Leg slew;
  Leg target;
};

[[nodiscard]] Shortcut shortcut_of(const Course& course);

}  // namespace cotime::clock
