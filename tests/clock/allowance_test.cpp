#include "publish/allowance.h"

#include <gtest/gtest.h>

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

TEST(Allowance, TheSlowestMachineStillGetsThrough) {
  EXPECT_EQ(after_failures(200, true), transport::kMostAllowed);
}

}  // namespace
}  // namespace cotime::clock
