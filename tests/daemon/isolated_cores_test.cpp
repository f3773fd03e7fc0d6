// The daemon keeps off the cores that the operator has set aside.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "common/platform/placement.h"
#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class IsolatedCores : public testing::Test {
 protected:
  void SetUp() override {
    if (cores.size() < 2) GTEST_SKIP() << "needs two cores";
    std::filesystem::create_directories(root.path() / "sys/devices/system/cpu");
  }
  void TearDown() override { EXPECT_TRUE(platform::keep_thread_on(0, cores)); }

  bool leave(const char* file, const std::string& list) {
    std::ofstream(root.path() / "sys/devices/system/cpu" / file) << list << '\n';
    return platform::IsolatedCores(root.path()).leave();
  }

  ScratchFolder root;
  std::vector<int> cores = platform::cores_of(0);
};

TEST_F(IsolatedCores, AreLeftByEveryThread) {
  std::atomic<pid_t> other = 0;
  const std::jthread thread([&](const std::stop_token& stop) {
    for (other = ::gettid(); !stop.stop_requested();) std::this_thread::sleep_for(1ms);
  });
  while (other == 0) std::this_thread::yield();
  EXPECT_TRUE(leave("isolated", "5000," + std::to_string(cores[1]) + "-4000"));
  EXPECT_THAT(platform::cores_of(0), ElementsAre(cores[0]));
  EXPECT_THAT(platform::cores_of(other), ElementsAre(cores[0]));
}

TEST_F(IsolatedCores, IncludeThoseWithNoTick) {
  EXPECT_TRUE(leave("nohz_full", std::to_string(cores[0])));
  EXPECT_EQ(platform::cores_of(0), std::vector(cores.begin() + 1, cores.end()));
}

TEST_F(IsolatedCores, AreKeptIfThereIsNoOther) {
  EXPECT_FALSE(leave("isolated", "0-4000"));
  EXPECT_EQ(platform::cores_of(0), cores);
}

}  // namespace
}  // namespace cotime::host
