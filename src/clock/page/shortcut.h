// A bounded model, laid out so that a read needs only the upper halves of 64-bit products.
//
// It gives exactly what reading_at() gives, so a status cannot depend on which of the two a read used.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "clock/page/clock_model.h"

namespace cotime::clock {

struct Shortcut {
  // Ages are shifted up by one and rates by the other, which together move a Rate's point to bit 64.
  static constexpr int kAgeShift = 2;
  static constexpr int kRateShift = 64 - Rate::kShift - kAgeShift;

  RawTime start{};
  Nanos span{};  // Zero if the model is unset, unbounded or too extreme for 64 bits.
  Nanos turn{};  // The slew lasts this long from the start.
  RawTime anchor{};
  HostTime time{};
  std::uint64_t rate = 0;
  Nanos error{};
  std::uint64_t growth = 0;
  std::uint64_t curve = 0;
  RawTime slew_anchor{};
  HostTime slew_time{};
  std::uint64_t slew_rate = 0;

  // The time and error at `elapsed` < span from the start. `word` gives the word at each offset, and is asked
  // for each only as it is needed.
  template <class Word>
  [[nodiscard, gnu::always_inline]] static std::pair<HostTime, Nanos> at(RawTime now, std::uint64_t elapsed,
                                                                         Word word) {
    const auto times = [](std::uint64_t a, std::uint64_t b) {
      return static_cast<std::uint64_t>((Uint128{a} * b) >> 64);
    };
    const std::uint64_t age = (static_cast<std::uint64_t>(ns(now)) - word(offsetof(Shortcut, anchor)))
                              << kAgeShift;
    const std::uint64_t slope =
        times(age, word(offsetof(Shortcut, curve))) + word(offsetof(Shortcut, growth));
    // The sums are unsigned, since the words may be torn or lost. The caller finds that out afterwards.
    std::uint64_t time = times(age, word(offsetof(Shortcut, rate))) + word(offsetof(Shortcut, time));
    std::uint64_t error = times(age, slope << kRateShift) + word(offsetof(Shortcut, error));
    // A branch, which is foreseen, so that nothing waits for the comparison.
    if (__builtin_expect_with_probability(static_cast<long>(elapsed < word(offsetof(Shortcut, turn))), 0,
                                          0.99) != 0) {
      const std::uint64_t slewed =
          static_cast<std::uint64_t>(ns(now)) - word(offsetof(Shortcut, slew_anchor));
      const std::uint64_t slew = times(slewed << kAgeShift, word(offsetof(Shortcut, slew_rate))) +
                                 word(offsetof(Shortcut, slew_time));
      error += static_cast<std::int64_t>(time - slew) > 0 ? time - slew : slew - time;
      time = slew;
    }
    return {host_time(static_cast<std::int64_t>(time)), Nanos{static_cast<std::int64_t>(error)}};
  }
};

// Whole nanoseconds from the slew's anchor until the unrounded lines have met, or some hours if that is less.
[[nodiscard]] Nanos meeting(const ClockModel& model);

// For the counter from `start` until before `end`, or as much of that as it can give.
[[nodiscard]] Shortcut shortcut_of(const ClockModel& model, RawTime start, RawTime end);

}  // namespace cotime::clock
