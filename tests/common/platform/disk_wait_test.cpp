#include "common/platform/disk_wait.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace cotime::platform {
namespace {

TEST(DiskWait, CountsNoTimeInWhichTheWorkerCouldRun) {
  using namespace std::chrono_literals;
  DiskWait wait(20ms);
  std::this_thread::sleep_for(30ms);
  EXPECT_FALSE(wait.has_hung()) << "the worker has yet to get a core";
  wait.begin();
  std::this_thread::sleep_for(30ms);
  EXPECT_FALSE(wait.has_hung()) << "a worker that asks is running";

  const auto watch = [&] {
    for (int look = 0; look < 6000 && !wait.has_hung(); ++look) std::this_thread::sleep_for(10ms);
    return wait.has_hung();
  };
  EXPECT_TRUE(std::async(std::launch::async, watch).get());
}

}  // namespace
}  // namespace cotime::platform
