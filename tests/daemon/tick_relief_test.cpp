#include "daemon/tick_relief.h"

#include <gtest/gtest.h>

#include <atomic>

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

TEST(TickRelief, TicksOnlyWhileTheMainThreadIsInTheFolder) {
  std::atomic<int> ticks = 0;
  TickRelief relief(1ms, [&] { ++ticks; });
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(ticks, 0);
  relief.cover([&] {
    for (const auto end = std::chrono::steady_clock::now() + 20s;
         ticks < 3 && std::chrono::steady_clock::now() < end;)
      std::this_thread::sleep_for(1ms);
  });
  const int covered = ticks;
  EXPECT_GE(covered, 3);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(ticks, covered);
}

TEST(TickRelief, HidesNoMainThreadThatHasHung) {
  std::atomic<int> ticks = 0;
  TickRelief relief(1ms, [&] { ++ticks; }, 10ms);
  std::this_thread::sleep_for(10ms);
  relief.cover([] { std::this_thread::sleep_for(20ms); });
  EXPECT_EQ(ticks, 0);
}

}  // namespace
}  // namespace cotime::host
