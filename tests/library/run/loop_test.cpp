// When loops that sleep fire, how late they find themselves, and what their tallies say.
#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "library/run/program_clock.h"
#include "library/run/scripted_run.h"
#include "library/run/session.h"
#include "support/known_bug.h"

namespace cotime::run::scripted {
namespace {

TEST(SleepingLoop, FiresOnEachTickAndFindsItselfPunctualThoughTheKernelsClockDrifts) {
  for (const int ppm : {-400, 0, 400}) {
    play({.kernel_ppm = ppm}, [] {
      Nanos deadline = time_with_phase(1ms, 300us);
      run_loop(deadline, 1ms, 2);
      for (int tick = 0; tick < 5000; ++tick) {
        sleep_to(deadline += 1ms);
        ASSERT_TRUE(is_on_tick(1ms));
        ASSERT_LT(now() - deadline, 1us);
      }
      EXPECT_EQ(ledger()->tallies[0].on_time, 5000U);
    });
  }
}

// Loops of 3, 5 and 7 ms. Each must fire on a tick, and find itself late by just what is given.
void expect_lateness_of_three_loops(const std::array<Nanos, 3>& phases,
                                    const std::array<Nanos, 3>& lateness) {
  play({}, [&] {
    const Nanos start = time_with_phase(105ms, 0ms);
    for (std::size_t each = 0; each < phases.size(); ++each) {
      start_thread([&, start, each] {
        const Nanos period = 3ms + 2ms * each;
        Nanos deadline = start + phases[each];
        run_loop(deadline, period, 10);
        for (int tick = 0; tick < 100; ++tick) {
          sleep_to(deadline += period);
          ASSERT_TRUE(is_on_tick(period));
          ASSERT_EQ(now() - deadline, lateness[each] + kSpinLatency) << each;
        }
      });
    }
  });
}

TEST(SleepingLoop, LoopsThatCountFromOneStartAllFindThemselvesPunctualIfTheirTicksAllowIt) {
  expect_lateness_of_three_loops({400us, 400us, 400us}, {0ms, 0ms, 0ms});
}

// The fastest steps the clock by 0.4 ms. That leaves the others' deadlines 0.7 and 6.8 ms after their ticks.
TEST(SleepingLoop, ASlowerLoopIsLateByNoMoreThanFromItsDeadlineToTheNextTick) {
  expect_lateness_of_three_loops({400us, 1100us, 200us}, {0ms, 4300us, 200us});
}

TEST(SleepingLoop, ASecondLoopsPulseKeepsItsWidth) {
  play({}, [] {
    loop_beside(now(), 1ms);
    Nanos deadline = time_with_phase(10ms, 4ms);
    run_loop(deadline, 10ms, 3);
    for (Nanos width = 2ms; width < 9ms; width += 700us) {
      sleep_to(deadline += 10ms);
      sleep_to(deadline + width);
      EXPECT_EQ(truth() % 10ms, width + kSpinLatency);
    }
  });
}

// The clock's step of 90 ms comes out of its 20 ms of spare time.
TEST(SleepingLoop, ABusyLoopIsLateOnlyUntilItsSpareTimeHasMadeUpForTheStep) {
  play({.period = 100ms}, [] {
    Nanos deadline = time_with_phase(100ms, 90ms);
    std::vector<std::int64_t> lateness_ms;
    for (int tick = 0; tick < 8; ++tick, deadline += 100ms) {
      sleep_to(deadline);
      lateness_ms.push_back((now() - deadline) / 1ms);
      work(80ms);
    }
    EXPECT_EQ(lateness_ms, (std::vector<std::int64_t>{0, 0, 70, 50, 30, 10, 0, 0}));
    EXPECT_EQ(ledger()->tallies[0].late, 4U);
    known_bug("run-busy-loop-is-late-as-it-locks", ledger()->tallies[0].late == 0);
  });
}

TEST(SleepingLoop, ALoopWithLittleToSpareIsAsLateAsTheKernelWakesIt) {
  play({}, [] {
    Nanos deadline = now();
    run_loop(deadline, 125us, 5);
    for (int tick = 0; tick < 100; ++tick) {
      sleep_to(deadline += 125us);
      ASSERT_LE(abs(truth() % 125us - kKernelLatency), 1ns);
    }
  });
}

TEST(SleepingLoop, ALoopOfUpTo100MsKeepsItsPaceWhileTheClockIsUntrusted) {
  play({}, [] {
    loop_beside(now(), 1ms);
    Nanos deadline = time_with_phase(100ms, 94ms);
    run_loop(deadline, 100ms, 5);
    lose_trust();
    for (int tick = 0; tick < 5; ++tick) {
      sleep_to(deadline += 100ms);
      EXPECT_LE(truth() % 100ms, kKernelLatency + 1ns);
    }
    EXPECT_EQ(ledger()->tallies[1].untrusted, 5U);
  });
}

TEST(SleepingLoop, ASecondLoopThatIsOverHalfBusyAndMakesNoCallWhenLateGetsRoom) {
  play({}, [] {
    loop_beside(time_with_phase(1ms, 0ms), 1ms, true);
    Nanos deadline = time_with_phase(1ms, 300us);
    for (int tick = 0; tick < 100; ++tick, deadline += 1ms) {
      if (now() < deadline) sleep_to(deadline);
      ASSERT_TRUE(tick < 30 || is_on_tick(1ms)) << tick;
      work(550us);
    }
  });
}

TEST(SleepingLoop, AFastLoopDoesNotSpinWhileASlowerOneOnItsCpuOverruns) {
  for (const bool has_one_cpu : {false, true}) {
    play({.has_one_cpu = has_one_cpu}, [&] {
      start_thread([] {
        Nanos deadline = time_with_phase(1ms, 0ms);
        run_loop(deadline, 1ms, 10);
        for (int overrun = 0; overrun < 4; ++overrun) work(1100us), sleep_to(deadline += 2ms);
      });
      Nanos deadline = time_with_phase(250us, 0ms);
      run_loop(deadline, 250us, 200);
      EXPECT_EQ(is_on_tick(250us), !has_one_cpu);
      run_loop(deadline, 250us, 4000);
      EXPECT_TRUE(is_on_tick(250us));
    });
  }
}

TEST(SleepingLoop, AFastLoopGoesOnSpinningWhileASlowerOneCatchesUpAfterAStall) {
  play({.has_one_cpu = true}, [] {
    start_thread([] {
      Nanos deadline = time_with_phase(10ms, 0ms);
      run_loop(deadline, 10ms, 5);
      idle(100ms);
      run_loop(deadline, 10ms, 20);
    });
    Nanos deadline = time_with_phase(1ms, 0ms);
    run_loop(deadline, 1ms, 200);
    EXPECT_TRUE(is_on_tick(1ms));
  });
}

TEST(SleepingLoop, AFastLoopSpinsAgainIfASlowerOneOverrunsAnyway) {
  play({.has_one_cpu = true}, [] {
    start_thread([] {
      Nanos deadline = time_with_phase(10ms, 0ms);
      run_loop(deadline, 10ms, 5);
      while (!main_has_ended()) idle(12ms), sleep_to(deadline += 20ms);
    });
    Nanos deadline = time_with_phase(1ms, 0ms);
    int on_tick = 0;
    for (int tick = 0; tick < 3000; ++tick)
      run_loop(deadline, 1ms, 1), on_tick += static_cast<int>(is_on_tick(1ms));
    EXPECT_GT(on_tick, 2800);
  });
}

// The phase moves while the clock is untrusted, and the trust returns `after` a tick. Gives how many of the
// loop's firings were on neither phase.
int firings_between_the_phases(Nanos period, Nanos leap, Nanos after) {
  int between = 0;
  play({.period = period}, [&] {
    Nanos deadline = time_with_phase(period, 0ms);
    run_loop(deadline, period, 4);
    lose_trust();
    start_thread([=] {
      idle(after);
      regain_trust(leap);
    });
    for (int tick = 0; tick < 3; ++tick) {
      sleep_to(deadline += period);
      between += static_cast<int>(truth() % period > 1ms && (truth() - leap) % period > 1ms);
    }
    EXPECT_TRUE(is_on_tick(period));
  });
  return between;
}

TEST(SleepingLoop, ASlowLoopFiresAtMostOnceBetweenTheOldPhaseAndTheNew) {
  int between = 0;
  for (Nanos after = 10ms; after < 500ms; after += 50ms) {
    const int firings = firings_between_the_phases(500ms, 420ms, after);
    EXPECT_LE(firings, 1) << after.count();
    between += firings;
  }
  known_bug("run-fires-off-phase-as-it-recovers", between == 0);
}

// It has pulses, stalls and losses of trust at random, and skips the deadlines that it has missed.
void expect_each_period_counted_once(std::mt19937 dice) {
  const Nanos period = 1ms * (1 + dice() % 10);
  Nanos deadline = now() + Nanos{dice() % 1'000'000};
  run_loop(deadline, period, 3);
  const Nanos third = deadline;
  for (int tick = 0; tick < 200; ++tick) {
    if (dice() % 3 == 0) sleep_to(deadline + 1us + Nanos{dice() % (period.count() / 3)});
    if (dice() % 20 == 0) idle(Nanos{dice() % (3 * period.count())});
    if (tick % 50 == 20) lose_trust();
    if (tick % 50 == 30) regain_trust(0s);
    sleep_to(deadline += ((Nanos{program_now(CLOCK_MONOTONIC)} - deadline) / period + 1) * period);
  }
  const Tally& tally = ledger()->tallies[0];
  EXPECT_EQ(tally.on_time + tally.late + tally.untrusted,
            static_cast<std::uint64_t>((deadline - third) / period + 1));
  EXPECT_EQ(tally.off_schedule, 0U);
  EXPECT_EQ(ledger()->loops, 1U);
}

TEST(SleepingLoop, TheTallyHasEachPeriodOnceAndNoPulse) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    play({}, [&] {
      SCOPED_TRACE(seed);
      expect_each_period_counted_once(std::mt19937(seed));
    });
  }
}

}  // namespace
}  // namespace cotime::run::scripted
