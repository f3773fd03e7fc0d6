// Outages, pauses, jumps and restarts.
#include "servo/sync/fixture.h"
#include "support/known_bug.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;
using Recovery = SettledGuest;

constexpr std::int64_t kOvershoot = 250;
constexpr Nanos kRecovery = 250ms;

void expect_recovery(const Tally& tally, Nanos within) {
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.synced_after.value_or(kUnbounded).count(), within.count());
}

TEST(Boot, IsUnsyncedUntilTheDaemonAnswers) {
  Rig rig(1);
  EXPECT_EQ(rig.run_without_daemon(1).readings, 0);
  expect_recovery(rig.run(1), kRecovery);
}

TEST(Boot, AWrongCalibrationGivesNoEarlySyncedAndIsOutweighed) {
  Rig rig(1);
  rig.synchronizer().adopt({.frequency_ppb = 90'000});
  EXPECT_EQ(rig.run_without_daemon(1).readings, 0);
  const Tally tally = rig.run(2);
  expect_recovery(tally, kRecovery);
  EXPECT_LE(quantile(tally.synced_errors, 1), 100);
  EXPECT_NEAR(rig.synchronizer().diagnostics().calibration.frequency_ppb, 50'000, 50);
}

TEST(Boot, AStoredFrequencyIsUsedFromTheFirstRound) {
  Rig rig(1);
  rig.synchronizer().adopt({.frequency_ppb = 50'000});
  EXPECT_LE(rig.run(0.005).worst(), 100);  // Without it, 50 ppm costs 390 ns a round.
}

TEST(Boot, AStoredCalibrationMayComeAfterTheFirstRound) {
  Rig rig(1);
  rig.world.to_host = [](World& world, Path) { return 4300 + world.exponential(100); };
  rig.run(0.005);
  rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = -2000});
  EXPECT_NEAR(rig.synchronizer().diagnostics().calibration.frequency_ppb, 50'000, 1);
  rig.run(0.12);
  EXPECT_LE(rig.run(3).worst(), 100);
}

TEST(Boot, AClockSetFromStalledSamplesDoesNotOvershoot) {
  for (int seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    rig.exchanges = 1;
    rig.world.stall_share = 1.5;
    rig.run(0.001);
    const std::int64_t first = rig.error();
    const Tally tally = rig.run(0.1);
    if (std::abs(first) > 100'000) {
      EXPECT_LE(first > 0 ? tally.most_behind : tally.most_ahead, 1000) << "seed " << seed;
    }
  }
}

TEST(Boot, OnStalledSamplesAloneTheClockIsNeverAhead) {
  for (int seed = 0; seed < 50; ++seed) {
    Rig rig(seed);
    rig.world.ppm = rig.world.uniform(-80, 80);
    rig.assurances.shared_oscillator = seed % 2 == 0;
    rig.exchanges = 1;
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return world.uniform(2e6, 3e6); };
    const Tally tally = rig.run(0.5);
    EXPECT_EQ(tally.most_ahead + tally.broken(), 0) << "seed " << seed;
  }
}

TEST(Resume, AnAgentThatRestartsOnAYoungProofDoesNotOvershoot) {
  for (int seed = 0; seed < 400; ++seed) {
    Rig rig(seed);
    rig.world.ppm = rig.world.uniform(-80, 80);
    rig.world.walk_ppb = 0;
    rig.assurances.shared_oscillator = seed % 2 == 0;
    rig.run(2);
    rig.freeze(1);
    rig.world.to_host = rig.world.to_guest = [slowest = std::exp(rig.world.uniform(6, 12))](
                                                 World& world, Path) { return world.uniform(200, slowest); };
    rig.run(rig.world.uniform(0.001, 0.03));
    rig.run_without_daemon(rig.world.uniform(0, 0.03));
    rig.run_without_agent(0.3);
    const std::int64_t before = rig.error();
    rig.restart_agent();
    const Tally tally = rig.run_without_daemon(0.6);
    EXPECT_EQ(tally.broken(), 0) << "seed " << seed;
    const std::int64_t past = before < 0 ? tally.most_ahead : tally.most_behind;
    EXPECT_LE(past, kOvershoot) << "seed " << seed << " from " << before;
  }
}

TEST(Boot, AClockSetFromStalledSamplesIsOnTheEstimateBeforeItIsSynced) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    rig.world.to_host = [](World& /*world*/, Path) { return 20'000.0; };
    rig.run(0.001);
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 400 + world.exponential(50); };
    const Tally tally = rig.run(1);
    EXPECT_TRUE(tally.synced_after) << "seed " << seed;
    EXPECT_LE(quantile(tally.synced_errors, 1), 100) << "seed " << seed;
  }
}

TEST(Boot, RidesOut400MillisecondsAfterOneSecond) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 430 + world.exponential(100); };
    rig.run(1);
    EXPECT_EQ(rig.run_without_daemon(0.4).dropouts + rig.run(1).dropouts, 0) << "seed " << seed;
  }
}

