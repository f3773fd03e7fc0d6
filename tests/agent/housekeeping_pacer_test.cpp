#include "agent/housekeeping_pacer.h"

#include <gtest/gtest.h>

#include <stdexcept>
#include <thread>

#include "common/base/kernel_clocks.h"
#include "common/platform/placement.h"
#include "common/platform/scheduling.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

class HousekeepingPacerTest : public testing::Test {
 protected:
  static constexpr RawTime kNow{5000s};

  // Its next sleep ends 12 ms from now.
  void post_cycle(int cpu, Nanos sleep) { table_.post({kNow + 12ms, 15ms, sleep, cpu}, 0, kNow); }

  // How long `work` takes on the first CPU, in a spell of its own.
  Nanos time_on_first_cpu(const std::function<void()>& work) {
    const Nanos began = read_clock(CLOCK_MONOTONIC);
    std::jthread([&] {
      ASSERT_EQ(platform::keep_on(::pthread_self(), {cpus_.data(), 1}), 0);
      pacer_.begin_spell(table_, kNow);
      work();
    }).join();
    return read_clock(CLOCK_MONOTONIC) - began;
  }

  std::vector<int> cpus_of_disk_work() {
    pacer_.begin_spell(table_, kNow);
    std::vector<int> during;
    pacer_.do_disk_work([&] { during = platform::inherited_cores(); });
    EXPECT_EQ(platform::inherited_cores(), cpus_);
    return during;
  }

  std::vector<int> cpus_ = platform::inherited_cores();
  clock::CycleTable table_{};
  HousekeepingPacer pacer_;
};

TEST_F(HousekeepingPacerTest, HousekeepingAndDiskWorkWaitForTheSleepOfTheCycleOnTheirCpu) {
  post_cycle(cpus_[0], 2ms);
  EXPECT_GE(time_on_first_cpu([this] { pacer_.await_slack(); }), 10ms);
  EXPECT_GE(time_on_first_cpu([this] { pacer_.do_disk_work([] {}); }), 10ms);
}

TEST_F(HousekeepingPacerTest, PiecesKeepApartBesideACycleThatNeverSleeps) {
  post_cycle(cpus_[0], 0ms);
  const auto five_pieces = [this] {
    for (int piece = 0; piece < 5; ++piece) pacer_.await_slack();
  };
  EXPECT_GE(time_on_first_cpu(five_pieces), 5ms);
}

TEST_F(HousekeepingPacerTest, DiskWorkLeavesTheCpusOfCyclesUnlessAllHaveOne) {
  ASSERT_GE(cpus_.size(), 2U);
  EXPECT_EQ(cpus_of_disk_work(), cpus_);
  post_cycle(cpus_[0], 14ms);
  EXPECT_EQ(cpus_of_disk_work(), std::vector(cpus_.begin() + 1, cpus_.end()));

  const std::vector<int> all = std::exchange(cpus_, {cpus_[0], cpus_[1]});
  ASSERT_EQ(platform::keep_on(::pthread_self(), cpus_), 0);
  post_cycle(cpus_[1], 14ms);
  EXPECT_EQ(cpus_of_disk_work(), cpus_);
  ASSERT_EQ(platform::keep_on(::pthread_self(), all), 0);
}

TEST_F(HousekeepingPacerTest, DiskWorkThatOutlastsItsSpellMayUseEveryCpuAgain) {
  post_cycle(cpus_[0], 14ms);
  pacer_.begin_spell(table_, kNow);
  pacer_.do_disk_work([this] {
    std::jthread([this] { pacer_.begin_spell(table_, kNow); }).join();
    EXPECT_EQ(platform::inherited_cores(), cpus_);
  });
}

TEST_F(HousekeepingPacerTest, AThreadWhoseDiskWorkFailsGetsItsCpusBack) {
  post_cycle(cpus_[0], 14ms);
  pacer_.begin_spell(table_, kNow);
  EXPECT_THROW(pacer_.do_disk_work([] { throw std::runtime_error("full"); }), std::runtime_error);
  EXPECT_EQ(platform::inherited_cores(), cpus_);
}

}  // namespace
}  // namespace cotime::guest
