// The first quarter second of a course, worked out so that a read needs two multiplications side by side.
//
// It has two straight legs: the slew, and then the target. Its time equals time_at()'s exactly. Its error is
// the chord of reading_at()'s, which curves upward, so it is never smaller and at most a few ns larger.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "clock/course.h"

namespace cotime::clock {

struct Leg {
  RawTime anchor{};
  HostTime time{};
  Rate rate{};
  Nanos error{};
  Rate error_rate{};

  // The time and error of the leg whose word at each offset `word` gives. It asks for each only as it needs
  // it. Requires 0 <= now - anchor < 2^39 ns. Shifting first leaves each result in the product's upper half.
  template <class Word>
  [[nodiscard, gnu::always_inline]] static std::pair<HostTime, Nanos> at(RawTime now, Word word) {
    const auto age = static_cast<std::int64_t>(
        static_cast<std::uint64_t>(ns(now) - word(offsetof(Leg, anchor))) << (64 - Rate::kShift));
    const auto along = [&](std::size_t start, std::size_t slope) {
      const auto rise = static_cast<std::int64_t>((Int128{age} * word(slope)) >> 64);
      return rise + word(start);
    };
    return {host_time(along(offsetof(Leg, time), offsetof(Leg, rate))),
            Nanos{along(offsetof(Leg, error), offsetof(Leg, error_rate))}};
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
