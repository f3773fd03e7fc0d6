// The promises, against the truth, under random faults and oscillators that use their whole envelope.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <cmath>

#include "servo/sync/rig.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;

// A triangle at the steepest ramp, plus a square wave of the largest step.
void strain_envelope(World& world) {
  const Envelope envelope;
  const double turn_s = world.uniform(0.5, 30);
  const double hop_s = world.uniform(0.05, 5);
  const double sign = world.chance(0.5) ? 1 : -1;
  world.ppm = world.uniform(-496, 496);
  world.walk_ppb = 0;
  world.wander = [=](double time) {
    const double triangle = std::abs(std::fmod(time, 2 * turn_s) - turn_s) * envelope.ramp_ppm_per_s;
    const double square = std::fmod(time, 2 * hop_s) < hop_s ? envelope.step_ppm : 0;
    return sign * 0.995 * (triangle + square);  // The world moves its frequency in steps of 4 ms.
  };
}

// Often no delay at all, which leaves the proof no slack to hide a rounding error in.
World::Delay any_delay(World& world) {
  const double least = world.chance(0.3) ? 0 : world.exponential(500);
  const double jitter = world.chance(0.3) ? 0 : world.exponential(300);
  const double share = world.uniform(0, 1);
  const double extra = world.chance(0.5) ? 0 : world.exponential(4000);
  return [=](World& now, Path) { return least + now.exponential(jitter) + (now.chance(share) ? extra : 0); };
}

Tally any_fault(Rig& rig) {
  World& world = rig.world;
  const double duration_s = world.exponential(1);
  switch (static_cast<int>(world.uniform(0, 8))) {
    case 0:
      return rig.run_without_daemon(3 * duration_s);
    case 1: {
      Tally tally = rig.run_without_agent(duration_s);
      rig.restart_agent();
      return tally;
    }
    case 2:
      rig.freeze(std::pow(10, world.uniform(-7, 1)), seconds(world.normal(world.chance(0.5) ? 0 : 0.01)));
      break;
    case 3:
      world.to_host = any_delay(world);
      break;
    case 4:
      world.to_guest = any_delay(world);
      break;
    case 5:
      world.stall_share = world.chance(0.5) ? 0 : world.uniform(0, 0.3);
      break;
    case 6:
      return rig.run(world.exponential(0.01));
    default:
      break;
  }
  return rig.run(duration_s);
}

RC_GTEST_PROP(Promises, HoldUnderAnyFaults, (std::uint64_t seed, std::uint8_t rate, std::uint8_t burst)) {
  const Nanos period = Nanos{1s} / (16 << (rate % 7));
  Rig rig(seed, {.period = period});
  rig.exchanges = 1 + burst % 8;
  strain_envelope(rig.world);
  for (int fault = 0; fault < 25; ++fault) {
    const Tally tally = any_fault(rig);
    RC_ASSERT(tally.backwards == 0);
    RC_ASSERT(tally.dishonest == 0);
    RC_ASSERT(tally.too_slow == 0);
    RC_ASSERT(tally.off_rate == 0);
    RC_ASSERT(tally.shortened == 0);
    RC_ASSERT(rig.synchronizer().diagnostics().contradictions == 0U);
  }

  rig.world.to_host = rig.world.to_guest = [](World& world, Path) { return 200 + world.exponential(50); };
  rig.world.stall_share = 0.001;
  RC_ASSERT(rig.run(4).synced_after.value_or(kUnbounded) <= 3s);
}

// A host that lies breaks the bound's assumptions, but must not break the clock's order.
void expect_order_on_any_stamps(std::uint64_t seed) {
  World world(seed);
  Synchronizer synchronizer({});
  clock::ClockModel model;
  const auto lie = [&] {
    return Nanos{static_cast<std::int64_t>(world.uniform(-1, 1) * std::pow(10, world.uniform(0, 18.3)))};
  };
  for (int round = 0; round < 300; ++round) {
    ptp::Sample sample = world.exchange(Path::kRing);
    const Nanos shift = world.chance(0.3) ? lie() : 0ns;
    sample.t1 += shift + (world.chance(0.2) ? lie() : 0ns);
    sample.t4 += shift + (world.chance(0.2) ? lie() : 0ns);
    synchronizer.observe(sample);
    const clock::ClockModel next = synchronizer.steer(model, world.raw());
    if (model.ceiling != clock::Status::kUnsynced && next.epoch == model.epoch) {
      RC_ASSERT(ns(time_at(next, world.raw())) == ns(time_at(model, world.raw())));
      RC_ASSERT(std::min(next.slew.rate, next.target.rate).scaled > 0);
    } else if (model.ceiling != clock::Status::kUnsynced) {
      RC_ASSERT(ns(time_at(next, world.raw())) > ns(time_at(model, world.raw())));  // Nobody has consented.
    }
    model = next;
    world.advance(8ms);
  }
}

RC_GTEST_PROP(Promises, OrderSurvivesAnyStamps, (std::uint64_t seed)) { expect_order_on_any_stamps(seed); }

// On these, a frequency that the proof did not confine once ran the clock backwards.
TEST(Promises, OrderSurvivesStampsThatThrowTheFilter) {
  for (const std::uint64_t seed : {1066674195387ULL, 4136ULL})
    EXPECT_NO_THROW(expect_order_on_any_stamps(seed));
  for (std::uint64_t seed = 0; seed < 2000; ++seed) ASSERT_NO_THROW(expect_order_on_any_stamps(seed)) << seed;
}

}  // namespace
}  // namespace cotime::sync::rig
