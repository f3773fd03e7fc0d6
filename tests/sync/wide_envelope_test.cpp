// Envelopes and steering limits that leave a margin of a few milliseconds.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "sync/rig.h"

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
}

}  // namespace
}  // namespace cotime::sync::rig
