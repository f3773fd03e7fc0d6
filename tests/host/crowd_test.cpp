#include "host/crowd.h"

#include <gtest/gtest.h>

#include "platform/whole_file.h"
#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

std::size_t crowd_with(std::size_t running, std::size_t silent) {
  constexpr HostTime kPresent{100s};
  const ScratchFolder folder;
  PortTable table;
  for (const auto& [count, booking] :
       {std::pair{running, kPresent - 1s}, std::pair{silent, kPresent - 30s}}) {
    const auto path = folder / std::to_string(ns(booking));
    platform::create_whole(path, "", sizeof(transport::GuestRegion), 0600);
    const Member member{.mapping = std::make_shared<platform::Mapping>(path, platform::Access::kWrite)};
    member.region().next_round_ns = ns(booking);
    table.members.insert(table.members.end(), count, member);
  }
  return crowd_of(table, kPresent);
}

TEST(Crowd, OfGuestsThatHaveLeftFitsInOneTick) {
  EXPECT_LE(rounds::least_period(crowd_with(24, 4000)), rounds::kTick);
}

TEST(Crowd, CountsAllThatRunAndAHostOfPausedOnes) {
  EXPECT_EQ(crowd_with(1024, 2000), 1024);
  EXPECT_EQ(crowd_with(0, 256), 256);
}

}  // namespace
}  // namespace cotime::host
