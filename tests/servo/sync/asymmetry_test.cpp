// Hidden delay that comes and goes, and the status while the bound is near its limit.
#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;

// With 300 ns each way, the middle of the widest interval that proves 1 us is this far from the truth.
constexpr std::int64_t kWhileKeepingSynced = 700;

class Hidden : public SettledGuest, public testing::WithParamInterface<bool> {
 protected:
  World::Delay& direction() { return GetParam() ? rig.world.to_host : rig.world.to_guest; }
  World::Delay& other_direction() { return GetParam() ? rig.world.to_guest : rig.world.to_host; }

  // From now on, a delay that goes from one value to another in the given time.
  World::Delay ramp(double from, double to, double duration_s) {
    return [=, start = rig.world.elapsed()](World& world, Path) {
      return 300 + world.exponential(100) +
             std::lerp(from, to, std::min((world.elapsed() - start) / duration_s, 1.0));
    };
  }
  World::Delay extra(double delay) { return ramp(delay, delay, 1); }

  void boot_shared(int seed) {
    rig = Rig(seed);
    rig.assurances.shared_oscillator = true;
    rig.world.walk_ppb = 0;
  }

  Tally expect_accurate(double duration_s) {
    Tally tally = rig.run(duration_s);
    EXPECT_EQ(tally.broken(), 0);
    EXPECT_LE(tally.worst(), 150) << "at second " << rig.world.elapsed();
    return tally;
  }

  // A delay of 4 us has just begun. Once the far edge nears 1 us, the clock gives up accuracy to stay SYNCED.
  void expect_one_late_dropout() {
    EXPECT_EQ(expect_accurate(1).dropouts, 0);
    const Tally keeping = rig.run(2.5);
    EXPECT_LE(keeping.worst(), kWhileKeepingSynced);
    EXPECT_EQ(keeping.broken(), 0);
    EXPECT_EQ(keeping.dropouts, 1);
  }

  double learned() { return static_cast<double>(rig.synchronizer().diagnostics().calibration.asymmetry_ns); }
};

TEST_P(Hidden, AStepEndsInHoldoverWithTheErrorSmall) {
  direction() = extra(4000);
  expect_one_late_dropout();
  const Tally holdover = expect_accurate(9);
  EXPECT_TRUE(holdover.synced_errors.empty());
  EXPECT_LE(holdover.widest_bound, 5us);
  EXPECT_NEAR(learned(), GetParam() ? -2000 : 2000, 100);

  direction() = extra(0);
  EXPECT_LE(expect_accurate(3).synced_after.value_or(kUnbounded), 250ms);
  EXPECT_EQ(learned(), 0);
}

TEST_P(Hidden, SlowRoundsAfterAPauseLeaveNoBelief) {
  direction() = other_direction() = extra(-200);  // A while on the daemon's die.
  rig.run(1);
  direction() = other_direction() = extra(0);
  for (int pause = 0; pause < 40; ++pause) {
    rig.run(3);
    rig.freeze(1.5);
    for (int round = 0; round < 4; ++round) {
      direction() = extra(rig.world.chance(0.5) ? rig.world.uniform(0, 1500) : 0);
      other_direction() = extra(rig.world.chance(0.3) ? rig.world.uniform(0, 1500) : 0);
      rig.run(0.0078);
    }
    direction() = other_direction() = extra(0);
    rig.run(0.5);
    ASSERT_EQ(learned(), 0) << "after pause " << pause;
  }
}

TEST_P(Hidden, OnASharedOscillatorRampsAreLearnedUpAndDown) {
  for (const double duration_s : {0.5, 5.0, 20.0}) {
    boot_shared(1);
    rig.run(60);
    for (int cycle = 0; cycle < 2; ++cycle) {
      direction() = ramp(0, 4000, duration_s);
      EXPECT_EQ(expect_accurate(duration_s + 1).dropouts, 0);
      EXPECT_NEAR(learned(), GetParam() ? -2000 : 2000, 100) << duration_s;
      direction() = ramp(4000, 0, duration_s);
      EXPECT_EQ(expect_accurate(duration_s + 1).dropouts, 0);
      EXPECT_EQ(learned(), 0) << duration_s;
    }
  }
}

