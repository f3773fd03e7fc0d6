#include "daemon/serve/crowd.h"

#include <gtest/gtest.h>

#include "common/platform/whole_file.h"
#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kPresent{100s};

void add(PortTable& table, std::size_t count, Nanos silent_for, const records::GuestReport& report = {}) {
  const ScratchFolder folder;
  platform::create_whole(folder / "region", "", sizeof(transport::GuestRegion), 0600);
  const Member member{.mapping =
                          std::make_shared<platform::Mapping>(folder / "region", platform::Access::kWrite)};
  member.region().next_round_ns = ns(kPresent - silent_for);
  member.region().report.write(report);
  table.members.insert(table.members.end(), count, member);
}

std::size_t crowd_with(std::size_t running, std::size_t silent) {
  PortTable table;
  add(table, running, 1s);
  add(table, silent, 30s);
  return crowd_of(table, kPresent);
}

std::uint64_t demand_of_160(records::Oscillator oscillator, Nanos margin, Nanos period,
                            Nanos silent_for = 1s) {
  records::GuestReport report{.period = period};
  report.sync.oscillator = oscillator;
  report.sync.holdover_margin = margin;
  PortTable table;
  add(table, 160, silent_for, report);
  return demand_of(table, kPresent);
}

TEST(Crowd, OfGuestsThatHaveLeftFitsInOneTick) {
  EXPECT_LE(rounds::least_period(crowd_with(24, 4000)), rounds::kTick);
}

TEST(Crowd, CountsAllThatRunAndAHostOfPausedOnes) {
  EXPECT_EQ(crowd_with(1024, 2000), 1024);
  EXPECT_EQ(crowd_with(0, 256), 256);
}

TEST(Crowd, AsksLittleIfItHasSettledOnSharedOscillatorsOrLeft) {
  using enum records::Oscillator;
  EXPECT_EQ(demand_of_160(kShared, 30s, rounds::kSlowestPeriod), 10);
  EXPECT_EQ(demand_of_160(kOwn, 1s, rounds::kTick, 30s), 1);
}

TEST(Crowd, AsksInFullOtherwiseAndNoGuestCountsForMore) {
  using enum records::Oscillator;
  EXPECT_EQ(demand_of_160(kOwn, 1s, rounds::kSlowestPeriod), 160);
  EXPECT_EQ(demand_of_160(kShared, 0s, rounds::kSlowestPeriod), 160);
  for (const Nanos period : {Nanos::min(), 0ns, 1ns}) EXPECT_EQ(demand_of_160(kShared, 30s, period), 160);
}

}  // namespace
}  // namespace cotime::host
