// A shared oscillator whose rate the host states, rightly or wrongly.
#include <gtest/gtest.h>

#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;

// Its best round trip is about 280 ns.
class StatedRig : public Rig {
 public:
  explicit StatedRig(std::uint64_t seed, const Settings& settings = {}) : Rig(seed, settings) {
    world.walk_ppb = 0;
    world.ppm = world.uniform(-80, 80);
    set_least_delay(130);
    assurances.shared_oscillator = true;
    state(world.ppm);
  }

  void set_least_delay(double least) {
    world.to_host = world.to_guest = [least](World& now, Path) { return least + now.exponential(40); };
  }

  void state(double ppm, double rounding_ppm = 1e-6) {
    assurances.stated_frequency = {reciprocal_error((ppm + rounding_ppm) * kPpm),
                                   reciprocal_error((ppm - rounding_ppm) * kPpm)};
  }

  // The counter comes back at another rate.
  void move(double step_ppm, double wrong_by_ppm = 0) {
    freeze(2);
    world.ppm += step_ppm;
    state(world.ppm + wrong_by_ppm);
  }

  bool uses_it() { return synchronizer().diagnostics().clock_notes().uses_stated_rate == 1; }

  // The most by which a SYNCED reading was outside its bound.
  std::int64_t worst_excess_in(Nanos span) {
    std::int64_t worst = 0;
    for (const Nanos end = world.uptime() + span; world.uptime() < end;) {
      run(1e-9);  // One round, and the sleep after it.
      if (reading().status == Status::kSynced)
        worst = std::max(worst, std::abs(error()) - reading().error.count());
    }
    return worst;
  }
};

void expect_back_within(const Tally& tally, Nanos limit) {
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_LE(tally.synced_after.value_or(kUnbounded), limit);
  EXPECT_LT(quantile(tally.synced_errors, 1), 250);
}

TEST(StatedRate, TwoRoundsAfterABootGiveASecondOfMarginAndTheRestComesWithinOne) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    StatedRig rig(seed);
    while (rig.synchronizer().evidence().empty()) rig.run(1e-9);
    rig.run(1e-9);
    EXPECT_EQ(rig.reading().status, Status::kSynced);
    EXPECT_LT(std::abs(rig.error()), 250);
    EXPECT_TRUE(rig.uses_it());
    EXPECT_GT(rig.synchronizer().holdover_margin(), 1s);
    rig.run(0.25);
    EXPECT_GT(rig.synchronizer().holdover_margin(), 29s);
  }
}

TEST(StatedRate, TheSlowestPathHasTheWholeMarginASecondAfterSynced) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    StatedRig rig(seed);
    rig.set_least_delay(880);
    while (rig.reading().status != Status::kSynced) rig.run(1e-9);
    rig.run(1);
    EXPECT_GT(rig.synchronizer().holdover_margin(), 29s);
  }
}

TEST(StatedRate, AWrongOneKeepsSyncedReadingsWithin100UsWheneverAnOutageBegins) {
  std::uint64_t seed = 0;
  int outages = 0;
  for (const double wrong_by : {-50.0, -20.0, -5.0, -2.0, 2.0, 5.0, 20.0, 50.0}) {
    for (const double least_delay : {60, 130, 230, 800}) {
      for (const double after_s : {0.0, 0.02, 0.1}) {
        StatedRig rig(++seed);
        rig.set_least_delay(least_delay);
        rig.state(rig.world.ppm + wrong_by);
        while (rig.reading().status != Status::kSynced) rig.run(1e-9);
        rig.run(after_s);
        outages += rig.uses_it() ? 1 : 0;
        EXPECT_LT(quantile(rig.run_without_daemon(31).synced_errors, 1), 100'000) << seed;
      }
    }
  }
  EXPECT_GT(outages, 20);
}

TEST(StatedRate, TheMarginIsStillRenewedIfThePathGetsSlowerJustAfterSynced) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    StatedRig rig(seed);
    rig.set_least_delay(rig.world.uniform(130, 300));
    while (rig.reading().status != Status::kSynced) rig.run(1e-9);
    auto& slowed = seed % 2 == 0 ? rig.world.to_host : rig.world.to_guest;
    slowed = [usual = slowed, more = rig.world.uniform(800, 1200)](World& now, Path path) {
      return usual(now, path) + more;
    };
    const Tally tally = rig.run(3);
    EXPECT_EQ(tally.broken() + tally.dropouts, 0) << seed;
    EXPECT_GT(rig.synchronizer().holdover_margin(), 29s) << seed;
  }
}