// A ramp cannot be told from the oscillator's wander.
TEST_P(Hidden, OnAnOwnOscillatorARampCostsHalfItsSizeWithinTheBoundAndLeavesNothingBehind) {
  for (const double duration_s : {0.5, 5.0, 20.0}) {
    direction() = ramp(0, 4000, duration_s);
    const Tally early = rig.run(duration_s * 0.15);
    EXPECT_LE(early.worst(), 350);
    const Tally rising = rig.run(duration_s * 0.85 + 4);
    direction() = ramp(4000, 0, duration_s);
    const Tally falling = rig.run(duration_s + 2);
    EXPECT_LE(std::max(rising.worst(), falling.worst()), 2150);
    EXPECT_EQ(early.dropouts + rising.dropouts + falling.dropouts + expect_accurate(5).dropouts, 1);
    EXPECT_EQ(early.broken() + rising.broken() + falling.broken(), 0);
    EXPECT_EQ(learned(), 0);
  }
}

TEST_P(Hidden, AStepThatEbbsSlowlyIsUnlearned) {
  direction() = extra(4000);
  rig.run(5);
  direction() = ramp(4000, 0, 20);
  expect_accurate(10);
  EXPECT_LE(rig.run(11).worst(), kWhileKeepingSynced);
  expect_accurate(2);
  EXPECT_EQ(learned(), 0);
}

TEST_P(Hidden, ASlowRampWithOutagesIsNeverWorseThanLearningNothing) {
  for (int seed = 0; seed < 40; ++seed) {
    rig = Rig(seed);
    rig.world.wander = thermal_sine(seed);
    rig.run(5);
    direction() = ramp(0, 600, 6);
    std::int64_t worst = 0;
    for (int outage = 0; outage < 4; ++outage)
      worst = std::max({worst, rig.run(1.7).worst(), rig.run_without_daemon(0.3).worst()});
    EXPECT_LE(worst, 350) << "seed " << seed;
  }
}

// Real round trips jump by 400 ns several times a second, in both directions alike.
TEST_P(Hidden, OnASharedOscillatorARampIsLearnedSavedAndUsedAfterARebootAmidMovesBetweenCores) {
  for (int seed = 0; seed < 20; ++seed) {
    const auto run_moving = [&](double duration_s, const World::Delay& dirty) {
      std::int64_t worst = 0;
      for (const double end = rig.world.elapsed() + duration_s; rig.world.elapsed() < end;) {
        const double nearer = rig.world.chance(0.5) ? 200 : 0;
        direction() = [=](World& world, Path path) { return dirty(world, path) - nearer; };
        other_direction() = extra(-nearer);
        worst = std::max(worst, quantile(rig.run(rig.world.exponential(0.3)).synced_errors, 1));
      }
      return worst;
    };
    boot_shared(seed);
    run_moving(5, extra(0));
    run_moving(5, ramp(0, 700, 3));
    const Calibration saved = rig.synchronizer().diagnostics().calibration;
    boot_shared(seed);
    rig.synchronizer().adopt(saved);
    EXPECT_LE(run_moving(3, extra(700)), 200) << "seed " << seed;  // Else 350.
    EXPECT_EQ(rig.reading().status, Status::kSynced);
  }
}

TEST_P(Hidden, ARampLeavesNoBendInTheLine) {
  for (int seed = 0; seed < 20; ++seed) {
    boot_shared(seed);
    rig.run(5);
    direction() = ramp(0, 600, 3);
    rig.run(6);
    EXPECT_LE(rig.run(1).worst(), 60) << "seed " << seed;
    EXPECT_NEAR(learned(), GetParam() ? -300 : 300, 70) << "seed " << seed;
  }
}

