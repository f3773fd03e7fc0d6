#include "sync/reserve.h"

#include <gtest/gtest.h>

#include <cmath>

namespace cotime::sync {
namespace {

const Reserve kReserve{Nanos{8'000'000}};

TEST(Reserve, ASuddenMoveOfTheAimNeverCostsSynced) {
  const Interval offset{-650, 650};
  for (int clock = -300; clock <= 300; clock += 50) {
    for (int wanted = -650; wanted <= 650; wanted += 50) {
      const auto error_with = [&](double aim) { return offset.farthest_from(aim) + std::abs(aim - clock); };
      const double aim =
          kReserve.within_reach({.offset = static_cast<double>(wanted)}, {.offset = offset}, clock).offset;
      EXPECT_LT(error_with(aim), 1000);
      EXPECT_LE(std::abs(aim - wanted), std::abs(clock - wanted));
      EXPECT_TRUE(aim == wanted || error_with(wanted) > 950);
    }
  }
}

TEST(Reserve, AYoungProofKeepsASyncedClockFromTheEdge) {
  // 8 ppm for 60 ms leaves 490 of the 970 ns.
  const Proved proved{.offset = {-400, 400}, .frequency = {-8 * kPpm, 8 * kPpm}};
  EXPECT_NEAR(kReserve.within_reach({.offset = -300}, proved, 0).offset, -90, 1);
  EXPECT_NEAR(kReserve.within_reach({.offset = -300}, proved, -200).offset, -216, 1);
  EXPECT_EQ(kReserve.within_reach({.offset = -400}, proved, -350).offset, -350);
  EXPECT_EQ(kReserve.within_reach({.offset = -150}, proved, -200).offset, -150);
}

}  // namespace
}  // namespace cotime::sync
