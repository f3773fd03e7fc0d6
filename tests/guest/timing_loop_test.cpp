// The agent's timing thread, with no daemon: the test writes the region itself.
#include "guest/timing_loop.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/scratch_folder.h"

namespace {

thread_local bool on_timing_thread = false;
std::atomic<int> allocations_on_timing_thread = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*unused*/) noexcept {
  if (on_timing_thread) ++allocations_on_timing_thread;
  return std::malloc(size);
}
void* operator new(std::size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  throw std::bad_alloc{};
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { operator delete(memory); }

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

class TimingThread : public testing::Test {
 protected:
  void serve(std::uint64_t timescale) { links.latest()->region().host.write({.timescale = timescale}); }

  template <class Holds>
  [[nodiscard]] bool comes_to_report(Holds holds) {
    for (int look = 0; look < 2000 && !holds(loop.report()); ++look) std::this_thread::sleep_for(5ms);
    return holds(loop.report());
  }

  [[nodiscard]] bool comes_to_assume(double frequency_ppb) {
    return comes_to_report([=](const records::GuestReport& report) {
      return std::abs(report.sync.calibration.frequency_ppb - frequency_ppb) < 1;
    });
  }

  ScratchFolder folder{"/dev/shm"};
  Options options;
  platform::FaultPoints faults;
  Handoff<Link> links{std::make_shared<const Link>(Link::in_folder(folder / "regions", "one"))};
  clock::Publisher writer{folder / "clock", {.region = links.latest()->region_mapping()->path()}, faults};
  rescue::Pulse pulse;
  TimingLoop loop{options, links, writer, faults, pulse};
  std::jthread thread{[this](const std::stop_token& stop) {
    on_timing_thread = true;
    loop.run(stop);
  }};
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

TEST_F(TimingThread, FollowsAReplacedRegionWithoutAllocating) {
  serve(1);
  ASSERT_TRUE(comes_to_report([](const records::GuestReport& report) { return report.rounds > 0; }));

  std::filesystem::remove(links.latest()->region_mapping()->path());
  const auto replacement = std::make_shared<const Link>(Link::in_folder(folder / "regions", "one"));
  replacement->region().host_status.raise_alarm();
  links.publish(replacement);
  ASSERT_TRUE(writer.mend(replacement->region_mapping()->path()));
  ASSERT_TRUE(comes_to_report([](const records::GuestReport& report) { return report.disruptions > 0; }));
  EXPECT_EQ(allocations_on_timing_thread, 0);
}

}  // namespace
}  // namespace cotime::guest
