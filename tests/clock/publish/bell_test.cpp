// A reader that sees a marker wakes the agent.
#include <gtest/gtest.h>

#include <future>

#include "clock/page/confinement.h"
#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

struct SleepingAgent : testing::Test {
  SleepingAgent() { rig.set(); }

  // Whether reads end a sleep of that length.
  bool is_woken_within(Nanos sleep) {
    const Handle clock = rig.open();
    auto rung =
        std::async(std::launch::async, [&, bell = rig.writer->bell()] { return bell.sleep_for(sleep); });
    while (rung.wait_for(1ms) != std::future_status::ready) {
      rig.advance(2ms);
      static_cast<void>(now(clock));
    }
    return rung.get();
  }

  Rig rig;
};

TEST_F(SleepingAgent, IsWokenByAReadAfterAMarkerThatItHasNotSeen) {
  EXPECT_FALSE(is_woken_within(30ms));
  rig.mark();
  EXPECT_TRUE(is_woken_within(20s));
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  EXPECT_FALSE(is_woken_within(30ms));
}

TEST_F(SleepingAgent, IsLeftAloneByAProgramWhoseFilterMightKillItForThat) {
  EXPECT_EQ(in_child([&] {
              const Handle clock = rig.open();
              filter_calls({SYS_futex}, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW);
              rig.mark();
              return now(clock).status;
            }),
            COTIME_HOLDOVER);
}

}  // namespace
}  // namespace cotime::clock
