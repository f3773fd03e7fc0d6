// A full host: rounds come seldom, and at no steady rate.
#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;

// Whether the oscillator is shared, and whether it is the agent that does not run, or the daemon.
class Gaps : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static Rig guest(int seed) {
    Rig rig(seed);
    rig.assurances.shared_oscillator = std::get<0>(GetParam());
    rig.world.ppm = rig.world.uniform(-80, 80);
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 190 + world.exponential(100); };
    if (rig.assurances.shared_oscillator) {
      rig.world.walk_ppb = 0;
    } else {
      rig.world.wander = thermal_sine(seed);
    }
    return rig;
  }

  // Rounds are served for `served_s`, and then for `gap_s()` they are not; again and again.
  static Tally run(Rig& rig, double duration_s, double served_s, const std::function<double()>& gap_s) {
    Tally all;
    const Nanos start = rig.world.uptime();
    const auto add = [&](Nanos from, const Tally& part) {
      all.dishonest += part.broken();
      all.dropouts += part.dropouts;
      all.most_ahead = std::max(all.most_ahead, part.most_ahead);
      all.most_behind = std::max(all.most_behind, part.most_behind);
      all.synced_errors.push_back(quantile(part.synced_errors, 1));
      if (!part.synced_after) all.synced_after.reset();
      if (part.synced_after && !all.synced_after) all.synced_after = from - start + *part.synced_after;
    };
    while (rig.world.uptime() - start < seconds(duration_s)) {
      const Nanos served_at = rig.world.uptime();
      add(served_at, rig.run(served_s));
      const Nanos held_at = rig.world.uptime();
      const double left_s = served_s + gap_s() - real(held_at - served_at) / 1e9;
      if (left_s <= 0) continue;
      add(held_at, std::get<1>(GetParam()) ? rig.run_without_agent(left_s) : rig.run_without_daemon(left_s));
    }
    return all;
  }

  static constexpr double kOneRound = 1e-6;
};

TEST_P(Gaps, AGuestThatIsHeldFor70MillisecondsAfterEach80IsSyncedAndComesBackFromAMarker) {
  Rig rig = guest(1);
  for (int pass = 0; pass < 2; ++pass) {
    const Tally tally = run(rig, 10, 0.08, [] { return 0.07; });
    EXPECT_LE(tally.synced_after.value_or(kUnbounded), 500ms);
    EXPECT_EQ(tally.dropouts + tally.broken(), 0);
    rig.freeze(1);
  }
}

// It takes four rounds, so long gaps alone can add up to more than half a second.
TEST_P(Gaps, LoneRoundsUpTo300MillisecondsApartBringSyncedSoonAndKeepIt) {
  std::vector<std::int64_t> recoveries;
  for (int seed = 0; seed < 100; ++seed) {
    Rig rig = guest(seed);
    const auto gap_s = [&] { return 0.01 * std::pow(30, rig.world.uniform(0, 1)); };
    for (const bool marked : {false, true}) {
      if (marked) rig.freeze(30);
      const Tally tally = run(rig, 5, kOneRound, gap_s);
      EXPECT_EQ(tally.dropouts + tally.broken(), 0) << "seed " << seed;
      EXPECT_LE(quantile(tally.synced_errors, 1), 500) << "seed " << seed;
      EXPECT_LE(marked ? tally.most_ahead : 0, 250) << "seed " << seed;
      recoveries.push_back(tally.synced_after.value_or(kUnbounded).count());
    }
  }
  EXPECT_LE(Nanos{quantile(recoveries, 0.5)}, 500ms);
  EXPECT_LE(Nanos{quantile(recoveries, 1)}, 1500ms);
}

TEST_P(Gaps, AnEstimateFromAFewLopsidedRoundsCausesNoOvershoot) {
  for (int seed = 0; seed < 100; ++seed) {
    Rig rig = guest(seed);
    rig.run(2);
    rig.freeze(1);
    rig.world.to_host = [](World& world, Path) { return 800 + world.exponential(100); };
    EXPECT_LE(run(rig, 0.45, kOneRound, [] { return 0.06; }).most_ahead, 250) << "seed " << seed;
  }
}

// The evidence is void, but the clock is still right. A few slow rounds give no reason to move it.
TEST_P(Gaps, AFewSlowRoundsFarApartDoNotDragAClockThatWasRight) {
  int dragged = 0;
  for (int seed = 0; seed < 200; ++seed) {
    Rig rig = guest(seed);
    rig.run(2);
    rig.synchronizer().disrupt();
    rig.exchanges = 1;
    rig.world.to_host = [](World& world, Path) { return 5000 * std::pow(200, world.uniform(0, 1)); };
    const Tally tally = run(rig, 0.6, kOneRound, [&] { return rig.world.uniform(0.06, 0.15); });
    dragged += tally.worst() > 1000 ? 1 : 0;
  }
  EXPECT_EQ(dragged, 0);
}

TEST_P(Gaps, TheEstimateFollowsEvenIfEveryGapIsLong) {
  for (const double gap_s : {0.3, 0.5}) {
    Rig rig = guest(1);
    const Tally tally = run(rig, 60, kOneRound, [=] { return gap_s; });
    EXPECT_LE(tally.synced_after.value_or(kUnbounded), 3s) << gap_s;
    EXPECT_EQ(tally.dropouts + tally.broken(), 0) << gap_s;
    EXPECT_LE(quantile(tally.synced_errors, 0.9), 100) << gap_s;
  }
}

INSTANTIATE_TEST_SUITE_P(SharedAndHeld, Gaps, testing::Combine(testing::Bool(), testing::Bool()));

