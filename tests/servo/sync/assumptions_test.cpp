// An assumption that has been seen to fail is not used again as it was.
#include <gtest/gtest.h>

#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;

TEST(Assumptions, ACounterPastItsLimitIsNeverWrongAndSyncs) {
  for (const double ppm : {600, -600, 2000, 6900, -6900}) {
    Rig rig(1);
    rig.world.ppm = ppm;
    const Tally tally = rig.run(5);
    EXPECT_EQ(tally.dishonest + tally.backwards + tally.dropouts, 0) << ppm;
    EXPECT_LT(tally.synced_after.value_or(1h), 3s) << ppm;
    EXPECT_GT(rig.synchronizer().diagnostics().widened_max_ppm, std::abs(ppm));
    EXPECT_LE(rig.synchronizer().diagnostics().widened_max_ppm, 10'000);  // It can be set.
  }
}

TEST(Assumptions, ACounterFarPastAnyCrystalsIsWrongForItsFirstRoundsOnly) {
  Rig rig(2);
  rig.world.ppm = 50'000;
  rig.run(0.05);
  EXPECT_EQ(rig.run(5).dishonest, 0);
  EXPECT_EQ(rig.reading().status, Status::kSynced);
}

TEST(Assumptions, ARampPastTheEnvelopeWidensItUntilTheBoundIsTrue) {
  for (const double ppm_per_s : {1, 3, 10}) {
    Rig rig(3);
    rig.run(5);
    rig.world.wander = [ppm_per_s](double time) { return ppm_per_s * (time - 5); };
    const Tally first = rig.run(10);
    EXPECT_GT(first.dishonest, 0);
    EXPECT_EQ(first.synced_while_wrong, 0ns);
    rig.restart_agent();
    EXPECT_EQ(rig.run(20).dishonest, 0) << ppm_per_s;
    EXPECT_GT(rig.synchronizer().diagnostics().widened_ramp_ppm_per_s, Envelope{}.ramp_ppm_per_s);
  }
}

TEST(Assumptions, AJumpIsNotBlamedOnTheEnvelope) {
  Rig rig(4);
  for (const Nanos jump : {Nanos{5us}, Nanos{5ms}, Nanos{-5us}}) {
    rig.run(3);
    rig.freeze(0, jump, false);
  }
  rig.run(3);
  EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 3);
  EXPECT_EQ(rig.synchronizer().diagnostics().widened_step_ppm, 0);
}

TEST(Assumptions, FloorsThatAnExchangeBeatsAreDropped) {
  Rig rig(5, {.floors = {.lane = {.to_host = 700ns}}});
  rig.run(0.1);
  EXPECT_EQ(rig.synchronizer().diagnostics().floors_dropped, 1);
  EXPECT_EQ(rig.run(5).dishonest, 0);
  EXPECT_EQ(rig.reading().status, Status::kSynced);
}

TEST(Assumptions, OtherSettingsWithdrawTheBoundAtOnce) {
  for (const Settings& settings :
       {Settings{.floors = {.lane = {.to_host = 100ns}}},
        Settings{.envelope = {.step_ppm = 4}, .floors = {.lane = {.to_host = 200ns}}}}) {
    Rig rig(6, {.floors = {.lane = {.to_host = 200ns}}});
    rig.run(3);
    rig.restart_agent(settings);
    EXPECT_EQ(rig.run_without_daemon(0.001).broken(), 0);
    EXPECT_EQ(rig.reading().error, kUnbounded);
    EXPECT_EQ(rig.disruptions(), 1);
    EXPECT_LT(rig.run(3).synced_after.value_or(1h), 2s);
  }
}

TEST(Assumptions, AStepWithinAnEnvelopeThatWasWidenedAtARestartIsWithinTheBound) {
  Rig rig(6);
  rig.run(4);
  rig.restart_agent({.envelope = {.step_ppm = 4}});
  rig.run(3);
  rig.world.ppm += 3.5;
  EXPECT_EQ(rig.run_without_daemon(3).dishonest, 0);
}

TEST(Assumptions, ASteeringLimitThatRoseWhileNoAgentRanCounts) {
  Rig rig(6);
  rig.timescale.steering_limit_ppm = 0.01;
  rig.run(4);
  rig.timescale.steering_limit_ppm = 2;
  rig.restart_agent();
  rig.run(3);
  rig.world.ppm += 3.5;
  EXPECT_EQ(rig.run_without_daemon(3).dishonest, 0);
}

