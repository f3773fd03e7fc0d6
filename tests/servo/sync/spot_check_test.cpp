// Most rounds only hold one exchange against the proof. They must cost no promise, and stop when there is no
// margin or accuracy to spare.
#include "clock/page/margin.h"
#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using SpotChecks = SettledGuest;

constexpr Nanos kModelPeriod = kRoundsPerBurst * kDefaultPeriod;

Nanos margin_left(Rig& rig) { return clock::synced_end(rig.model()) - rig.world.raw(); }

// Those that feed the estimate, which only a burst has.
int plain_exchanges_in(Rig& rig, double duration_s) {
  int count = 0;
  rig.on_sample = [&count](const ptp::Sample& sample) { count += sample.hurried ? 0 : 1; };
  rig.run(duration_s);
  rig.on_sample = [](const ptp::Sample&) {};
  return count;
}

TEST_F(SpotChecks, AreSevenRoundsOfEight) {
  rig.world.stall_share = 0;
  int exchanges = 0;
  rig.on_sample = [&exchanges](const ptp::Sample&) { ++exchanges; };
  const Tally tally = rig.run(10);
  EXPECT_NEAR(tally.rounds, 1280, 1);
  EXPECT_NEAR(tally.spot_checks, 1120, 10);
  EXPECT_LE(exchanges, 2.1 * tally.rounds);
  EXPECT_EQ(tally.broken() + tally.dropouts, 0);
}

TEST_F(SpotChecks, SeeAJumpAtOnceWhicheverRoundIsNext) {
  for (int rounds = 0; rounds < kRoundsPerBurst; ++rounds) {
    for (const Nanos jump : {-3us, 3us}) {
      Rig guest(rounds);
      guest.run(4);
      guest.run_to_next_model();
      const HostTime published = guest.reading().time - kDefaultPeriod;
      for (int round = 0; round < rounds; ++round) guest.run(1e-9);
      guest.freeze(0, jump, false);
      guest.run(1e-9);
      EXPECT_EQ(guest.reading().status, clock::Status::kHoldover) << rounds;
      EXPECT_GE(guest.take_retracted().value_or(clock::Stretch{}).from, published - 1ms) << rounds;
    }
  }
}

TEST_F(SpotChecks, FromBeforeAMarkerOrAnotherTimescaleProveNothingAfterIt) {
  for (const bool marked : {true, false}) {
    rig.run(4);
    rig.run_to_next_model();
    ASSERT_EQ(rig.run(0.02).spot_checks, 3);
    if (marked) {
      rig.freeze(0.001, 300ns);
    } else {
      rig.timescale.steering_limit_ppm = 0.01;
    }
    rig.run(1e-9);
    EXPECT_LT(rig.synchronizer().diagnostics().evidence_span, 1ms) << marked;
    EXPECT_EQ(rig.model().contradictions, 0U);
  }
}

TEST_F(SpotChecks, CountTowardsTheMarginOnceTheDaemonIsGone) {
  rig.world.stall_share = 0;
  rig.run_to_next_model();
  const Nanos fresh = margin_left(rig);
  ASSERT_EQ(rig.run(0.05).spot_checks, 7);
  EXPECT_NEAR(real(margin_left(rig)), real(fresh - 7 * kDefaultPeriod), 1e6);
  rig.run_without_daemon(1e-9);
  EXPECT_GT(margin_left(rig), fresh - 7 * kDefaultPeriod + 2 * kDefaultPeriod);
}

TEST_F(SpotChecks, NeverLetThePublishedMarginFallBelowWhatIsPromised) {
  for (const double leg : {400, 500, 550, 600, 650}) {
    rig.world.to_host =
        rig.world.to_guest = [leg](World& world, Path) { return leg + world.exponential(20); };
    rig.run(10);
    for (int round = 0; round < 128; ++round) {
      if (rig.run(1e-9).spot_checks > 0) {
        ASSERT_GE(margin_left(rig), kRideThrough) << leg;
      }
    }
  }
}

TEST_F(SpotChecks, GiveWayToBurstsOnAPathThatScatters) {
  const int calm = plain_exchanges_in(rig, 2);
  rig.world.to_host = [](World& world, Path) { return 100 + world.exponential(900); };
  rig.run(3);
  EXPECT_GE(plain_exchanges_in(rig, 2), 6 * calm);
}

TEST(SpotChecksOfASharedOscillator, LeaveOneBurstASecondAndAModelInEachRound) {
  Rig rig(1);
  rig.assurances.shared_oscillator = true;
  rig.world.walk_ppb = 0;
  rig.run(40);
  EXPECT_NEAR(plain_exchanges_in(rig, 20), 20 * 7, 14);
  const Tally tally = rig.run(5);
  EXPECT_EQ(tally.spot_checks, 0);
  EXPECT_LE(tally.worst(), 20);
}

// A reader that has had no model for long looks for the region by itself, with system calls.
TEST(SpotChecksOfASharedOscillator, AtAFixedRateStillRenewTheModelOften) {
  Rig rig(1, {.auto_rate = false});
  rig.assurances.shared_oscillator = true;
  rig.world.walk_ppb = 0;
  rig.run(40);
  int spot_checks = 0;
  for (int round = 0; round < 256; ++round) {
    spot_checks += rig.run(1e-9).spot_checks;
    ASSERT_LE(rig.world.raw() - rig.model().target.anchor, kModelPeriod + kDefaultPeriod / 2);
  }
  EXPECT_NEAR(spot_checks, 224, 4);
}

}  // namespace
}  // namespace cotime::sync::rig
