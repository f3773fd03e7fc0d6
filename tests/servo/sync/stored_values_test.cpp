// What is offered for storing changes only on evidence from the path.
#include "agent/calibration_policy.h"
#include "servo/sync/fixture.h"
#include "support/known_bug.h"

namespace cotime::sync::rig {
namespace {

// The parameter says whether the oscillator is shared.
class StoredValues : public testing::TestWithParam<bool> {
 protected:
  void boot(int seed, double extra_to_guest) {
    rig = Rig(seed);
    rig.assurances.shared_oscillator = GetParam();
    if (GetParam()) rig.world.walk_ppb = 0;
    delay(extra_to_guest);
  }
  void delay(double extra_to_guest) {
    rig.world.to_guest = [=](World& world, Path) { return 300 + extra_to_guest + world.exponential(100); };
  }
  Calibration to_store() { return rig.synchronizer().diagnostics().to_store(); }
  std::int64_t in_use() { return rig.synchronizer().diagnostics().calibration.asymmetry_ns; }

  Rig rig{0};
};

TEST_P(StoredValues, BootsOnAnUnchangedPathDoNotWearTheAsymmetryDown) {
  for (const std::int64_t asymmetry : {200, 600}) {
    Calibration stored{.frequency_ppb = 50'000, .asymmetry_ns = asymmetry};
    for (int seed = 0; seed < 5; ++seed) {
      boot(seed, 2 * static_cast<double>(asymmetry));
      rig.synchronizer().adopt(stored);
      rig.run(60);
      stored = to_store();
      EXPECT_EQ(stored.asymmetry_ns, asymmetry) << "boot " << seed;
    }
  }
}

TEST_P(StoredValues, ARecordThatComesTooLateToBeUsedIsNotOverwritten) {
  boot(0, 800);
  rig.run(2);
  ASSERT_EQ(rig.reading().status, clock::Status::kSynced);
  rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = 400});
  rig.run(5);
  EXPECT_EQ(to_store().asymmetry_ns, 400);
}

TEST_P(StoredValues, AChangeOfThePathStillChangesTheAsymmetry) {
  for (const double extra : {0, 1800}) {
    boot(0, 800);
    rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = 400});
    rig.run(5);
    delay(extra);
    rig.run(2);
    EXPECT_NEAR(to_store().asymmetry_ns, extra / 2, 100);
  }
}

TEST_P(StoredValues, ADelayThatPassesSoonAfterABootLeavesTheAsymmetryAsItWas) {
  for (const double extra : {1000, 2000}) {
    for (int seed = 0; seed < 10; ++seed) {
      boot(seed, 1600);
      rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = 800});
      rig.run(4);
      const auto usual = rig.world.to_host;
      rig.world.to_host = [=](World& world, Path path) { return usual(world, path) + extra; };
      rig.run(1);
      rig.world.to_host = usual;
      rig.run(5);
      EXPECT_NEAR(to_store().asymmetry_ns, 800, 250) << extra << " ns, seed " << seed;
    }
  }
}

TEST_P(StoredValues, RestartsKeepWhatWasLearned) {
  for (int seed = 0; seed < 10; ++seed) {
    boot(seed, 0);
    rig.run(3);
    delay(1100);
    rig.run(1);
    const Calibration learned = to_store();
    ASSERT_NEAR(learned.asymmetry_ns, 550, 100);
    rig.restart_agent();
    EXPECT_EQ(rig.run(2.5).broken(), 0);
    EXPECT_NEAR(in_use(), learned.asymmetry_ns, 50) << "seed " << seed;
    EXPECT_NEAR(to_store().frequency_ppb, learned.frequency_ppb, 100) << "seed " << seed;
    for (int restart = 0; restart < 5; ++restart) {
      rig.restart_agent();
      rig.run(10);
    }
    EXPECT_EQ(to_store().asymmetry_ns, learned.asymmetry_ns) << "seed " << seed;
  }
}

TEST_P(StoredValues, PausesKeepWhatWasLearned) {
  for (int seed = 0; seed < 10; ++seed) {
    boot(seed, 0);
    rig.run(3);
    delay(900);
    rig.run(2);
    ASSERT_NEAR(to_store().asymmetry_ns, 450, 100);
    const auto usual = rig.world.to_host;
    for (int pause = 0; pause < 30; ++pause) {
      rig.freeze(0.1);
      rig.world.to_host = [=](World& world, Path path) {
        return usual(world, path) + world.exponential(3000);
      };
      rig.run(0.1);
      rig.world.to_host = usual;
      ASSERT_NEAR(to_store().asymmetry_ns, 450, 100) << "seed " << seed << ", pause " << pause;
    }
  }
}

