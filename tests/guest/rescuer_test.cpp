#include "rescue/rescuer.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "platform/scheduling.h"
#include "support/known_bug.h"

namespace cotime::rescue {
namespace {

using namespace std::chrono_literals;
using Steady = std::chrono::steady_clock;

// Shorter than the 950 ms after which a kernel may throttle the controller.
constexpr Nanos kControllersRun = 600ms;

constexpr int kControllers = 70;  // Their priority.

bool become_real_time(int priority) {
  const sched_param wanted{priority};
  return ::sched_setscheduler(0, SCHED_FIFO, &wanted) == 0;
}

class Rescue : public testing::Test {
 protected:
  void SetUp() override {
    bool allowed = false;
    std::jthread([&] { allowed = become_real_time(99); }).join();
    if (!allowed) GTEST_SKIP() << "this user may not use real-time priorities";
  }

  [[nodiscard]] std::jthread on_the_core(const std::function<void()>& work) const {
    return std::jthread([this, work] {
      platform::prepare_timing_thread(core);
      work();
    });
  }

  // Never yields until `done`. False if that did not come.
  [[nodiscard]] bool control_until(const std::atomic<bool>& done) {
    bool in_time = false;
    on_the_core([&] {
      ASSERT_TRUE(become_real_time(kControllers));
      controlling = true;
      for (const auto end = Steady::now() + kControllersRun; !done && Steady::now() < end;) {
      }
      in_time = done;
    }).join();
    return in_time;
  }

  void await_controller() const {
    while (!controlling) std::this_thread::sleep_for(1ms);
  }

  // A timing thread, which tells of the gap before each of its rounds. Start it before the rescuer.
  [[nodiscard]] std::jthread make_rounds(Nanos margin, const std::function<void(Nanos)>& on_round,
                                         Nanos rest = 1ms) {
    std::construct_at(&pulses);
    pulses.main.beat(1h);
    std::jthread timing([this, margin, on_round, rest](const std::stop_token& stop) {
      platform::prepare_timing_thread(core);
      for (auto last = Steady::now(); !stop.stop_requested();) {
        pulses.timing.beat(rest, slack_within(margin, rest));
        platform::sleep_for(rest);
        const auto now = Steady::now();
        on_round(now - std::exchange(last, now));
      }
    });
    while (pulses.timing.due() == Pulse::Time::max()) std::this_thread::sleep_for(1ms);
    return timing;
  }

  // Unbounded for a round that never came.
  [[nodiscard]] std::vector<Nanos> gaps_before_lifted_rounds(Nanos margin, std::size_t rounds,
                                                             Nanos rest = 1ms) {
    std::vector<Nanos> gaps(rounds, kUnbounded);
    std::atomic<bool> done = false;
    std::size_t seen = 0;
    const auto note = [&](Nanos gap) {
      if (!done && platform::own_priority() > kControllers) gaps[seen++] = gap;
      done = seen == rounds;
    };
    std::jthread timing = make_rounds(margin, note, rest);
    const Rescuer rescuer(pulses, 99);
    static_cast<void>(control_until(done));
    timing = {};
    return gaps;
  }