TEST(Boot, SyncedSurvivesAPreemptedDaemonAtOnce) {
  Rig rig(1);
  while (rig.reading().status != Status::kSynced) rig.run(0.001);
  EXPECT_EQ(rig.run_without_daemon(0.045).dropouts + rig.run(1).dropouts, 0);
}

TEST_F(Recovery, HoldsOverHonestlyAndWithin50MicrosecondsFor20Seconds) {
  const Tally outage = rig.run_without_daemon(20);
  EXPECT_EQ(outage.broken(), 0);
  EXPECT_EQ(rig.reading().status, Status::kHoldover);
  EXPECT_LT(outage.widest_bound, 50us);
  expect_recovery(rig.run(1), kRecovery);
}

TEST_F(Recovery, CatchesUpAFrozenPauseWithoutOvershoot) {
  for (const double pause_s : {1e-6, 0.005, 1.5, 30.0, 15 * 3600.0}) {
    SCOPED_TRACE(pause_s);
    rig.freeze(pause_s);
    const Tally tally = rig.run(1);
    expect_recovery(tally, kRecovery);
    EXPECT_LE(tally.most_ahead, kOvershoot);
  }
}

TEST_F(Recovery, DoesNotOvershootWhenThePauseAlsoChangesFrequencyAndAsymmetry) {
  rig.freeze(0.001);
  rig.world.ppm = -400;
  rig.world.to_host = [](World& world, Path) { return 4300 + world.exponential(100); };
  const Tally tally = rig.run(3);
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.most_ahead, kOvershoot);
}

TEST_F(Recovery, DoesNotOvershootOnFewAndLopsidedSamples) {
  rig.exchanges = 2;
  rig.world.to_host = [](World& world, Path) {
    return 300 + world.exponential(400) + (world.chance(0.4) ? 4000 : 0);
  };
  for (int pause = 0; pause < 200; ++pause) {
    rig.freeze(0.03);
    EXPECT_LE(rig.run(0.3).most_ahead, kOvershoot) << "pause " << pause;
  }
}

// The clock has coasted tens of microseconds away, and so has the estimate, perhaps to the other side.
TEST(Silence, RoundsWithoutSamplesDoNotDragTheClock) {
  for (int seed = 0; seed < 10; ++seed) {
    Rig running(seed);
    Rig dead(seed);
    for (Rig* rig : {&running, &dead}) {
      rig->world.walk_ppb = 0;
      rig->run(10);
      rig->run_without_daemon(4);
    }
    running.run_without_daemon(30);
    dead.run_without_agent(30);
    EXPECT_LE(std::abs(running.error() - dead.error()), 10) << "seed " << seed;
  }
}

