#include <dlfcn.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <csignal>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/observer.h"
#include "clock/page/rig.h"
#include "common/base/kernel_clocks.h"
#include "support/known_bug.h"

namespace {
// Each runs once, where a thread that sets a timer may lose its CPU.
constinit thread_local const std::function<void()>* after_setting_a_timer = nullptr;
constinit thread_local const std::function<void()>* before_setting_a_timer = nullptr;
constinit thread_local cotime::Nanos last_setting{};

// The kernel's clocks that a cycle's timer goes by, for a thread whose test must not depend on its speed. The
// first is so far ahead that no timer rings by itself.
struct ScriptedClocks {
  static constexpr cotime::Nanos kBootTime = std::chrono::years{100};
  cotime::Nanos cpu_time{};
};
constinit thread_local const ScriptedClocks* scripted_clocks = nullptr;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  if (scripted_clocks == nullptr || (clock != CLOCK_BOOTTIME && clock != CLOCK_THREAD_CPUTIME_ID))
    return real(clock, time);
  *time =
      cotime::to_timespec(clock == CLOCK_BOOTTIME ? ScriptedClocks::kBootTime : scripted_clocks->cpu_time);
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" [[gnu::visibility("default")]] int timerfd_settime(int timer, int flags, const itimerspec* when,
                                                              itimerspec* old) noexcept {
  if (const auto* const event = std::exchange(before_setting_a_timer, nullptr)) (*event)();
  last_setting = std::chrono::seconds{when->it_value.tv_sec} + cotime::Nanos{when->it_value.tv_nsec};
  const auto result = static_cast<int>(::syscall(SYS_timerfd_settime, timer, flags, when, old));
  if (const auto* const event = std::exchange(after_setting_a_timer, nullptr)) (*event)();
  return result;
}

namespace cotime::clock {
namespace {

using OpenCycle = std::unique_ptr<cotime_cycle, decltype(&cotime_cycle_close)>;

OpenCycle open_cycle(const Handle& clock, Nanos period, Nanos phase, Nanos tolerance,
                     std::int64_t max_error = COTIME_UNBOUNDED) {
  cotime_cycle* cycle = nullptr;
  EXPECT_EQ(
      cotime_cycle_open(clock.get(), period.count(), phase.count(), tolerance.count(), max_error, &cycle), 0);
  return {cycle, cotime_cycle_close};
}

// One step of a wait. If it goes to sleep instead, a signal ends it, and it gives -EINTR.
int step_or_sleep(const OpenCycle& cycle, cotime_tick& tick) {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  ::sigaction(SIGUSR1, &action, nullptr);
  const std::jthread sender([waiter = ::pthread_self()](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) ::pthread_kill(waiter, SIGUSR1);
  });
  cotime_cycle_turn turn{};
  return cotime_cycle_step(cycle.get(), &turn, &tick);
}

// Runs `test` on a new thread, which has learned nothing, serves no other cycle, and has scripted clocks.
void on_scripted_thread(const std::function<void(ScriptedClocks&)>& test) {
  std::jthread([&] {
    ScriptedClocks clocks;
    scripted_clocks = &clocks;
    test(clocks);
    scripted_clocks = nullptr;
  }).join();
}

// On such a thread: how long the timer was last set for.
Nanos last_span() { return last_setting - ScriptedClocks::kBootTime; }

// A result, its deadline in ms, and the ticks missed.
using Given = std::tuple<int, std::int64_t, std::uint64_t>;

// The counter stands still but for rig.advance(). Ticks fall at 10,003 ms, 10,013 ms and so on.
struct Cycle : testing::Test {
  Cycle() { rig.set(HostTime{10s}); }

  Given wait() {
    const int result = cotime_cycle_wait(cycle.get(), &tick);
    return {result, tick.deadline_ns / 1'000'000, tick.missed};
  }

  // Expects a wait to block until `event`. Its thread ends with the tick in hand.
  Given wait_through(const std::function<void()>& event) {
    std::promise<void> begun;
    auto given = std::async(std::launch::async, [&] {
      begun.set_value();
      return wait();
    });
    begun.get_future().wait();
    EXPECT_EQ(given.wait_for(50ms), std::future_status::timeout);
    event();
    return given.get();
  }

  // Expects no tick a nanosecond before `span` has passed, and gives back the one that comes then.
  Given wait_for(Nanos span) {
    rig.advance(span - 1ns);
    cotime_cycle_turn turn{};
    for (int step = 0; step < 3; ++step)
      EXPECT_EQ(cotime_cycle_step(cycle.get(), &turn, &tick), COTIME_WAITING);
    rig.advance(1ns);
    const Given given = wait();
    cotime_cycle_done(cycle.get());
    return given;
  }

