#include "host/precedence.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "platform/scheduling.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

constexpr int kHighest = 60;
constexpr HostTime kRaisedAt{100s};

int own_priority() {
  sched_param own{};
  ::sched_getparam(0, &own);
  return own.sched_priority;
}

// The times are made up, and the priorities are real.
class RaisedResponder : public testing::Test {
 protected:
  void SetUp() override {
    if (platform::granted_priority(kHighest) != kHighest) GTEST_SKIP() << "needs real-time priority";
    precedence.raise(now, 1s);
    now = precedence.end_turn(now);
  }
  void TearDown() override { platform::take_priority(0); }

  struct Turn {
    Nanos above_controllers{};
    Nanos real_time{};
    Nanos with_rest{};
  };

  Turn take_turn(Nanos work) {
    const HostTime began = now;
    Turn turn;
    for (precedence.begin_turn(now); now - began < work && precedence.goes_on(now); now += 1us) {
      if (own_priority() > 1) turn.above_controllers += 1us;
      if (own_priority() > 0) turn.real_time += 1us;
    }
    now = precedence.end_turn(now);
    turn.with_rest = now - began;
    return turn;
  }

  Precedence precedence{kHighest};
  HostTime now = kRaisedAt;
};

TEST_F(RaisedResponder, WakesAboveControllersButHoldsThemUpBrieflyAndSeldom) {
  for (const Nanos work : {1us, 10us, 30us, 100us, 10'000us}) {
    EXPECT_EQ(own_priority(), kHighest);
    const Turn turn = take_turn(work);
    EXPECT_LT(turn.above_controllers, 50us);
    EXPECT_LT(20 * turn.above_controllers, turn.with_rest);
  }
}

TEST_F(RaisedResponder, LeavesNormalTasksTimeUnderAFloodEvenIfFourShareACore) {
  const Turn turn = take_turn(100ms);
  EXPECT_GT(turn.real_time, turn.above_controllers);
  EXPECT_LT(5 * turn.real_time, turn.with_rest);
}

TEST_F(RaisedResponder, IsNormalAgainInTimeAndThenNeedNotRest) {
  while (now < kRaisedAt + 1s + 2ms) take_turn(1ms);
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
  EXPECT_TRUE(precedence.may_be_raised());
  EXPECT_EQ(take_turn(10ms).with_rest, 10ms);
}

TEST_F(RaisedResponder, IsNormalAgainIfTheReferenceStepsBack) {
  precedence.begin_turn(now);
  EXPECT_FALSE(precedence.goes_on(now - 10s));
  EXPECT_LT(precedence.end_turn(now - 10s), now - 10s + 1ms);
  EXPECT_EQ(own_priority(), 0);
}

}  // namespace
}  // namespace cotime::host
