// The agent's timing thread, with no daemon: the test writes the region itself.
#include "guest/timing_loop.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/scratch_folder.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

class TimingThread : public testing::Test {
 protected:
  void serve(std::uint64_t timescale) { links.latest()->region().host.write({.timescale = timescale}); }

  [[nodiscard]] bool comes_to_assume(double frequency_ppb) {
    for (int look = 0; look < 2000; ++look, std::this_thread::sleep_for(5ms)) {
      if (std::abs(loop.report().sync.calibration.frequency_ppb - frequency_ppb) < 1) return true;
    }
    return false;
  }

  ScratchFolder folder{"/dev/shm"};
  Options options;
  platform::FaultPoints faults;
  Handoff<Link> links{std::make_shared<const Link>(Link::in_folder(folder / "regions", "one"))};
  clock::Writer writer{folder / "clock", {.region = links.latest()->region_mapping()->path()}, faults};
  TimingLoop loop{options, links, writer, faults};
  std::jthread thread{[this](const std::stop_token& stop) { loop.run(stop); }};
};

TEST_F(TimingThread, TakesTheSameCalibrationAgainOnAnotherTimescale) {
  constexpr Calibration kStored{.frequency_ppb = 41'000};
  serve(1);
  loop.adopt(kStored);
  ASSERT_TRUE(comes_to_assume(kStored.frequency_ppb));

  serve(3);
  ASSERT_TRUE(comes_to_assume(0));
  loop.adopt(kStored);
  EXPECT_TRUE(comes_to_assume(kStored.frequency_ppb));
}

TEST_F(TimingThread, KeepsACalibrationThatComesTogetherWithItsTimescale) {
  serve(1);
  loop.adopt({.frequency_ppb = 41'000});
  ASSERT_TRUE(comes_to_assume(41'000));

  serve(3);
  loop.adopt({.frequency_ppb = -7000});
  EXPECT_TRUE(comes_to_assume(-7000));
}

}  // namespace
}  // namespace cotime::guest
