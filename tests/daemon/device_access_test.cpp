// A guest's regions may be uncached device memory. Each access then goes to the bus, and a locked one holds
// up every core of the host. So the shipped timing loop runs here with each of its accesses trapped. The
// daemon's server has its own mapping, and runs at the fault points.
#include <gtest/gtest.h>

#include "agent/counter_watch.h"
#include "agent/timing_loop.h"
#include "daemon/admission/region_folder.h"
#include "daemon/serve/server.h"
#include "protocol/transport/marking.h"
#include "support/access_trap.h"
#include "support/scratch_folder.h"

namespace cotime {
namespace {

template <class T>
std::span<std::byte> bytes_of(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

TEST(AccessTrap, CountsLoadsAndStoresAndKnowsALockedOne) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer makes the accesses itself";
#endif
  struct alignas(4096) Page {
    std::atomic<std::uint64_t> word;
  };
  static Page page;
  const AccessTrap trap({bytes_of(page)});
  page.word.store(page.word.load() + 1, std::memory_order_release);
  EXPECT_EQ(trap.counts().locked, 0);
  page.word.fetch_add(1);
  page.word.store(5);
  EXPECT_EQ(trap.counts().loads, 1);
  EXPECT_EQ(trap.counts().stores, 3);
  EXPECT_EQ(trap.counts().locked, 2);
}

class DeviceAccess : public testing::Test, public platform::FaultPoints {
 protected:
  static constexpr int kRounds = 8;

  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "the sanitizer makes the accesses itself";
#endif
    reference_.news().timescale = 1;
    server_.adopt(folder_.port_table());
  }

  void at(platform::Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (point == platform::Point::kAfterCommit) {
      for (int step = 0; step < 100; ++step) server_.work(reference_.now());
    } else if (point == platform::Point::kRoundBegin && ++rounds_ > kRounds) {
      stop_.request_stop();
    }
  }

  [[nodiscard]] const host::Member& member() const { return folder_.port_table().members.at(0); }
  [[nodiscard]] AccessTrap trap() const {
    return AccessTrap({bytes_of(link_.region()), bytes_of(link_.ring())});
  }

  ScratchFolder scratch_;
  std::filesystem::path regions_ = scratch_.path() / "regions";
  Handoff<guest::Link> links_{std::make_shared<const guest::Link>(guest::Link::in_folder(regions_, "press"))};
  const guest::Link& link_ = links_.acquire();
  host::Reference reference_{"raw"};
  host::RegionFolder folder_{regions_, *this};
  host::RequestClaims taken_;
  host::ReferenceStanding standing_;
  host::Server server_{reference_, standing_, *this, taken_, 0};
  std::stop_source stop_;
  int rounds_ = 0;
};

TEST_F(DeviceAccess, AnExchangeMakesFewAndNoneThatLocks) {
  const platform::Counter counter{std::uint64_t{1} << platform::kTickShift};
  ptp::DiscardCounts discards{};
  guest::Exchanger exchanger(counter, *this, discards);
  const ptp::Association association{{member().guest_id, member().port}, reference_.timescale()};
  guest::ExchangeRecord record;
  for (const Path path : kPaths) {
    for (const bool hurried : {false, true}) {
      const AccessTrap trapped = trap();
      ASSERT_NE(exchanger.run(link_, association, {path, Nanos{1000}, hurried}, 2, record).sample, nullptr);
      const AccessTrap::Counts counts = trapped.counts();
      EXPECT_EQ(counts.locked, 0);
      EXPECT_LE(counts.loads + counts.stores, path == Path::kLane ? 20 : 25) << name(path) << hurried;
    }
  }
  const AccessTrap trapped = trap();
  ASSERT_NE(exchanger.run(link_, association, {Path::kLane, Nanos{1000}, true, true}, 2, record).sample,
            nullptr);
  EXPECT_EQ(trapped.counts().locked, 0);
  EXPECT_LE(trapped.counts().loads + trapped.counts().stores, 23);
}

TEST_F(DeviceAccess, TheRestOfARoundMakesFewAndNoneThatLocks) {
  member().region().host.write({.timescale = reference_.timescale()});
  clock::Publisher writer(scratch_.path() / "clock", {.region = link_.region_mapping()->path()}, *this);
  rescue::Pulses pulses;
  guest::TimingLoop loop({}, links_, writer, *this, pulses);
  const AccessTrap trapped = trap();
  loop.run(stop_.get_token());
  const AccessTrap::Counts counts = trapped.counts();
  EXPECT_EQ(loop.report().rounds, kRounds);
  EXPECT_EQ(counts.locked, 0);
  EXPECT_LE((counts.loads + counts.stores) / kRounds, 70);
}

TEST_F(DeviceAccess, AGuestThatMarksItsOwnResumeLocksNothingAndKeepsTheHostsAlarm) {
  const guest::Options options{.clock = scratch_.path() / "clock"};
  records::HostStatus& status = link_.region().host_status;
  transport::raise_marker(status, [] { return records::Dated{1, host_time(1)}; });
  status.hold_alarm();
  const records::Signal before = status.signal();
  platform::announce_suspend(guest::suspend_notice(options));
  guest::CounterWatch watch(options);
  static_cast<void>(watch.poll(&status));
  std::filesystem::remove(guest::suspend_notice(options));

  const AccessTrap trapped = trap();
  static_cast<void>(watch.poll(&status));
  EXPECT_EQ(trapped.counts().locked, 0);
  EXPECT_NE(status.signal().marker(), before.marker());
  EXPECT_NE(status.signal().marker(), status.dated_marker.load());
  EXPECT_EQ(status.signal().word & ~records::Signal::kMarker, before.word & ~records::Signal::kMarker);
}

}  // namespace
}  // namespace cotime
