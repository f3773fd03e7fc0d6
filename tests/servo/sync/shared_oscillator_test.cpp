// A guest whose counter runs off the reference's crystal, and counters that only claim to.
#include <gtest/gtest.h>

#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;
using records::Oscillator;

constexpr Assurances kVouched{.shared_oscillator = true};

// Its best round trip is 400 ns, the most for which the ride-through is promised.
class SharedRig : public Rig {
 public:
  explicit SharedRig(std::uint64_t seed, const Settings& settings = {}) : Rig(seed, settings) {
    world.walk_ppb = 0;
    world.stall_share = 0.001;
    world.to_host = world.to_guest = [](World& now, Path) { return 180 + now.exponential(40); };
    assurances = kVouched;
  }

  Oscillator oscillator() { return synchronizer().diagnostics().oscillator; }
};

void expect_undisturbed(const Tally& tally) {
  EXPECT_EQ(tally.broken(), 0);
  EXPECT_EQ(tally.dropouts, 0);
  EXPECT_EQ(tally.synced_errors.size(), tally.readings);
}

TEST(SharedOscillator, RidesOutTwiceAsLongAsItHasExchanged) {
  for (const Nanos period : {Nanos{7'812'500}, Nanos{125ms}}) {
    for (const double exchanging : {20.0, 60.0}) {
      SharedRig rig(1, {.period = period, .max_unchecked = 1h});
      rig.run(exchanging);
      expect_undisturbed(rig.run_without_daemon(2 * exchanging));
      EXPECT_EQ(rig.oscillator(), Oscillator::kShared);
    }
  }
}

// Until a frequency is proved, an interval widens by 20 ns in each microsecond that the round goes on.
TEST(SharedOscillator, ItsFrequencyRestsOnTheFirstRoundsQuickestExchange) {
  Evidence evidence({.oscillator = OscillatorSetting::kShared});
  const auto exchange = [&](Nanos at, Nanos leg) {
    const HostTime host{at};
    const RawTime guest{at};
    EXPECT_FALSE(evidence.add({.t1 = host, .t2 = guest + leg, .t3 = guest - leg, .t4 = host}).discard);
  };
  for (const Nanos at : {1000ms, 1100ms}) {
    exchange(at, 100ns);
    exchange(at + 10us, 300ns);
    evidence.end_round(0);
  }
  // Two round trips of 200 ns, 100 ms apart.
  EXPECT_NEAR(evidence.latest().frequency.width(), 4 * kPpm, 0.2 * kPpm);
}

TEST(SharedOscillator, RidesOutAnHourAfterHalfAnHour) {
  SharedRig rig(2, {.period = 125ms, .max_unchecked = 1h});
  rig.run(1800);
  const Tally tally = rig.run_without_agent(3599);
  expect_undisturbed(tally);
  EXPECT_LT(tally.worst(), 100);
}

TEST(SharedOscillator, UncheckedForTooLongItHasAnOwnOscillatorsBound) {
  SharedRig shared(3, {.auto_rate = false});
  SharedRig own(3, {.oscillator = OscillatorSetting::kOwn});
  for (SharedRig* rig : {&shared, &own}) rig->run(40);
  expect_undisturbed(shared.run_without_daemon(29.9));
  EXPECT_EQ(shared.run_without_daemon(0.2).dropouts, 1);
  own.run_without_daemon(30.1);
  EXPECT_EQ(shared.reading().status, Status::kHoldover);
  EXPECT_NEAR(real(shared.reading().error), real(own.reading().error), real(own.reading().error) / 10);

  // The evidence was only unchecked, not void.
  shared.run(1);
  expect_undisturbed(shared.run_without_daemon(29));
}

TEST(SharedOscillator, IsNotAssumedUnlessVouchedForOrDeclared) {
  SharedRig unvouched(4);
  SharedRig declared(4, {.oscillator = OscillatorSetting::kShared});
  SharedRig steered(4, {.oscillator = OscillatorSetting::kShared});
  steered.timescale.steering_limit_ppm = 0.1;
  for (SharedRig* rig : {&unvouched, &declared, &steered}) {
    rig->assurances = {};
    rig->run(10);
    EXPECT_EQ(rig->run_without_daemon(10).dropouts, rig == &declared ? 0 : 1);
  }
}

