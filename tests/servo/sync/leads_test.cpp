// How far ahead a marker leaves a clock that has no daemon, and that it never sets the clock back.
#include <gtest/gtest.h>

#include "servo/sync/rig.h"
#include "support/known_bug.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;

// The top of a quantum, and the drift of a few seconds.
constexpr std::int64_t kMostLeadNs = 200'000;

// The counter runs on through the pause, and the marker comes at its end.
void pause(Rig& rig, double duration_s) {
  rig.world.advance(seconds(duration_s));
  rig.freeze(0);
}

void expect_recovery(Rig& rig) {
  const Tally tally = rig.run(4);
  EXPECT_EQ(tally.backwards + tally.dishonest, 0);
  EXPECT_LT(tally.synced_after.value_or(1h), 1s);
}

TEST(Leads, DoNotPileUpOverManyMarkers) {
  Rig rig(1);
  rig.run(3);
  for (int marker = 0; marker < 20; ++marker) {
    pause(rig, 10);
    const Tally tally = rig.run_without_daemon(0.1);
    EXPECT_EQ(tally.backwards, 0);
    ASSERT_LT(tally.most_ahead, kMostLeadNs) << marker;
  }
  rig.run_without_daemon(1);
  EXPECT_LT(std::abs(rig.error()), kMostLeadNs);
  expect_recovery(rig);
}

TEST(Leads, OweNothingToTheBoundInALongOutage) {
  for (const bool agent_returns_late : {false, true}) {
    Rig rig(1, {.envelope = {.ramp_ppm_per_s = 5}});
    rig.run(3);
    if (agent_returns_late) {
      rig.run_without_agent(1000);
      rig.restart_agent();
    }
    rig.run_without_daemon(agent_returns_late ? 200 : 1200);
    ASSERT_GT(rig.reading().error, 2s);
    const std::int64_t drift = std::max<std::int64_t>(rig.error(), 0);
    rig.freeze(0);
    EXPECT_LT(rig.error() - drift, kMostLeadNs);
    rig.run(1);
    EXPECT_LT(std::abs(rig.error()), 1000);
  }
}

TEST(Leads, DoNotGrowWithAStallInTheOnlyExchangeAfterAMarker) {
  Rig rig(1);
  rig.run(3);
  rig.freeze(0);
  const World::Delay usual = std::exchange(rig.world.to_host, [](World&, Path) { return 2e9; });
  rig.exchanges = 1;
  rig.run(0.001);
  ASSERT_GT(rig.reading().error, 1s);
  rig.run_without_daemon(1);
  rig.freeze(0);
  EXPECT_LT(rig.error(), kMostLeadNs);
  rig.world.to_host = usual;
  rig.exchanges = rounds::Burst::kExchanges;
  expect_recovery(rig);
}

TEST(Leads, DoNotGrowWithTheOutageWhateverTheCounterJumpedBy) {
  for (const Nanos jump : {Nanos{1h}, Nanos{-1h}}) {
    Rig rig(1);
    rig.run(3);
    rig.freeze(0, jump);
    rig.run_without_daemon(8);
    rig.freeze(0);
    EXPECT_LT(rig.error(), kMostLeadNs);
    rig.run_without_daemon(400);
    const std::int64_t drift = std::max<std::int64_t>(rig.error(), 0);
    rig.freeze(0);
    EXPECT_LT(rig.error() - drift, kMostLeadNs);
  }
}

TEST(Leads, KeepOrderOnAFastCounterThroughARestartOfTheAgent) {
  Rig rig(1);
  rig.world.ppm = 5000;
  rig.run(3);
  rig.freeze(0);
  rig.run_without_daemon(0.1);
  rig.restart_agent();
  rig.run_without_daemon(60);
  EXPECT_LT(std::abs(rig.error()), 1'000'000);
  rig.freeze(0);
  EXPECT_EQ(rig.run_without_daemon(0.1).backwards, 0);
}

TEST(Leads, KeepOrderOnAFastCounterThatWasNeverMeasured) {
  Rig rig(1);
  rig.world.ppm = 5000;
  rig.run(0.001);
  rig.freeze(0);
  rig.run_without_daemon(15);
  rig.freeze(0);
  EXPECT_EQ(rig.run_without_daemon(0.1).backwards, 0);
}

TEST(Leads, NorThoughTheRateWasNeverMeasured) {
  Rig rig(1);
  rig.run(0.001);
  rig.freeze(0);
  rig.run_without_daemon(8);
  const std::int64_t drift = std::max<std::int64_t>(rig.error(), 0);
  rig.freeze(0);
  EXPECT_LT(rig.error() - drift, kMostLeadNs);
}

TEST(Leads, DoNotCountAPauseUnderAnUndatedMarker) {
  Rig rig(1);
  rig.run(3);
  rig.dates_markers = false;
  pause(rig, 5);
  rig.run_without_daemon(0.1);
  ASSERT_LT(rig.error(), kMostLeadNs);
  rig.dates_markers = true;
  rig.freeze(0);
  EXPECT_LT(std::abs(rig.error()), kMostLeadNs);
}

TEST(Leads, DoNotComeFromALeapUnderAnUndatedMarker) {
  Rig rig(1);
  rig.run(3);
  rig.dates_markers = false;
  rig.freeze(0, 2s);
  const Tally tally = rig.run(5);
  EXPECT_EQ(tally.backwards + tally.dishonest, 0);
  ASSERT_TRUE(tally.synced_after);
  EXPECT_LT(tally.synced_after, 1s);
}

TEST(Leads, FromALeapWithNoMarkerAreGoneWithinThreeSeconds) {
  Rig rig(1);
  rig.run(3);
  rig.freeze(0, 2s, false);
  const Tally tally = rig.run(5);
  EXPECT_EQ(tally.backwards, 0);
  ASSERT_TRUE(tally.synced_after);
  known_bug("undated-leap-takes-twice-its-length", tally.synced_after < 3s);
  EXPECT_LT(tally.synced_after, 2 * 2s + 250ms) << "twice the leap, and the usual recovery";
}

TEST(ShortMargin, IsSyncedWithinThreeSecondsOfEachCrashOnAHostThatLeavesGaps) {
  Rig rig(1);
  rig.timescale.steering_limit_ppm = 10;
  for (int crash = 0; crash < 6; ++crash) {
    bool synced = false;
    for (const Nanos start = rig.world.uptime(); !synced && rig.world.uptime() - start < 3s;) {
      synced = !rig.run(0.4).synced_errors.empty();
      rig.run_without_daemon(0.06);
    }
    ASSERT_TRUE(synced) << crash;
    rig.run_without_daemon(crash % 2 == 0 ? 0.1 : 1);
  }
}

TEST(ShortMargin, IsSyncedWithinThreeSecondsUnderAWideEnvelope) {
  const auto is_synced = [](double step_ppm) {
    Rig rig(1, {.envelope = {.step_ppm = step_ppm}});
    return rig.run(3).synced_after.has_value();
  };
  EXPECT_TRUE(is_synced(50));
  EXPECT_TRUE(is_synced(80));
}

}  // namespace
}  // namespace cotime::sync::rig
