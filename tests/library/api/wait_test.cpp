#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <bit>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/rig.h"
#include "library/api/sleeper.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

struct Wait : testing::Test {
  Wait() { rig.set(HostTime{10s}); }

  // The counter stands still, so the wait goes on until `event` ends it.
  int wait_through(const std::function<void()>& event, std::int64_t max_error = COTIME_UNBOUNDED) {
    std::promise<void> begun;
    auto result = std::async(std::launch::async, [&] {
      now(clock);
      begun.set_value();
      return cotime_wait_until(clock.get(), kDeadline, 1000, max_error, &woke);
    });
    begun.get_future().wait();
    EXPECT_EQ(result.wait_for(100ms), std::future_status::timeout);
    event();
    return result.get();
  }

  static constexpr std::int64_t kDeadline = 12'000'000'000;
  Rig rig;
  Handle clock = rig.open();
  cotime_reading woke{};
};

TEST_F(Wait, IsOnTimeFromTheDeadlineToTheEndOfTheTolerance) {
  rig.advance(2s - 1ns);
  EXPECT_EQ(wait_through([&] { rig.advance(1ns); }), COTIME_ON_TIME);
  EXPECT_EQ(woke.time_ns, kDeadline);
  rig.advance(1000ns);
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, 1000, COTIME_UNBOUNDED, nullptr), COTIME_ON_TIME);
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, 999, COTIME_UNBOUNDED, nullptr), COTIME_LATE);
  EXPECT_EQ(cotime_wait_until(clock.get(), INT64_MIN, INT64_MAX, COTIME_UNBOUNDED, nullptr), COTIME_LATE);
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, 1000, 10, nullptr), COTIME_UNTRUSTED);
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, -1, 10, nullptr), -EINVAL);
}

// Programs in other languages, and those built on an earlier header, call this.
TEST_F(Wait, IsAlsoASymbolOfTheLibrary) {
  const auto by_symbol = &cotime_wait_until;
  const std::jthread mover([&] {
    std::this_thread::sleep_for(20ms);
    rig.advance(2s);
  });
  EXPECT_EQ(by_symbol(clock.get(), kDeadline, 0, COTIME_UNBOUNDED, &woke), COTIME_ON_TIME);
  EXPECT_EQ(woke.time_ns, kDeadline);
  EXPECT_EQ(by_symbol(nullptr, kDeadline, 0, COTIME_UNBOUNDED, &woke), -EINVAL);
}

TEST_F(Wait, IsLateAfterAPauseWithARunningCounter) {
  EXPECT_EQ(wait_through([&] { rig.advance(30s); }), COTIME_LATE);
}

TEST_F(Wait, IsUntrustedAfterAFrozenPauseWhateverErrorIsAllowed) {
  EXPECT_EQ(wait_through([&] { rig.mark(); }), COTIME_UNTRUSTED);
  EXPECT_LT(woke.time_ns, kDeadline);
}

TEST_F(Wait, NeverBlocksOnAClockThatStandsAtAMarker) {
  rig.mark();
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, 0, COTIME_UNBOUNDED, nullptr), COTIME_UNTRUSTED);
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  const cotime_reading restarted = now(clock);
  rig.advance(1ms);
  EXPECT_GT(now(clock).time_ns, restarted.time_ns) << "the agent never leaves it standing";
}

TEST_F(Wait, IsUntrustedOnceTheBoundHasAged) {
  EXPECT_EQ(wait_through([&] { rig.advance(1s); }, 1000), COTIME_UNTRUSTED);
  EXPECT_GT(woke.error_ns, 1000);
}

TEST_F(Wait, IsUntrustedInANewEpoch) {
  EXPECT_EQ(wait_through([&] { rig.set(host_time(kDeadline), 99); }), COTIME_UNTRUSTED);
}

TEST_F(Wait, IsUntrustedOnAnUnsetClock) {
  const Rig unset;
  EXPECT_EQ(cotime_wait_until(unset.open().get(), 0, 0, COTIME_UNBOUNDED, nullptr), COTIME_UNTRUSTED);
}

TEST_F(Wait, EndsOnOneSignalAndLeavesTheMaskAsItWas) {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
  const std::jthread sender([waiter = ::pthread_self()] {
    std::this_thread::sleep_for(100ms);
    ::pthread_kill(waiter, SIGUSR1);
  });
  EXPECT_EQ(cotime_wait_until(clock.get(), INT64_MAX, 0, COTIME_UNBOUNDED, &woke), -EINTR);
  EXPECT_EQ(woke.status, COTIME_SYNCED);
  sigset_t mask;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  EXPECT_EQ(::sigismember(&mask, SIGUSR1), 0);
}

