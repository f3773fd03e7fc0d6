// A thread is held up while cotime's ivshmem devices are unplugged, and another program's take their
// addresses.
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "agent/timing_loop.h"
#include "common/base/blocked_signals.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::guest {
namespace {

using platform::Point;
using namespace std::chrono_literals;

class Unplugging : public testing::TestWithParam<std::tuple<Point, Path>>, public platform::FaultPoints {
 protected:
  Unplugging() {
    regions::create_region<transport::GuestRegion>(devices.region);
    regions::create_region<transport::RingRegion>(devices.ring);
  }

  // As in Linux, the names go, and the mappings lead to the newcomers' memory.
  void swap_devices() const {
    for (const auto& device : {devices.region, devices.ring}) {
      std::filesystem::rename(device, newcomer_at(device));
      std::fstream{newcomer_at(device)} << foreign;
    }
  }

  static std::filesystem::path newcomer_at(const std::filesystem::path& device) {
    return device.parent_path() / "newcomer";
  }

  [[nodiscard]] bool is_untouched(const std::filesystem::path& device) const {
    std::ifstream file(newcomer_at(device));
    return std::string(std::istreambuf_iterator<char>(file), {}) == foreign;
  }

  // A stopped thread takes no signal until it is continued.
  void at(Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (!swapped && status != nullptr) status->host_time_ns += 1'000'000;  // The daemon lives.
    if (swapped && point == Point::kRoundBegin) ++later_rounds;
    if (point != std::get<Point>(GetParam()) || status == nullptr || std::exchange(swapped, true)) return;
    const BlockedSignals stopped;
    swap_devices();
    std::this_thread::sleep_for(20ms);
  }

  ScratchFolder folder{"/dev/shm"};
  DevicePaths devices{.ring = folder / "ring/resource2", .region = folder / "region/resource2"};
  std::string foreign = std::string(transport::kRegionSize, 'Z');
  records::HostStatus* status = nullptr;
  bool swapped = false;
  std::atomic<int> later_rounds = 0;
};

TEST_P(Unplugging, ARoundThatIsHeldUpWritesNothingIntoTheNewcomers) {
  Options options;
  options.paths = {.ring = std::get<Path>(GetParam()) == Path::kRing,
                   .lane = std::get<Path>(GetParam()) == Path::kLane};
  Handoff<Link> links{std::make_shared<const Link>(Link::of_devices(devices))};
  links.latest()->region().host.write({.timescale = 1});
  clock::Publisher writer{folder / "clock", {.region = devices.region}, *this};
  rescue::Pulses pulses;
  TimingLoop loop{options, links, writer, *this, pulses};
  status = &links.latest()->region().host_status;
  {
    const std::jthread timing([&](const std::stop_token& stop) { loop.run(stop); });
    for (int look = 0; look < 4000 && later_rounds < 2; ++look) std::this_thread::sleep_for(5ms);
  }
  ASSERT_GE(later_rounds, 2);
  EXPECT_TRUE(is_untouched(devices.region));
  EXPECT_TRUE(is_untouched(devices.ring));
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, Unplugging,
                         testing::Combine(testing::Values(Point::kRoundBegin, Point::kExchangeBegin,
                                                          Point::kBeforeSendStamp, Point::kAfterSendStamp,
                                                          Point::kExchangeEnd, Point::kPublishEnd),
                                          testing::Values(Path::kRing, Path::kLane)));

TEST(UnplugGuard, KeepsADeviceWhoseHeaderWasOnlyWrittenOver) {
  const ScratchFolder folder{"/dev/shm"};
  regions::create_region<transport::RingRegion>(folder / "resource2");
  const platform::Mapping ring(folder / "resource2", platform::Access::kWrite);
  ring.as<transport::RingRegion>().header.magic = 7;
  const transport::UnplugGuard guard;
  EXPECT_EQ(ring.as<transport::RingRegion>().header.magic, 7U);
}

}  // namespace
}  // namespace cotime::guest
