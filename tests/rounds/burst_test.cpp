#include "rounds/burst.h"

#include <gtest/gtest.h>

#include "rounds/timetable.h"

namespace cotime::rounds {
namespace {

// Runs a round in which each path answers after its delay. Gives the completed exchanges, and the time spun.
std::pair<PerPath<int>, Nanos> run_round(Burst& burst, PerPath<Nanos> delay,
                                         PerPath<bool> paths = {true, true}) {
  PerPath<int> completed;
  Nanos spun{};
  burst.begin_round(paths);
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
  Burst burst;
  const int usual = run_round(burst, {Nanos{2000}, Nanos{2000}}).first.lane;
  EXPECT_GT(usual, 0);
  EXPECT_EQ(run_round(burst, {kUnbounded, Nanos{2000}}).first.lane, usual);
}

TEST(Burst, SpinsOnlyBrieflyForADeadDaemon) {
  Burst burst;
  for (int round = 0; round < 100; ++round)
    EXPECT_LT(run_round(burst, {kUnbounded, kUnbounded}).second, kTick / 20);
}

TEST(Burst, LearnsToWaitOutALongQueue) {
  Burst burst;
  for (int round = 0; round < 5; ++round) run_round(burst, {Nanos{500'000}, {}}, {.ring = true});
  for (int round = 0; round < 20; ++round)
    EXPECT_GT(run_round(burst, {Nanos{500'000}, {}}, {.ring = true}).first.ring, 0);
}

// They give the proof its tightest limits. The estimate needs the others.
TEST(Burst, EndsWithHurriedExchanges) {
  Burst burst;
  burst.begin_round({.lane = true});
  std::string kinds;
  while (const auto attempt = burst.next()) {
    kinds += attempt->hurried ? 'h' : '.';
    burst.finished(*attempt, true, Nanos{1000});
  }
  EXPECT_EQ(kinds, "......hh");
}

}  // namespace
}  // namespace cotime::rounds
