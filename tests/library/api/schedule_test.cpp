#include "library/api/schedule.h"

#include <gtest/gtest.h>

#include <random>

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kNsInASecond = 1'000'000'000;

TEST(Schedule, PutsEachTickOfARateWhereTheFormulaSaysInAnySecond) {
  for (const std::int64_t second : {-7L, 0L, 86'399L, 4'600'000'000L}) {
    const Schedule schedule = Schedule::of_rate(4800, 208'333ns).value();
    for (std::int64_t k = 0; k < 4800; ++k) {
      const std::int64_t time = second * kNsInASecond + k * kNsInASecond / 4800 + 208'333;
      ASSERT_EQ(schedule.time_of(second * 4800 + k), time);
      ASSERT_EQ(schedule.newest_at(time), second * 4800 + k);
      ASSERT_EQ(schedule.newest_at(time - 1), second * 4800 + k - 1);
    }
  }
}

TEST(Schedule, FindsTheTicksAroundAnyTimeForDrawnRatesAndPeriods) {
  std::mt19937_64 dice(testing::UnitTest::GetInstance()->random_seed());
  const auto up_to = [&](std::int64_t most) {
    return 1 + (std::uniform_int_distribution<std::int64_t>(0, most - 1)(dice) >> dice() % 30);
  };
  for (int draw = 0; draw < 100'000; ++draw) {
    const std::int64_t hz = up_to(kNsInASecond);
    const Nanos period{up_to(Nanos{std::chrono::days{366}}.count())};
    const Nanos phase{up_to(period.count()) - 1};
    const std::int64_t time = static_cast<std::int64_t>(dice()) / 2;
    const Schedule by_period = Schedule::of_period(period, phase).value();
    for (const Schedule& schedule :
         {by_period, Schedule::of_rate(hz, Nanos{up_to(kNsInASecond / hz) - 1}).value()}) {
      const std::int64_t before = schedule.time_of(schedule.newest_at(time));
      const std::int64_t after = schedule.time_of(schedule.newest_at(time) + 1);
      ASSERT_TRUE(before <= time && time < after) << hz << ' ' << period.count() << ' ' << time;
      ASSERT_LE(static_cast<std::uint64_t>(after - before - schedule.period()), 1);
    }
    ASSERT_EQ((Nanos{by_period.time_of(by_period.newest_at(time))} - phase) % period, 0ns);
  }
}

TEST(Schedule, RefusesARateOrAPhaseOutOfRange) {
  for (const std::int64_t hz : {INT64_MIN, -1L, 0L, kNsInASecond + 1, INT64_MAX})
    EXPECT_FALSE(Schedule::of_rate(hz, 0ns)) << hz;
  for (const Nanos phase : {Nanos::min(), -1ns, 208'334ns, Nanos::max()})
    EXPECT_FALSE(Schedule::of_rate(4800, phase)) << phase.count();
  EXPECT_FALSE(Schedule::of_rate(4000, 250us));
  EXPECT_TRUE(Schedule::of_rate(4000, 250us - 1ns));
  EXPECT_TRUE(Schedule::of_rate(kNsInASecond, 0ns));
}

}  // namespace
}  // namespace cotime::clock