TEST(StatedRate, ACalibrationThatComesSoonAfterSyncedIsUsedAndALaterOneIsSaidNotToBe) {
  for (const double after_s : {0.05, 0.3, 0.9, 2.0}) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      StatedRig rig(seed);
      rig.world.to_guest = [](World& now, Path) { return 530 + now.exponential(40); };
      rig.run(after_s);
      ASSERT_EQ(rig.reading().status, Status::kSynced);
      const bool used = rig.synchronizer().adopt({rig.world.ppm * 1000, 200});
      const Tally tally = rig.run(1);
      EXPECT_EQ(tally.broken() + tally.dropouts, 0);
      EXPECT_LT(tally.most_ahead, 100);
      EXPECT_EQ(used, after_s < 1);
      EXPECT_NEAR(rig.error(), used ? 0 : -200, 50) << after_s << " s, seed " << seed;
    }
  }
}

TEST(StatedRate, OneRoundProvesNothingOfIt) {
  StatedRig rig(1);
  while (rig.synchronizer().evidence().empty()) rig.run(1e-9);
  EXPECT_FALSE(rig.uses_it());
  EXPECT_EQ(rig.run_without_daemon(1).synced_errors.size(), 0);
}

TEST(StatedRate, ACounterThatComesBack50PpmOffIsSyncedInAFewRoundsWithoutOvershoot) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    StatedRig rig(seed);
    rig.run(1);
    rig.move(seed % 2 == 0 ? 50 : -50);
    const Tally tally = rig.run(1);
    expect_back_within(tally, 35ms);
    EXPECT_LT(tally.most_ahead, 250);
    EXPECT_TRUE(rig.uses_it());
  }
}

TEST(StatedRate, WideFirstRoundsDoNotLetAClockInThatIsFarOff) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    StatedRig rig(seed);
    rig.world.to_guest = [](World& now, Path) {
      return (now.elapsed() < 0.02 ? 1200 : 130) + now.exponential(40);
    };
    expect_back_within(rig.run(1), 60ms);
  }
}

TEST(StatedRate, ASlowPathIsNotKeptWaitingForAWidthThatItNeverHas) {
  StatedRig rig(1);
  rig.set_least_delay(500);
  expect_back_within(rig.run(1), 60ms);
}

TEST(StatedRate, OneSecondOfSyncedRidesOut25SecondsWithoutADaemon) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    StatedRig rig(seed);
    rig.run(1.03);
    const Tally tally = rig.run_without_daemon(25);
    EXPECT_EQ(tally.broken(), 0);
    EXPECT_EQ(tally.synced_errors.size(), tally.readings);
    EXPECT_LT(tally.worst(), 250);
    EXPECT_EQ(rig.run(1).dropouts, 0);
  }
}

TEST(StatedRate, TheBoundCountsTheRounding) {
  for (const double off_by : {-0.099, 0.099}) {
    StatedRig rig(1);
    rig.state(rig.world.ppm + off_by, 0.1);
    rig.run(0.1);
    const Tally tally = rig.run_without_daemon(25);
    EXPECT_EQ(tally.broken(), 0);
    EXPECT_EQ(tally.dropouts, 1);
  }
}

TEST(StatedRate, RoundsKeepTheirFullRateUntilTheyHaveConfirmedIt) {
  StatedRig rig(1, {.period = 125ms, .auto_rate = false});
  rig.run(0.05);
  EXPECT_EQ(rig.reading().status, Status::kSynced);
  EXPECT_EQ(rig.synchronizer().period(), kDefaultPeriod);
  rig.run(2);
  EXPECT_EQ(rig.synchronizer().period(), 125ms);
}

