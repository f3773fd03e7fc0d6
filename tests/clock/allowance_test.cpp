#include "publish/allowance.h"

#include <gtest/gtest.h>

#include "clock/rig.h"

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

Nanos after_failures(int count, bool slows) {
  Allowance allowance(slows);
  for (int i = 0; i < count; ++i) allowance.note_failure();
  return allowance.lateness();
}

TEST(Allowance, AFewFailuresDoNotLetAPublicationThatSlowsTheClockComeLate) {
  EXPECT_GT(after_failures(9, false), 100us);
  EXPECT_LT(after_failures(9, true), 10us);
}

// Readers wait for a new entry to reach what the old one has shown, and so the clock stands for that long.
TEST(Allowance, SevenLateAttemptsAtSlowingTheClockDoNotMakeItStand) {
  Rig rig;
  rig.set();
  std::int64_t shown = 0;
  rig.hook.after_look = [&, attempts = 0]() mutable {
    if (++attempts > 7) return;
    rig.advance(100us);
    shown = ns(rig.truth());
  };
  rig.steer(-1s, times(0.5), Status::kHoldover);
  ASSERT_EQ(rig.writer->current().slew.rate, times(0.5));
  EXPECT_GE(ns(time_at(rig.writer->current(), rig.counter())), shown);
}

TEST(Allowance, TheSlowestMachineStillGetsThrough) {
  EXPECT_EQ(after_failures(200, true), transport::kMostAllowed);
}

}  // namespace
}  // namespace cotime::clock
