// What a program's loops tell the agent of their sleeps.
#include <gtest/gtest.h>

#include "library/run/scripted_run.h"
#include "library/run/timer.h"

namespace cotime::run::scripted {
namespace {

// Call it at the tick.
void expect_told(Nanos spare, std::optional<Nanos> advance) {
  const ToldSleep told = last_told_sleep();
  EXPECT_EQ(told.period, 1ms);
  EXPECT_LT(std::chrono::abs(told.tick - truth() / 1ms * 1ms), 5us);
  EXPECT_LE(std::chrono::abs(told.spare - spare), kKernelLatency + 5us);
  EXPECT_EQ(told.advance, advance);
}

TEST(ToldSleeps, ASleepingLoopTellsItsTickAndItsSpareTimeAndWhetherItWakesEarlyToSpin) {
  for (const Nanos spare : {700us, 100us}) {
    play({}, [spare] {
      Nanos deadline = time_with_phase(1ms, 300us);
      run_loop(deadline, 1ms, 5);
      for (int tick = 0; tick < 5; ++tick) work(1ms - spare), sleep_to(deadline += 1ms);
      expect_told(spare, spare > Nanos{kLeastSpare} ? std::nullopt : std::optional{0ns});
    });
  }
}

TEST(ToldSleeps, ATimersLoopTellsOfTheKernelsEarlyExpiry) {
  play({}, [] {
    const int timer = new_timer();
    set_timer(timer, time_with_phase(1ms, 300us), 1ms);
    for (int tick = 0; tick < 10; ++tick) work(400us), expiries(timer);
    expect_told(600us, Nanos{kWakeUpAdvance});
  });
}

}  // namespace
}  // namespace cotime::run::scripted
