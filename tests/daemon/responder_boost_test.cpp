#include "daemon/serve/responder_boost.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>
#include <utility>

#include "common/platform/scheduling.h"
#include "support/known_bug.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;
using platform::own_priority;

constexpr int kHighest = 60;
constexpr HostTime kRaisedAt{100s};

// The times are made up, and the priorities are real.
class RaisedResponder : public testing::Test {
 protected:
  void SetUp() override {
    if (platform::granted_priority(kHighest) != kHighest) GTEST_SKIP() << "needs real-time priority";
    boost.raise(now, 1s);
  }
  void TearDown() override { platform::take_priority(0); }

  struct Turn {
    Nanos above_controllers{};
    Nanos real_time{};
    Nanos with_rest{};
  };

  // It is called `called_after` into the turn, if that lasts so long.
  Turn take_turn(Nanos work, Nanos called_after = kUnbounded) {
    const HostTime began = now;
    Turn turn;
    for (boost.begin_turn(now); now - began < work && boost.goes_on(now); now += 1us) {
      if (now - began == called_after) boost.call(now, kHighest);
      if (own_priority() > 1) turn.above_controllers += 1us;
      if (own_priority() > 0) turn.real_time += 1us;
    }
    now = boost.end_turn(now);
    turn.with_rest = now - began;
    return turn;
  }

  ResponderBoost boost;
  HostTime now = kRaisedAt;
};

