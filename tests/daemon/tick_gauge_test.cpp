#include "daemon/reference/tick_gauge.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace cotime::host {
namespace {

// CLOCK_MONOTONIC_RAW on a TSC of so many kHz, with the greatest multiplier that cannot overflow in 600 s.
struct ScriptedRawClock {
  explicit ScriptedRawClock(std::uint64_t frequency_khz) : khz(frequency_khz) {
    const auto bits = 64 - static_cast<int>(std::bit_width(600'000 * khz));
    for (;; --shift) {
      multiplier = ((std::uint64_t{1'000'000} << shift) + khz / 2) / khz;
      if (multiplier >> bits == 0) break;
    }
  }

  // The two reads of the TSC are 30 ns apart.
  TscSample sample(std::uint64_t ms, Nanos step = {}) {
    const std::uint64_t ticks = (std::uint64_t{1} << 55) + ms * khz;
    const std::uint64_t width = khz * 30 / 1'000'000;
    const std::uint64_t before = ticks - random() % width;
    return {before, Nanos{(Uint128{ticks} * multiplier) >> shift} + step, before + width};
  }

  [[nodiscard]] double tick_ns() const { return std::ldexp(static_cast<double>(multiplier), -shift); }

  std::uint64_t khz;
  std::uint64_t multiplier = 0;
  int shift = 32;
  std::mt19937_64 random{khz};
};

// The daemon takes a sample every 250 ms. A TSC of under 1 GHz may need one more.
TEST(TickGauge, StatesTheKernelsRatioWithinASecondFromOneGigahertzAndNeverAnotherRatio) {
  for (std::uint64_t khz = 800'000; khz < 6'000'000; khz += 1'237) {
    ScriptedRawClock clock(khz);
    TickGauge gauge(clock.sample(0));
    const std::uint64_t due_ms = khz >= 1'000'000 ? 1'000 : 1'250;
    for (const std::uint64_t ms : {8ULL, 250ULL, 500ULL, 750ULL, 1'000ULL, 1'250ULL, 400 * 86'400'000ULL}) {
      const records::TickLength tick = gauge.note(clock.sample(ms), true);
      ASSERT_TRUE(tick.ns() == clock.tick_ns() || (ms < due_ms && tick.multiplier == 0)) << khz;
    }
  }
}

TEST(TickGauge, BeginsAgainAfterATroubleOrARatioThatTheKernelCannotHave) {
  for (const bool steady : {false, true}) {
    ScriptedRawClock clock(2'500'000);
    TickGauge gauge(clock.sample(0));
    // A step of 1,490 ns in 10 s passes for the next ratio, so only the trouble tells of it. Half of that
    // fits no ratio.
    const Nanos step{steady ? 700 : 1'490};
    EXPECT_EQ(gauge.note(clock.sample(10'000, step), steady).multiplier, 0);
    EXPECT_EQ(gauge.note(clock.sample(11'000, step), true).ns(), clock.tick_ns());
  }
}

}  // namespace
}  // namespace cotime::host
