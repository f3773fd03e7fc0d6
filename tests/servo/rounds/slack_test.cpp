#include "servo/rounds/slack.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <set>
#include <vector>

namespace cotime::rounds {
namespace {

using namespace std::chrono_literals;
using clock::SleepPattern;

constexpr RawTime kSlackOrigin{5000s};

SleepPattern cycle_of(Nanos period, Nanos sleep, Nanos phase = {}, int cpu = 0) {
  return {kSlackOrigin + phase, period, sleep, cpu};
}

// The scripted rounds take half of this.
constexpr Nanos kRoomForARound = 100us;

struct Posted {
  explicit Posted(const std::vector<SleepPattern>& cycles) {
    for (const SleepPattern& cycle : cycles) table.post(cycle, ns(cycle.wakes), kSlackOrigin);
  }
  clock::CycleTable table{};
};

struct Rounds {
  Nanos period = kTick;
  Nanos length = kRoomForARound / 2;
  bool answered = true;
};

// When each of 128 rounds on CPU 0 begins. Those of the seconds before have shown how long a round takes.
std::vector<RawTime> starts_by(const clock::CycleTable& table, const Rounds& rounds = {}) {
  RoundFitter fitter;
  fitter.read_cycles(table, kSlackOrigin);
  std::vector<RawTime> starts{kSlackOrigin};
  for (int round = 1; round < 4 * 128; ++round) {
    const RawTime now = starts.back() + rounds.length;
    const RawTime due = kSlackOrigin + 123us + round * rounds.period;
    const Sleep sleep = fitter.fit({due - now, {host_time(ns(due))}}, rounds.period, rounds.answered, 0, now);
    starts.push_back(now + sleep.time);
    EXPECT_EQ(ns(sleep.booking.next_round), ns(starts.back()));
    EXPECT_GE(starts.back(), due);
    EXPECT_LT(starts.back() - due, (9ms - kTick) * (rounds.period / kTick));
  }
  return {starts.end() - 128, starts.end()};
}

std::vector<RawTime> starts_beside(const std::vector<SleepPattern>& cycles, const Rounds& rounds = {}) {
  return starts_by(Posted{cycles}.table, rounds);
}

// Zero while the cycle is busy.
Nanos sleep_left(const SleepPattern& cycle, RawTime time) {
  const Nanos left = cycle.period - (time - cycle.wakes) % cycle.period;
  return left <= cycle.sleep ? left : Nanos::zero();
}

TEST(Slack, EveryRoundFitsIntoTheSleepOfACycleOf1To8Kilohertz) {
  for (const SleepPattern& cycle : {cycle_of(1ms, 900us), cycle_of(1ms, 110us), cycle_of(500us, 200us),
                                    cycle_of(208'333ns, 120us), cycle_of(125us, 105us)}) {
    for (const RawTime start : starts_beside({cycle})) {
      ASSERT_GE(sleep_left(cycle, start), kRoomForARound) << cycle.period.count();
    }
  }
}

TEST(Slack, ARoundBeginsWithTheSleepIfThatIsShorterThanItself) {
  for (const SleepPattern& cycle : {cycle_of(1ms, 60us), cycle_of(125us, 25us)}) {
    for (const RawTime start : starts_beside({cycle})) ASSERT_EQ(sleep_left(cycle, start), cycle.sleep);
  }
}

TEST(Slack, ARoundFindsTheTimeInWhichAllTheCyclesOfItsCpuSleep) {
  const std::vector cycles{cycle_of(1ms, 600us), cycle_of(500us, 300us, 100us), cycle_of(4ms, 3900us, 50us)};
  for (const RawTime start : starts_beside(cycles)) {
    for (const SleepPattern& cycle : cycles) ASSERT_GE(sleep_left(cycle, start), kRoomForARound);
  }
}

TEST(Slack, NoRoundMovesForOtherCpusCyclesOrWhereThereIsNoSlack) {
  const std::vector<RawTime> unmoved = starts_beside({});
  EXPECT_EQ(unmoved.front(), kSlackOrigin + 3s + 123us);
  EXPECT_EQ(starts_beside({cycle_of(1ms, 200us, {}, 1)}), unmoved);
  EXPECT_EQ(starts_beside({cycle_of(1ms, 0us), cycle_of(500us, 400us)}), unmoved);
  EXPECT_EQ(starts_beside({cycle_of(1ms, 400us), cycle_of(1ms, 400us, 500us)}), unmoved);
}

TEST(Slack, ARoundThatIsInTheSlackAlreadyStaysWhereItIs) {
  const RawTime due = kSlackOrigin + 8ms + 700us;
  EXPECT_EQ(Slack(Posted({cycle_of(1ms, 500us)}).table, kSlackOrigin).start_for(0, due, kRoomForARound, 1ms),
            due);
}

TEST(Slack, GuestsWhoseCyclesShareAPhaseDoNotAllBookTheStartOfTheSleep) {
  const Slack slack(Posted({cycle_of(1ms, 500us)}).table, kSlackOrigin);
  std::set<RawTime> starts;
  for (int guest = 0; guest < 24; ++guest)
    starts.insert(slack.start_for(0, kSlackOrigin + 8100us + guest * 16us, kRoomForARound, 1ms).value());
  ASSERT_EQ(starts.size(), 24U);
  EXPECT_GE(*starts.rbegin() - *starts.begin(), 23 * 16us);
}

TEST(Slack, SlowRoundsReachTheSleepOfASlowCycle) {
  const SleepPattern cycle = cycle_of(4ms, 1ms);
  for (const RawTime start : starts_beside({cycle}, {.period = kSlowestPeriod}))
    ASSERT_GE(sleep_left(cycle, start), kRoomForARound);
}

TEST(Slack, TheSlowestRoundsAreUnder130MillisecondsApart) {
  for (const SleepPattern& cycle :
       {cycle_of(10ms, 1ms), cycle_of(20ms, 5ms), cycle_of(250ms, 110ms, 124ms)}) {
    const std::vector<RawTime> starts = starts_beside({cycle}, {.period = kSlowestPeriod});
    for (std::size_t i = 1; i < starts.size(); ++i) ASSERT_LT(starts[i] - starts[i - 1], 130ms);
  }
}

TEST(Slack, LongerRoundsGetMoreRoom) {
  const SleepPattern cycle = cycle_of(1ms, 600us);
  for (const RawTime start : starts_beside({cycle}, {.length = 200us}))
    ASSERT_GE(sleep_left(cycle, start), 400us);
}

TEST(Slack, NoRoundMovesWhileTheDaemonDoesNotAnswer) {
  EXPECT_EQ(starts_beside({cycle_of(1ms, 200us)}, {.answered = false}), starts_beside({}));
}

TEST(Slack, WhateverTheTableHoldsNoRoundComesEarlyOr9MillisecondsAfterTheLast) {
  std::mt19937_64 random(1);
  const auto below = [&](Nanos most) { return static_cast<std::int64_t>(random() % most.count()); };
  int moved = 0;
  for (int tables = 0; tables < 200; ++tables) {
    std::array<std::int64_t, sizeof(clock::CycleTable) / 8> words{};
    for (std::size_t i = 0; i < 4 * (1 + tables % clock::CycleTable::kPlaces); ++i) {
      const std::array plausible{std::int64_t{0}, ns(kSlackOrigin) + below(1ms), below(20ms), below(20ms)};
      const std::array wild{INT64_MIN, INT64_MAX, std::int64_t{-1}, static_cast<std::int64_t>(random())};
      words[i] = random() % 4 != 0 ? plausible[i % 4] : wild[random() % 4];
    }
    clock::CycleTable table{};
    std::memcpy(static_cast<void*>(&table), words.data(), sizeof table);
    moved += starts_by(table) != starts_beside({}) ? 1 : 0;
  }
  EXPECT_GT(moved, 40);
}

}  // namespace
}  // namespace cotime::rounds