// The kernel kills a thread whose own fault raises a blocked signal, as when a filter traps a read's call.
TEST(BlockedSignals, LeaveAThreadItsOwnFaults) {
  const int result = in_child([] {
    static_cast<void>(std::signal(SIGSYS, [](int) { ::_exit(0); }));
    filter_calls({SYS_getppid}, SECCOMP_RET_TRAP, SECCOMP_RET_ALLOW);
    const BlockedSignals between_slices;
    return ::getppid() > 0 ? 1 : 2;
  });
  EXPECT_EQ(result, 0);
}

TEST_F(Wait, DoesNotSpinForEverOnAClockThatHolds) {
  const std::clock_t start = std::clock();
  rig.advance(2s - 1ns);
  const std::jthread mover([&] {
    std::this_thread::sleep_for(2s);
    rig.advance(1ns);
  });
  EXPECT_EQ(cotime_wait_until(clock.get(), kDeadline, 0, COTIME_UNBOUNDED, nullptr), COTIME_ON_TIME);
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC * 3 / 2);
}

TEST(RunningWait, IsNeverEarlyAtAnyRate) {
  Rig rig(Ticking::kRunning);
  rig.set();
  const Handle clock = rig.open();
  for (int shot = 0; shot < 200; ++shot) {
    rig.steer(shot % 2 == 0 ? 1s : -1s, shot % 2 == 0 ? times(3) : times(0.5));
    const std::int64_t deadline = now(clock).time_ns + shot * 7000;
    cotime_reading woke{};
    const int result = cotime_wait_until(clock.get(), deadline, 5000, COTIME_UNBOUNDED, &woke);
    ASSERT_GE(woke.time_ns, deadline);
    ASSERT_EQ(result, woke.time_ns - deadline <= 5000 ? COTIME_ON_TIME : COTIME_LATE);
  }
}

// Stands in for the kernel's timer in the thread that makes it: a sleep only moves the rig's counter.
class Timer {
 public:
  explicit Timer(Rig& rig) : rig_(rig) {
    current_ = this;
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t*, void* context) {
      auto& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
      const timespec& timeout = *std::bit_cast<const timespec*>(registers[REG_RDX]);
      current_->rig_.advance(Nanos{timeout.tv_nsec} + current_->lateness_);
      if (Nanos{timeout.tv_nsec} >= kShortestSleep) current_->slept_ = true;
      ++current_->sleeps_;
      registers[REG_RAX] = 0;
    };
    ::sigaction(SIGSYS, &action, &before_);
    filter_calls({SYS_ppoll}, SECCOMP_RET_TRAP, SECCOMP_RET_ALLOW);
  }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { ::sigaction(SIGSYS, &before_, nullptr); }

  // Each wait is `span` long, and each wake-up is late by `lateness`.
  int waits_that_slept(const Handle& clock, Nanos span, std::int64_t waits, Nanos lateness) {
    lateness_ = lateness;
    int slept = 0;
    for (std::int64_t each = 0; each < waits; ++each) {
      cotime_reading reading = now(clock);
      cotime_wait wait{reading.time_ns + span.count(), 0, COTIME_UNBOUNDED, {}};
      for (; cotime_wait_step(clock.get(), &wait, &reading) == COTIME_WAITING; reading = now(clock)) {
        rig_.advance(5us);
        spun_ += 5us;
      }
      slept += static_cast<int>(slept_.exchange(false));
    }
    return slept;
  }

  // Each is since it was last asked for.
  int take_sleeps() { return sleeps_.exchange(0); }
  Nanos take_spin() { return std::exchange(spun_, {}); }

 private:
  static inline Timer* current_ = nullptr;
  Rig& rig_;
  Nanos lateness_{};
  std::atomic<bool> slept_ = false;
  std::atomic<int> sleeps_ = 0;
  Nanos spun_{};
  struct sigaction before_{};
};

TEST_F(Wait, SleepsAgainSoonAfterWakeUpsWereLate) {
  for (const Nanos late : {500us, 2000us}) {
    for (const Nanos span : {700us, 250us}) {
      for (const Nanos usual : {Nanos{5us}, Nanos{50us}, span / 4}) {
        std::jthread([&] {
          Timer timer(rig);
          timer.waits_that_slept(clock, 1ms, 50, late);
          timer.waits_that_slept(clock, span, 60ms / span, usual);
          EXPECT_EQ(timer.waits_that_slept(clock, span, 400, usual), 400)
              << span.count() << " with " << usual.count() << " after " << late.count();
        }).join();
      }
    }
  }
}

