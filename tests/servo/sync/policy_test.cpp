// Each rule of the policy, on a path where the guest is worse off without it.
#include "clock/page/margin.h"
#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;
using Policy = SettledGuest;

World::Delay delay(double least, double jitter) {
  return [=](World& world, Path) { return least + world.exponential(jitter); };
}

World::Delay seldom_clean(double least, double share) {
  return [=](World& world, Path) { return least + world.exponential(50) + (world.chance(share) ? 0 : 4000); };
}

Nanos margin_of(Rig& rig) { return rig.synchronizer().diagnostics().holdover_margin; }

TEST(Lock, SyncedOutlastsAnOutageThatBeginsAsItIsEntered) {
  Rig rig(1);
  while (rig.reading().status != Status::kSynced) rig.run(0.001);
  EXPECT_GE(margin_of(rig), 200ms);
  EXPECT_EQ(rig.run_without_agent(0.18).dropouts, 0);
}

TEST(Lock, ASlowPathThatNeverGivesTheWholeMarginIsSyncedAndStaysSo) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = delay(900, 50);
  const Tally tally = rig.run(20);
  EXPECT_LE(tally.synced_after.value_or(kUnbounded), 3s);
  EXPECT_EQ(tally.dropouts + tally.broken(), 0);
  EXPECT_LT(margin_of(rig), 200ms);
}

TEST(Lock, SilencesThatOutlastTheMarginDoNotStartTheTrialAgain) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = delay(800, 20);
  for (int silence = 0; silence < 3; ++silence) {
    rig.run(0.6);
    rig.run_without_daemon(0.3);
  }
  EXPECT_LE(rig.run(0.3).synced_after.value_or(kUnbounded), 50ms);
}

// Slow samples end SYNCED, so the path has failed. They come again for a while, soon after the interruption.
Nanos recovery_of_a_failed_path(const std::function<void(Rig&)>& interrupt) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = delay(800, 20);
  rig.run(6);
  rig.world.to_host = delay(4800, 20);
  EXPECT_EQ(rig.run(0.6).dropouts, 1);
  interrupt(rig);
  const double restart = rig.world.elapsed();
  rig.world.to_host = [restart](World& world, Path) {
    const double since = world.elapsed() - restart;
    return (0.7 < since && since < 1.1 ? 4800 : 800) + world.exponential(20);
  };
  return rig.run(5).synced_after.value_or(kUnbounded);
}

TEST(Lock, APathThatHasFailedIsStillSyncedWithin3SecondsOfADaemonsRestart) {
  EXPECT_LE(recovery_of_a_failed_path([](Rig& rig) { rig.restart_daemon(0.3); }), 3s);
}

TEST(Lock, APathThatHasFailedIsSyncedWithin3SecondsOfARestartAsShortAsAGap) {
  EXPECT_LE(recovery_of_a_failed_path([](Rig& rig) { rig.restart_daemon(0.06); }), 3s);
}

TEST(Lock, APathThatHasFailedIsSyncedWithin3SecondsOfAShortMarkedPause) {
  EXPECT_LE(recovery_of_a_failed_path([](Rig& rig) { rig.freeze(0.01); }), 3s);
}

TEST(Lock, APathThatHasFailedIsSyncedWithin3SecondsOfADaemonsHang) {
  EXPECT_LE(recovery_of_a_failed_path([](Rig& rig) { rig.run_without_daemon(0.3); }), 3s);
}

TEST(Lock, APathThatHasFailedKeepsItsLongTrialThroughAGap) {
  EXPECT_GT(recovery_of_a_failed_path([](Rig& rig) { rig.run_without_daemon(0.06); }), 3s);
}

TEST(Lock, AMarginThatAPreemptedDaemonWouldUseUpIsNotEnough) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = delay(960, 10);
  int dropouts = 0;
  for (int preemption = 0; preemption < 10; ++preemption)
    dropouts += rig.run(3).dropouts + rig.run_without_daemon(0.045).dropouts;
  EXPECT_EQ(dropouts, 0);
}

TEST(Lock, APathWithNoRoomForItsRoundTripToWanderIsNotEntered) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) {
    return (std::fmod(world.elapsed(), 6) < 4.5 ? 942 : 1000) + world.exponential(10);
  };
  EXPECT_EQ(rig.run(30).dropouts, 0);
}