TEST(Silence, AClockThatCoastedFarOffMovesOnlyAsTheProofForcesIt) {
  for (int seed = 0; seed < 40; ++seed) {
    Rig rig(seed);
    rig.world.wander = thermal_sine(seed);
    rig.run(5);
    rig.world.to_host = [](World& world, Path) { return 800 + world.exponential(100); };
    rig.run(5);
    rig.run_without_agent(40);
    const std::int64_t before = rig.error();
    const auto crossed = [&](const Tally& tally) {
      return before > 0 ? tally.most_behind : tally.most_ahead;
    };
    if (std::abs(before) < 5000) continue;
    EXPECT_LE(crossed(rig.run_without_daemon(0.05)), kOvershoot) << "seed " << seed;
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return world.uniform(1e5, 2e5); };
    EXPECT_LE(crossed(rig.run(0.3)), kOvershoot) << "seed " << seed;
  }
}

TEST_F(Recovery, AContradictionIsCountedEvenIfItsModelIsDropped) {
  rig.world.jump_reference(5us);
  rig.synchronizer().observe(rig.world.exchange(Path::kLane));
  static_cast<void>(rig.synchronizer().steer(rig.model(), rig.world.raw()));
  rig.run(1);
  EXPECT_EQ(rig.model().contradictions, 1U);
}

TEST_F(Recovery, AnAgentThatDiesOnFindingAContradictionLeavesNoSyncedToInherit) {
  rig.run_to_next_model();
  rig.world.jump_reference(5us);
  rig.synchronizer().observe(rig.world.exchange(Path::kLane));
  rig.restart_agent();
  rig.run_without_daemon(0.001);
  EXPECT_EQ(rig.reading().status, Status::kHoldover);
  EXPECT_EQ(rig.model().contradictions, 1U);
  expect_recovery(rig.run(1), kRecovery);
}

TEST_F(Recovery, FindsAPauseThatHadNoMarker) {
  rig.freeze(0.005, 0ns, false);
  rig.run(0.001);  // Until this round, nothing inside the guest can know.
  EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 1U);
  expect_recovery(rig.run(1), kRecovery);
}

TEST_F(Recovery, LastingShiftsOfTheReferenceNeedNoRestart) {
  std::uint64_t shifts = 0;
  for (const Nanos shift : std::initializer_list<Nanos>{5us, -5us, 5ms, -5ms, 5s, -5s}) {
    SCOPED_TRACE(shift.count());
    rig.world.jump_reference(shift);
    EXPECT_EQ(rig.run(0.001).backwards, 0);
    EXPECT_EQ(rig.reading().status, Status::kHoldover);
    EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, ++shifts);
    const Tally tally = rig.run(12);
    expect_recovery(tally, kRecovery + 50ms + std::max<Nanos>(-2 * shift, 0ns));
    EXPECT_LE(shift > 0ns ? tally.most_ahead : tally.most_behind, kOvershoot);
  }
}

TEST_F(Recovery, AMarkedJumpOfAnySizeCostsNoMoreThanAFreeze) {
  for (const Nanos jump : std::initializer_list<Nanos>{5s, -5s, 1000h, -20h, 5s, -5s, 1000h, -20h}) {
    SCOPED_TRACE(jump.count());
    rig.freeze(0.1, jump);
    if (jump == -20h) rig.dates_markers = false;
    const Tally tally = rig.run(1);
    expect_recovery(tally, kRecovery);
    EXPECT_LE(tally.most_ahead, kOvershoot);
  }
}

TEST_F(Recovery, ALeapThatWasReadBeforeItsMarkerIsSlewedAwayAtHalfSpeed) {
  rig.world.jump_counter(30s);
  static_cast<void>(rig.reading());
  rig.freeze(0);
  EXPECT_EQ(rig.run(1).broken(), 0);
  EXPECT_NEAR(real(rig.synchronizer().diagnostics().slew_left), 59e9, 0.2e9);
  const Tally tally = rig.run(61);
  expect_recovery(tally, 59s + kRecovery);
  EXPECT_LE(tally.most_behind, kOvershoot);
}

