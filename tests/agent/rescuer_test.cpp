// The rescuer on the real kernel. rescue_policy_test.cpp has its timing, on scripted time.
#include "common/rescue/rescuer.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "common/platform/machine.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"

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

  // As in a guest with one vCPU.
  [[nodiscard]] std::unique_ptr<Rescuer> rescuer_on_the_core(const Pulses& watched) const {
    std::unique_ptr<Rescuer> rescuer;
    on_the_core([&] { rescuer = std::make_unique<Rescuer>(watched, 99); }).join();
    return rescuer;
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
  [[nodiscard]] std::jthread make_rounds(const std::function<void(Nanos)>& on_round) {
    pulses.main.beat(1h);
    std::jthread timing([this, on_round](const std::stop_token& stop) {
      platform::prepare_timing_thread(core);
      for (auto last = Steady::now(); !stop.stop_requested();) {
        pulses.timing.beat(1ms);
        platform::sleep_for(1ms);
        const auto now = Steady::now();
        on_round(now - std::exchange(last, now));
      }
    });
    while (pulses.timing.due() == Pulse::Time::max()) std::this_thread::sleep_for(1ms);
    return timing;
  }

  int core = platform::inherited_cores().back();
  std::atomic<bool> controlling = false;
  Pulses pulses;
};

TEST_F(Rescue, ReachesAThreadThatWaitsForAStarvedThreadsLock) {
  const auto rescuer = rescuer_on_the_core(pulses);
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
  int needless_lifts = 0;
  on_the_core([&] {
    pulses.timing.beat({});
    bool was_lifted = false;
    // A lift is right just after the machine's hypervisor, or a real-time neighbour, has taken the core.
    auto running_since = Steady::now();
    for (auto now = running_since, end = now + 2s; now < end;) {
      const bool lifted = platform::own_priority() > kControllers;
      if (const auto last = std::exchange(now, Steady::now()); now - last > kWaitForAGap / 2)
        running_since = now;
      if (!std::exchange(was_lifted, lifted) && lifted && now - running_since > 1ms) ++needless_lifts;
    }
  }).join();
  EXPECT_LT(needless_lifts,
            5);  // Of 25 occasions. The rescuer may lose its own core between a look and a lift.
}

TEST_F(Rescue, LiftsAThreadFromAnotherCore) {
  std::atomic<bool> lifted = false;
  const std::jthread timing =
      make_rounds([&](Nanos) { lifted = lifted || platform::own_priority() > kControllers; });
  std::unique_ptr<Rescuer> rescuer;
  std::jthread([&] {
    platform::prepare_timing_thread(platform::inherited_cores().front());
    rescuer = std::make_unique<Rescuer>(pulses, 99);
  }).join();
  EXPECT_TRUE(control_until(lifted));
}

TEST_F(Rescue, EndsWhenTheControllerYieldsAgain) {
  std::atomic<bool> lifted = false;
  std::atomic<int> calm_rounds = 0;
  const std::jthread timing = make_rounds([&](Nanos) {
    calm_rounds = platform::own_priority() > kControllers ? 0 : calm_rounds + 1;
    if (calm_rounds == 0) lifted = true;
  });
  const auto rescuer = rescuer_on_the_core(pulses);
  ASSERT_TRUE(control_until(lifted));
  for (const auto end = Steady::now() + 10s; calm_rounds < 100; std::this_thread::sleep_for(1ms))
    ASSERT_LT(Steady::now(), end);
}

// Such are those that save the calibration, keep the log, and answer at everybody's socket.
TEST_F(Rescue, GivesTurnsToThreadsThatHaveNoPulse) {
  const std::jthread timing = make_rounds([](Nanos) {});
  const auto rescuer = rescuer_on_the_core(pulses);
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
    pulses.timing.beat({}, Pulse::kLongestSlack);
    for (const auto end = Steady::now() + 200ms; Steady::now() < end;)
      lent = lent || ::sched_getscheduler(0) != SCHED_OTHER;
  });
  std::this_thread::sleep_for(250ms);
  EXPECT_FALSE(lent);
}

// How often the rescuer's thread has gone to sleep.
int rescuers_sleeps() {
  for (const auto& thread : platform::entries_of("/proc/self/task")) {
    if (platform::first_word_of(thread / "comm") != "cotime-rescuer") continue;
    std::ifstream status{thread / "status"};
    for (std::string word; status >> word;) {
      if (int count = 0; word == "voluntary_ctxt_switches:" && status >> count) return count;
    }
  }
  return 0;
}

// Each promise replaces one whose time then passes.
TEST_F(Rescue, SleepsWhileTheThreadsKeepTheirPromises) {
  Pulses punctual{.timing = Pulse{Timers::kInInterrupts}, .main = Pulse{Timers::kInInterrupts}};
  const Rescuer rescuer(punctual, 99);
  while (rescuers_sleeps() == 0) std::this_thread::sleep_for(1ms);
  const auto sleeps_in_a_spell = [&] {
    const int before = rescuers_sleeps();
    for (const auto end = Steady::now() + 300ms; Steady::now() < end; std::this_thread::sleep_for(1ms)) {
      punctual.timing.beat(100ms);
      punctual.main.beat(100ms);
    }
    return rescuers_sleeps() - before;
  };
  // A busy machine may make this thread break a promise.
  for (const auto end = Steady::now() + 20s; sleeps_in_a_spell() > 0;) ASSERT_LT(Steady::now(), end);
}

TEST_F(Rescue, ComesWithoutTheAlarmsTimerWhereAControllerCanStarveThat) {
  Pulses rt_pulses{.timing = Pulse{Timers::kInThreads}, .main = Pulse{Timers::kInThreads}};
  rt_pulses.main.beat(1h);
  rt_pulses.timing.alarm().set(Steady::now() + 1h);
  const auto rescuer = rescuer_on_the_core(rt_pulses);
  std::atomic<bool> lifted = false;
  const std::jthread timing([&](const std::stop_token& stop) {
    platform::prepare_timing_thread(core);
    for (; !stop.stop_requested(); platform::sleep_for(1ms)) {
      rt_pulses.timing.beat(1ms);
      if (platform::own_priority() > kControllers) lifted = true;
    }
  });
  while (rt_pulses.timing.thread() == 0) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(control_until(lifted));
}

}  // namespace
}  // namespace cotime::rescue
