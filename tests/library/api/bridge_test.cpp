#include "library/api/bridge.h"

#include <gtest/gtest.h>

#include <cotime.hpp>
#include <random>
#include <thread>

#include "clock/page/rig.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

// A kernel's clock that the test steers and steps, beside a guest whose counter moves by hand.
struct Steered : KernelClock {
  struct Moment {
    std::int64_t kernel;
    std::int64_t truth;
  };

  Steered() : KernelClock(CLOCK_MONOTONIC) { rig.set(); }

  [[nodiscard]] Nanos now() const override {
    if (at_a_read) at_a_read();
    const Nanos time{moment().kernel};
    if (at_a_read) at_a_read();
    return time;
  }
  [[nodiscard]] Nanos setting() const override { return steps; }
  [[nodiscard]] Nanos at_boot() const override { return 1'800'000'000s - 10s + steps; }
  [[nodiscard]] bool was_set() override { return std::exchange(told, false); }

  void pass(Nanos span) {
    rig.advance(span);
    elapsed += real(span) * (1 + rate);
  }
  void step(Nanos size, bool tells = true) {
    steps += size;
    told = told || tells;
  }
  void resync() {
    rig.resync();
    elapsed += real(kLead) * (1 + rate);
  }
  [[nodiscard]] Moment moment() const {
    return {(1'800'000'000s + steps).count() + std::llround(elapsed), ns(rig.truth())};
  }

  Rig rig;
  std::function<void()> at_a_read;
  double rate = 0;
  double elapsed = 0;
  Nanos steps{};
  bool told = false;
};

struct Bridged : testing::Test {
  cotime_reading from(Steered::Moment moment) {
    cotime_reading reading{};
    bridge.from_kernel({&moment.kernel, 1}, &reading);
    EXPECT_LE(std::abs(reading.time_ns - moment.truth), reading.error_ns);
    return reading;
  }

  // Of a batch of 1 ms. `event` comes just before the stamp in its middle.
  cotime_reading batch(const std::function<void()>& event = [] {}) {
    kernel.pass(500us);
    event();
    stamp = kernel.moment();
    kernel.pass(500us);
    return from(stamp);
  }

  Steered kernel;
  Reader reader{kernel.rig.page};
  Bridge bridge{reader, kernel, 100e-6};
  Steered::Moment stamp{};
};

TEST_F(Bridged, ASteadyClockIsSyncedBothWaysForAsLongAsItsPairsAreKept) {
  kernel.rate = 80e-6;
  const cotime_reading first = batch();
  EXPECT_EQ(first.status, COTIME_SYNCED);
  EXPECT_NEAR(first.time_ns - stamp.truth, 0, 2);
  const cotime_reading back = bridge.to_kernel(stamp.truth);
  EXPECT_EQ(back.status, COTIME_SYNCED);
  EXPECT_NEAR(back.time_ns - stamp.kernel, 0, 2);
  for (std::size_t pairs = 3; pairs < Bridge::kPairs; ++pairs)
    ASSERT_EQ(from(stamp).error_ns, first.error_ns);
  EXPECT_TRUE(distrusted(from(stamp)));
}

TEST_F(Bridged, ADeadlineFollowsTheRateAndHasNoBound) {
  kernel.rate = 80e-6;
  for (int turn = 0; turn < 200; ++turn) batch();
  const cotime_reading deadline = bridge.to_kernel(ns(kernel.rig.truth() + 100ms));
  kernel.pass(100ms);
  EXPECT_NEAR(deadline.time_ns - kernel.moment().kernel, 0, 5);
  EXPECT_TRUE(distrusted(deadline));
  for (const std::int64_t far : {INT64_MIN, INT64_MAX}) {
    cotime_reading reading{};
    bridge.from_kernel({&far, 1}, &reading);
    EXPECT_TRUE(distrusted(reading) && distrusted(bridge.to_kernel(far)));
  }
}

TEST_F(Bridged, TheLeastStepCostsABatchBeforeTheKernelTellsOfIt) {
  EXPECT_TRUE(distrusted(batch([&] { kernel.step(1ns, false); })));
  EXPECT_EQ(batch().status, COTIME_SYNCED);
}

TEST_F(Bridged, AStampFromBetweenStepsThatCancelDoesNotPassForAnOldOne) {
  for (int turn = 0; turn < 10; ++turn) batch();
  kernel.step(-5ms);
  stamp = kernel.moment();
  kernel.step(5ms);
  EXPECT_TRUE(distrusted(from(stamp)));
}

TEST_F(Bridged, AStampFromBetweenAStepAheadAndItsUndoingDoesNotPassForALaterOne) {
  batch();
  kernel.step(5ms);
  const Steered::Moment early = kernel.moment();
  kernel.step(-5ms);
  for (int turn = 0; turn < 10; ++turn) batch();
  cotime_reading reading{};
  bridge.from_kernel({&early.kernel, 1}, &reading);
  known_bug("bridge-cannot-see-between-steps", std::abs(reading.time_ns - early.truth) <= reading.error_ns);
  EXPECT_LE(std::abs(reading.time_ns - early.truth) - Nanos{5ms}.count(), reading.error_ns)
      << "it is wrong by the step at most";
}

TEST_F(Bridged, TimesFromBeforeTheBootHaveABoundAfterAStepBack) {
  batch([&] { kernel.step(-1h); });
  for (int turn = 0; turn < 10; ++turn) batch();
  EXPECT_EQ(batch().status, COTIME_SYNCED);
  batch([&] { kernel.step(-5ms); });
  for (int turn = 0; turn < 5; ++turn) EXPECT_TRUE(distrusted(batch()));
  EXPECT_EQ(batch().status, COTIME_SYNCED);
}

TEST_F(Bridged, TimesThatAStepSkippedHaveABoundAfterItIsUndone) {
  batch([&] { kernel.step(50ms); });
  for (int turn = 0; turn < 5; ++turn) batch();
  batch([&] { kernel.step(-50ms); });
  known_bug("bridge-doubts-skipped-times", batch().status == COTIME_SYNCED);
  for (int turn = 0; turn < 50; ++turn) batch();
  EXPECT_EQ(batch().status, COTIME_SYNCED) << "the doubt lasts only for the length of the step";
}

TEST_F(Bridged, ATimeFromBetweenTwoStepsAheadHasNoBoundWhenItComesAgain) {
  batch([&] { kernel.step(25ms); });
  kernel.step(20ms);
  const Steered::Moment between = kernel.moment();
  batch([&] { kernel.step(20ms); });
  batch([&] { kernel.step(-40ms); });
  for (int turn = 0; turn < 60; ++turn) batch();
  EXPECT_TRUE(distrusted(from(between)));
}

TEST_F(Bridged, NoTimeThatCameUnderAnEarlierSettingHasAFalseBound) {
  std::mt19937 random(1);
  std::vector<Steered::Moment> stamps;
  const auto step = [&] {
    if (random() % 8 == 0) kernel.step(100us * (static_cast<int>(random() % 601) - 300));
  };
  for (int turn = 0; turn < 300; ++turn) {
    kernel.pass(250us);
    stamps.push_back(kernel.moment());
    batch(step);
    stamps.push_back(stamp);
    for (const Steered::Moment& old : stamps) from(old);
  }
}

TEST_F(Bridged, TimesThatComeTwiceHaveNoBound) {
  EXPECT_TRUE(distrusted(batch([&] { kernel.step(-5ms); })));
  for (int turn = 0; turn < 5; ++turn) EXPECT_TRUE(distrusted(batch()));
  EXPECT_EQ(batch().status, COTIME_SYNCED);
}

TEST_F(Bridged, ABrokenLimitLeavesNoBoundUnlessTheBoundCoversIt) {
  EXPECT_EQ(batch([&] { kernel.rate = 590e-6; }).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(batch()));
  kernel.rate = 0;
  EXPECT_EQ(batch([&] { kernel.elapsed += 290; }).status, COTIME_SYNCED);
  EXPECT_EQ(batch([&] { kernel.elapsed += 290, kernel.rig.freeze(-90ns); }).status, COTIME_SYNCED);
}

TEST_F(Bridged, ADisruptionCostsItsBatchAndNoEarlierOne) {
  batch();
  const Steered::Moment earlier = stamp;
  EXPECT_TRUE(distrusted(batch([&] {
    kernel.rig.mark();
    ASSERT_EQ(kernel.rig.writer->check(), Disruption::kMarker);
    for (int round = 0; round < 2; ++round, kernel.pass(2ms)) kernel.resync();
  })));
  EXPECT_EQ(batch().status, COTIME_SYNCED);
  EXPECT_EQ(from(earlier).status, COTIME_SYNCED);
}

// A drawn history. The rate swings over the whole limit, and steps and stalls also come inside a pairing.
class Crossings {
 public:
  Crossings(std::uint64_t seed, double limit) : dice_(seed), limit_(limit) {
    kernel_.at_a_read = [this] { go_on(up_to(dice_() % 20 == 0 ? 100us : 50ns)); };
  }

  // Converts new stamps and a few old ones, and gives how many have a bound.
  std::ptrdiff_t run_batch() {
    if (dice_() % 200 == 0) pause();
    if (dice_() % 10 == 0) kernel_.resync();
    const std::size_t first = moments_.size();
    for (int stamp = 0; stamp < 20; ++stamp) go_on(up_to(200us));
    std::vector<Steered::Moment> chosen(moments_.begin() + static_cast<std::ptrdiff_t>(first),
                                        moments_.end());
    for (int old = 0; old < 5; ++old)
      chosen.push_back(moments_[moments_.size() - 1 - (dice_() % moments_.size() >> dice_() % 10)]);
    std::vector<std::int64_t> times(chosen.size());
    std::ranges::transform(chosen, times.begin(), &Steered::Moment::kernel);
    std::vector<cotime_reading> readings(chosen.size());
    bridge_.from_kernel(times, readings.data());
    for (std::size_t i = 0; i < chosen.size(); ++i) check(readings[i], chosen[i].truth);
    check(bridge_.to_kernel(chosen.back().truth), chosen.back().kernel);
    return std::ranges::count_if(readings, std::not_fn(distrusted));
  }

 private:
  static void check(const cotime_reading& reading, std::int64_t truth) {
    ASSERT_LE(std::abs(reading.time_ns - truth), reading.error_ns);
    ASSERT_TRUE(reading.status != COTIME_SYNCED || reading.error_ns <= 1000);
  }

  Nanos up_to(Nanos most) { return Nanos{1 + (dice_() % most.count() >> dice_() % 8)}; }

  void go_on(Nanos span) {
    if (dice_() % 10 == 0) kernel_.rate = dice_() % 2 == 0 ? limit_ : -limit_;
    if (dice_() % 2000 == 0) kernel_.step(up_to(dice_() % 2 == 0 ? 5ms : 1us) * (dice_() % 2 == 0 ? 1 : -1));
    kernel_.pass(span);
    moments_.push_back(kernel_.moment());
  }

  // The kernel's clock stands with the counter.
  void pause() {
    kernel_.rig.freeze(up_to(1ms));
    kernel_.rig.mark();
    static_cast<void>(kernel_.rig.writer->check());
  }

  std::mt19937_64 dice_;
  double limit_;
  Steered kernel_;
  Reader reader_{kernel_.rig.page};
  Bridge bridge_{reader_, kernel_, limit_};
  std::vector<Steered::Moment> moments_;
};

TEST(BridgeProperty, NoTimeIsOutsideItsBound) {
  constexpr int kBatches = 1000;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Crossings crossings(seed, std::array{100e-6, 0.01, kKernelSteering}[seed % 3]);
    std::ptrdiff_t with_a_bound = 0;
    for (int turn = 0; turn < kBatches; ++turn) {
      with_a_bound += crossings.run_batch();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", batch " << turn;
    }
    EXPECT_GT(with_a_bound, kBatches * 15) << "seed " << seed;
  }
}

TEST(BridgeCalls, RefuseBadArgumentsAndGiveNoTimeOnAnUnsetClock) {
  const Rig rig;
  const Handle clock = rig.open();
  cotime_bridge* bridge = nullptr;
  for (const double limit : {-1.0, 1e6, std::nan("")})
    EXPECT_EQ(cotime_bridge_open(clock.get(), CLOCK_TAI, limit, &bridge), -EINVAL);
  EXPECT_EQ(cotime_bridge_open(clock.get(), CLOCK_REALTIME_COARSE, 0, &bridge), -EINVAL);
  EXPECT_EQ(cotime_bridge_open(nullptr, CLOCK_TAI, 0, &bridge), -EINVAL);
  EXPECT_EQ(cotime_bridge_open(clock.get(), CLOCK_TAI, 0, nullptr), -EINVAL);
  ASSERT_EQ(cotime_bridge_open(clock.get(), CLOCK_TAI, 0, &bridge), 0);
  const std::int64_t stamp = read_clock(CLOCK_TAI).count();
  cotime_reading reading{1, 1, COTIME_SYNCED};
  EXPECT_EQ(cotime_from_kernel(bridge, &stamp, 1, nullptr), -EINVAL);
  EXPECT_EQ(cotime_to_kernel(nullptr, 0, &reading), -EINVAL);
  EXPECT_EQ(cotime_from_kernel(bridge, nullptr, 0, nullptr), 0);
  EXPECT_EQ(cotime_from_kernel(bridge, &stamp, 1, &reading), 0);
  EXPECT_EQ(std::tuple(reading.time_ns, reading.error_ns, reading.status),
            std::tuple(0, COTIME_UNBOUNDED, COTIME_UNSYNCED));
  cotime_bridge_close(bridge);
}

TEST(BridgeCalls, ConvertEachOfTheKernelsClocksInCpp) {
  Rig rig(Ticking::kRunning);
  rig.set();
  const Clock clock(rig.page.c_str());
  for (const clockid_t id :
       {CLOCK_REALTIME, CLOCK_TAI, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME}) {
    Clock::Bridge bridge(clock, id);
    std::vector<Nanos> stamps;
    std::vector<Clock::time_point> sides{clock.now().time};
    for (int stamp = 0; stamp < 1000; ++stamp) {
      stamps.push_back(read_clock(id));
      sides.push_back(clock.now().time);
    }
    std::vector<Clock::Reading> readings(stamps.size());
    bridge.from_kernel(stamps.data(), stamps.size(), readings.data());
    for (std::size_t i = 0; i < stamps.size(); ++i) {
      ASSERT_NE(readings[i].error, Clock::unbounded) << id;
      ASSERT_LE(std::max(sides[i] - readings[i].time, readings[i].time - sides[i + 1]), readings[i].error);
    }
    EXPECT_EQ(bridge.from_kernel(stamps[500]).time, readings[500].time);
    EXPECT_LE(std::chrono::abs(bridge.to_kernel(readings[500].time).time - stamps[500]), 5ns);
  }
}

}  // namespace
}  // namespace cotime::clock
