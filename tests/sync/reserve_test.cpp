#include "sync/reserve.h"

#include <gtest/gtest.h>

#include <cmath>

namespace cotime::sync {
namespace {

TEST(Reserve, ASuddenMoveOfTheAimNeverCostsSynced) {
  const Interval lead{-650, 650};
  for (int clock = -300; clock <= 300; clock += 50) {
    for (int wanted = -650; wanted <= 650; wanted += 50) {
      const auto error_with = [&](double aim) { return lead.farthest_from(aim) + std::abs(aim - clock); };
      const double aim = within_reach({.lead = static_cast<double>(wanted)}, lead, clock).lead;
      EXPECT_LT(error_with(aim), 1000);
      EXPECT_LE(std::abs(aim - wanted), std::abs(clock - wanted));
      EXPECT_TRUE(aim == wanted || error_with(wanted) > 950);
    }
  }
}

}  // namespace
}  // namespace cotime::sync