TEST_P(Hidden, AStepIsLearnedFromRoundsThatComeFarApart) {
  const auto run_seldom = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      rig.run(1e-6);
      rig.run_without_agent(rig.world.uniform(0.01, 0.3));
    }
  };
  for (const bool shared : {false, true}) {
    if (shared) boot_shared(1);
    run_seldom(60);
    direction() = extra(4000);
    run_seldom(20);
    EXPECT_NEAR(learned(), GetParam() ? -2000 : 2000, 150) << shared;
  }
}

TEST_P(Hidden, ARampSoonAfterABootIsNeverWorseThanLearningNothing) {
  for (int seed = 0; seed < 80; ++seed) {
    rig = Rig(seed);
    rig.world.wander = thermal_sine(seed);
    rig.run(3);
    direction() = ramp(0, 500, 3);
    rig.run(5);
    EXPECT_LE(rig.run(1).worst(), 275) << "seed " << seed;
  }
}

TEST_P(Hidden, ALopsidedPathThatCanProveAMicrosecondCostsNoDropout) {
  direction() = extra(700);
  EXPECT_EQ(rig.run(5).dropouts + rig.run_without_daemon(0.4).dropouts + rig.run(1).dropouts, 0);
  direction() = extra(1100);
  EXPECT_EQ(rig.run(5).dropouts, 0);
}

TEST_P(Hidden, ARestartedAgentKeepsWhatWasLearned) {
  direction() = extra(4000);
  rig.run(5);
  rig.restart_agent();
  expect_accurate(5);
}

TEST_P(Hidden, TheDelayMayChangeDirectionAtOnce) {
  direction() = extra(4000);
  expect_one_late_dropout();
  expect_accurate(1.5);
  direction() = extra(0);
  other_direction() = extra(4000);
  // For a moment the old bound on one side and the new on the other prove SYNCED again.
  EXPECT_LE(rig.run(3.5).worst(), kWhileKeepingSynced);
  expect_accurate(5);
}

// The round trip then stays as it was, even within a block.
TEST_P(Hidden, AChangeOfDirectionIsSeenAtAnyRound) {
  for (int round = 0; round < 8; ++round) {
    rig = Rig(round);
    rig.run(5);
    direction() = extra(4000);
    rig.run(5 + round / 128.0);
    std::swap(direction(), other_direction());
    rig.run(3.5);
    expect_accurate(1);
  }
}

TEST_P(Hidden, DelaysInBothDirectionsMayOverlap) {
  direction() = extra(4000);
  expect_one_late_dropout();
  other_direction() = extra(4000);
  expect_accurate(3);
  direction() = extra(0);
  expect_accurate(3);
}

TEST_P(Hidden, ACleanPathHidesADirtyOne) {
  rig.paths.ring = true;
  direction() = [dirty = ramp(0, 4000, 6), clean = extra(0)](World& world, Path path) {
    return (path == Path::kRing ? dirty : clean)(world, path);
  };
  EXPECT_EQ(expect_accurate(8).dropouts, 0);
  const records::PathDelays ring = rig.synchronizer().diagnostics().delays.ring;
  EXPECT_GE(GetParam() ? ring.to_host : ring.to_guest, 4200ns);
}

TEST_P(Hidden, JitterInOneDirectionOfTheRingHardlyMovesTheClock) {
  rig.paths = {.ring = true};
  direction() = [](World& world, Path) { return 300 + world.uniform(0, 400); };
  other_direction() = [](World& world, Path) { return 300 + world.uniform(0, 20); };
  rig.run(3);
  EXPECT_LE(quantile(rig.run(10).synced_errors, 0.5), 40);
}

TEST_P(Hidden, AFewCleanSamplesAreEnough) {
  for (const double share : {0.8, 0.98}) {
    direction() = [=](World& world, Path) {
      return 300 + world.exponential(100) + (world.chance(share) ? 4000 : 0);
    };
    EXPECT_EQ(expect_accurate(10).dropouts, 0);
  }
}

