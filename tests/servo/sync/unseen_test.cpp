// Faults of the counter that no reader can see. journal/unseen-counters.md shows why.
#include <gtest/gtest.h>

#include "servo/sync/rig.h"
#include "support/known_bug.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;

TEST(Unseen, AJumpWithNoMarkerEndsSyncedAtOnce) {
  Rig rig(1);
  rig.run(3);
  rig.freeze(0, 1ms, false);
  known_bug("unannounced-jump-is-synced-and-wrong", rig.reading().status != clock::Status::kSynced);
  EXPECT_LE(Nanos{rig.error()}, 1ms + rig.reading().error);
  const Tally tally = rig.run(1);
  EXPECT_LE(tally.synced_while_wrong, 9ms);
  EXPECT_EQ(tally.backwards, 0);
  EXPECT_TRUE(tally.synced_after);
}

TEST(Unseen, AStepOfTheRateCostsLessThanARoundTripPlusItsDriftSinceTheLastRound) {
  constexpr double kRoundTripNs = 200;
  for (const double step_ppm : {3.0, -20.0, 100.0, 400.0, -450.0}) {
    Rig rig(1);
    rig.world.to_host = rig.world.to_guest = [](World&, Path) { return kRoundTripNs / 2; };
    rig.run(3);
    Nanos exchanged{};
    rig.on_sample = [&](const ptp::Sample&) { exchanged = rig.world.uptime(); };
    rig.run(1e-6);  // One round, and the sleep after it.
    rig.world.ppm += step_ppm;
    double worst = 0;
    for (int round = 0; round < 200; ++round) {
      rig.run(1e-6);
      const double excess = static_cast<double>(std::abs(rig.error())) - real(rig.reading().error);
      const double drift = std::abs(step_ppm) * kPpm * real(rig.world.uptime() - exchanged);
      EXPECT_LT(excess, kRoundTripNs + drift) << step_ppm << " ppm";
      worst = std::max(worst, excess);
    }
    EXPECT_GT(worst, 0) << step_ppm << " ppm broke no bound";
  }
}

// The counter jumps in an outage, and the daemon's first answers take `delay` each way.
bool takes_back_the_jump(Nanos delay) {
  Rig rig(1);
  rig.run(3);
  rig.run_without_daemon(0.1);
  rig.freeze(0, 3us, false);
  const HostTime jumped = rig.reading().time;
  EXPECT_GT(rig.run_without_daemon(0.3).synced_while_wrong, 250ms);
  const World::Delay usual = rig.world.to_host;
  rig.world.to_host = rig.world.to_guest = [delay](World&, Path) { return real(delay); };
  rig.run(0.03);
  rig.world.to_host = rig.world.to_guest = usual;
  rig.run(0.1);
  const auto stretch = rig.take_retracted();
  EXPECT_TRUE(stretch);
  return stretch && stretch->from <= jumped;
}

TEST(Unseen, ASlowExchangeDoesNotEndAStretchThatIsThenFoundWrong) {
  EXPECT_TRUE(takes_back_the_jump(300ns));
  EXPECT_TRUE(takes_back_the_jump(4us));
}

// Gives the start of the stretch that is found wrong, which must hold every false bound.
HostTime drift(Rig& rig, double ramp) {
  rig.world.wander = [ramp, from = rig.world.elapsed()](double now) { return ramp * (now - from); };
  HostTime first_false = HostTime::max();
  std::optional<clock::Stretch> found;
  for (int step = 0; step < 1000 && !found; ++step, found = rig.take_retracted()) {
    if (rig.run(0.01).dishonest != 0) first_false = std::min(first_false, rig.reading().time);
  }
  EXPECT_TRUE(found && first_false != HostTime::max()) << ramp;
  const HostTime from = found.value_or(clock::Stretch{}).from;
  EXPECT_LE(from, first_false) << ramp;
  return from;
}