  // Leaves the clock at the first tick, which nobody holds.
  void start() { ASSERT_EQ(wait_for(3ms), Given(COTIME_ON_TIME, 10'003, 0)); }

  void hold_second_tick() {
    start();
    rig.advance(10ms);
    ASSERT_EQ(wait(), Given(COTIME_ON_TIME, 10'013, 0));
  }

  Rig rig;
  Handle clock = rig.open();
  OpenCycle cycle = open_cycle(clock, 10ms, 3ms, 1us);
  cotime_tick tick{};
};

TEST_F(Cycle, AMembersWaitTellsTheAgentWhenItSleepsAndAnObserversDoesNot) {
  const auto notes_after_a_wait = [this](const OpenCycle& waited_on) {
    static_cast<void>(step_or_sleep(waited_on, tick));  // This starts the schedule.
    EXPECT_EQ(step_or_sleep(waited_on, tick), -EINTR);
    std::vector<SleepPattern> notes;
    rig.writer->cycles().for_each(rig.counter(), [&](const SleepPattern& note) { notes.push_back(note); });
    return notes;
  };
  cotime_clock* opened = nullptr;
  ASSERT_EQ(cotime_open_observer(rig.page.c_str(), &opened), 0);
  const Handle observer{opened, cotime_close};
  EXPECT_TRUE(notes_after_a_wait(open_cycle(observer, 10ms, 3ms, 10us)).empty());

  const std::vector<SleepPattern> notes = notes_after_a_wait(cycle);
  ASSERT_EQ(notes.size(), 1U);
  const Nanos to_tick = 10'003ms - Nanos{cotime_now(observer.get()).time_ns};
  EXPECT_EQ(notes[0].period, 10ms);
  EXPECT_EQ(notes[0].wakes - notes[0].sleep, rig.counter());
  EXPECT_LT(notes[0].sleep, to_tick);
  EXPECT_GT(notes[0].sleep, to_tick - 1ms);
}

TEST_F(Cycle, RefusesBadArguments) {
  cotime_cycle* opened = cycle.get();
  constexpr std::int64_t kYear = Nanos{std::chrono::days{366}}.count();
  for (const auto [period, phase, tolerance, error] :
       std::vector<std::array<std::int64_t, 4>>{{0, 0, 0, 0},
                                                {-5, -6, 0, 0},
                                                {5, 5, 0, 0},
                                                {5, -1, 0, 0},
                                                {5, 0, -1, 0},
                                                {5, 0, 0, -1},
                                                {kYear + 1, 0, 0, 0}}) {
    EXPECT_EQ(cotime_cycle_open(clock.get(), period, phase, tolerance, error, &opened), -EINVAL);
    EXPECT_EQ(opened, nullptr);
  }
  EXPECT_EQ(cotime_cycle_open(nullptr, 5, 0, 0, 0, &opened), -EINVAL);
  EXPECT_EQ(cotime_cycle_open(clock.get(), 5, 0, 0, 0, nullptr), -EINVAL);
  EXPECT_EQ(cotime_cycle_open_on(clock.get(), COTIME_TAI + 1, 5, 0, 0, 0, &opened), -EINVAL);
  EXPECT_EQ(cotime_cycle_open_hz(clock.get(), COTIME_TAI + 1, 5, 0, 0, 0, &opened), -EINVAL);
  EXPECT_EQ(cotime_cycle_open_hz(clock.get(), COTIME_TAI, 0, 0, 0, 0, &opened), -EINVAL);
  EXPECT_EQ(cotime_cycle_fd(nullptr), -EINVAL);
  EXPECT_EQ(cotime_cycle_recheck(cycle.get(), nullptr), -EINVAL);
  EXPECT_EQ(cotime_cycle_wait(nullptr, &tick), -EINVAL);
  EXPECT_EQ(cotime_cycle_back_up(nullptr, &tick), -EINVAL);
  cotime_cycle_done(nullptr);
  cotime_cycle_close(nullptr);
}

TEST_F(Cycle, StartsAtTheTickAfterTheFirstWait) {
  rig.advance(1s);
  EXPECT_EQ(wait_for(3ms), Given(COTIME_ON_TIME, 11'003, 0));
  EXPECT_EQ(tick.woke.time_ns, tick.deadline_ns);
  EXPECT_EQ(wait_for(10ms), Given(COTIME_ON_TIME, 11'013, 0));
}

TEST_F(Cycle, GivesTheNewestTickThatIsDueAndCountsTheRest) {
  start();
  rig.advance(10ms + 1000ns);
  EXPECT_EQ(wait(), Given(COTIME_ON_TIME, 10'013, 0));
  rig.advance(10ms + 1ns);
  EXPECT_EQ(wait(), Given(COTIME_LATE, 10'023, 0));
  rig.advance(30s);
  EXPECT_EQ(wait(), Given(COTIME_LATE, 40'023, 2999));
  EXPECT_EQ(wait_for(10ms - 1001ns), Given(COTIME_ON_TIME, 40'033, 0));
}

TEST_F(Cycle, IsAlsoASymbolOfTheLibraryAndNeedsNoTick) {
  start();
  rig.advance(10ms);
  EXPECT_EQ((cotime_cycle_wait)(cycle.get(), nullptr), COTIME_ON_TIME);
}

TEST_F(Cycle, ABackupLeavesTheFirstMicrosecondsToTheOtherThread) {
  start();
  rig.advance(10ms + 1us);
  auto backup = std::async(std::launch::async, cotime_cycle_back_up, cycle.get(), &tick);
  EXPECT_EQ(backup.wait_for(50ms), std::future_status::timeout);
  rig.advance(9us);
  EXPECT_EQ(backup.get(), COTIME_LATE);
  EXPECT_EQ(tick.deadline_ns, 10'013'000'000);
}

TEST_F(Cycle, ReturnsAtOnceOnAMarkerAndThenByTheCounter) {
  start();
  EXPECT_EQ(wait_through([&] { rig.mark(); }), Given(COTIME_UNTRUSTED, 10'013, 0));
  EXPECT_EQ(std::get<0>(wait_for(10ms)), COTIME_UNTRUSTED);
  rig.mark();
  EXPECT_EQ(std::get<0>(wait_for(10ms)), COTIME_UNTRUSTED);
}

TEST_F(Cycle, KeepsItsPaceWhenTheCounterJumps) {
  start();
  rig.mark();
  EXPECT_EQ(wait(), Given(COTIME_UNTRUSTED, 10'013, 0));
  for (const Nanos jump : {-60s, 3600s}) {
    rig.jump(jump);
    EXPECT_EQ(std::get<0>(wait()), COTIME_UNTRUSTED);
    EXPECT_EQ(std::get<0>(wait_for(10ms)), COTIME_UNTRUSTED);
  }
}

TEST_F(Cycle, ReportsADisruptionThatCameAndWentBetweenTwoWaits) {
  start();
  rig.mark();
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 2; ++round, rig.advance(2ms)) rig.resync();
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(wait(), Given(COTIME_UNTRUSTED, 10'013, 0));
  EXPECT_EQ(wait_for(Nanos{10'023'000'000 - now(clock).time_ns}), Given(COTIME_ON_TIME, 10'023, 0));
}

TEST_F(Cycle, ReportsASecondDisruptionWithinThePeriodAtOnce) {
  start();
  rig.mark();
  ASSERT_EQ(wait(), Given(COTIME_UNTRUSTED, 10'013, 0));
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.resync();
  rig.advance(1ms);
  ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_WAITING);
  rig.mark();
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
}

TEST_F(Cycle, LosesNoTickToADisruptionThatIsOverBeforeItsNextReturn) {
  start();
  rig.mark();
  ASSERT_EQ(wait(), Given(COTIME_UNTRUSTED, 10'013, 0));
  for (const bool another : {false, true}) {
    if (another) rig.mark();
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.resync();
    rig.advance(1ms);
  }
  ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
  EXPECT_EQ(tick.deadline_ns, 0);
  EXPECT_EQ(wait_for(Nanos{10'023'000'000 - now(clock).time_ns}), Given(COTIME_ON_TIME, 10'023, 0));
}

TEST(CycleAtBoot, GivesTheFirstTickAfterTheClockIsSet) {
  Rig rig;
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, 10ms, 3ms, 1us);
  ASSERT_EQ(cotime_cycle_wait(cycle.get(), nullptr), COTIME_UNTRUSTED);
  rig.set(HostTime{10s});
  cotime_tick tick{};
  ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_WAITING);
  rig.advance(3ms);
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_ON_TIME);
  EXPECT_EQ(tick.deadline_ns, 10'003'000'000);
}

TEST_F(Cycle, StartsAgainInANewEpochThatIsBehind) {
  start();
  rig.set(HostTime{2s}, 99);
  EXPECT_EQ(wait(), Given(COTIME_UNTRUSTED, 2'003, 0));
  EXPECT_EQ(wait_for(13ms), Given(COTIME_ON_TIME, 2'013, 0));
}

TEST_F(Cycle, IsUntrustedWhileTheErrorIsTooLarge) {
  cycle = open_cycle(clock, 10ms, 3ms, 1us, 1000);
  start();
  rig.advance(1s);
  EXPECT_EQ(wait(), Given(COTIME_UNTRUSTED, 11'003, 99));
  EXPECT_EQ(wait_for(10ms), Given(COTIME_UNTRUSTED, 11'013, 0));
  rig.resync();
  EXPECT_EQ(wait_for(10ms - kLead), Given(COTIME_ON_TIME, 11'023, 0));
}

TEST_F(Cycle, GivesNoTickTwiceWhenThePaceOutrunsTheClock) {
  cycle = open_cycle(clock, 10ms, 3ms, 1us, 1000);
  start();
  rig.steer(-50ms, times(0.5));
  for (const int deadline : {10'013, 0, 10'023, 0, 10'033, 0, 10'043, 0, 10'053, 0}) {
    ASSERT_EQ(wait(), Given(COTIME_UNTRUSTED, deadline, 0));
    rig.advance(10ms);
  }
  rig.advance(1ms);
  EXPECT_EQ(wait_for(Nanos{10'063'000'000 - now(clock).time_ns}), Given(COTIME_ON_TIME, 10'063, 0));
}

TEST_F(Cycle, GivesNoTickWhileAnotherIsHeld) {
  hold_second_tick();
  rig.advance(25ms);
  std::jthread(cotime_cycle_done, cycle.get()).join();
  EXPECT_EQ(wait_through([&] { cotime_cycle_done(cycle.get()); }), Given(COTIME_LATE, 10'033, 1));
}

TEST_F(Cycle, DoesNotSpinForAHolder) {
  hold_second_tick();
  rig.advance(10ms);
  const std::clock_t start = std::clock();
  wait_through([&] {
    std::this_thread::sleep_for(500ms);
    cotime_cycle_done(cycle.get());
  });
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 4);
}

TEST_F(Cycle, OutlivesAThreadThatIsCancelledWhileItHoldsOrWaits) {
  start();
  for (const bool holding : {true, false}) {
    if (holding) rig.advance(10ms);
    std::thread doomed([&] {
      cotime_cycle_wait(cycle.get(), nullptr);
      for (;;) ::pause();
    });
    std::this_thread::sleep_for(20ms);
    ::pthread_cancel(doomed.native_handle());
    doomed.join();
  }
  EXPECT_EQ(wait_for(10ms), Given(COTIME_ON_TIME, 10'023, 0));
}

TEST_F(Cycle, AThreadThatIsCancelledWhileAwakeMayUseABridgeAndCloseItsDescriptors) {
  bool closed = false;
  std::jthread([&] {
    cotime_watch* watch = nullptr;
    cotime_bridge* bridge = nullptr;
    ::pthread_cancel(::pthread_self());
    const bool used = cotime_cycle_fd(cycle.get()) >= 0 &&
                      cotime_watch_open(clock.get(), 0, 1, &watch) == 0 &&
                      cotime_bridge_open(clock.get(), CLOCK_REALTIME, 0, &bridge) == 0 &&
                      cotime_from_kernel(bridge, nullptr, 0, nullptr) == 0;
    cotime_watch_close(watch);
    cotime_bridge_close(bridge);
    cycle.reset();
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    closed = used;
  }).join();
  EXPECT_TRUE(closed);
}

TEST_F(Cycle, MayBeClosedBeforeItsHolderEnds) {
  start();
  rig.advance(10ms);
  std::promise<void> held;
  std::promise<void> closed;
  const std::jthread holder([&] {
    EXPECT_EQ(wait(), Given(COTIME_ON_TIME, 10'013, 0));
    held.set_value();
    closed.get_future().wait();
  });
  held.get_future().wait();
  cycle.reset();
  closed.set_value();
}

TEST_F(Cycle, GoesOnInAForkedChildWhoeverHeldATick) {
  hold_second_tick();
  rig.advance(10ms);
  const auto child_gets_the_next = [&] {
    const auto next = [&] {
      ::alarm(10);
      return wait() == Given(COTIME_ON_TIME, 10'023, 0) ? 0 : 1;
    };
    EXPECT_EQ(in_child(next), 0);
  };
  child_gets_the_next();
  std::jthread(child_gets_the_next).join();
}

TEST_F(Cycle, LosesNoTickToASignal) {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
  hold_second_tick();
  const std::jthread sender([waiter = ::pthread_self()] {
    std::this_thread::sleep_for(100ms);
    ::pthread_kill(waiter, SIGUSR1);
  });
  EXPECT_EQ(wait(), Given(-EINTR, 0, 0));
  EXPECT_EQ(wait_through([&] { rig.advance(10ms); }), Given(COTIME_ON_TIME, 10'023, 0));
}

TEST_F(Cycle, JudgesAHeldTickAgain) {
  hold_second_tick();
  EXPECT_EQ(cotime_cycle_recheck(cycle.get(), &tick), COTIME_ON_TIME);
  rig.advance(2us);
  EXPECT_EQ(cotime_cycle_recheck(cycle.get(), &tick), COTIME_LATE);
  EXPECT_EQ(tick.woke.time_ns, tick.deadline_ns + 2000);
  EXPECT_EQ(std::async(std::launch::async, cotime_cycle_recheck, cycle.get(), &tick).get(), COTIME_UNTRUSTED);
  rig.mark();
  EXPECT_EQ(cotime_cycle_recheck(cycle.get(), &tick), COTIME_UNTRUSTED);
}

TEST_F(Cycle, RevivesNoTickThatItHasCalledUntrusted) {
  cycle = open_cycle(clock, 10ms, 3ms, 1h, 500);
  hold_second_tick();
  rig.advance(1s);
  ASSERT_EQ(cotime_cycle_recheck(cycle.get(), &tick), COTIME_UNTRUSTED);
  rig.resync();
  ASSERT_LE(now(clock).error_ns, 500);
  EXPECT_EQ(cotime_cycle_recheck(cycle.get(), &tick), COTIME_UNTRUSTED);
}

TEST_F(Cycle, RingsWithinTheWaitForAnEarlierTickOfTheSameLoop) {
  on_scripted_thread([&](ScriptedClocks&) {
    const OpenCycle later = open_cycle(clock, 10ms, 3ms + 50us, 1us);
    ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
    const Nanos first_ring = last_span();
    ASSERT_GE(cotime_cycle_fd(later.get()), 0);
    known_bug("two-cycles-on-one-loop-fire-late", last_span() > 3ms - 150us);
    EXPECT_GT(last_span(), first_ring) << "the rings are in the order of their ticks";
    EXPECT_LT(last_span(), 3ms + 50us);
  });
}

// As UTC is at a leap second.
TEST_F(Cycle, SetsItsTimerAgainIfTheClockIsSetBackInTheSpin) {
  ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
  rig.advance(3ms - 1us);
  cotime_cycle_turn turn{};
  ASSERT_EQ(cotime_cycle_step(cycle.get(), &turn, &tick), COTIME_WAITING);
  const Nanos for_second_tick = last_setting;
  rig.set(HostTime{9'993ms + 1us}, Rig::kEpoch + 1);
  ASSERT_EQ(cotime_cycle_step(cycle.get(), &turn, &tick), COTIME_UNTRUSTED);
  ASSERT_EQ(Nanos{tick.deadline_ns}, 10'003ms);
  EXPECT_GT(last_setting, for_second_tick + 5ms);
}

// A timer that was set a whole period on would be 1 ns off at every third tick, and would be set again
// between the tick and its caller.
TEST_F(Cycle, OfARateSetsItsTimerBeforeEachTickAndNotAgainAfterIt) {
  on_scripted_thread([&](ScriptedClocks&) {
    cotime_cycle* opened = nullptr;
    ASSERT_EQ(cotime_cycle_open_hz(clock.get(), COTIME_REFERENCE, 4800, 0, 0, 1000, &opened), 0);
    cycle.reset(opened);
    ASSERT_GE(cotime_cycle_fd(opened), 0);
    for (std::int64_t k = 1; k <= 6; ++k) {
      const std::int64_t deadline = 10'000'000'000 + k * 1'000'000'000 / 4800;
      rig.advance(Nanos{deadline - now(clock).time_ns} - 1ns);
      cotime_cycle_turn turn{};
      ASSERT_EQ(cotime_cycle_step(opened, &turn, &tick), COTIME_WAITING);
      last_setting = {};
      rig.advance(1ns);
      ASSERT_EQ(cotime_cycle_step(opened, &turn, &tick), COTIME_ON_TIME);
      EXPECT_EQ(std::tuple(tick.deadline_ns, tick.missed, last_setting), std::tuple(deadline, 0, 0ns));
    }
  });
}

// It has had its first tick.
struct ObserversCycle : Cycle {
  void SetUp() override {
    take();
    rig.advance(3ms);
    take();
    ASSERT_EQ(told, 1);
  }

  void take() {
    if (step_or_sleep(observed, tick) != COTIME_WAITING && tick.deadline_ns != 0) {
      told += 1 + tick.missed;
      EXPECT_GT(tick.deadline_ns, std::exchange(last_of_epoch[tick.woke.epoch], tick.deadline_ns));
    }
    cotime_cycle_done(observed.get());
  }

  void mark() {
    rig.mark();
    take();
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  }

  void go_on() {
    for (int round = 0; round < 4; ++round) rig.resync(), rig.advance(10ms), take();
  }

  Handle observer = open_as_observer(rig);
  OpenCycle observed = open_cycle(observer, 10ms, 3ms, 1us, 1000);
  std::uint64_t told = 0;
  std::map<std::uint64_t, std::int64_t> last_of_epoch;
};

TEST_F(ObserversCycle, CountsTheTicksOfAPause) {
  rig.advance(100ms);
  mark();
  go_on();
  ASSERT_EQ(Nanos{tick.deadline_ns}, 10'143ms);
  EXPECT_EQ(told, 15);
}

TEST_F(ObserversCycle, CountsTheTicksOfAPrivateEpochOnce) {
  for (int marker = 0; marker < 3; ++marker) {
    mark();
    for (int round = 0; round < 3; ++round) rig.advance(20ms), take();
    go_on();
  }
  ASSERT_EQ(Nanos{tick.deadline_ns}, 10'303ms);
  EXPECT_EQ(told, 31);
}

TEST_F(ObserversCycle, GivesNoTickTwiceAfterAPause) {
  std::set<std::int64_t> given;
  const auto take_new = [&] {
    const std::uint64_t before = told;
    take();
    EXPECT_TRUE(told == before || given.insert(tick.deadline_ns).second) << tick.deadline_ns;
  };
  for (Nanos pause = 50ms; pause < 60ms; pause += 3ms) {
    rig.advance(pause);
    rig.mark();
    take_new();
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
    for (int round = 0; round < 12; ++round) rig.resync(), rig.advance(1ms), take_new();
  }
}

TEST_F(ObserversCycle, GoesOnAfterManyMarkersWithinAPeriod) {
  for (int marker = 0; marker < 8; ++marker) {
    mark();
    rig.advance(500us), rig.resync(), rig.advance(500us), take();
  }
  rig.advance(2ms);
  go_on();
  EXPECT_EQ(Nanos{tick.deadline_ns}, 10'053ms);
}

TEST_F(Cycle, DoesNotLengthenItsLeadByTheWaitForAnEarlierCycle) {
  on_scripted_thread([&](ScriptedClocks&) {
    const OpenCycle later = open_cycle(clock, 10ms, 3ms + 30us, 1us);
    ASSERT_GE(cotime_cycle_fd(later.get()), 0);
    ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
    const auto lead = [] { return 10ms - last_span(); };
    Nanos most{};
    rig.advance(3ms);
    for (int round = 0; round < 60; ++round) {
      ASSERT_EQ(cotime_cycle_wait(cycle.get(), &tick), COTIME_ON_TIME);
      const Nanos left = std::max(lead() - 100us, Nanos{1us});
      step_or_sleep(later, tick);
      rig.advance(30us);
      ASSERT_EQ(cotime_cycle_wait(later.get(), &tick), COTIME_ON_TIME);
      if (round >= 20) most = std::max(most, lead());
      rig.advance(10ms - 30us - left);
      step_or_sleep(cycle, tick);
      rig.advance(left);
    }
    EXPECT_LT(most, 600us);
  });
}

TEST_F(Cycle, SleepsForALoopThatWasTooBusyToSleepBeforeTheRing) {
  on_scripted_thread([&](ScriptedClocks& clocks) {
    ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
    clocks.cpu_time += 2850us;
    rig.advance(2850us);
    EXPECT_EQ(step_or_sleep(cycle, tick), -EINTR);
  });
}

TEST_F(Cycle, SaysHowLongItStaysTrusted) {
  EXPECT_EQ(cotime_cycle_trusted_until(cycle.get()), cotime_synced_until(clock.get()));
  cycle = open_cycle(clock, 10ms, 3ms, 1us, 500);
  rig.advance(Nanos{cotime_cycle_trusted_until(cycle.get()) - now(clock).time_ns});
  EXPECT_NEAR(cotime_cycle_now(cycle.get()).error_ns, 390, 2);  // An agent might have made that 500.
  rig.advance(115ms);
  EXPECT_EQ(cotime_cycle_trusted_until(cycle.get()), 0);
}

// The period is so long that the real time which a test takes does not count. Ticks fall on whole hours.
struct CycleInALoop : Cycle {
  CycleInALoop() {
    rig.set(HostTime{1s}, 99);
    advance_to(10h + 20min);
    cycle = open_cycle(clock, 1h, 0h, 1us);
  }

  [[nodiscard]] Nanos time_to_ring() const {
    itimerspec left{};
    EXPECT_EQ(::timerfd_gettime(cotime_cycle_fd(cycle.get()), &left), 0);
    return left.it_value.tv_sec * 1s + Nanos{left.it_value.tv_nsec};
  }

  [[nodiscard]] std::int64_t minutes_to_ring() const { return (time_to_ring() / 1s + 59) / 60; }

  void advance_to(Nanos time) { rig.advance(time - Nanos{now(clock).time_ns}); }

  int wait_held_up_by(const std::function<void()>& event) {
    after_setting_a_timer = &event;
    const int result = std::get<0>(wait());
    EXPECT_EQ(std::exchange(after_setting_a_timer, nullptr), nullptr);
    return result;
  }
};

TEST_F(CycleInALoop, RingsBeforeEachTickWhoeverTookTheLast) {
  EXPECT_EQ(minutes_to_ring(), 40);
  advance_to(11h);
  EXPECT_EQ(std::get<0>(wait()), COTIME_ON_TIME);
  EXPECT_EQ(minutes_to_ring(), 60);
  advance_to(13h + 45min);
  EXPECT_EQ(cotime_cycle_back_up(cycle.get(), &tick), COTIME_LATE);
  EXPECT_EQ(minutes_to_ring(), 15);
}

TEST_F(CycleInALoop, RingsOftenWhileUntrustedAndHoldsUpNoLoopAfterwards) {
  ASSERT_EQ(minutes_to_ring(), 40);
  rig.mark();
  EXPECT_EQ(std::get<0>(wait()), COTIME_UNTRUSTED);
  EXPECT_LE(time_to_ring(), 100ms);
  pollfd bell{cotime_cycle_fd(cycle.get()), POLLIN, 0};
  EXPECT_EQ(::poll(&bell, 1, 10'000), 1);
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 2; ++round, rig.advance(2ms)) rig.resync();
  rig.advance(1h);
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
  EXPECT_EQ(tick.deadline_ns, 0);
  EXPECT_EQ(minutes_to_ring(), 40);
  advance_to(12h);
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_ON_TIME);
}

TEST_F(CycleInALoop, HoldsUpNoLoopWhoseTimerIsFasterThanTheCounter) {
  ASSERT_EQ(minutes_to_ring(), 40);
  rig.mark();
  ASSERT_EQ(std::get<0>(wait()), COTIME_UNTRUSTED);
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 2; ++round, rig.advance(2ms)) rig.resync();
  pollfd bell{cotime_cycle_fd(cycle.get()), POLLIN, 0};
  const itimerspec at_once{.it_value = to_timespec(1ns)};
  ASSERT_EQ(::timerfd_settime(bell.fd, 0, &at_once, nullptr), 0);
  ASSERT_EQ(::poll(&bell, 1, 10'000), 1);
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
}

TEST_F(CycleInALoop, RingsInTimeThoughTheThreadLostItsCpuAsItSetTheTimer) {
  const std::function<void()> stall = [] { std::this_thread::sleep_for(50ms); };
  before_setting_a_timer = &stall;
  EXPECT_LE(time_to_ring(), Nanos{40min} * 999 / 1000 - 50ms);
}

TEST_F(CycleInALoop, IsNotSilencedByABackupThatCannotTakeTheTick) {
  ASSERT_EQ(minutes_to_ring(), 40);
  advance_to(11h + 30min);
  ASSERT_EQ(std::get<0>(wait()), COTIME_LATE);
  advance_to(12h + 1ms);
  cotime_cycle_turn backup{.backup = 1};
  std::jthread([&] { EXPECT_EQ(cotime_cycle_step(cycle.get(), &backup, &tick), COTIME_WAITING); }).join();
  EXPECT_EQ(minutes_to_ring(), 30);
}

TEST_F(CycleInALoop, GivesANewEdgeAfterASignal) {
  const platform::Descriptor poller(::epoll_create1(0));
  epoll_event event{.events = EPOLLIN | EPOLLET};
  advance_to(11h - 900us);
  ASSERT_EQ(::epoll_ctl(poller.get(), EPOLL_CTL_ADD, cotime_cycle_fd(cycle.get()), &event), 0);
  ASSERT_EQ(::epoll_wait(poller.get(), &event, 1, 10'000), 1);
  std::jthread([&] { EXPECT_EQ(step_or_sleep(cycle, tick), -EINTR); }).join();
  EXPECT_EQ(::epoll_wait(poller.get(), &event, 1, 10'000), 1);
}

// The clock is first set just before a tick. The loop is away for longer.
void expect_the_tick_between_polls(Nanos period, Nanos away,
                                   int (*come_back)(const OpenCycle&, cotime_tick&)) {
  Rig rig;
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, period, 0h, 1us);
  ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
  cotime_tick tick{};
  ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
  rig.set(HostTime{10h - 20ms});
  rig.advance(away);
  EXPECT_EQ(come_back(cycle, tick), COTIME_LATE);
  EXPECT_EQ(Nanos{tick.deadline_ns}, 10h);
}

TEST(CycleAtBoot, GivesALoopTheTickThatFellBetweenTwoPolls) {
  expect_the_tick_between_polls(1h, 100ms, [](const OpenCycle& cycle, cotime_tick& tick) {
    return cotime_cycle_wait(cycle.get(), &tick);
  });
}

TEST(CycleAtBoot, AndSoToAFasterLoop) {
  expect_the_tick_between_polls(50ms, 50ms, [](const OpenCycle& cycle, cotime_tick& tick) {
    step_or_sleep(cycle, tick);
    return step_or_sleep(cycle, tick);
  });
}

TEST_F(CycleInALoop, GetsATickFromBetweenTwoPollsThoughTheEpochHasChanged) {
  ASSERT_EQ(minutes_to_ring(), 40);
  rig.mark();
  ASSERT_EQ(std::get<0>(wait()), COTIME_UNTRUSTED);
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.set(HostTime{20h - 20ms}, 100);
  rig.advance(100ms);
  ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_LATE);
  EXPECT_EQ(Nanos{tick.deadline_ns}, 20h);
}

TEST(CycleAtBoot, HoldsUpNoLoopThatFirstAnswersAfterTheClockIsSet) {
  Rig rig;
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, 1h, 30min, 1us);
  ASSERT_GE(cotime_cycle_fd(cycle.get()), 0);
  rig.set(HostTime{10h});
  cotime_tick tick{};
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
}

TEST(CycleAtBoot, RingsForTheFirstTickAfterTheClockIsSet) {
  Rig rig;
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, 1h, 0h, 1us);
  pollfd bell{cotime_cycle_fd(cycle.get()), POLLIN, 0};
  cotime_tick tick{};
  for (int polls = 0; polls < 3; ++polls) {
    rig.advance(100ms);
    if (polls == 2) rig.set(HostTime{10h - 20ms});
    ASSERT_EQ(::poll(&bell, 1, 10'000), 1);
    ASSERT_EQ(step_or_sleep(cycle, tick), COTIME_UNTRUSTED);
    EXPECT_EQ(tick.deadline_ns, 0);
  }
  ASSERT_EQ(::poll(&bell, 1, 10'000), 1);
  rig.advance(10h - Nanos{now(clock).time_ns});
  EXPECT_EQ(step_or_sleep(cycle, tick), COTIME_ON_TIME);
}

TEST_F(CycleInALoop, DoesNotRingForATickThatCameDueWithinTheLastWait) {
  ASSERT_EQ(minutes_to_ring(), 40);
  advance_to(11h + 59min);
  EXPECT_EQ(wait_held_up_by([&] { advance_to(12h); }), COTIME_ON_TIME);
  EXPECT_EQ(Nanos{tick.deadline_ns}, 12h);
  EXPECT_EQ(minutes_to_ring(), 60);
}

TEST_F(CycleInALoop, CountsTheTimeThatSettingTheTimerAgainTakes) {
  ASSERT_EQ(minutes_to_ring(), 40);
  advance_to(11h + 59min);
  const std::function<void()> slow_call = [&] { rig.advance(10us); };
  const auto next_tick = [&] {
    advance_to(12h);
    after_setting_a_timer = &slow_call;
  };
  EXPECT_EQ(wait_held_up_by(next_tick), COTIME_LATE);
  EXPECT_EQ(Nanos{tick.woke.time_ns - tick.deadline_ns}, 10us);
}

TEST_F(CycleInALoop, RingsForTheFirstTickOfAScheduleThatABackupStartedAgain) {
  ASSERT_EQ(minutes_to_ring(), 40);
  rig.mark();
  ASSERT_EQ(std::get<0>(wait()), COTIME_UNTRUSTED);
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 2; ++round, rig.advance(2ms)) rig.resync();
  cotime_cycle_turn backup{.backup = 1};
  ASSERT_EQ(cotime_cycle_step(cycle.get(), &backup, &tick), COTIME_WAITING);
  EXPECT_EQ(minutes_to_ring(), 100);  // The untrusted return used up the tick at 11h.
  advance_to(12h);
  EXPECT_EQ(wait(), Given(COTIME_ON_TIME, 12h / 1ms, 0));
}

TEST(RunningCycle, DrivesAnEventLoopFromAnUnsetClockOn) {
  Rig rig(Ticking::kRunning);
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, 1ms, 0ms, 50us);
  pollfd bell{cotime_cycle_fd(cycle.get()), POLLIN, 0};
  for (int turn = 0, on_time = 0; on_time < 100; ++turn) {
    ASSERT_LT(turn, 20'000);
    if (turn == 10) rig.set();
    ASSERT_EQ(::poll(&bell, 1, 10'000), 1);
    const int result = cotime_cycle_wait(cycle.get(), nullptr);
    ASSERT_EQ(result == COTIME_UNTRUSTED, turn < 10);
    on_time += result == COTIME_ON_TIME ? 1 : 0;
  }
}

TEST(RunningCycle, ReturnsOnceAPeriodOnAnUnsetClock) {
  const Rig rig(Ticking::kRunning);
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, 20ms, 0ms, 0ms);
  const RawTime start = rig.counter();
  for (int period = 0; period <= 10; ++period)
    ASSERT_EQ(cotime_cycle_wait(cycle.get(), nullptr), COTIME_UNTRUSTED);
  EXPECT_GE(rig.counter() - start, 180ms);
  EXPECT_LT(rig.counter() - start, 1s);
}

// The log has no lock of its own, so the thread sanitizer checks the hold too.
TEST(RunningCycle, GivesRacingThreadsEachTickOnceInOrderAndNeverEarly) {
  constexpr Nanos kPeriod = 100us;
  constexpr std::size_t kTicks = 10'000;
  Rig rig(Ticking::kRunning);
  rig.set();
  const Handle clock = rig.open();
  const OpenCycle cycle = open_cycle(clock, kPeriod, 7ns, 5us);
  std::vector<std::pair<int, cotime_tick>> log;
  std::atomic<int> holders{0};
  const auto race = [&](auto wait) {
    for (bool more = true; more;) {
      cotime_tick tick{};
      const int result = wait(cycle.get(), &tick);
      EXPECT_EQ(++holders, 1);
      if (log.size() % 500 == 0) std::this_thread::sleep_for(3 * kPeriod);
      log.emplace_back(result, tick);
      more = log.size() < kTicks;
      --holders;
      if (log.size() % 2 == 0) cotime_cycle_done(cycle.get());
    }
  };
  {
    const std::array threads{std::jthread(race, &cotime_cycle_wait), std::jthread(race, &cotime_cycle_wait),
                             std::jthread(race, &cotime_cycle_back_up)};
  }
  std::int64_t last = log.front().second.deadline_ns - kPeriod.count();
  for (const auto& [result, tick] : log) {
    ASSERT_EQ(tick.deadline_ns % kPeriod.count(), 7);
    ASSERT_EQ(tick.deadline_ns - last, static_cast<std::int64_t>(tick.missed + 1) * kPeriod.count());
    ASSERT_GE(tick.woke.time_ns, tick.deadline_ns);
    ASSERT_EQ(result, tick.woke.time_ns - tick.deadline_ns <= 5000 ? COTIME_ON_TIME : COTIME_LATE);
    last = tick.deadline_ns;
  }
}

// The kernel kills a real-time thread that runs for RLIMIT_RTTIME without a sleep. Where the test may not
// have that priority, it keeps the same account itself.
int run_at_4_khz(const Handle& clock, Nanos duration) {
  constexpr Nanos kLimit = 200ms;
  constexpr rlimit kLimitUs{kLimit / 1us, kLimit / 1us};
  constexpr sched_param kPriority{.sched_priority = 1};
  if (::setrlimit(RLIMIT_RTTIME, &kLimitUs) != 0) return 2;
  ::sched_setscheduler(0, SCHED_FIFO, &kPriority);
  const OpenCycle cycle = open_cycle(clock, 250us, 0us, 50us);
  const std::int64_t end = now(clock).time_ns + duration.count();
  long sleeps = -1;
  Nanos cpu_at_sleep{};
  for (cotime_tick tick{}; tick.deadline_ns < end;) {
    if (cotime_cycle_wait(cycle.get(), &tick) < 0) return 3;
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    const Nanos cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
    if (std::exchange(sleeps, usage.ru_nvcsw) != usage.ru_nvcsw) cpu_at_sleep = cpu;
    if (cpu - cpu_at_sleep > kLimit) return 1;
    while (now(clock).time_ns < tick.woke.time_ns + 50'000) continue;  // The controller's work.
  }
  return 0;
}

void expect_to_live_under_rttime(Nanos duration) {
  Rig rig(Ticking::kRunning);
  rig.set();
  EXPECT_EQ(in_child([&] { return run_at_4_khz(rig.open(), duration); }), 0);
}

TEST(RunningCycle, LivesAt4KhzUnderRttime) { expect_to_live_under_rttime(2s); }
TEST(RunningCycle, DISABLED_LivesAt4KhzUnderRttimeForAMinute) { expect_to_live_under_rttime(60s); }

}  // namespace
}  // namespace cotime::clock