TEST(Assumptions, ABoundUnderOldSettingsDoesNotCoastOnIfItsWithdrawalIsDropped) {
  Rig rig(6);
  rig.run(4);
  rig.run_without_daemon(3);
  rig.restart_agent({.envelope = {.step_ppm = 4}});
  rig.drops_publications = true;
  rig.run(0.1);
  rig.drops_publications = false;
  rig.run_without_daemon(0.1);
  rig.world.ppm += 3.5;
  EXPECT_EQ(rig.run_without_daemon(10).dishonest, 0);
}

TEST(Assumptions, AJumpThatOnlyAnExchangeShowsCountsAsADisruption) {
  for (const Nanos jump : {Nanos{500ms}, Nanos{1ms}, Nanos{-100us}}) {
    Rig rig(4);
    rig.run(3);
    rig.freeze(0, jump, false);
    rig.run(3);
    EXPECT_EQ(rig.disruptions(), 1) << jump.count();
  }
}

records::SyncReport after_restart(Rig& rig, const Settings& settings) {
  Synchronizer successor(settings);
  successor.resume(rig.model(), &rig.synchronizer().evidence(), &rig.synchronizer().memory());
  successor.assure(rig.assurances);
  return successor.diagnostics();
}

TEST(Assumptions, ARefutedSharedOscillatorIsNotTrustedAgainUnderAnySettings) {
  Rig rig(7);
  rig.assurances.shared_oscillator = true;
  rig.world.wander = thermal_sine(1);
  rig.run(30);
  for (const Settings& settings :
       {Settings{}, Settings{.floors = {.lane = {.to_host = 1ns}}},
        Settings{.envelope = {.step_ppm = 1}, .oscillator = OscillatorSetting::kShared}})
    EXPECT_EQ(after_restart(rig, settings).oscillator, records::Oscillator::kRefuted);
}

TEST(Assumptions, AWidenedEnvelopeStaysWideUntilTheSettingIsAsWide) {
  Rig rig(3);
  rig.run(5);
  rig.world.wander = [](double time) { return time - 5; };
  rig.run(10);
  const double widened = rig.synchronizer().diagnostics().widened_ramp_ppm_per_s;
  ASSERT_GT(widened, 0);
  EXPECT_EQ(after_restart(rig, {.floors = {.lane = {.to_host = 1ns}}}).widened_ramp_ppm_per_s, widened);
  EXPECT_EQ(after_restart(rig, {.envelope = {.ramp_ppm_per_s = 0.11}}).widened_ramp_ppm_per_s, widened);
  EXPECT_EQ(after_restart(rig, {.envelope = {.ramp_ppm_per_s = widened}}).widened_ramp_ppm_per_s, 0);
}

TEST(Assumptions, AWiderSettingDoesNotEraseTheRecordOfAFailedEnvelope) {
  Rig rig(3);
  rig.run(5);
  rig.world.ppm += 3;
  rig.run(3);
  const double widened = rig.synchronizer().diagnostics().widened_step_ppm;
  ASSERT_GT(widened, 0);
  rig.restart_agent({.envelope = {.step_ppm = 20}});
  rig.run(1);
  EXPECT_EQ(after_restart(rig, {}).widened_step_ppm, widened);
}

// The first is above every round trip. The second is above only the best of each direction together.
TEST(Assumptions, AFloorThatWasTooHighConvictsNothingElseOnceItIsTakenOut) {
  for (const Nanos floor : {4000ns, 610ns}) {
    Rig rig(5, {.floors = {.lane = {.to_host = floor}}});
    rig.world.walk_ppb = 0;
    rig.assurances.shared_oscillator = true;
    rig.run(10);
    ASSERT_GT(rig.synchronizer().diagnostics().contradictions, 0);
    if (floor == 4000ns) {
      EXPECT_EQ(rig.synchronizer().diagnostics().oscillator, records::Oscillator::kShared);
    }
    EXPECT_EQ(after_restart(rig, {}).oscillator, records::Oscillator::kShared);
    EXPECT_EQ(after_restart(rig, {}).widened_step_ppm, 0);
  }
}

TEST(Assumptions, DroppedFloorsStayDroppedUntilOneIsLowered) {
  Rig rig(5, {.floors = {.lane = {.to_host = 700ns}}});
  rig.run(1);
  EXPECT_EQ(after_restart(rig, {.floors = {.lane = {.to_host = 701ns}}}).floors_dropped, 1);
  EXPECT_EQ(after_restart(rig, {.envelope = {.step_ppm = 1}, .floors = {.lane = {.to_host = 700ns}}})
                .floors_dropped,
            1);
}

}  // namespace
}  // namespace cotime::sync::rig
