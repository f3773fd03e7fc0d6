#include "library/run/period_detector.h"

#include <gtest/gtest.h>

#include <vector>

#include "library/run/clock_offset.h"

namespace cotime::run {
namespace {

// Feeds a detector as a sleeping thread does. Times are in any unit, and the schedule's period is 1,000.
class PeriodDetection : public testing::Test {
 protected:
  // Each sleep is asked for `work` after the deadline before it.
  void take_steps(const std::vector<std::int64_t>& steps, int rounds = 1, std::int64_t work = 0) {
    for (int round = 0; round < rounds; ++round) {
      for (const std::int64_t step : steps) {
        const std::int64_t now = deadline + work;
        detector.add(deadline += step);
        if (const auto found = detector.change({.period = 1000}, loop, now)) loop = *found;
        if (loop.period != 0) loop.origin = deadline - modulo(deadline - loop.origin, loop.period);
      }
    }
  }

  PeriodDetector detector;
  PeriodDetector::Pattern loop{};
  std::int64_t deadline = 1'000'000;
};

TEST_F(PeriodDetection, FindsALoopAtItsThirdSleep) {
  take_steps({2000}, 2);
  EXPECT_EQ(loop.period, 0);
  take_steps({2000});
  EXPECT_EQ(loop.period, 2000);
}

TEST_F(PeriodDetection, TakesARepeatedDeadlineForTheSameSleep) {
  EXPECT_TRUE(detector.add(5000));
  EXPECT_FALSE(detector.add(5000));
}

TEST_F(PeriodDetection, GivesOnlyTheStepOfALoopThatDoesNotFit) {
  take_steps({1500}, 20);
  EXPECT_EQ(loop.period, 0);
  EXPECT_EQ(detector.steady_step(), 1500);
}

TEST_F(PeriodDetection, PutsTheFirstOfSeveralSleepsOnTheTick) {
  take_steps({700, 300}, 2);
  EXPECT_EQ(loop.period, 1000);
  EXPECT_EQ(loop.origin % 1000, 700);
}

TEST_F(PeriodDetection, FindsTheSchedulesPeriodBesideAPulseThatVaries) {
  take_steps({100, 310, 690, 350, 650, 420});
  EXPECT_EQ(loop.period, 1000);
  EXPECT_EQ(loop.origin % 1000, 100);
}

TEST_F(PeriodDetection, KeepsThePeriodOfALoopThatOverruns) {
  take_steps({1000}, 3);
  take_steps({2000}, 50, 1100);
  EXPECT_EQ(loop.period, 1000);
}

TEST_F(PeriodDetection, FollowsALoopThatSlowsDownByChoice) {
  take_steps({1000}, 3);
  take_steps({2000}, 9);
  EXPECT_EQ(loop.period, 2000);
}

TEST_F(PeriodDetection, FollowsALoopThatSpeedsUpFromItsTick) {
  take_steps({100'000}, 3);
  take_steps({1000}, 3);
  EXPECT_EQ(loop.period, 1000);
}

TEST_F(PeriodDetection, TakesABurstOfEqualStepsForAPartOfThePeriod) {
  take_steps({1000}, 3);
  take_steps({407, 50, 50, 50, 50, 393}, 5);
  EXPECT_EQ(loop.period, 1000);
}

}  // namespace
}  // namespace cotime::run