  int core = platform::inherited_cores().back();
  std::atomic<bool> controlling = false;
  Pulses pulses;
};

TEST_F(Rescue, ReachesAThreadThatWaitsForAStarvedThreadsLock) {
  Rescuer rescuer(pulses, 99);
  std::mutex lock;
  std::atomic<bool> held = false;
  std::atomic<bool> done = false;
  const std::jthread holder = on_the_core([&] {
    const std::scoped_lock holding(lock);
    held = true;
    await_controller();
  });
  while (!held) std::this_thread::sleep_for(1ms);
  const std::jthread main = on_the_core([&] {
    pulses.main.beat({});
    const std::scoped_lock holding(lock);
    done = true;
  });
  while (pulses.main.thread() == 0) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(control_until(done));
}

TEST_F(Rescue, TakesThePriorityBackFromAThreadThatSpins) {
  std::atomic<bool> was_lent = false;
  std::atomic<bool> controller_ended = false;
  const std::jthread timing = on_the_core([&] {
    Rescuer rescuer(pulses, 99);  // Its thread has the same one core.
    pulses.timing.beat({});
    while (platform::own_priority() <= kControllers && !controller_ended)
      platform::sleep_for(kControllersRun);
    was_lent = true;
    for (const auto end = Steady::now() + kControllersRun; platform::own_priority() > 0;)
      ASSERT_LT(Steady::now(), end);
  });
  while (pulses.timing.thread() == 0) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(control_until(was_lent));
  controller_ended = true;
}

TEST_F(Rescue, TakesTheLeastPriorityBackTooFromAThreadThatSpins) {
  on_the_core([&] {
    Rescuer rescuer(pulses, 99);
    pulses.timing.beat({});
    for (const auto end = Steady::now() + 10s; platform::own_priority() != 1;) {
      ASSERT_LT(Steady::now(), end);
      platform::sleep_for(kControllersRun);
    }
    for (const auto end = Steady::now() + kControllersRun; platform::own_priority() > 0;)
      ASSERT_LT(Steady::now(), end);
  }).join();
}

TEST_F(Rescue, DoesNotLiftAThreadOverControllersIfItGetsItsCoreWithoutThat) {
  Rescuer rescuer(pulses, 99);
  int lifts = 0;
  on_the_core([&] {
    pulses.timing.beat({});
    bool was_lifted = false;
    for (const auto end = Steady::now() + 2s; Steady::now() < end;) {
      const bool lifted = platform::own_priority() > kControllers;
      if (!std::exchange(was_lifted, lifted) && lifted) ++lifts;
    }
  }).join();
  EXPECT_LT(lifts, 10);  // Of 25 occasions. One is right where the machine's hypervisor has taken the core.
}

// The quickest of many rescues, since a stall of the machine can delay any one.
TEST_F(Rescue, ComesSoonerForAShortMargin) {
  for (const Nanos margin : {40ms, 20ms}) {
    Nanos quickest = kUnbounded;
    for (int trial = 0; trial < 20 && quickest >= margin; ++trial)
      quickest = std::min(quickest, gaps_before_lifted_rounds(margin, 1).at(0));
    EXPECT_LT(quickest, margin);
  }
}

// A stall of the machine can only lengthen the wait.
TEST_F(Rescue, WaitsForAControllersGapHoweverShortTheMargin) {
  for (const Nanos margin : {30ms, 20ms, 5ms})
    EXPECT_GE(gaps_before_lifted_rounds(margin, 1).at(0), kWaitForAGap);
}

TEST(RescuersSlack, GrowsInACrowdAsFarAsTheMarginAllows) {
  for (const Nanos margin : {8ms, 20ms}) EXPECT_GE(slack_within(margin, 2ms, 24), kWaitForAGap);
  for (const Nanos margin : {30ms, 40ms, 85ms, 400ms})
    EXPECT_LT(2ms + slack_within(margin, 2ms, 1024) + kWaitForAGap, margin);
}

TEST_F(Rescue, ComesWithinAMarginOf8Ms) {
  const Nanos gap = gaps_before_lifted_rounds(8ms, 1).at(0);
  known_bug("shortest-margins-wait-for-a-gap", gap < 8ms);
}

// Rounds that are far apart could miss every gap of a controller that has begun to yield again.
TEST_F(Rescue, WaitsForAGapAgainAfterARest) {
  constexpr Nanos kRest = 100ms;
  for (const Nanos gap : gaps_before_lifted_rounds(400ms, 3, kRest)) EXPECT_GE(gap, kRest + kWaitForAGap);
}

TEST_F(Rescue, WaitsForAGapAgainFromTimeToTime) {
  std::atomic<bool> waited_again = false;
  int waits = 0;
  const std::jthread timing = make_rounds(400ms, [&](Nanos gap) {
    if (gap >= kWaitForAGap && platform::own_priority() > kControllers && ++waits == 2) waited_again = true;
  });
  const Rescuer rescuer(pulses, 99);
  EXPECT_TRUE(control_until(waited_again));
}

TEST_F(Rescue, KeepsRoundsOnTimeOnceItHasFoundAControllerThatNeverYields) {
  std::vector<Nanos> gaps = gaps_before_lifted_rounds(400ms, 100);
  const auto late = [](Nanos gap) { return gap > 40ms; };
  for (int trial = 0; trial < 10 && std::ranges::count_if(gaps, late) > 1; ++trial)
    gaps = gaps_before_lifted_rounds(400ms, 100);
  EXPECT_LE(std::ranges::count_if(gaps, late), 1);
}

TEST_F(Rescue, EndsWhenTheControllerYieldsAgain) {
  std::atomic<bool> lifted = false;
  std::atomic<int> calm_rounds = 0;
  const std::jthread timing = make_rounds(400ms, [&](Nanos) {
    calm_rounds = platform::own_priority() > kControllers ? 0 : calm_rounds + 1;
    if (calm_rounds == 0) lifted = true;
  });
  const Rescuer rescuer(pulses, 99);
  ASSERT_TRUE(control_until(lifted));
  for (const auto end = Steady::now() + 10s; calm_rounds < 100; std::this_thread::sleep_for(1ms))
    ASSERT_LT(Steady::now(), end);
}

// Such are those that save the calibration, keep the log, and answer at everybody's socket.
TEST_F(Rescue, GivesTurnsToThreadsThatHaveNoPulse) {
  const std::jthread timing = make_rounds(400ms, [](Nanos) {});
  const Rescuer rescuer(pulses, 99);
  std::atomic<bool> lifted = false;
  std::atomic<bool> started = false;  // A thread's start may outlast the few slices that it gets.
  const std::jthread other([&](const std::stop_token& stop) {
    platform::prepare_timing_thread(core);
    started = true;
    while (!lifted && !stop.stop_requested()) lifted = platform::own_priority() > kControllers;
  });
  while (!started) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(control_until(lifted));
}

TEST_F(Rescue, LeavesAThreadAloneWhileItHasSlack) {
  Rescuer rescuer(pulses, 99);
  std::atomic<bool> lent = false;
  const std::jthread timing = on_the_core([&] {
    pulses.timing.beat({}, slack_within(30s, {}));
    for (const auto end = Steady::now() + 200ms; Steady::now() < end;)
      lent = lent || ::sched_getscheduler(0) != SCHED_OTHER;
  });
  std::this_thread::sleep_for(250ms);
  EXPECT_FALSE(lent);
}

}  // namespace
}  // namespace cotime::rescue
