#include "daemon/reference/timescale.h"

#include <gtest/gtest.h>

namespace cotime::host {
namespace {

// The ordinal of the step that ends the timescale, or 0 if none of five does.
int ended_by_steps_of(Nanos step, Nanos apart) {
  constexpr Nanos kLook = std::chrono::milliseconds{100};
  TimescaleRecord sample{.before = kLook, .reference = HostTime{std::chrono::hours{1}}, .after = kLook};
  Continuity continuity(sample, 1);
  for (int steps = 1; steps <= 5; ++steps) {
    sample.reference += step;
    for (Nanos since{}; since < apart; since += kLook) {
      sample.before = sample.after += kLook;
      sample.reference += kLook;
      if (!continuity.goes_on_at(sample)) return steps;
    }
  }
  return 0;
}

TEST(Continuity, EndsAtAStepOfOverASecond) {
  using namespace std::chrono_literals;
  EXPECT_EQ(ended_by_steps_of(1100ms, 2s), 1);
  EXPECT_EQ(ended_by_steps_of(-1100ms, 2s), 1);
}

TEST(Continuity, AddsUpOnlyStepsBackThatComeInARun) {
  using namespace std::chrono_literals;
  EXPECT_EQ(ended_by_steps_of(-400ms, 900ms), 3);
  EXPECT_EQ(ended_by_steps_of(-900ms, 1200ms), 0);
  EXPECT_EQ(ended_by_steps_of(900ms, 100ms), 0);
}

}  // namespace
}  // namespace cotime::host
