#include "daemon/serve/head_start.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "common/platform/scheduling.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

class DaemonsHeadStart : public testing::Test {
 protected:
  static constexpr int kWanted = 60;

  void SetUp() override {
    if (platform::granted_priority(kWanted) != kWanted) GTEST_SKIP() << "needs real-time priority";
  }
  void TearDown() override { platform::take_priority(0); }
};

TEST_F(DaemonsHeadStart, OutranksOnlyNormalTasksAndOnlyUntilItEnds) {
  HeadStart head_start(kWanted);
  EXPECT_EQ(platform::own_priority(), 1);
  EXPECT_EQ(head_start.granted(), kWanted);
  head_start.end();
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
}

TEST_F(DaemonsHeadStart, EndsByItselfIfTheStartGetsNoCpuTimeOrSpins) {
  for (const Nanos sleep : {500ms, 0ms}) {
    const HeadStart head_start(kWanted);
    const auto give_up = std::chrono::steady_clock::now() + 20s;
    while (platform::own_priority() > 0 && std::chrono::steady_clock::now() < give_up)
      platform::sleep_for(sleep);
    EXPECT_EQ(platform::own_priority(), 0);
  }
}

TEST_F(DaemonsHeadStart, LeavesTheOperatorsChoiceAlone) {
  EXPECT_EQ(HeadStart(0).granted(), 0);
  platform::take_priority(7);
  EXPECT_EQ(HeadStart(kWanted).granted(), 0);
  EXPECT_EQ(platform::own_priority(), 7);
}

}  // namespace
}  // namespace cotime::host
