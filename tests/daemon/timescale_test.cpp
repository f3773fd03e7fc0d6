#include "daemon/reference/timescale.h"

#include <gtest/gtest.h>

namespace cotime::host {
namespace {

// The ordinal of the step that ends the timescale, or 0 if none of five does.
int ended_by_steps_of(Nanos step, Nanos apart) {
  constexpr Nanos kLook = std::chrono::milliseconds{100};
  TimescaleRecord sighting{.before = kLook, .reference = HostTime{std::chrono::hours{1}}, .after = kLook};
  Continuity continuity(sighting, 1);
  for (int steps = 1; steps <= 5; ++steps) {
    sighting.reference += step;
    for (Nanos since{}; since < apart; since += kLook) {
      sighting.before = sighting.after += kLook;
      sighting.reference += kLook;
      if (!continuity.goes_on_at(sighting)) return steps;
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