TEST(Lock, ALuckySampleIsNotEnough) {
  for (int seed = 0; seed < 10; ++seed) {
    Rig rig(seed);
    rig.world.to_host = seldom_clean(800, 0.001);
    rig.world.to_guest = delay(700, 50);
    EXPECT_LE(rig.run(30).dropouts, 1) << "seed " << seed;
  }
}

// There the bound grows so slowly that a lucky sample gives a long margin with hardly any room.
TEST(Lock, NorAreLuckySamplesAtTheLimitOnASharedOscillator) {
  int dropouts = 0;
  for (int seed = 0; seed < 10; ++seed) {
    Rig rig(seed);
    rig.world.walk_ppb = 0;
    rig.assurances.shared_oscillator = true;
    rig.world.to_host = seldom_clean(900, 0.001);
    rig.world.to_guest = delay(880, 50);
    dropouts += rig.run(30).dropouts;
  }
  EXPECT_EQ(dropouts, 0);
}

TEST_F(Policy, APathThatFailsAgainAndAgainIsHeldDown) {
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) {
    return (std::fmod(world.elapsed(), 2.2) < 1.4 ? 850 : 3000) + world.exponential(50);
  };
  EXPECT_LE(rig.run(60).dropouts, 5);  // It fails 27 times.
  rig.world.to_host = rig.world.to_guest = delay(300, 100);
  EXPECT_LE(rig.run(4).synced_after.value_or(kUnbounded), 3s);
}

// One edge is renewed, and the other rests on what was proved before the outage.
TEST_F(Policy, APathThatWentBadDuringAnOutageIsNotEntered) {
  rig.world.to_host = rig.world.to_guest = delay(100, 50);
  rig.run(5);
  ASSERT_EQ(rig.run_without_daemon(1.8).dropouts, 1);
  rig.world.to_guest = delay(6000, 50);
  EXPECT_EQ(rig.run(4).dropouts, 0);
}

TEST_F(Policy, AHoldDownIsForgivenAfterAGoodSpell) {
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) {
    return (std::fmod(world.elapsed(), 4) < 3.2 ? 850 : 3000) + world.exponential(50);
  };
  ASSERT_GE(rig.run(20).dropouts, 4);
  rig.world.to_host = rig.world.to_guest = delay(300, 100);
  rig.run(40);
  rig.run_without_daemon(3);
  EXPECT_LE(rig.run(3).synced_after.value_or(kUnbounded), 250ms);
}

TEST_F(Policy, AModelThatIsPublishedLateDoesNotEndSyncedEarly) {
  rig.world.to_host = delay(500, 1000);
  rig.world.to_guest = delay(1000, 400);
  rig.run(5);
  for (int stall = 0; stall < 300; ++stall) {
    rig.publishing_stall = margin_of(rig) * 9 / 10;
    const Tally late = rig.run(0.001);
    rig.publishing_stall = {};
    ASSERT_EQ(late.broken() + rig.run(0.2).broken(), 0) << "stall " << stall;
  }
}

TEST_F(Policy, AClockNearOneEdgeLastsAsLongAsTheMiddleWouldWithoutItsAgent) {
  Rig even(1);
  even.world.to_host = even.world.to_guest = delay(550, 100);
  even.run(11);
  rig.world.to_host = delay(800, 100);
  rig.run(5);
  EXPECT_LE(rig.run(1).worst(), 100);  // The middle is 250 ns off.
  EXPECT_GE(margin_of(rig), margin_of(even) * 0.95);

  rig.run_to_next_model();
  const double margin_s = real(margin_of(rig)) / 1e9;
  const Tally alone = rig.run_without_agent(margin_s - 0.02);
  EXPECT_EQ(alone.dropouts + alone.broken(), 0);
  const Tally after = rig.run_without_agent(20);
  EXPECT_EQ(after.dropouts, 1);
  EXPECT_EQ(after.broken(), 0);
}

// cotime_cycle_trusted_until() goes by that.
TEST(Promise, RoundsWithNoExchangeKeepTheBoundWithinWhatWasSaid) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Rig rig(seed);
    rig.assurances.shared_oscillator = seed % 2 == 0;
    rig.run(1);
    const clock::ClockModel promised = rig.model();
    ASSERT_EQ(rig.reading().status, Status::kSynced);
    for (; rig.reading().status == Status::kSynced; rig.run_without_daemon(0.02))
      ASSERT_LE(rig.reading().error, widest_error(promised, rig.world.raw()) + 1ns) << "seed " << seed;
  }
}