TEST_F(Recovery, ACounterThatGoesBackIsReanchored) {
  rig.freeze(2, -1000s);
  EXPECT_EQ(rig.run_without_daemon(1).broken(), 0);
  EXPECT_EQ(rig.reading().error, kUnbounded);
  expect_recovery(rig.run(1), kRecovery);
}

TEST_F(Recovery, AnAgentStoppedInMidSlewDoesNotOvershoot) {
  rig.world.jump_reference(30s);
  rig.run(0.001);
  ASSERT_LT(rig.error(), -1'000'000'000);
  const Tally stopped = rig.run_without_agent(5);
  EXPECT_EQ(stopped.broken(), 0);
  const Tally after = rig.run(1);
  expect_recovery(after, kRecovery);
  EXPECT_LE(std::max(stopped.most_ahead, after.most_ahead), kOvershoot);
}

TEST_F(Recovery, AnAgentRestartCostsNeitherADropoutNorTheRideThrough) {
  for (int restart = 0; restart < 20; ++restart) {
    int dropouts = rig.run_without_agent(0.1).dropouts;
    rig.restart_agent();
    const Tally tally = rig.run(0.05 * restart + 0.01);
    dropouts +=
        tally.dropouts + rig.run_without_daemon(restart < 5 ? 0.4 : 0).dropouts + rig.run(0.1).dropouts;
    EXPECT_EQ(dropouts + tally.broken(), 0) << "restart " << restart;
    EXPECT_LE(tally.worst(), 100);
  }
}

TEST_F(Recovery, ARestartedAgentKeepsTheBoundWithoutADaemon) {
  rig.restart_agent();
  EXPECT_EQ(rig.run_without_daemon(0.4).dropouts, 0);
}

TEST_F(Recovery, AFrequencyStepOf20PpmCostsLessThanAMicrosecond) {
  for (const double step : {20, -20, -20, 20}) {
    rig.world.ppm += step;
    const Tally tally = rig.run(3.01);
    EXPECT_EQ(tally.backwards, 0);
    EXPECT_LT(tally.worst(), 1000);
    EXPECT_LE(tally.synced_after.value_or(kUnbounded),
              1500ms);  // The envelope is widened, so the margin is short.
  }
}

TEST(Steering, ADeclaredLimitKeepsTheBoundHonestWhileTheReferenceSwings) {
  Rig rig(1);
  rig.timescale.steering_limit_ppm = 5;
  rig.world.wander = [](double time) { return std::fmod(time, 1.4) < 0.7 ? 5 : -5; };
  const Tally tally = rig.run(10);
  expect_recovery(tally, 1500ms);
  EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 0U);
}

class Rates : public testing::TestWithParam<int> {};

TEST_P(Rates, StaySyncedAndRecoverFromAPause) {
  const Nanos period = Nanos{1s} / GetParam();
  Rig rig(1, {.period = period});
  rig.world.wander = thermal_sine(2);
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 150 + world.exponential(50); };
  for (int pass = 0; pass < 2; ++pass) {
    const Tally tally = rig.run(30);
    expect_recovery(tally, kRecovery + period);
    EXPECT_EQ(tally.dropouts, 0);
    EXPECT_LE(quantile(tally.synced_errors, 1), 250);
    rig.freeze(30);
  }
}

INSTANTIATE_TEST_SUITE_P(Hertz, Rates, testing::Values(1, 2, 16, 128, 1024));

// The guest resumes on a counter of `ppm`, with its clock `lead` ahead. It makes one round.
void resume_for_one_round(Rig& rig, Nanos lead, double ppm) {
  rig.run(4);
  rig.freeze(0);
  rig.world.jump_reference(-lead);
  rig.world.ppm = ppm;
  rig.run(0.001);
  ASSERT_NE(rig.reading().error, kUnbounded);
}