// As the manual says. So a count of sleeps on the real timer would measure the machine.
TEST_F(Wait, OnlySpinsFor50MsAfterABurstOfLateWakeUps) {
  std::jthread([&] {
    Timer timer(rig);
    ASSERT_EQ(timer.waits_that_slept(clock, 250us, 100, 50us), 100);
    timer.waits_that_slept(clock, 250us, 12, 200us);
    EXPECT_EQ(timer.waits_that_slept(clock, 250us, 190, 50us), 0);
    timer.waits_that_slept(clock, 250us, 11, 50us);
    EXPECT_EQ(timer.waits_that_slept(clock, 250us, 200, 50us), 200);
  }).join();
}

// One wake-up in four finds its core taken, as by other threads' spins.
void wait_in_a_crowd(Timer& timer, const Handle& clock, Nanos span, int waits) {
  for (int each = 0; each < waits; ++each)
    timer.waits_that_slept(clock, span, 1,
                           each % 4 != 0   ? 50us
                           : each % 8 != 0 ? Nanos{600us}
                                           : span + 500us);
}

TEST_F(Wait, ThatKeepsBeingHeldUpCostsLittleMoreThanAPlainSleepUntilItsCoreIsFree) {
  for (const Nanos span : {250us, 1000us, 10'000us}) {
    std::jthread([&] {
      constexpr int kWaits = 1000;
      Timer timer(rig);
      wait_in_a_crowd(timer, clock, span, 4000);
      timer.take_sleeps(), timer.take_spin();
      wait_in_a_crowd(timer, clock, span, kWaits);
      EXPECT_LT(timer.take_spin() / kWaits, 25us) << span.count();
      EXPECT_LT(timer.take_sleeps(), 2 * kWaits) << span.count();

      rig.advance(8s);
      timer.waits_that_slept(clock, span, 100, 50us);
      timer.take_spin();
      timer.waits_that_slept(clock, span, 10, 50us);
      EXPECT_GT(timer.take_spin() / 10, 25us) << "it spins again, at " << span.count();
    }).join();
  }
}

TEST(Crowding, ALoneLoopKeepsItsSpinThroughStallsAndOneLateTickInTwenty) {
  for (const Nanos span : {125us, 1000us, 100'000us}) {
    Crowding crowding;
    for (int wait = 1; wait < 100'000; ++wait) {
      ASSERT_EQ(crowding.limit(600us, 50us, span, RawTime{wait * span}), 600us) << wait;
      crowding.note_end(wait % 1000 < 2 ? 8ms : wait % 20 == 16 ? 110us : 0us, span);
    }
  }
}

TEST(Crowding, BesideACrowdAThreadGivesWayOnlyIfItsOwnWakeUpsAreLate) {
  Crowding crowding;
  const auto lead_after = [&](Nanos delay, Nanos held_up, Nanos now) {
    static_cast<void>(crowding.limit(600us, 50us, 1ms, RawTime{now}));
    crowding.note_wake_up(delay, RawTime{held_up});
    return crowding.limit(600us, 50us, 1ms, RawTime{now});
  };
  for (int wake = 0; wake < 500; ++wake) ASSERT_EQ(lead_after(0us, 10s, 10s), 600us);
  for (int wake = 0; wake < 500; ++wake) ASSERT_EQ(lead_after(wake % 10 == 0 ? 200us : 0us, 10s, 12s), 600us);
  for (int wake = 0; wake < 500; ++wake) lead_after(wake % 10 == 0 ? 200us : 0us, 13s, 13s);
  EXPECT_EQ(lead_after(0us, 13s, 13s), 50us) << "it wakes as late as the crowd, so it gives way too";
}

TEST(Crowding, ThreeLoopsThatAreHeldUpAreNoCrowd) {
  HeldUpThreads held_up;
  const std::array<int, 4> threads{};
  for (int tick = 0; tick < 100; ++tick) held_up.note(&threads[tick % 3], RawTime{10s + 1ms * tick});
  EXPECT_EQ(held_up.crowded_since(), RawTime{});
  held_up.note(&threads[3], RawTime{11s});
  EXPECT_EQ(held_up.crowded_since(), RawTime{10s + 97ms});
}

// Teaches it wake-ups that are spread evenly up to `latest`, but for `stalled` in a hundred, and returns how
// many in a thousand came after the deadline once it had settled.
int late_per_thousand(WakeUps& wake_ups, Nanos latest, int stalled = 0) {
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same draws each time.
  int late = 0;
  for (int wake = 0; wake < 20'000; ++wake) {
    const Nanos lateness = Nanos{random()} % latest;
    if (wake >= 10'000 && lateness > wake_ups.lead(10ms, Punctuality::kExact, {})) ++late;
    wake_ups.learn(wake % 100 < stalled ? 5ms : lateness, {});
  }
  return late / 10;
}

TEST(WakeUps, TheLeadSettlesNearTheLatestAndIgnoresStalls) {
  for (const Nanos latest : {40us, 400us}) {
    for (const int stalled : {0, 5}) {
      WakeUps wake_ups;
      EXPECT_LT(late_per_thousand(wake_ups, latest, stalled), 5);
      EXPECT_LT(wake_ups.lead(10ms, Punctuality::kExact, {}), latest * 3 / 2);
    }
  }
}

TEST(WakeUps, AWaitThatWakeUpsNoLongerAllowIsTriedAgainAfter50Ms) {
  WakeUps wake_ups;
  const auto sleeps = [&](Nanos span, Nanos now) {
    return span - wake_ups.lead(span, Punctuality::kExact, RawTime{now}) >= kShortestSleep;
  };
  EXPECT_TRUE(sleeps(50us, 0ms));
  for (int wake = 0; wake < 100; ++wake) wake_ups.learn(600us, {});
  EXPECT_FALSE(sleeps(125us, 50ms));
  EXPECT_TRUE(sleeps(125us, 51ms));
  wake_ups.learn(30us, RawTime{52ms});
  EXPECT_TRUE(sleeps(125us, 53ms));
}

// By default the kernel stops real-time threads that leave less than 50 ms of a second.
TEST(WakeUps, ALoopWith50UsToSpareSleepsEnoughForTheThrottle) {
  const auto asleep_in_a_second = [](Nanos spare) {
    constexpr Nanos kLateness = 25us;
    WakeUps wake_ups;
    Nanos asleep{};
    for (Nanos now{}; now < 1s; now += 125us) {
      const Nanos sleep = spare - wake_ups.lead(spare, Punctuality::kExact, RawTime{now});
      if (sleep < kShortestSleep) continue;
      asleep += sleep + kLateness;
      wake_ups.learn(kLateness, RawTime{now});
    }
    return asleep;
  };
  ASSERT_GE(asleep_in_a_second(100us), 50ms);
  // In a VM half of so short a sleep counts as running, so the throttle takes twice its 50 ms. Each sleep may
  // make a tick late, so there must be no more than the seventh of the time that the sleeper aims for.
  EXPECT_GE(asleep_in_a_second(50us), 100ms);
  EXPECT_LE(asleep_in_a_second(50us), 1000ms / 7 + 1ms);
}

TEST(WakeUps, AShortWaitTriesThreeSleepsThatAreLongEnoughToBlock) {
  WakeUps wake_ups;
  int tries = 0;
  for (Nanos now{}; now < 50ms; now += 125us) {
    const Nanos sleep = 45us - wake_ups.lead(45us, Punctuality::kExact, RawTime{now});
    if (sleep < kShortestSleep) continue;
    ++tries;
    EXPECT_GE(sleep, 19us);
    wake_ups.learn(50us, RawTime{now});
  }
  EXPECT_EQ(tries, 3);
}

TEST(WakeUps, OneLateWakeUpDecidesNothing) {
  WakeUps wake_ups;
  const auto sleeps = [&](Nanos now) {
    return 80us - wake_ups.lead(80us, Punctuality::kExact, RawTime{now}) >= kShortestSleep;
  };
  for (const Nanos start : {0ms, 100ms}) {
    wake_ups.learn(300us, RawTime{start});
    EXPECT_TRUE(sleeps(start + 1ms));
    for (int wake = 0; wake < 2; ++wake) wake_ups.learn(10us, RawTime{start + 1ms});
    EXPECT_TRUE(sleeps(start + 2ms));
  }
}

TEST(WakeUps, AThreadThatHasOnlyWokenLateStillTriesAgain) {
  WakeUps wake_ups;
  for (int wake = 0; wake < 100; ++wake) wake_ups.learn(60us, {});
  EXPECT_LT(80us - wake_ups.lead(80us, Punctuality::kExact, RawTime{50ms}), kShortestSleep);
  EXPECT_GE(80us - wake_ups.lead(80us, Punctuality::kExact, RawTime{51ms}), kShortestSleep);
}

}  // namespace
}  // namespace cotime::clock
