#include "daemon/serve/startup_boost.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "common/platform/scheduling.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

class DaemonsStartupBoost : public testing::Test {
 protected:
  static constexpr int kWanted = 60;

  void SetUp() override {
    if (platform::granted_priority(kWanted) != kWanted) GTEST_SKIP() << "needs real-time priority";
  }
  void TearDown() override { platform::take_priority(0); }
};

TEST_F(DaemonsStartupBoost, OutranksOnlyNormalTasksAndOnlyUntilItEnds) {
  StartupBoost startup_boost(kWanted);
  EXPECT_EQ(platform::own_priority(), 1);
  EXPECT_EQ(startup_boost.granted(), kWanted);
  startup_boost.end();
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
}

TEST_F(DaemonsStartupBoost, EndsByItselfIfTheStartGetsNoCpuTimeOrSpins) {
  for (const Nanos sleep : {500ms, 0ms}) {
    const StartupBoost startup_boost(kWanted);
    const auto give_up = std::chrono::steady_clock::now() + 20s;
    while (platform::own_priority() > 0 && std::chrono::steady_clock::now() < give_up)
      platform::sleep_for(sleep);
    EXPECT_EQ(platform::own_priority(), 0);
  }
}

TEST_F(DaemonsStartupBoost, LeavesTheOperatorsChoiceAlone) {
  EXPECT_EQ(StartupBoost(0).granted(), 0);
  platform::take_priority(7);
  EXPECT_EQ(StartupBoost(kWanted).granted(), 0);
  EXPECT_EQ(platform::own_priority(), 7);
}

}  // namespace
}  // namespace cotime::host