TEST_P(StoredValues, ADelayThatEndsInAPauseTakesItsAsymmetryAlong) {
  for (int seed = 0; seed < 10; ++seed) {
    boot(seed, 0);
    rig.world.to_host = [](World& world, Path) { return 500 + world.exponential(100); };
    delay(200);
    rig.run(3);
    delay(1100);
    rig.run(2);
    ASSERT_NEAR(in_use(), 450, 100);
    rig.freeze(0.3);
    delay(200);
    EXPECT_LE(rig.run(3).most_ahead, 250) << "seed " << seed;
  }
}

TEST_P(StoredValues, ADelayThatEndsBetweenTwoBootsBringsNoOvershoot) {
  boot(0, 200);
  rig.world.to_host = rig.world.to_guest;
  rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = 450});
  rig.run(1);
  rig.freeze(0.3);
  const Tally tally = rig.run(3);
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.most_ahead, 500);
  known_bug("stale-asymmetry-overshoots", tally.most_ahead <= 250);
}

TEST_P(StoredValues, APauseAfterWhichBothDirectionsAreQuickerKeepsTheAsymmetry) {
  boot(0, 0);
  rig.run(3);
  delay(600);
  rig.run(2);
  ASSERT_NEAR(to_store().asymmetry_ns, 300, 50);
  rig.freeze(0.3);
  rig.world.to_host = [](World& world, Path) { return 100 + world.exponential(100); };
  delay(400);
  EXPECT_EQ(rig.run(3).broken(), 0);
  known_bug("pause-drops-a-true-asymmetry", std::abs(to_store().asymmetry_ns - 300) <= 50);
}

TEST_P(StoredValues, AColdFirstRoundAfterARestartIsNoAsymmetry) {
  boot(0, 0);
  rig.run(5);
  rig.restart_agent();
  delay(600);
  rig.run(1e-6);
  delay(0);
  rig.run(2);
  EXPECT_EQ(in_use(), 0);
  EXPECT_EQ(to_store().asymmetry_ns, 0);
}

TEST_P(StoredValues, AreUsedThoughTheCounterIsFurtherOffThanWasDeclared) {
  Settings narrow;
  narrow.envelope.max_ppm = 40;
  rig = Rig(0, narrow);
  delay(800);
  rig.synchronizer().adopt({.frequency_ppb = 50'000, .asymmetry_ns = 400});
  rig.run(2);
  EXPECT_NEAR(in_use(), 400, 50);
  rig.restart_agent();
  rig.exchanges = 0;
  rig.run(0.1);
  EXPECT_NEAR(in_use(), 400, 50);
}

TEST_P(StoredValues, DelayThatComesAndGoesGivesNoFrequencyThatTheCounterNeverHad) {
  int checks = 0;
  for (int seed = 0; seed < 600; ++seed) {
    boot(seed, 0);
    rig.world.stall_share = rig.world.chance(0.5) ? 0.001 : 0.3;
    if (rig.world.chance(0.5)) rig.exchanges = 1;
    Nanos sampled{};
    rig.on_sample = [&](const ptp::Sample&) { sampled = rig.world.uptime(); };
    for (int phase = 0; phase < 6; ++phase) {
      delay(rig.world.chance(0.6) ? 0 : std::pow(10, rig.world.uniform(3, 5)));
      const bool outage = rig.world.chance(0.4);
      if (rig.world.chance(0.2)) rig.freeze(0.1);
      for (const double end = rig.world.elapsed() + rig.world.exponential(0.7); rig.world.elapsed() < end;) {
        outage ? rig.run_without_daemon(0.01) : rig.run(0.01);
        if (!guest::has_evidence({.status = static_cast<std::int64_t>(rig.reading().status),
                                  .since_last_sample = rig.world.uptime() - sampled,
                                  .sync = rig.synchronizer().diagnostics()}))
          continue;
        ++checks;
        ASSERT_NEAR(to_store().frequency_ppb, 50'000, 10'000) << "seed " << seed;
      }
    }
  }
  EXPECT_GT(checks, 30'000);
}

TEST_P(StoredValues, ANarrowEnvelopeIsNoMeasurement) {
  for (int seed = 0; seed < 20; ++seed) {
    boot(seed, 0);
    rig.run(2);
    Settings narrow;
    narrow.envelope.max_ppm = 1;
    rig.restart_agent(narrow);
    rig.freeze(0.1);
    int checks = 0;
    for (int step = 0; step < 300; ++step) {
      step < 10 ? rig.run_without_daemon(0.01) : rig.run(0.01);
      if (!guest::has_evidence({.status = static_cast<std::int64_t>(rig.reading().status),
                                .since_last_sample = {},
                                .sync = rig.synchronizer().diagnostics(),
                                .round_trip = std::chrono::nanoseconds{600}}))
        continue;
      ++checks;
      ASSERT_NEAR(to_store().frequency_ppb, 50'000, 10'000) << "seed " << seed << ", step " << step;
    }
    EXPECT_GT(checks, 100) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(EitherOscillator, StoredValues, testing::Bool());

}  // namespace
}  // namespace cotime::sync::rig