// Runs lone rounds, with the agent held for `gap_s` before each, until the guest is SYNCED.
void enter_with_gaps(Rig& rig, double gap_s) {
  for (int round = 0; round < 100 && rig.reading().status != Status::kSynced; ++round) {
    rig.run_without_agent(gap_s);
    rig.run(1e-6);
  }
  ASSERT_EQ(rig.reading().status, Status::kSynced);
}

Rig on_a_wide_path(int seed) {
  Rig rig(seed);
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 250 + world.exponential(50); };
  return rig;
}

// Rounds that are only a little late may be all the warning that a guest under a quota gets.
TEST(Entering, AGuestThatIsKeptWaitingRidesOutAnOutageThatBeginsInTheMiddleOfItsNextGap) {
  for (const double gap_s : {0.008, 0.02, 0.09, 0.2}) {
    for (int seed = 0; seed < 20; ++seed) {
      Rig rig = on_a_wide_path(seed);
      enter_with_gaps(rig, gap_s);
      EXPECT_EQ(rig.run_without_agent(0.39 + gap_s / 2).dropouts, 0) << gap_s << " s, seed " << seed;
    }
  }
}

TEST(Entering, AnIdleHostIsNotTakenForABusyOneAfterABadStallOrManyMarkers) {
  for (const bool stalls : {true, false}) {
    Rig rig = on_a_wide_path(1);
    rig.run(2);
    for (int marker = 0; marker < (stalls ? 1 : 10); ++marker) {
      rig.freeze(1);
      rig.run(1e-6);
    }
    rig.run(0.01);
    if (stalls) rig.world.advance(20ms);
    EXPECT_LE(rig.run(1).synced_after.value_or(kUnbounded), 220ms) << stalls;
  }
}

TEST(Entering, AHostThatWasBusyBeforeAPauseIsTakenToBeBusyAfterIt) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig = on_a_wide_path(seed);
    for (int round = 0; round < 100; ++round) {
      rig.run_without_agent(0.05);
      rig.run(1e-6);
    }
    rig.freeze(1);
    rig.run(1e-6);
    enter_with_gaps(rig, 0);
    EXPECT_EQ(rig.run_without_agent(0.39).dropouts, 0) << "seed " << seed;
  }
}

// The proof needs only about 100 ms, so it often fits between two gaps.
TEST(Entering, GapsThatRecurredBeforeAPauseAreExpectedAfterIt) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig = on_a_wide_path(seed);
    rig.run(2);
    for (int gap = 0; gap < 2; ++gap) {
      rig.run_without_agent(0.3);
      rig.run(0.3);
    }
    rig.freeze(1);
    rig.run(1e-6);
    enter_with_gaps(rig, 0);
    EXPECT_EQ(rig.run_without_agent(0.5).dropouts, 0) << "seed " << seed;
    rig.run(15);
    rig.freeze(1);
    EXPECT_LE(rig.run(1).synced_after.value_or(kUnbounded), 250ms) << "seed " << seed;
  }
}

// Its margin grows by 35 ms a round, so the one that it enters with shows whether it waited for anything
// else.
TEST(Entering, APunctualGuestEntersAsSoonAsItsMarginMakesUpForWhatItHasNotYetSeen) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 90 + world.exponential(10); };
    for (const char* start : {"boot", "marker"}) {
      const Nanos began = rig.world.uptime();
      rig.run(1e-6);
      enter_with_gaps(rig, 0);
      const Nanos covered = rig.world.uptime() - began + rig.synchronizer().holdover_margin();
      EXPECT_GE(covered, 400ms) << start << ", seed " << seed;
      EXPECT_LE(covered, 500ms) << start << ", seed " << seed;
      const Tally after = rig.run(1);
      EXPECT_EQ(after.dropouts + after.broken(), 0);
      EXPECT_LE(after.worst(), 100);
      rig.freeze(1);
    }
  }
}

TEST(Entering, OneOutageBeforeAPauseDoesNotSlowTheRecoveryFromIt) {
  Rig rig = on_a_wide_path(1);
  rig.run(3);
  rig.run_without_daemon(0.3);
  rig.run(0.05);
  rig.freeze(1);
  EXPECT_LE(rig.run(1).synced_after.value_or(kUnbounded), 250ms);
}

TEST(Overload, AGuestThatIsNotSyncedAndGetsNoAnswerAsksForFewerRounds) {
  Rig rig(1);
  rig.run(2);
  rig.run_without_daemon(3);
  ASSERT_EQ(rig.reading().status, Status::kHoldover);
  EXPECT_GE(rig.synchronizer().period(), 2 * kDefaultPeriod);
  EXPECT_LE(rig.run(1).synced_after.value_or(kUnbounded), 250ms);
}

TEST(Overload, AnOwnOscillatorKeepsItsRateOnAHostThatRunsItLate) {
  Rig rig(1);
  rig.run(5);
  for (int round = 0; round < 50; ++round) {
    rig.run_without_agent(0.02);
    rig.run(1e-6);
    ASSERT_EQ(rig.synchronizer().period(), kDefaultPeriod) << round;
  }
  rig.run(3);
  EXPECT_EQ(rig.synchronizer().period(), kDefaultPeriod);
}

TEST(Overload, AShortMarginBringsNoHasteOnAHostThatMissesRounds) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 900 + world.exponential(50); };
  rig.run(5);
  ASSERT_LT(rig.synchronizer().period(), kDefaultPeriod);
  for (int round = 0; round < 50; ++round) {
    rig.run_without_agent(0.02);
    rig.run(1e-6);
    ASSERT_GE(rig.synchronizer().period(), kDefaultPeriod);
  }
}

}  // namespace
}  // namespace cotime::sync::rig
