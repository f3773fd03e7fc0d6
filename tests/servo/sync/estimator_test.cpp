// Each part of the estimate, on a path where the clock is worse without it.
#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using Estimate = SettledGuest;

TEST_F(Estimate, BlocksHideRoundsThatAreAllLate) {
  rig.world.to_host = [](World& world, Path) {
    return 300 + world.exponential(50) + (world.chance(0.85) ? world.uniform(0, 600) : 0);
  };
  rig.run(2);
  EXPECT_LE(quantile(rig.run(20).synced_errors, 0.99), 35);
}

TEST(Estimates, MoreJitterInOneDirectionIsAllowedFor) {
  Rig rig(1, {.period = std::chrono::microseconds{62'500}});
  rig.world.to_host = [](World& world, Path) {
    double delay = 300;
    for (int hop = 0; hop < 4; ++hop) delay += world.exponential(50);
    return delay;
  };
  rig.world.to_guest = [](World& world, Path) { return 300 + world.exponential(10); };
  rig.run(5);
  EXPECT_LE(quantile(rig.run(30).synced_errors, 0.5), 25);
}

TEST(Estimates, RoundsWithFewExchangesCountForLess) {
  Rig rig(1, {.period = std::chrono::microseconds{62'500}});
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 200 + world.exponential(100); };
  rig.run(3);
  std::int64_t worst = 0;
  for (int spell = 0; spell < 50; ++spell) {
    rig.exchanges = spell % 2 == 0 ? 1 : 8;
    worst = std::max(worst, rig.run(0.5).worst());
  }
  EXPECT_LE(worst, 25);
}

TEST(Estimates, BlocksCountForLessOnAJitteryPath) {
  Rig rig(1);
  rig.world.to_host =
      rig.world.to_guest = [](World& world, Path) { return std::max(1500 + world.normal(300), 0.0); };
  rig.run(10);
  EXPECT_LE(rig.run(100).worst(), 100);
}

TEST(Estimates, NoBlockSpansASilence) {
  for (int seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    rig.world.wander = thermal_sine(seed);
    rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 100 + world.exponential(50); };
    rig.run(5 + seed / 128.0);
    rig.run_without_daemon(6);
    rig.run(0.01);
    EXPECT_EQ(rig.synchronizer().diagnostics().calibration.asymmetry_ns, 0) << "seed " << seed;
    const Tally after = rig.run(2);
    EXPECT_LE(quantile(after.synced_errors, 1), 20) << "seed " << seed;
  }
}

TEST(Estimates, AFrequencyFromLateRoundsIsCorrectedByTheProof) {
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    rig.world.to_host = [](World& world, Path) {
      return 300 + world.exponential(100) + (world.chance(0.98) ? 4000 : 0);
    };
    EXPECT_LE(quantile(rig.run(20).synced_errors, 0.99), 200) << "seed " << seed;
  }
}

TEST(Estimates, AThermalRampIsFollowedThroughAnOutage) {
  Rig rig(1);
  rig.world.wander = [](double time) { return 0.05 * time; };
  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 100 + world.exponential(50); };
  rig.run(10);
  EXPECT_LE(rig.run_without_daemon(1).worst(), 30);
}

}  // namespace
}  // namespace cotime::sync::rig