TEST(StatedRate, AWrongOneIsRefutedBeforeAReadingIsAMicrosecondOutsideItsBound) {
  std::uint64_t seed = 0;
  for (const double size : {0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 30.0, 40.0, 60.0, 100.0, 200.0, 500.0}) {
    for (const double wrong_by : {-size, size}) {
      for (const double least_delay : {60, 130, 400, 800}) {
        SCOPED_TRACE(testing::Message() << wrong_by << " ppm, " << least_delay << " ns");
        ++seed;
        StatedRig rig(seed, {.period = seed % 3 == 0 ? 125ms : kDefaultPeriod});
        rig.set_least_delay(least_delay);
        rig.run(1);
        rig.move(0, wrong_by);
        EXPECT_LT(rig.worst_excess_in(5s), 1000);
        EXPECT_EQ(rig.synchronizer().diagnostics().oscillator, records::Oscillator::kRefuted);
        EXPECT_FALSE(rig.uses_it());
        EXPECT_EQ(rig.run(1).broken(), 0);
      }
    }
  }
}

TEST(StatedRate, OneThatIsNoLongerStatedIsStillChecked) {
  StatedRig rig(1);
  rig.state(rig.world.ppm + 2);
  rig.run(0.05);
  ASSERT_TRUE(rig.uses_it());
  rig.assurances.stated_frequency = kAnyFrequency;
  EXPECT_LT(rig.worst_excess_in(2s), 1000);
  EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 1);
}

TEST(StatedRate, OneThatOnlyAnEarlierAgentWasToldIsStillChecked) {
  std::uint64_t seed = 0;
  for (const double wrong_by : {-10.0, -2.0, -0.5, 0.5, 2.0, 10.0}) {
    for (const double least_delay : {60, 130, 400}) {
      SCOPED_TRACE(testing::Message() << wrong_by << " ppm, " << least_delay << " ns");
      StatedRig rig(++seed);
      rig.set_least_delay(least_delay);
      rig.state(rig.world.ppm + wrong_by);
      while (rig.reading().status != Status::kSynced) rig.run(1e-9);
      // A slight error needs a long margin to matter, and that must first have grown.
      while (std::abs(wrong_by) < 1 && rig.synchronizer().holdover_margin() < 29s) rig.run(1e-9);
      rig.restart_agent();
      rig.assurances.stated_frequency = kAnyFrequency;
      EXPECT_LT(rig.worst_excess_in(5s), 1000);
      EXPECT_EQ(rig.synchronizer().diagnostics().oscillator, records::Oscillator::kRefuted);
      EXPECT_EQ(rig.run(1).broken(), 0);
    }
  }
}

TEST(StatedRate, ARightOneThatOnlyAnEarlierAgentWasToldKeepsItsMargin) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    StatedRig rig(seed);
    rig.run(0.2);
    rig.restart_agent();
    rig.assurances.stated_frequency = kAnyFrequency;
    const Tally tally = rig.run(2);
    EXPECT_EQ(tally.broken() + tally.dropouts, 0);
    EXPECT_GT(rig.synchronizer().holdover_margin(), 27s);
  }
}

TEST(StatedRate, ItEndsAtAMarkerUnlessItIsStatedAgain) {
  StatedRig rig(1);
  rig.run(1);
  rig.move(50);
  rig.assurances.stated_frequency = kAnyFrequency;
  EXPECT_EQ(rig.run(1).broken(), 0);
  EXPECT_FALSE(rig.uses_it());
  EXPECT_EQ(rig.synchronizer().diagnostics().oscillator, records::Oscillator::kShared);
}

TEST(StatedRate, ANewAgentKeepsTheWholeMargin) {
  StatedRig rig(1);
  rig.run(0.1);
  rig.restart_agent();
  EXPECT_EQ(rig.run(0.1).dropouts, 0);
  EXPECT_TRUE(rig.uses_it());
  EXPECT_EQ(rig.run_without_daemon(25).dropouts, 0);
}

TEST(StatedRate, AnOwnOscillatorTakesNoNoticeOfIt) {
  StatedRig rig(1, {.oscillator = OscillatorSetting::kOwn});
  rig.state(rig.world.ppm + 5);
  EXPECT_EQ(rig.run(2).broken(), 0);
  EXPECT_FALSE(rig.uses_it());
  EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 0);
}

}  // namespace
}  // namespace cotime::sync::rig