TEST(Unseen, ADriftOutOfTheEnvelopeIsFoundWrongFromItsFirstFalseBound) {
  std::uint64_t seed = 0;
  for (const double ramp : {0.3, -0.3, 0.5, -0.5, 1.0, -1.0, 3.0, -3.0}) {
    Rig rig(++seed);
    rig.run(8);
    const HostTime began = rig.reading().time;
    EXPECT_GE(drift(rig, ramp), began) << ramp;
  }
}

TEST(Unseen, SoIsOneOfASharedOscillatorOrOnALopsidedPath) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Rig rig(seed);
    const bool shared = rig.assurances.shared_oscillator = seed < 8;
    rig.world.walk_ppb = 0;
    if (seed % 4 < 2) rig.world.to_host = [](World& world, Path) { return 900 + world.exponential(300); };
    rig.run(8);
    const HostTime began = rig.reading().time;
    EXPECT_GE(drift(rig, (shared ? 0.05 : 0.5) * (seed % 2 == 0 ? 1 : -1)), began) << seed;
  }
}

TEST(Unseen, AJumpTakesBackOneModelThoughNoExchangeHasBeenTightOfLate) {
  for (const Nanos jump : {-20'000us, -5us, 5us, 1000us}) {
    Rig rig(1);
    rig.run(8);
    rig.world.to_host = [](World&, Path) { return 900; };
    rig.run(0.5);
    rig.run_to_next_model();
    const HostTime jumped = rig.reading().time;
    rig.freeze(0, jump, false);
    rig.run(0.1);
    EXPECT_GE(rig.take_retracted().value_or(clock::Stretch{}).from, jumped - 9ms) << jump.count();
  }
}

TEST(Unseen, AJumpBeforeOtherSettingsIsFoundThoughThePageDropsTheirFirstModel) {
  for (const Nanos jump : {0us, 100us}) {
    Rig rig(1);
    rig.run(3);
    rig.run_without_daemon(5);
    ASSERT_EQ(rig.reading().status, clock::Status::kHoldover);
    rig.freeze(0, jump, false);
    rig.restart_agent({.envelope = {.step_ppm = 0.5}});
    rig.drops_publications = true;
    rig.run(0.05);
    rig.drops_publications = false;
    rig.run(1);
    EXPECT_EQ(rig.take_retracted().has_value(), jump != 0us);
  }
}

TEST(Unseen, AJumpBackWithNoDateKeepsOrder) {
  Rig rig(1);
  rig.run(3);
  rig.run_without_agent(1);
  const HostTime before = rig.reading().time;
  rig.dates_markers = false;
  rig.freeze(0, -500ms);
  EXPECT_EQ(rig.reading().error, kUnbounded);
  EXPECT_GE(rig.reading().time, before);
}

TEST(Unseen, AJumpBackWithNoMarkerKeepsOrderAmongMembers) {
  const clock::Line line{RawTime{1s}, clock::foot_of(HostTime{5s}), {clock::Rate::kOne}};
  clock::PageModel page;
  page.publish({line, line, {500ns}, clock::Status::kSynced, 1}, {RawTime{1s}, {}, {1}});
  const RawTime foot = line.anchor + 100 * clock::kQuantum;
  const HostTime before = page.read({foot + 40us, {}, {1}}).time;
  EXPECT_GE(page.read({foot + 20us, {}, {1}}).time, before);
  EXPECT_GE(page.read({foot - 1ns, {}, {1}}).time, before);
}

TEST(Unseen, TheHostsTimeLeavesNoDipAfterAJumpBack) {
  const clock::Line line{RawTime{1s}, HostTime{5s}, {clock::Rate::kOne}};
  const records::Dated host{1, HostTime{6s}};
  clock::PageModel page;
  page.publish({line, line, {500ns}, clock::Status::kSynced, 1}, {RawTime{1s}, {}, {1}});
  const HostTime before = page.read({RawTime{2s}, {}, host}).time;
  EXPECT_GE(page.read({RawTime{1500ms}, {}, host}).time, before);
}

}  // namespace
}  // namespace cotime::sync::rig
