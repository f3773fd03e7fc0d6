#include "platform/core_changer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "platform/scheduling.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

TEST(CoreChanger, ShunsOnlyTheLastCoreThatItLeft) {
  const std::vector<int> all = inherited_cores();
  if (all.size() < 2) GTEST_SKIP() << "needs two cores";
  std::jthread([&] {
    CoreChanger changer;
    for (int move = 0; move < 4; ++move) {
      changer.keep_core();
      const std::vector<int> kept = inherited_cores();
      ASSERT_EQ(kept.size(), 1U);
      ASSERT_TRUE(changer.leave_core());
      std::vector<int> others = all;
      std::erase(others, kept.front());
      EXPECT_EQ(inherited_cores(), others);
    }
  }).join();
}

TEST(CoreChanger, GivesAStuckThreadItsCoresBack) {
  const std::vector<int> all = inherited_cores();
  std::jthread([&] {
    CoreChanger changer;
    changer.keep_core();
    changer.supervise(1, 1ms);
    sleep_for(2ms);
    changer.supervise(2, 1ms);
    EXPECT_EQ(inherited_cores().size(), 1U);
    sleep_for(2ms);
    changer.supervise(2, 1ms);
    changer.keep_core();
    EXPECT_FALSE(changer.leave_core());
    EXPECT_EQ(inherited_cores(), all);
  }).join();
}

}  // namespace
}  // namespace cotime::platform
