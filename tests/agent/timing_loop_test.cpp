// The agent's timing thread, with no daemon: the test writes the region itself.
#include "agent/timing_loop.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "protocol/ptp/responder.h"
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
    for (int poll = 0; poll < 2000 && !holds(loop.report()); ++poll) std::this_thread::sleep_for(5ms);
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
  rescue::Pulses pulses;
  TimingLoop loop{options, links, writer, faults, pulses};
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

// Plays a daemon and a cycle from inside the timing thread, so every request is answered on any machine. The
// host's time is the guest's counter. Rounds are due at multiples of the tick, while the cycle works.
class BesideACycle : public testing::Test, public platform::FaultPoints {
 protected:
  static constexpr std::uint64_t kTimescale = 1;
  static constexpr Nanos kFallsAsleep = 400us;
  static constexpr Nanos kWakes = 1000us;

  void at(platform::Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (point == platform::Point::kRoundBegin) begin_round();
    if (point == platform::Point::kAfterCommit) answer();
  }

  bool sleep_for(Nanos time, const platform::Bell& bell) override {
    const auto in_slack = [](Nanos when) {
      return when % rounds::kTick >= kFallsAsleep - 50us && when % rounds::kTick < kWakes;
    };
    if (std::exchange(answered, false) && in_slack(Nanos{region.next_round_ns.load()}) &&
        in_slack(writer.counter().now().time_since_epoch() + time))
      ++rounds_in_slack;
    return bell.sleep_for(time);
  }

  void begin_round() {
    const RawTime now = writer.counter().now();
    region.host_status.host_time_ns = ns(now);
    const RawTime wakes = now - now.time_since_epoch() % rounds::kTick + kWakes;
    ceiling.as<clock::CeilingFile>().cycles.post(
        {wakes, rounds::kTick, kWakes - kFallsAsleep, ::sched_getcpu()}, 0, now);
  }

  void answer() {
    const Packet packet = region.lane.read().value().widened();
    const ptp::Message request = ptp::decode(packet.bytes).value();
    const HostTime now = host_time(ns(writer.counter().now()));
    const ptp::Message sync = ptp::sync_for({kTimescale, 0}, request.sequence_id, now);
    transport::Replies& replies = region.replies.lane;
    replies.delay_resp.write(ptp::encode(ptp::delay_resp_for(request, kTimescale, now, now), packet.nonce));
    replies.follow_up.write(ptp::encode(ptp::follow_up_for(sync, now), packet.nonce));
    region.sync.lane.store(transport::snapshot_of(ptp::encode(sync, packet.nonce)));
    answered = true;
  }

  ScratchFolder folder{"/dev/shm"};
  Handoff<Link> links{std::make_shared<const Link>(Link::in_folder(folder / "regions", "one"))};
  transport::GuestRegion& region = links.latest()->region();
  clock::Publisher writer{folder / "clock", {.region = links.latest()->region_mapping()->path()}, *this};
  platform::Mapping ceiling{folder / "clock.ceiling", platform::Access::kWrite};
  bool answered = false;
  std::atomic<int> rounds_in_slack = 0;
};

TEST_F(BesideACycle, TheTimingThreadBooksItsRoundsInTheSlackAndSleepsUntilThen) {
  constexpr int kEnough = 8;
  region.host.write({.timescale = kTimescale});
  rescue::Pulses pulses;
  TimingLoop loop{{.paths = {.ring = false, .lane = true}}, links, writer, *this, pulses};
  const std::jthread thread{[&](const std::stop_token& stop) { loop.run(stop); }};
  for (int poll = 0; poll < 6000 && rounds_in_slack < kEnough; ++poll) std::this_thread::sleep_for(5ms);
  EXPECT_GE(rounds_in_slack, kEnough);
}

}  // namespace
}  // namespace cotime::guest