TEST_F(RaisedResponder, OutranksControllersAtACallButHoldsThemUpBriefly) {
  for (const Nanos work : {1us, 10us, 30us, 100us, 10'000us}) {
    ASSERT_TRUE(boost.call(now += 2ms, kHighest));
    EXPECT_EQ(own_priority(), kHighest);
    EXPECT_LT(take_turn(work).real_time, 50us);
    EXPECT_EQ(own_priority(), 1);
  }
}

TEST_F(RaisedResponder, HoldsThemUpAsBrieflyIfTheCallComesDuringATurn) {
  const Turn turn = take_turn(10ms, 30us);
  EXPECT_GT(turn.above_controllers, 0us);
  EXPECT_LT(turn.above_controllers, 50us);
}

TEST_F(RaisedResponder, TakesUnderATwentiethFromControllersHoweverOftenItIsCalled) {
  Nanos held{};
  for (; now < kRaisedAt + 100ms; now += 10us) {
    if (boost.call(now, kHighest)) held += take_turn(10ms).above_controllers;
  }
  EXPECT_GT(held, 1ms);
  EXPECT_LT(held, 5ms);
}

TEST_F(RaisedResponder, LeavesNormalTasksOverHalfOfAControllersShortGap) {
  boost.begin_turn(now, true);
  EXPECT_TRUE(boost.goes_on(now + 10us));
  EXPECT_FALSE(boost.goes_on(now + 40us));
}

TEST_F(RaisedResponder, LeavesNormalTasksMostOfAControllersGapOfAnyLength) {
  for (const Nanos gap : {250us, 750us, 1500us, 3000us, 15'000us}) {
    const HostTime end = (now += 6 * gap) + gap;
    Nanos taken{};
    for (bool kept_waiting = true; now < end; now = boost.end_turn(now)) {
      boost.begin_turn(now, std::exchange(kept_waiting, false));
      for (; now < end && boost.goes_on(now); now += 1us) taken += 1us;
    }
    EXPECT_LT(taken, gap / 3) << gap.count();
  }
}

// Linux stops a controller whose core leaves normal tasks under 5%. Guests want a turn in every gap.
TEST_F(RaisedResponder, LeavesNormalTasksATwentiethOfAnyCoreThatHadSoMuchWithoutIt) {
  const auto left_of = [this](Nanos gap) {
    constexpr int kPeriods = 100;
    Nanos left = kPeriods * gap;
    HostTime start = now;
    for (int period = 0; period < kPeriods; ++period) {
      const HostTime end = (start += 1ms) + gap;
      bool kept_waiting = now < start;
      for (now = std::max(now, start); now < end; now = boost.end_turn(now)) {
        boost.begin_turn(now, std::exchange(kept_waiting, false));
        for (; now < end && boost.goes_on(now); now += 1us) left -= 1us;
      }
    }
    return real(left) / real(kPeriods * 1ms);
  };
  EXPECT_GT(left_of(150us), 0.05) << "at the advised 85%";
  known_bug("turns-tip-the-kernels-throttle", left_of(60us) > 0.05);
}

TEST_F(RaisedResponder, TakesUnderAFifthFromNormalTasksThoughCallsCutItsRestShort) {
  Nanos taken{};
  for (HostTime call = now; call < kRaisedAt + 100ms; call += 1100us) {
    ASSERT_TRUE(boost.call(now = call, kHighest));
    while (now < call + 1100us) taken += take_turn(10ms).real_time;
  }
  EXPECT_LT(taken, 20ms);
}

// As on a slow machine at 8 kHz. It is called as often as it allows, and takes a turn after each call.
TEST_F(RaisedResponder, LeavesNormalTasksMostGapsOfAControllerThatCutsEachTurnIntoTenPieces) {
  constexpr int kPieces = 10;
  constexpr Nanos kTurn = kPieces * 125us;
  Nanos ready{};
  for (HostTime rested = now; now < kRaisedAt + 500ms;) {
    if (!boost.call(now, kHighest) && now < rested) {
      now += 125us;
      continue;
    }
    boost.pay_for_gaps(now, kTurn * 85 / 100, kPieces);
    if (boost.begin_turn(now)) {
      static_cast<void>(boost.end_turn(now));
      boost.begin_turn(now);
    }
    ready += kTurn;
    rested = boost.end_turn(now += kTurn);
  }
  EXPECT_GT(ready, 25ms);
  EXPECT_LT(ready, 125ms);
}

TEST_F(RaisedResponder, DoesNotSleepThroughACall) {
  const std::jthread caller([this] { boost.call(kRaisedAt, kHighest); });
  const auto began = std::chrono::steady_clock::now();
  boost.sleep_for(30s);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 30s);
  EXPECT_TRUE(boost.begin_turn(now));
}

TEST_F(RaisedResponder, LeavesNormalTasksTimeUnderAFloodEvenIfFourShareACore) {
  Nanos taken{};
  while (now < kRaisedAt + 100ms) {
    const Turn turn = take_turn(100ms);
    EXPECT_EQ(turn.above_controllers, 0us);
    ASSERT_GT(turn.real_time, 0us);
    EXPECT_LE(turn.real_time, 500us);
    EXPECT_LT((taken < 2500us ? 2 : 5) * turn.real_time, turn.with_rest);
    taken += turn.real_time;
  }
}

TEST_F(RaisedResponder, SeesAGroupThroughOnItsEarlierRestButNoMoreHoweverLongThatWas) {
  for (const Nanos rested : {10ms, 500ms}) {
    now += rested;
    EXPECT_LT(take_turn(1ms).with_rest, 1100us);
    for (int turn = 0; turn < 4; ++turn) take_turn(1ms);
    EXPECT_GT(take_turn(1ms).with_rest, 2500us);
  }
}

TEST_F(RaisedResponder, SaysWhenItMustBeRelieved) {
  boost.begin_turn(now);
  const HostTime end = boost.turn_ends();
  EXPECT_TRUE(boost.goes_on(end - 1us));
  EXPECT_FALSE(boost.goes_on(end));
  boost.begin_turn(end, true);
  EXPECT_EQ(boost.turn_ends(), HostTime{});
}

TEST_F(RaisedResponder, IsNormalAgainInTimeAndThenNeitherRestsNorCanBeCalled) {
  while (now < kRaisedAt + 1s + 2ms) take_turn(1ms);
  EXPECT_FALSE(boost.call(now, kHighest));
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
  EXPECT_EQ(take_turn(10ms).with_rest, 10ms);
}

TEST_F(RaisedResponder, StaysNormalOnceItsPriorityHasBeenTakenBack) {
  platform::take_back_priority(::pthread_self());
  EXPECT_EQ(take_turn(1ms).real_time, 0us);
  EXPECT_FALSE(boost.raised());
}

TEST_F(RaisedResponder, IsNormalAgainIfTheReferenceStepsBack) {
  boost.begin_turn(now);
  EXPECT_FALSE(boost.goes_on(now - 10s));
  EXPECT_LT(boost.end_turn(now - 10s), now - 10s + 1ms);
  EXPECT_EQ(own_priority(), 0);
}

}  // namespace
}  // namespace cotime::host
