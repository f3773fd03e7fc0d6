#include "rescue/rescuer.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <functional>
#include <mutex>
#include <utility>

#include "platform/scheduling.h"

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
  constexpr Nanos kMargin = 40ms;
  Rescuer rescuer(pulses, 99);
  std::atomic<bool> in_time = false;
  const std::jthread timing([&](const std::stop_token& stop) {
    platform::prepare_timing_thread(core);
    for (auto last = Steady::now(); !stop.stop_requested();) {
      pulses.timing.beat(1ms, slack_within(kMargin, 1ms));
      platform::sleep_for(1ms);
      const auto now = Steady::now();
      const Nanos gap = now - std::exchange(last, now);
      if (gap > 2 * kWaitForAGap && gap < kMargin && platform::own_priority() > kControllers) in_time = true;
    }
  });
  while (pulses.timing.thread() == 0) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(control_until(in_time));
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