TEST(SharedOscillator, TheEvidenceOutlivesTheAgentButNotAMarker) {
  SharedRig rig(5, {.max_unchecked = 1h});
  for (int restart = 0; restart < 20; ++restart) {
    rig.run(1);
    rig.restart_agent();
  }
  expect_undisturbed(rig.run_without_daemon(40));

  rig.run(1);
  rig.freeze(1);
  rig.run(1);
  rig.restart_agent();
  EXPECT_EQ(rig.run_without_daemon(10).dropouts, 1);
  EXPECT_EQ(rig.oscillator(), Oscillator::kShared);
}

TEST(SharedOscillator, HiddenDelayAsLongAsTheCleanTimeCostsNothing) {
  for (const auto& [to_host, to_guest] : {std::pair{4000, 0}, {0, 4000}, {2000, 2000}}) {
    SharedRig rig(6);
    rig.run(10);
    const std::int64_t before = rig.run(30).worst();
    rig.world.to_host = [extra = to_host](World& now, Path) { return extra + 180 + now.exponential(40); };
    rig.world.to_guest = [extra = to_guest](World& now, Path) { return extra + 180 + now.exponential(40); };
    const Tally tally = rig.run(40);
    expect_undisturbed(tally);
    EXPECT_LE(tally.worst(), before + 100);
  }
}

TEST(SharedOscillator, AMomentsWrongAsymmetryDoesNotBendTheLine) {
  SharedRig rig(8, {.period = 125ms});
  Evidence evidence;
  evidence.assume_shared(true);
  rig.on_sample = [&](const ptp::Sample& sample) {
    const double second = rig.world.elapsed();
    evidence.add(sample);
    evidence.end_round(second > 2.5 ? 700 : 0);
  };
  rig.run(3);
  const RawTime now = rig.world.raw();
  EXPECT_NEAR(evidence.line_at(now).value_or(StateEstimate{.offset = 1e9}).offset,
              evidence.offset_of(rig.world.reference(), now), 50);
}

// While exchanges come, the truth and the clock both lie in the latest one's interval.
// Slow first exchanges leave the proved frequency thousands of ppm wide, and its middle is then no guide.
TEST(SharedOscillator, AWaitForTheDaemonInAYoungRoundDoesNotBendTheLine) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SharedRig rig(seed);
    rig.world.to_host = [](World& now, Path) {
      return 180 + now.exponential(40) +
             (now.chance(now.elapsed() < 0.03 ? 0.8 : 0) ? now.uniform(0, 9e4) : 0);
    };
    EXPECT_LT(quantile(rig.run(1).synced_errors, 1), 100) << "seed " << seed;
  }
}

TEST(SharedOscillator, ACounterThatWandersIsFoundOutBeforeItIsAMicrosecondOff) {
  const std::vector<std::function<double(double)>> wanders{
      thermal_sine(1), [](double time) { return 0.01 * std::sin(time / 50); },
      [](double time) { return time < 100 ? 0 : 0.0005 * (time - 100); },
      [](double time) { return time < 100 ? 0 : 0.2; }};
  for (const auto& wander : wanders) {
    SharedRig rig(7, {.period = 125ms});
    rig.world.wander = wander;
    EXPECT_EQ(rig.run(900).synced_while_wrong, 0ns);
    EXPECT_EQ(rig.oscillator(), Oscillator::kRefuted);
    EXPECT_EQ(rig.synchronizer().diagnostics().contradictions, 1);
    EXPECT_EQ(rig.synchronizer().diagnostics().widened_step_ppm, 0);

    rig.restart_agent();
    rig.freeze(1);
    rig.run(3);
    expect_undisturbed(rig.run(100));
    EXPECT_EQ(rig.oscillator(), Oscillator::kRefuted);
  }
}

}  // namespace
}  // namespace cotime::sync::rig
