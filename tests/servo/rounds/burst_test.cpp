#include "servo/rounds/burst.h"

#include <gtest/gtest.h>
#include "servo/rounds/agent_machine.h"

#include "servo/rounds/timetable.h"

namespace cotime::rounds {
namespace {

using namespace std::chrono_literals;

ptp::Sample queued_for(Nanos residence) {
  return {.t2 = RawTime{residence + 600ns}, .residence_to_host = residence};
}

// Runs a round in which each path answers after its queue. Gives the completed exchanges, and the time spun.
std::pair<PerPath<int>, Nanos> run_round(Burst& burst, PerPath<Nanos> delay,
                                         PerPath<bool> paths = {true, true}) {
  PerPath<int> completed;
  burst.begin_round(paths, longest_spin(24));
  while (const auto attempt = burst.next()) {
    const Nanos needed = delay[attempt->path];
    if (needed <= attempt->patience) {
      ++completed[attempt->path];
      const ptp::Sample sample = queued_for(needed);
      burst.finished(*attempt, &sample, needed, {});
    } else {
      burst.finished(*attempt, nullptr, attempt->patience, needed != kUnbounded ? needed : 0ns);
    }
  }
  return {completed, burst.spun()};
}

TEST(Burst, AJammedRingTakesNothingFromTheLane) {
  Burst burst;
  const int usual = run_round(burst, {Nanos{2000}, Nanos{2000}}).first.lane;
  EXPECT_GT(usual, 0);
  EXPECT_EQ(run_round(burst, {kUnbounded, Nanos{2000}}).first.lane, usual);
}

TEST(Burst, KnocksAFewTimesAndNoLongerThanItMay) {
  Burst burst;
  for (int round = 0; round < 100; ++round) {
    burst.begin_round({.lane = true}, longest_spin(24));
    int knocks = 0;
    for (; const auto attempt = burst.next(); ++knocks)
      burst.finished(*attempt, nullptr, attempt->patience, {});
    EXPECT_LE(knocks, 5);
    EXPECT_EQ(burst.spun(), longest_spin(24));
  }
}

TEST(Burst, ASecondPathAddsNoSpinningForADaemonThatDoesNotAnswer) {
  Burst burst;
  for (int round = 0; round < 100; ++round)
    EXPECT_LE(run_round(burst, {kUnbounded, kUnbounded}).second, longest_spin(24));
}

TEST(Burst, KnocksOnAfterAnAnswerFromItsOwnCore) {
  Burst burst;
  burst.begin_round({.lane = true}, longest_spin(24));
  const ptp::Sample preempted{.t2 = RawTime{70us}};
  burst.finished(burst.next().value_or(Attempt{}), &preempted, 70us, {});
  while (const auto attempt = burst.next()) burst.finished(*attempt, nullptr, attempt->patience, {});
  EXPECT_FALSE(burst.served());
  EXPECT_EQ(burst.spun(), longest_spin(24));
}

TEST(Burst, LearnsToWaitOutALongQueue) {
  Burst burst;
  for (int round = 0; round < 5; ++round) run_round(burst, {Nanos{500'000}, {}}, {.ring = true});
  for (int round = 0; round < 20; ++round)
    EXPECT_GT(run_round(burst, {Nanos{500'000}, {}}, {.ring = true}).first.ring, 0);
}

// They give the proof its tightest limits. The estimate needs the others.
TEST(Burst, EndsWithHurriedExchanges) {
  const auto kinds_on = [](PerPath<bool> paths) {
    Burst burst;
    burst.begin_round(paths, 1ms);
    const ptp::Sample sample = queued_for(0ns);
    std::string kinds;
    while (const auto attempt = burst.next()) {
      kinds += ".h?s"[(attempt->hurried ? 1 : 0) + (attempt->streamed ? 2 : 0)];
      burst.finished(*attempt, &sample, 1us, {});
    }
    return kinds;
  };
  EXPECT_EQ(kinds_on({.lane = true}), ".......hs");
  EXPECT_EQ(kinds_on({.ring = true}), ".......hh");
  EXPECT_EQ(kinds_on({.ring = true, .lane = true}), ".....hs..");
}

TEST(Burst, ALaneWithADeclaredFloorIsNotStreamed) {
  const auto streams_with = [](const PerPath<sync::Floors>& floors) {
    ptp::DiscardCounts discards{};
    AgentMachine machine({.floors = floors}, discards);
    const records::HostInfo host{.timescale = 1};
    const ptp::Sample sample = queued_for(0ns);
    int streams = 0;
    for (Action action = machine.on(Woke{false, host, {}, {.lane = true}, host_time(1)});
         std::holds_alternative<Exchange>(action); action = machine.on(Exchanged{&sample, 1us}))
      streams += std::get<Exchange>(action).streamed ? 1 : 0;
    return streams;
  };
  EXPECT_EQ(streams_with({.ring = {.to_host = 100ns}}), 1);
  EXPECT_EQ(streams_with({.lane = {.to_host = 100ns}}), 0);
  EXPECT_EQ(streams_with({.lane = {.to_guest = 100ns}}), 0);
}

}  // namespace
}  // namespace cotime::rounds