TEST_F(Policy, AnAgentThatFindsNoEvidenceWithdrawsThePromise) {
  Synchronizer successor({});
  successor.resume(rig.model(), nullptr, nullptr);
  const clock::ClockModel next = successor.steer(rig.model(), rig.world.raw());
  EXPECT_EQ(next.bound.initial, kUnbounded);
  EXPECT_EQ(next.withdraws, 1);
}

TEST(Promise, OneMadeOnASharedOscillatorLapsesWhenThatIsNoLongerVouchedFor) {
  for (const bool restarts : {false, true}) {
    Rig rig(1);
    rig.world.walk_ppb = 0;
    rig.assurances.shared_oscillator = true;
    rig.run(30);
    ASSERT_GT(margin_of(rig), 20s);
    if (restarts) rig.restart_agent();
    rig.assurances.shared_oscillator = false;
    const Tally tally = rig.run(0.001);
    EXPECT_EQ(tally.dropouts + tally.shortened, 0);  // A disruption was counted.
    EXPECT_LT(margin_of(rig), 2s);
  }
}

// Two bits of `history` for each of four rounds: whether it is vouched for, and whether it is dropped.
void expect_withdrawal(unsigned history, double outage_s) {
  SCOPED_TRACE(testing::Message() << "history " << history << ", outage " << outage_s);
  Rig rig(1);
  rig.world.walk_ppb = 0;
  rig.assurances.shared_oscillator = true;
  rig.run(8);
  rig.run_without_daemon(outage_s);
  ASSERT_GT(margin_of(rig), 3s);
  for (int round = 0; round < 4; ++round, history >>= 2U) {
    rig.assurances.shared_oscillator = (history & 1U) != 0;
    rig.drops_publications = (history & 2U) != 0;
    EXPECT_EQ(rig.run_without_daemon(0.001).shortened, 0);
  }
  rig.assurances.shared_oscillator = rig.drops_publications = false;
  EXPECT_EQ(rig.run_without_daemon(0.1).shortened, 0);
  EXPECT_LT(margin_of(rig), 2s);
}

// A new region says nothing of the oscillator until the daemon has found it.
TEST(Promise, AWithdrawalIsCountedAndTakesEffectWhicheverPublicationsAreDropped) {
  for (unsigned history = 0; history < 256 && !HasFailure(); ++history) {
    for (const double outage_s : {0, 3}) expect_withdrawal(history, outage_s);
  }
}

TEST(Promise, WithdrawingAnyOtherAssuranceCountsAsADisruptionToo) {
  const std::vector<std::function<void(Rig&)>> withdrawals{
      [](Rig& rig) { rig.assurances.pauses_are_marked = false; },
      [](Rig& rig) { rig.timescale.steering_limit_ppm = 1; }};
  for (const auto& withdraw : withdrawals) {
    Rig rig(1);
    rig.run(3);
    withdraw(rig);
    const Tally tally = rig.run(0.001);
    EXPECT_EQ(tally.dropouts, 1);
    EXPECT_EQ(tally.shortened, 0);
  }
}

TEST(Rounds, ASlowGuestHurriesUntilItIsSyncedAndThenKeepsItsRate) {
  Rig rig(1, {.period = 250ms});
  EXPECT_LE(rig.run(5).synced_after.value_or(kUnbounded), 250ms);
  EXPECT_NEAR(rig.run(10).rounds, 40, 1);
}

TEST(Rounds, ASlowGuestOnASlowPathAddsEnoughToRideOutAnOutage) {
  Rig rig(1, {.period = 250ms});
  rig.world.to_host = rig.world.to_guest = delay(600, 50);
  rig.run(6);
  for (int outage = 0; outage < 10; ++outage) {
    EXPECT_EQ(rig.run_without_daemon(0.39).dropouts + rig.run(2.1).dropouts, 0) << "outage " << outage;
  }
}

TEST(Rounds, JitterThatKeepsTheMarginShortBringsUpToFourTimesAsMany) {
  Rig rig(1);
  rig.world.to_host = rig.world.to_guest = delay(850, 1500);
  rig.run(5);
  const Tally tally = rig.run(20);
  EXPECT_EQ(tally.dropouts, 0);
  EXPECT_EQ(tally.synced_errors.size(), tally.readings);
  EXPECT_GT(tally.rounds, 20 * 128);
  EXPECT_LE(tally.rounds, 20 * 512 + 1);
}

