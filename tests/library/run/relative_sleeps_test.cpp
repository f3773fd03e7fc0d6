// Loops that sleep for "the deadline less now" are aligned when that is asked for, and no other sleep
// changes.
#include <gtest/gtest.h>

#include <random>

#include "library/run/scripted_run.h"
#include "library/run/session.h"

namespace cotime::run::scripted {
namespace {

// As std::this_thread::sleep_until() does, after some work.
void sleep_for_the_rest(Nanos deadline, std::mt19937& dice) {
  work(Nanos{dice() % 20'000});
  const Nanos reading = now();
  work(Nanos{dice() % 500});
  if (reading < deadline) sleep_for(deadline - reading);
  EXPECT_GE(now(), deadline);
}

// Sleeps, and says whether the kernel alone ended the sleep, after its whole length.
bool sleeps_plainly_for(Nanos length) {
  const Nanos before = truth();
  sleep_for(length);
  return abs(truth() - before - length - kKernelLatency) < 1us;
}

TEST(RelativeSleeps, ALoopIsOnTheScheduleFromItsTenthSleepAtAnyPeriodThatFits) {
  for (const Nanos period : {250us, 1000us, 4000us}) {
    play({.kernel_ppm = 50, .relative_sleeps = true}, [&] {
      std::mt19937 dice(1);
      Nanos deadline = time_with_phase(period, 100us);
      for (int tick = 1; tick <= 2000; ++tick) {
        sleep_for_the_rest(deadline += period, dice);
        ASSERT_TRUE(tick < 10 || is_on_tick(period)) << tick;
      }
      EXPECT_LT(now() - deadline, 1us);
      EXPECT_EQ(ledger()->tallies[0].period, period.count());
      EXPECT_EQ(ledger()->relative_period, 0);
    });
  }
}

TEST(RelativeSleeps, WithoutTheFlagNoSleepChangesAndTheLoopIsNotedForTheReport) {
  play({}, [] {
    std::mt19937 dice(1);
    Nanos deadline = time_with_phase(1ms, 300us);
    for (int tick = 0; tick < 100; ++tick) {
      work(Nanos{dice() % 20'000});
      const Nanos left = (deadline += 2ms) - now();
      work(5us);
      ASSERT_TRUE(sleeps_plainly_for(left));
    }
    EXPECT_EQ(gained(), 0ms);
    EXPECT_EQ(ledger()->loops, 0U);
    EXPECT_EQ(ledger()->relative_period, 2'000'000);
  });
}

TEST(RelativeSleeps, ALoopThatOverrunsLosesOnlyTheTicksThatHavePassed) {
  play({.relative_sleeps = true}, [] {
    std::mt19937 dice(1);
    Nanos deadline = time_with_phase(1ms, 300us);
    for (int tick = 0; tick < 1000; ++tick) {
      if (tick % 100 == 50) work(2300us);
      sleep_for_the_rest(deadline += 1ms, dice);
      ASSERT_TRUE(tick < 10 || tick % 100 / 2 == 25 || is_on_tick(1ms)) << tick;
    }
    EXPECT_EQ(gained(), 300us);
    EXPECT_EQ(ledger()->tallies[0].late, 20U);
  });
}

TEST(RelativeSleeps, APulseBeginsOnTheTickAndEndsAsTheKernelWakesIt) {
  play({.relative_sleeps = true}, [] {
    std::mt19937 dice(1);
    Nanos deadline = time_with_phase(1ms, 100us);
    for (int tick = 0; tick < 100; ++tick) {
      sleep_for_the_rest(deadline += 1ms, dice);
      const Nanos began = truth();
      sleep_for_the_rest(deadline + 300us, dice);
      if (tick < 10) continue;
      ASSERT_LT(abs(truth() - began - 300us - kKernelLatency), 1us);
      ASSERT_LT(began % 1ms, 1us);
    }
  });
}

// As a driver's does, which the loop calls. The last reading may be from just after each tick, so that the
// sleep seems to have a deadline with the loop's exact period.
TEST(RelativeSleeps, AFixedSleepWithinALoopKeepsItsWholeLength) {
  for (const bool reads_first : {false, true}) {
    play({.relative_sleeps = true}, [&] {
      std::mt19937 dice(1);
      Nanos deadline = time_with_phase(1ms, 300us);
      for (int tick = 0; tick < 1000; ++tick) {
        sleep_for_the_rest(deadline += 1ms, dice);
        ASSERT_TRUE(tick < 20 || is_on_tick(1ms)) << tick;
        work(Nanos{dice() % 20'000});
        if (reads_first) static_cast<void>(now());
        work(50us);
        ASSERT_TRUE(sleeps_plainly_for(100us)) << tick;
      }
    });
  }
}

// The program's clock is a little behind as the loop wakes, and stands at the least that it may show.
TEST(RelativeSleeps, AFixedSleepOfAWholePeriodKeepsItsLength) {
  play({.period = 4ms, .kernel_ppm = -400, .relative_sleeps = true}, [] {
    std::mt19937 dice(1);
    Nanos deadline = time_with_phase(4ms, 300us);
    for (int tick = 0; tick < 20; ++tick) sleep_for_the_rest(deadline += 4ms, dice);
    static_cast<void>(now());
    work(2ms);
    const Nanos before = truth();
    sleep_for(4ms);
    EXPECT_GE(truth() - before, 4ms);
  });
}

TEST(RelativeSleeps, LoopsWithNoDeadlinesAreLeftAloneAndGetNoHint) {
  const auto even = [](std::mt19937&) {  // Its period is exactly the schedule's.
    static_cast<void>(now());
    work(100us);
    return 900us - kKernelLatency - 1ns;
  };
  const auto period_less_work = [](std::mt19937& dice) {
    const Nanos began = now();
    work(Nanos{dice() % 20'000});
    const Nanos left = 1ms - (now() - began);
    work(Nanos{dice() % 500});
    return left;
  };
  for (const bool asked : {false, true}) {
    for (const auto& length : std::array<std::function<Nanos(std::mt19937&)>, 2>{even, period_less_work}) {
      play({.relative_sleeps = asked}, [&] {
        std::mt19937 dice(1);
        for (int tick = 0; tick < 2000; ++tick) ASSERT_TRUE(sleeps_plainly_for(length(dice)));
        EXPECT_EQ(ledger()->loops, 0U);
        EXPECT_EQ(ledger()->relative_period, 0);
        EXPECT_EQ(ledger()->steered_period, 0);
      });
    }
  }
}

TEST(RelativeSleeps, ALoopThatFollowsAnotherClockIsMovedOnceAtMost) {
  for (const int every : {1, 7, 20, 100}) {
    play({.relative_sleeps = true}, [&] {
      std::mt19937 dice(1);
      Nanos deadline = time_with_phase(1ms, 300us);
      for (int tick = 0; tick < 1000; ++tick)
        sleep_for_the_rest(deadline += 1ms + Nanos{tick % every == every / 2 ? 10 + dice() % 40 : 0}, dice);
      EXPECT_EQ(gained(), every < 20 ? 0us : 300us) << every;
    });
  }
}

TEST(RelativeSleeps, APeriodThatDoesNotFitIsReportedAndGetsNoHint) {
  for (const bool asked : {false, true}) {
    play({.relative_sleeps = asked}, [&] {
      std::mt19937 dice(1);
      Nanos deadline = now();
      for (int tick = 0; tick < 50; ++tick) sleep_for_the_rest(deadline += 1500us, dice);
      EXPECT_EQ(ledger()->unfit_period, asked ? 1'500'000 : 0);
      EXPECT_EQ(ledger()->relative_period, 0);
    });
  }
}

// C++ and Rust both sleep again for what the kernel says is left.
TEST(RelativeSleeps, ALoopKeepsItsTickThroughASignal) {
  play({.relative_sleeps = true}, [] {
    std::mt19937 dice(1);
    Nanos deadline = time_with_phase(1ms, 300us);
    for (int tick = 0; tick < 20; ++tick) sleep_for_the_rest(deadline += 1ms, dice);
    interrupt_next_wait(400us);
    const Nanos left = sleep_for(deadline + 1ms - now());
    EXPECT_LT(abs(left - 600us), 1us);
    work(20us);
    static_cast<void>(now());  // In the handler.
    EXPECT_EQ(sleep_for(left), 0ms);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_EQ(ledger()->tallies[0].late, 0U);
  });
}

}  // namespace
}  // namespace cotime::run::scripted
