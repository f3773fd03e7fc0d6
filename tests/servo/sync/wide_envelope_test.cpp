// Envelopes and steering limits that shorten the margin.
#include <gtest/gtest.h>

#include <cmath>

#include "servo/sync/rig.h"
#include "support/known_bug.h"

namespace cotime::sync::rig {
namespace {

struct WideCase {
  Envelope envelope;
  double steering_limit_ppm = 0;
  double floor_ns = 300;  // Each way.
};

Tally run_for_ten_seconds(const WideCase& wide) {
  Rig rig(1, {.envelope = wide.envelope});
  rig.timescale.steering_limit_ppm = wide.steering_limit_ppm;
  rig.world.to_host =
      rig.world.to_guest = [&](World& world, Path) { return wide.floor_ns + world.exponential(100); };
  return rig.run(10);
}

TEST(WideEnvelope, IsSyncedWithinThreeSecondsAndStaysSoIfItsMarginOutlastsARound) {
  for (const WideCase& wide : {WideCase{.envelope = {.step_ppm = 200}},
                               {.envelope = {.step_ppm = 300}, .floor_ns = 50},
                               {.envelope = {.step_ppm = 12}, .floor_ns = 550},
                               {.envelope = {.step_ppm = 3}, .floor_ns = 870},
                               {.envelope = {.ramp_ppm_per_s = 1000}, .floor_ns = 550},
                               {.steering_limit_ppm = 50}}) {
    SCOPED_TRACE(testing::Message() << wide.envelope.step_ppm << " ppm, " << wide.floor_ns << " ns");
    const Tally tally = run_for_ten_seconds(wide);
    EXPECT_LT(tally.synced_after.value_or(kUnbounded), seconds(3));
    EXPECT_EQ(tally.dropouts + tally.broken(), 0);
  }
}

TEST(WideEnvelope, DoesNotFlapIfItsMarginEndsBeforeTheNextRound) {
  const Tally tally = run_for_ten_seconds({.envelope = {.step_ppm = 500}});
  known_bug("wide-envelope-is-never-synced", !tally.synced_errors.empty());
  EXPECT_EQ(tally.dropouts + tally.broken(), 0);
  // Its bound grows by the step for one period, from what an exchange proves.
  Rig rig(1, {.envelope = {.step_ppm = 500}});
  rig.run(1);
  EXPECT_LT(real(rig.run(1).widest_bound), real(kSyncedLimit) + 1.1 * 500 * kPpm * real(kDefaultPeriod));
}

// The manual's formula for the margin, in seconds, after `age` seconds of round trips of `trip` microseconds.
double margin_by_the_manual(double steering_limit_ppm, double trip, double age) {
  const Envelope envelope;
  const double ramp = envelope.ramp_ppm_per_s;
  const double span = std::min(age, std::sqrt(2 * trip / ramp));
  const double growth = envelope.step_ppm + 2 * steering_limit_ppm + ramp * span / 2 + trip / span;
  return (std::sqrt(growth * growth + 2 * ramp * (1 - trip / 2)) - growth) / ramp;
}

Rig steered(double limit_ppm, double trip_us) {
  Rig rig(1);
  rig.timescale.steering_limit_ppm = limit_ppm;
  rig.world.walk_ppb = 0;
  rig.world.to_host = rig.world.to_guest = [trip_us](World&, Path) { return 500 * trip_us; };
  return rig;
}

// How long SYNCED lasts once the daemon has gone, in seconds.
double ride_out(Rig& rig) {
  const double began = rig.world.elapsed();
  while (rig.reading().status == clock::Status::kSynced) rig.run_without_daemon(1e-6);
  return rig.world.elapsed() - began;
}

TEST(SteeredReference, RidesOutWhatTheManualsFormulaGives) {
  for (const double limit_ppm : {0.0, 0.05, 0.5, 0.8, 1.0, 3.0}) {
    for (const double trip_us : {0.25, 0.5, 0.9}) {
      for (const double age : {1.5, 5.0}) {
        Rig rig = steered(limit_ppm, trip_us);
        rig.run(age);
        const double margin = margin_by_the_manual(limit_ppm, trip_us, age);
        EXPECT_NEAR(ride_out(rig), margin, 0.06 * margin + 0.008)
            << limit_ppm << " ppm, " << trip_us << " us, " << age << " s";
      }
    }
  }
}

// The reference runs at one of its limits, and swings to the other as the daemon goes.
TEST(SteeredReference, CanReallyBeOverAMicrosecondOffWithin400MsAtALimitOf1Ppm) {
  Rig rig = steered(1, 0.25);
  rig.world.to_host = [](World&, Path) { return 245; };
  rig.world.to_guest = [](World&, Path) { return 5; };
  rig.run(5);
  // The oscillator's own step comes on top.
  rig.world.ppm += 2 + Envelope{}.step_ppm;
  const Tally tally = rig.run_without_daemon(0.4);
  EXPECT_GT(tally.worst(), kSyncedLimit.count());
  EXPECT_EQ(tally.broken(), 0);
}

// A guest that has been kept waiting enters at once only with a margin of over 400 ms.
TEST(SteeredReference, ReturnsAfterATrialOfASecondIfTheHostIsBusyAndTheMarginShort) {
  const auto return_with = [](double limit_ppm, double gap_s) {
    Rig rig = steered(limit_ppm, 0.25);
    rig.run(5);
    rig.run_without_daemon(2);
    const double back = rig.world.elapsed();
    rig.run(0.02);
    rig.run_without_daemon(gap_s);
    while (rig.reading().status != clock::Status::kSynced && rig.world.elapsed() < back + 3) rig.run(1e-6);
    return rig.world.elapsed() - back;
  };
  EXPECT_LT(return_with(1, 0), 0.2);
  EXPECT_LT(return_with(0, 0.04), 0.2);
  EXPECT_NEAR(return_with(1, 0.04), 1, 0.05);
}

}  // namespace
}  // namespace cotime::sync::rig