TEST(Rounds, HasteIsAllThatThePromiseOfNoHerdAllowsAtAnyRate) {
  for (const auto& [rate, most] : {std::pair{33, 512}, {200, 800}}) {
    Rig rig(1, {.period = period_for(rate)});
    rig.world.to_host = rig.world.to_guest = delay(900, 1500);
    rig.run(5);
    EXPECT_NEAR(rig.run(10).rounds, 10 * most, 10) << rate;
  }
}

TEST_F(Policy, AResumeOnAQuickPathBringsNoHaste) {
  rig.freeze(1);
  EXPECT_LE(rig.run(1).rounds, 132);
}

TEST(Rounds, APathThatCanNeverBeSyncedGetsNoHaste) {
  Rig rig(1);
  rig.world.to_host = delay(4300, 100);
  EXPECT_NEAR(rig.run(10).rounds, 1280, 2);
}

TEST(Rounds, AYoungLineIsNeverFollowedForLong) {
  Rig rig(1);
  rig.world.walk_ppb = 0;
  rig.assurances.shared_oscillator = true;
  rig.run(0.5);
  EXPECT_GE(rig.run(0.5).rounds, 16);
}

TEST(Rounds, OnASharedOscillatorASettledGuestRunsEightASecondUnlessItsRateIsSet) {
  for (const bool auto_rate : {true, false}) {
    Rig rig(1, {.auto_rate = auto_rate});
    rig.world.walk_ppb = 0;
    rig.assurances.shared_oscillator = true;
    rig.run(4.2);
    EXPECT_NEAR(rig.run(10).rounds, auto_rate ? 80 : 1280, 1);
    rig.freeze(1);
    EXPECT_LE(rig.run(2).synced_after.value_or(kUnbounded), 250ms);
  }
}

TEST_F(Policy, AfterALongOutageSyncedWaitsForAnEstimate) {
  for (int outage = 0; outage < 10; ++outage) {
    rig.run_without_daemon(3);
    rig.world.to_host = delay(700, 100);  // The first rounds are cold.
    const Tally cold = rig.run(0.02);
    rig.world.to_host = delay(300, 100);
    const Tally warm = rig.run(3);
    EXPECT_TRUE(cold.synced_errors.empty());
    EXPECT_LE(quantile(warm.synced_errors, 1), 100);
  }
}

TEST_F(Policy, AClockThatCannotBeSyncedLeavesTheEdgeInTheEnd) {
  rig.world.to_host = rig.world.to_guest = delay(2000, 100);
  rig.freeze(1);
  rig.run(3.5);
  EXPECT_LE(rig.run(1).worst(), 100);
}

// With every pair of exchanges to choose from, the frequency is within step + ramp x T / 2 + round trip / T.
TEST_F(Policy, AYoungProofLosesNoTimeToItsFirstRounds) {
  rig.world.stall_share = 0;
  rig.world.to_host = rig.world.to_guest = delay(100, 0);
  const auto frequency_bound_after = [&](double span_s) {
    rig.run(span_s + 0.007);
    const Interval frequency = rig.synchronizer().evidence().latest().frequency;
    return frequency.width() / 2 / kPpb / (250 + 50 * span_s + 204 / span_s);
  };
  rig.freeze(1);
  EXPECT_LE(frequency_bound_after(0.125), 1.05);
  for (int outage = 0; outage < 5; ++outage) {
    rig.run(20);
    rig.run_without_daemon(30);
    EXPECT_LE(frequency_bound_after(0.4), 1.1);
  }
}

TEST_F(Policy, ASeldomCleanPathKeepsMostOfTheMarginOfACleanOne) {
  const auto mean_margin = [&] {
    rig.run(10);
    Nanos sum{};
    for (int look = 0; look < 200; ++look) {
      rig.run(0.1);
      sum += margin_of(rig);
    }
    return real(sum) / 200;
  };
  rig.world.to_host = rig.world.to_guest = delay(100, 50);
  const double clean = mean_margin();
  rig.world.to_host = rig.world.to_guest = seldom_clean(100, 0.02);
  EXPECT_GE(mean_margin() / clean, 0.92);
}

}  // namespace
}  // namespace cotime::sync::rig