TEST(Holdover, AfterTheFirstRoundOfARecoveryNeverOvershootsWhateverTheNewFrequency) {
  for (const Nanos lead : {Nanos{5ms}, Nanos{-5ms}}) {
    for (const double ppm : {-499.0, 5.0, 50.0, 95.0, 499.0}) {
      SCOPED_TRACE(testing::Message() << lead.count() << " ns ahead, " << ppm << " ppm");
      Rig rig(1);
      resume_for_one_round(rig, lead, ppm);
      for (const Tally& tally : {rig.run_without_agent(1), rig.run_without_daemon(10), rig.run(0.1)}) {
        EXPECT_LE(lead > 0ns ? tally.most_behind : tally.most_ahead, kOvershoot);
        EXPECT_EQ(tally.broken(), 0);
      }
    }
  }
}

// The clock gains on the truth throughout the outage, and pays that back at half speed.
TEST(Holdover, AnHoursOutageAfterTheFirstRoundOfARecoveryIsMadeUpWithin3Seconds) {
  constexpr double kOutageS = 3600;
  for (const double ppm : {0.0, 499.0, -499.0}) {
    SCOPED_TRACE(testing::Message() << ppm << " ppm");
    Rig rig(1);
    resume_for_one_round(rig, 5ms, ppm);
    EXPECT_EQ(rig.run_without_agent(kOutageS).broken(), 0);
    const Nanos lead = seconds(kOutageS * (Envelope{}.max_ppm + ppm) * kPpm);
    const Tally tally = rig.run(10);
    expect_recovery(tally, 2 * lead + kRecovery);
    EXPECT_LE(tally.most_behind, kOvershoot);
    if (ppm >= 0) known_bug("long-outage-in-a-recovery-enters-late", tally.synced_after <= 3s);
  }
}

