#include "guest/rounds.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "host/phase.h"

namespace cotime::guest {
namespace {

constexpr Nanos kPeriod{7'812'500};

TEST(Schedule, PutsEachRoundInTheGuestsPhaseOfTheHostsPeriod) {
  EXPECT_TRUE(rc::check([] {
    const RawTime now = raw_time(*rc::gen::inRange<std::int64_t>(-1'000'000'000'000, 1'000'000'000'000));
    const std::int64_t host = *rc::gen::inRange<std::int64_t>(0, 2'000'000'000'000'000'000);
    Schedule schedule(kPeriod);
    schedule.heard(now, host_time(host));
    const RawTime next = schedule.next_round(now, {.phase = 0.5});
    RC_ASSERT(next - now >= kPeriod / 4);
    RC_ASSERT(next - now <= kPeriod + kPeriod / 4);
    RC_ASSERT(ns(schedule.host_time_at(next)) % kPeriod.count() == kPeriod.count() / 2);
  }));
}

TEST(Schedule, KeepsEveryRateInsideTheDaemonsWindows) {
  const records::HostInfo host{.window_period = kPeriod, .window_length = Nanos{400'000}, .phase = 0.25};
  for (const Nanos period : {kPeriod / 8, kPeriod, Nanos{100'000'000}}) {
    const RawTime next = Schedule(period).next_round(raw_time(123'456'789), host);
    EXPECT_EQ(ns(next) % kPeriod.count(), 100'000);
  }
}

TEST(Schedule, IsNotMovedByAnExchangeThatStalledInEitherDirection) {
  Schedule schedule(kPeriod);
  const auto hear = [&](std::int64_t sent, std::int64_t served, std::int64_t received) {
    schedule.heard(
        {.t1 = host_time(served), .t2 = raw_time(received), .t3 = raw_time(sent), .t4 = host_time(served)});
    return static_cast<double>(ns(schedule.host_time_at(raw_time(0))));
  };
  EXPECT_NEAR(hear(0, 1'000'000'500, 1000), 1e9, 500);
  EXPECT_NEAR(hear(2000, 1'000'002'500, 5'000'000), 1e9, 500);
  EXPECT_NEAR(hear(6'000'000, 1'009'000'500, 9'001'000), 1e9, 500);
  EXPECT_NEAR(hear(10'000'000, 910'000'500, 10'001'000), 9e8, 500);
}

TEST(Phase, SpreadsAnyNumberOfGuests) {
  std::set<double> phases{0.0, 1.0};
  for (std::uint16_t port = 1; port <= 1024; ++port) {
    const auto phase = phases.insert(host::phase_of(port)).first;
    EXPECT_GT(std::min(*std::next(phase) - *phase, *phase - *std::prev(phase)), 0.3 / port);
  }
}

// Runs a round in which each path answers after its delay. Gives the completed exchanges, and the time spun.
std::pair<PerPath<int>, Nanos> run_round(Burst& burst, PerPath<Nanos> delay) {
  PerPath<int> completed;
  Nanos spun{};
  burst.begin_round();
  while (const auto attempt = burst.next()) {
    const Nanos needed = delay[attempt->path];
    const bool in_time = needed <= attempt->patience;
    completed[attempt->path] += in_time ? 1 : 0;
    spun += std::min(needed, attempt->patience);
    burst.finished(*attempt, in_time, needed, !in_time && needed != kUnbounded);
  }
  return {completed, spun};
}

TEST(Burst, AJammedRingTakesNothingFromTheLane) {
  Burst burst({true, true});
  const int usual = run_round(burst, {Nanos{2000}, Nanos{2000}}).first.lane;
  EXPECT_GT(usual, 0);
  EXPECT_EQ(run_round(burst, {kUnbounded, Nanos{2000}}).first.lane, usual);
}

TEST(Burst, SpinsOnlyBrieflyForADeadDaemon) {
  Burst burst({true, true});
  for (int round = 0; round < 100; ++round)
    EXPECT_LT(run_round(burst, {kUnbounded, kUnbounded}).second, kPeriod / 20);
}

TEST(Burst, LearnsToWaitOutALongQueue) {
  Burst burst({true, false});
  for (int round = 0; round < 5; ++round) run_round(burst, {Nanos{500'000}, {}});
  for (int round = 0; round < 20; ++round) EXPECT_GT(run_round(burst, {Nanos{500'000}, {}}).first.ring, 0);
}

}  // namespace
}  // namespace cotime::guest