// Clean and dirty blocks in turn raise the jitter until a run of dirty ones is not learned.
TEST_P(Hidden, ADelayThatJitterHidesIsNotTakenForAnErrorOfTheEstimate) {
  for (int seed = 0; seed < 60; ++seed) {
    rig = Rig(seed);
    rig.run(3);
    direction() = [](World& world, Path) {
      return 300 + world.exponential(100) + (world.chance(0.98) ? 4000 : 0);
    };
    expect_accurate(10);
  }
}

TEST_P(Hidden, ABeliefFromADirtyStartEndsWhenThePathIsClean) {
  rig = Rig(2);
  direction() = extra(4000);
  EXPECT_EQ(rig.run(5).broken(), 0);
  direction() = extra(0);
  rig.run(0.3);
  EXPECT_EQ(rig.reading().status, Status::kSynced);
  expect_accurate(3);
}

TEST_P(Hidden, AStoredValueOutlastsColdFirstRounds) {
  for (const double cold : {200, 600, 3000}) {
    for (const double other_cold : {0, 600}) {
      rig = Rig(2);
      rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = GetParam() ? -300 : 300});
      direction() = extra(600 + cold);
      other_direction() = extra(other_cold);
      rig.run(0.01);
      direction() = extra(600);
      other_direction() = extra(0);
      rig.run(2);
      EXPECT_LE(rig.run(1).worst(), 80) << cold << " and " << other_cold;
    }
  }
}

TEST_P(Hidden, AStoredValueThatIsOutOfDateFades) {
  rig = Rig(2);
  rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = GetParam() ? 200 : -200});
  EXPECT_EQ(rig.run(30).broken(), 0);
  expect_accurate(1);
  EXPECT_EQ(learned(), 0);
}

TEST_P(Hidden, MovesBetweenCoresAreNotTakenForAsymmetry) {
  for (int move = 0; move < 100; ++move) {
    direction() = other_direction() = extra(rig.world.uniform(-200, 150));
    EXPECT_EQ(expect_accurate(rig.world.uniform(0.02, 1)).dropouts, 0);
  }
}

TEST_P(Hidden, ABoundThatHoversAtTheLimitDoesNotFlap) {
  direction() = other_direction() = [](World& world, Path) {
    return 960 + 100 * std::sin(10 * world.elapsed()) + world.exponential(100);
  };
  const Tally tally = rig.run(60);
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.dropouts, 4);  // The delay crosses the limit 95 times.
}

struct Moves {
  double rounds_per_second;
  double mean_stay_s;
  double skew;  // How far each direction may then lie from their mean.
  double jitter;
};

// The worst of a dozen guests' p99 errors.
std::int64_t error_under(const Moves& moves) {
  std::int64_t worst = 0;
  for (int seed = 0; seed < 12; ++seed) {
    Rig rig(seed, {.period = period_for(moves.rounds_per_second)});
    rig.world.wander = thermal_sine(seed);
    rig.run(3);
    std::vector<std::int64_t> errors;
    for (int move = 0; move < 300; ++move) {
      const double common = rig.world.uniform(150, 400);
      const double skew = rig.world.uniform(-moves.skew, moves.skew);
      rig.world.to_host = [=](World& world, Path) { return common + skew + world.exponential(moves.jitter); };
      rig.world.to_guest = [=](World& world, Path) {
        return common - skew + world.exponential(moves.jitter);
      };
      std::ranges::copy(rig.run(rig.world.exponential(moves.mean_stay_s)).synced_errors,
                        std::back_inserter(errors));
    }
    worst = std::max(worst, quantile(errors, 0.99));
  }
  return worst;
}

TEST(Migration, MovesThatAreNotQuiteEvenAreNotTakenForAsymmetry) {
  EXPECT_LE(error_under({128, 0.3, 60, 80}), 120);
}

TEST(Migration, NorAreMovesAmidJitter) { EXPECT_LE(error_under({16, 1, 0, 400}), 80); }

INSTANTIATE_TEST_SUITE_P(Direction, Hidden, testing::Bool(),
                         [](const auto& test) { return test.param ? "ToHost" : "ToGuest"; });

}  // namespace
}  // namespace cotime::sync::rig