// One round proves the frequency only to 1%. A clock that did not stray this far would overshoot on a counter
// at the envelope's other edge.
TEST(Holdover, AfterTheFirstRoundOfARecoveryStraysOnlyToTheEdgeOfTheEnvelope) {
  for (const Nanos lead : {Nanos{5ms}, Nanos{-5ms}}) {
    Rig rig(1);
    resume_for_one_round(rig, lead, 0);
    rig.run_without_agent(30);
    EXPECT_NEAR(static_cast<double>(std::abs(rig.error())), 30e9 * Envelope{}.max_ppm * kPpm, 20'000)
        << lead.count();
    rig.freeze(0);
    const Tally tally = rig.run(1);
    EXPECT_EQ(tally.backwards, 0);
    expect_recovery(tally, kRecovery);
  }
}

// The clock stands `lead` ahead at a marker, and each round is one exchange that proves only +-5 ms.
void stand_ahead_on_a_crowded_host(Rig& rig, Nanos lead) {
  rig.run(3);
  rig.freeze(0);
  rig.world.jump_reference(-lead);
  rig.world.to_host = rig.world.to_guest = [](World&, Path) { return 5e6; };
  rig.exchanges = 1;
}

TEST(StandingClock, RunsOnAtTheKnownFrequencyIfItIsWithinItsFirstProof) {
  Rig rig(1);
  stand_ahead_on_a_crowded_host(rig, 13ms);
  rig.run(0.001);
  ASSERT_GT(rig.error(), 1'000'000);
  EXPECT_LE(rig.run_without_agent(0.8).most_behind, 250);
}

TEST(StandingClock, IsNotCarriedPastTheTruthByADroppedPublication) {
  Rig rig(1);
  stand_ahead_on_a_crowded_host(rig, 24ms);
  rig.drops_publications = true;
  rig.run(0.001);
  rig.drops_publications = false;
  rig.run(0.001);
  EXPECT_LE(rig.run_without_agent(0.1).most_behind, 250);
  EXPECT_LT(rig.error(), 12'000'000) << "it slews back to the near edge";
}

TEST(StandingClock, IsNotLiftedByALateModel) {
  Rig rig(1);
  stand_ahead_on_a_crowded_host(rig, 13ms);
  rig.publishing_stall = 8ms;
  rig.run(0.001);
  ASSERT_NE(rig.reading().error, kUnbounded);
  const std::int64_t lead = rig.error();
  const Tally tally = rig.run_without_agent(0.1);
  EXPECT_LE(tally.most_ahead, lead);
  EXPECT_LE(tally.most_behind, 250);
  EXPECT_EQ(tally.broken(), 0);
}

// A clock within 10 us of its edge aims at its own time. The second round proves too little to say where it
// is.
TEST(StandingClock, ThatWasJustAheadStaysBehindOnceTheTruthHasPassedIt) {
  for (Nanos lead = 2us; lead <= 30us; lead += 2us) {
    Rig rig(1);
    rig.run(3);
    rig.freeze(0);
    rig.world.jump_reference(-lead);
    rig.publishing_stall = 1ms;
    rig.run(0.001);
    EXPECT_LE(rig.error(), 250) << lead.count();
    rig.run_without_agent(0.2);
    rig.world.to_host = rig.world.to_guest = [](World&, Path) { return 5e6; };
    rig.exchanges = 1;
    const Tally tally = rig.run(0.1);
    EXPECT_LE(tally.most_ahead, 250) << lead.count();
    EXPECT_EQ(tally.dishonest + tally.backwards, 0) << lead.count();
  }
}

TEST(StandingClock, DoesNotDriftThroughTheTruthInsideAWideProof) {
  Rig rig(1);
  stand_ahead_on_a_crowded_host(rig, 10'050us);
  rig.world.ppm -= 50;
  rig.run(0.001);
  ASSERT_GT(rig.error(), 10'000);
  const Tally tally = rig.run_without_agent(5);
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.most_behind, kOvershoot);
}

// The host's published time leaves it there, if the daemon has published just before it answers.
TEST(FreeClock, JustShortOfItsFirstProofStaysBehind) {
  Rig rig(1);
  rig.world.ppm = 90;
  rig.run(0.001);
  rig.freeze(1);
  rig.run_without_daemon(0.1);
  rig.world.jump_reference(Nanos{rig.error() + 900});
  rig.run(0.001);
  ASSERT_NE(rig.reading().error, kUnbounded);
  EXPECT_LE(rig.run_without_agent(0.8).most_ahead, kOvershoot);
}

TEST(Boot, ALeadThatIsPaidBackAtAGuessedFrequencyDoesNotOvershoot) {
  for (const double guess_ppm : {0.0, 400.0}) {
    for (const double ppm : {-90.0, -20.0, 90.0}) {
      Rig rig(1);
      rig.world.ppm = ppm;
      rig.synchronizer().adopt({.frequency_ppb = guess_ppm * 1000});
      rig.run(0.001);
      rig.world.jump_reference(-20ms);
      rig.freeze(0);
      rig.run(0.001);
      ASSERT_GT(rig.error(), 1'000'000);
      EXPECT_LE(rig.run_without_agent(0.8).most_behind, kOvershoot) << ppm << " ppm, guessed " << guess_ppm;
    }
  }
}

// On a crowded host the first exchanges stall, and the next round may be a long time in coming.
TEST(Boot, ACatchUpAtAGuessedFrequencyDoesNotOvershoot) {
  for (const double ppm : {-90.0, 90.0, 400.0}) {
    for (const double stall_ns : {2e4, 1e5, 2e6}) {
      Rig rig(1);
      rig.world.ppm = ppm;
      const World::Delay usual = rig.world.to_host;
      rig.world.to_guest = [=](World&, Path) { return stall_ns; };
      rig.exchanges = 1;
      rig.run(0.001);
      rig.run_without_agent(0.2);
      ASSERT_LT(rig.error(), -1'000'000);
      rig.world.to_guest = usual;
      rig.run(0.001);
      EXPECT_LE(rig.run_without_agent(0.8).most_ahead, 250) << ppm << " ppm, " << stall_ns << " ns";
    }
  }
}

}  // namespace
}  // namespace cotime::sync::rig
