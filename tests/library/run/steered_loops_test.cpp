// Loops that follow another clock are left alone, and steady ones are not taken for such.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "library/run/scripted_run.h"
#include "library/run/session.h"
#include "library/run/timer.h"
#include "support/known_bug.h"

namespace cotime::run::scripted {
namespace {

// Sleeps, and says whether the kernel alone ended the sleep, at its deadline.
bool sleeps_plainly_to(Nanos deadline) {
  const Nanos expected = truth() + (deadline - now()) + kKernelLatency;
  sleep_to(deadline);
  return abs(truth() - expected) < 1us;
}

// An EtherCAT master's usual servo, which keeps its frames in step with drives that are `ppm` fast.
void follow_drives(int ppm, std::mt19937 dice) {
  const Nanos began = truth();
  Nanos deadline = now() + Nanos{dice() % 1'000'000};
  Nanos correction{};
  for (std::int64_t tick = 0, sum = 0; tick < 8000; ++tick) {
    sleep_to(deadline += 1ms + correction);
    work(Nanos{dice() % 1000});
    const Nanos error = (truth() + (truth() - began) * ppm / 1'000'000 + 500us) % 1ms - 500us;
    sum += error > 0ns ? 1 : -1;
    correction = -error / 100 - Nanos{sum / 20};
    ASSERT_TRUE(tick < 3000 || abs(error) < 20us) << tick;
  }
}

TEST(SteeredLoop, AnEthercatMasterKeepsItsDrivesPhaseAndTheClockIsNeverStepped) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    play({}, [&] {
      follow_drives(std::array{0, 2, -10, 30}[seed % 4], std::mt19937(seed));
      EXPECT_EQ(gained(), 0ms) << seed;
      EXPECT_EQ(ledger()->loops, 0U);
      EXPECT_EQ(ledger()->steered_period, 1'000'000);
      EXPECT_EQ(ledger()->unfit_period, 0);
    });
  }
}

// The loop is on the schedule until its first correction, since nothing tells it from a steady one before.
void correct_rarely(Nanos correction, int sleeps, bool reads_clock) {
  Nanos deadline = time_with_phase(1ms, 300us);
  for (int tick = 0; tick < 1000; ++tick) {
    deadline += 1ms + (tick % 100 == 50 ? correction : 0ns);
    for (int sleep = 0; sleep < sleeps; ++sleep) {
      const Nanos due = deadline + sleep * sleep * 13us + sleep * 40us;
      if (reads_clock && tick > 51) {
        ASSERT_TRUE(sleeps_plainly_to(due));
      } else {
        sleep_to(due);
      }
      if (reads_clock) static_cast<void>(now());
    }
  }
  EXPECT_EQ(gained(), 300us);
  EXPECT_EQ(ledger()->steered_period, 1'000'000);
}

TEST(SteeredLoop, OneThatCorrectsRarelyIsLeftAloneFromItsFirstCorrection) {
  for (const Nanos correction : {-10'000ns, -1ns, 1ns, 40ns, 10'000ns}) {
    for (const int sleeps : {1, 2, 7}) {
      for (const bool reads_clock : {false, true}) {
        play({}, [&] {
          SCOPED_TRACE(testing::PrintToString(std::tuple(correction, sleeps, reads_clock)));
          correct_rarely(correction, sleeps, reads_clock);
        });
      }
    }
  }
}

TEST(SteeredLoop, OneThatCorrectsRarelyMayHaveAMultipleOrAFractionOfTheSchedulesPeriod) {
  for (const Nanos period : {250us, 2000us, 4000us, 100'000us}) {
    play({.period = period}, [] {
      Nanos deadline = now();
      run_loop(deadline, 1ms, 50);
      const Nanos first_step = gained();
      for (int round = 0; round < 10; ++round) run_loop(deadline -= 3ns, 1ms, 50);
      EXPECT_EQ(gained(), first_step);
      EXPECT_EQ(ledger()->steered_period, 1'000'000);
    });
  }
}

TEST(SteeredLoop, OneThatTakesEachCorrectionBackIsLeftAloneThoughItReturnsToItsTicks) {
  for (const Nanos correction : {-1000ns, 1000ns}) {
    play({}, [&] {
      Nanos deadline = now();
      run_loop(deadline, 1ms, 10);
      sleep_to((deadline += 1ms) + correction);
      sleep_to(deadline += 1ms);
      EXPECT_TRUE(sleeps_plainly_to(deadline += 1ms));
      EXPECT_EQ(ledger()->steered_period, 1'000'000);
    });
  }
}

TEST(SteeredLoop, ExactPeriodsAfterACorrectionNeverPutItOnTheSchedule) {
  for (int corrections = 1; corrections < 50; ++corrections) {
    play({}, [&] {
      Nanos deadline = time_with_phase(1ms, 300us);
      sleep_to(deadline);
      for (int left = corrections; left > 0; --left) sleep_to(deadline += 1ms + Nanos{left});
      run_loop(deadline, 1ms, 500);
      EXPECT_EQ(gained(), 0ms) << corrections;
      EXPECT_EQ(ledger()->loops, 0U);
    });
  }
}

TEST(SteeredLoop, OneThatWaversAtAnyPeriodIsReportedAndNeverStepsTheClock) {
  for (const Nanos period : {250us, 1000us, 1500us, 4000us}) {
    play({}, [&] {
      std::mt19937 dice(1);
      Nanos deadline = time_with_phase(period, 100us);
      for (int tick = 0; tick < 5000; ++tick) sleep_to(deadline += period + Nanos{dice() % 41} - 20ns);
      EXPECT_EQ(gained(), 0ms);
      EXPECT_LE(abs(Nanos{ledger()->steered_period} - period), 20ns);
    });
  }
}

TEST(SteeredLoop, ACorrectionThatLastsIsNotReportedAsAPeriodThatDoesNotFit) {
  play({}, [] {
    Nanos deadline = now();
    for (const Nanos correction : {2ns, 1ns, 0ns}) run_loop(deadline, 1ms + correction, 20);
    EXPECT_EQ(gained(), 0ms);
    EXPECT_EQ(ledger()->unfit_period, 0);
    EXPECT_EQ(ledger()->steered_period, 1'000'000);
  });
}

TEST(SteeredLoop, ASteadyLoopBesideItGetsItsTicksWithNoStepEvenAfterAMove) {
  play({}, [] {
    start_thread([] { follow_drives(2, std::mt19937(1)); });
    idle(4s);
    Nanos deadline = time_with_phase(2ms, 700us);
    for (const Nanos leap : {0ms, 1ms, 1ms}) {
      lose_trust();
      run_loop(deadline, 2ms, 5);
      regain_trust(leap);
      run_loop(deadline, 2ms, 5);
      EXPECT_TRUE(is_on_tick(2ms));
    }
    EXPECT_EQ(gained(), 0ms);
  });
}

TEST(SteeredLoop, IsNotMovedByASmallLeapOfTheSchedule) {
  for (const Nanos leap : {120us, -120us}) {
    play({}, [&] {
      loop_beside(time_with_phase(1ms, 0ms), 1ms, true);
      Nanos deadline = now();
      const auto steer = [&] {
        for (int tick = 0; tick < 100; ++tick) sleep_to(deadline += 1ms + Nanos{tick % 7});
      };
      steer();
      ASSERT_NE(ledger()->steered_period, 0);
      lose_trust();
      steer();
      regain_trust(leap);
      steer();
      EXPECT_EQ(gained(), 0ms);
    });
  }
}

TEST(SteeredLoop, OneThatReadsTheClockAndIsStalledAsItStartsIsNeverMoved) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    play({}, [&] {
      std::mt19937 dice(seed);
      Nanos deadline = now();
      for (int tick = 0; tick < 100; ++tick) {
        sleep_to(deadline += 1ms + (tick < 3 || dice() % 2 ? Nanos{2 + dice() % 40} : 0ns));
        work(Nanos{dice() % 300});
        if (dice() % 100 == 0) work(Nanos{dice() % 3'000'000});
        static_cast<void>(now());
      }
      EXPECT_EQ(gained(), 0ms) << seed;
    });
  }
}

// The library sees no period in a timer that is set anew for each expiry.
TEST(SteeredLoop, OneOnASingleShotTimerKeepsItsPhaseAsASteadyLoopStartsBesideIt) {
  play({}, [] {
    start_thread([] {
      const int timer = new_timer();
      std::mt19937 dice(1);
      for (Nanos next = now(); !main_has_ended(); expiries(timer))
        set_timer(timer, next += 1ms + Nanos{dice() % 41} - 20ns, 0ms);
    });
    idle(1s);
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 100);
    known_bug("run-misses-some-steered-loops", gained() == 0ms);
    EXPECT_LE(gained(), 300us);
  });
}

// It makes the calls of a steady loop whose period does not fit.
TEST(SteeredLoop, OneWithAConstantCorrectionKeepsItsPhaseAsASteadyLoopStartsBesideIt) {
  play({}, [] {
    start_thread([] {
      for (Nanos deadline = now(); !main_has_ended();) sleep_to(deadline += 1ms + 30ns);
    });
    idle(1s);
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 100);
    known_bug("run-misses-some-steered-loops", gained() == 0ms);
    EXPECT_LE(gained(), 300us);
    EXPECT_EQ(ledger()->unfit_period, 1'000'030);
  });
}

// Each jump makes the calls of a steady loop that begins again.
TEST(SteeredLoop, OneThatCorrectsOnlyByLargeJumpsKeepsTheirPhase) {
  play({}, [] {
    Nanos deadline = time_with_phase(1ms, 0ms);
    run_loop(deadline, 1ms, 100);
    run_loop(deadline += 50us, 1ms, 100);
    known_bug("run-misses-some-steered-loops", gained() < 1us);
    EXPECT_LT(gained(), 51us);
  });
}

TEST(SteadyLoop, MayBeOneOfAnEventLoopsTimeOutsOnOneSingleShotTimer) {
  for (const bool relative : {false, true}) {
    play({}, [&] {
      const int timer = new_timer();
      std::mt19937 dice(1);
      std::array due{now() + 1ms, now() + 1010us, now() + 5ms};
      constexpr std::array kPeriods{1ms, 1ms, 15ms};
      for (int expiry = 0; expiry < 5000; ++expiry) {
        Nanos* const next = std::ranges::min_element(due);
        const Nanos left = std::max(*next - now(), 1ns);
        work(Nanos{dice() % 2000});
        set_timer(timer, relative ? left : *next, 0ms, relative);
        expiries(timer);
        *next += kPeriods[next - due.begin()];
      }
      EXPECT_EQ(ledger()->steered_period, 0);
    });
  }
}

TEST(SteadyLoop, FindsItselfPunctualBesideAnEventLoopThatCountsItsTimeOutFromEachWakeUp) {
  play({}, [] {
    start_thread([] {
      const int timer = new_timer();
      std::mt19937 dice(1);
      for (; !main_has_ended(); expiries(timer)) {
        work(Nanos{dice() % 2000});
        const Nanos due = now() + 1ms;
        work(Nanos{dice() % 2000});
        static_cast<void>(now());
        set_timer(timer, due, 0ms);
      }
    });
    idle(1s);
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 10);
    EXPECT_LT(now() - deadline, 1us);
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

// Its expiries drift by the time between two readings, as if it followed a clock that is 35 ppm slow.
TEST(SteadyLoop, FindsItselfPunctualBesideAnEventLoopThatTakesItsLatenessOffItsTimeOut) {
  play({}, [] {
    start_thread([] {
      const int timer = new_timer();
      std::mt19937 dice(1);
      for (Nanos due = now(); !main_has_ended(); expiries(timer)) {
        work(Nanos{dice() % 2000});
        const Nanos late = now() - due;
        work(Nanos{20 + dice() % 30});
        set_timer(timer, due = now() + 1ms - late, 0ms);
      }
    });
    idle(2s);
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 10);
    EXPECT_LT(now() - deadline, 1us);
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

TEST(SteadyLoop, MaySetItsTimerToWhatItHasJustBeenToldOfIt) {
  play({}, [] {
    const int timer = new_timer();
    set_timer(timer, time_with_phase(1ms, 300us), 1ms);
    for (int read = 0; read < 5; ++read) expiries(timer);
    work(3us);
    itimerspec told{};
    ASSERT_EQ(Timer::find(timer)->get(timer, &told), 0);
    set_timer(timer, Nanos{told.it_value.tv_nsec}, 1ms, true);
    for (int read = 0; read < 5; ++read) expiries(timer);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

TEST(SteeredLoop, OneThatReadsTheClockTwiceInEachPeriodIsStillRecognized) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    play({}, [&] {
      std::mt19937 dice(seed);
      Nanos deadline = now();
      for (int tick = 0; tick < 300; ++tick) {
        static_cast<void>(now());
        work(Nanos{dice() % 10 * 10});
        static_cast<void>(now());
        sleep_to(deadline += 1ms + Nanos{dice() % 41} - 20ns);
      }
      EXPECT_NE(ledger()->steered_period, 0) << seed;
    });
  }
}

enum class Way { kAbsolute, kRelative, kInterval };

void steer_timer(Way way, Nanos correction) {
  const int timer = new_timer();
  Nanos next = time_with_phase(1ms, 300us);
  set_timer(timer, next, 1ms);
  for (int round = 0; round < 20; ++round) {
    for (int read = 0; read < 10; ++read) next += expiries(timer) * 1ms;
    if (way == Way::kAbsolute) set_timer(timer, next += correction, 1ms);
    if (way == Way::kRelative) set_timer(timer, 1ms + correction, 1ms, true);
    if (way == Way::kInterval) set_timer(timer, 1ms, 1ms + correction * ((round + 1) % 2), true);
  }
  EXPECT_EQ(gained(), 300us);
  EXPECT_EQ(ledger()->tallies[0].on_time, 9U);
  EXPECT_LE(abs(Nanos{ledger()->steered_period} - 1ms), abs(correction));
  EXPECT_EQ(ledger()->unfit_period, 0);
}

TEST(SteeredLoop, ATimerIsLeftAloneFromTheFirstCorrectionOfItsExpiryOrItsInterval) {
  for (const Way way : {Way::kAbsolute, Way::kRelative, Way::kInterval}) {
    for (const Nanos correction : {-3ns, 3ns, 5000ns}) play({}, [&] { steer_timer(way, correction); });
  }
}

TEST(SteeredLoop, ATimerWhoseCorrectedIntervalsNeverFitTheScheduleEndsTheStepsToo) {
  play({}, [] {
    const int timer = new_timer();
    for (const Nanos correction : {30ns, 28ns}) {
      set_timer(timer, now() + 1ms, 1ms + correction);
      for (int read = 0; read < 5; ++read) expiries(timer);
    }
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 10);
    EXPECT_EQ(gained(), 0ms);
    EXPECT_EQ(ledger()->steered_period, 1'000'030);
    EXPECT_EQ(ledger()->unfit_period, 0);
  });
}

void expect_aligned(Nanos deadline, Nanos period) {
  run_loop(deadline, period, 4);
  EXPECT_TRUE(is_on_tick(period));
  EXPECT_EQ(ledger()->steered_period, 0);
}

TEST(SteadyLoop, MayBeginAgainFromAReadingJustAfterATick) {
  play({}, [] {
    expect_aligned(now(), 1ms);
    work(2us);
    expect_aligned(now(), 1ms);
    work(1003us);  // It has overrun, and takes the present for its deadline.
    const Nanos overdue = now();
    sleep_to(overdue);
    expect_aligned(overdue, 1ms);
  });
}

TEST(SteadyLoop, OfHalfTheSchedulesPeriodMayBeginAgainAfterASmallOverrun) {
  play({}, [] {
    Nanos deadline = now();
    run_loop(deadline, 500us, 100);
    work(505us);
    expect_aligned(now(), 500us);
  });
}

TEST(SteadyLoop, MayStartAfterASingleSleepOfAboutItsPeriod) {
  play({.period = 100ms}, [] {
    sleep_to(now() + 100ms);
    const Nanos start = now();
    work(5us);
    static_cast<void>(now());
    expect_aligned(start, 100ms);
  });
}

TEST(SteadyLoop, MayChangeToTheNextMultipleOfTheSchedulesPeriod) {
  play({}, [] {
    Nanos deadline = now();
    run_loop(deadline, 98ms, 5);
    expect_aligned(deadline, 99ms);
  });
}

TEST(SteadyLoop, MayRoundAThirdOfThePeriodUpAndDown) {
  play({}, [] {
    const Nanos start = time_with_phase(1ms, 100us);
    for (int third = 0; third <= 300; ++third) sleep_to(start + third * Nanos{1ms} / 3);
    EXPECT_GT(ledger()->tallies[0].on_time, 95U);
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

TEST(SteadyLoop, MayHaveAPulseThatCreepsThroughHalfOfItsPeriod) {
  play({.period = 4ms}, [] {
    Nanos deadline = time_with_phase(4ms, 1ms);
    for (int tick = 0; tick < 200; ++tick) {
      sleep_to(deadline += 4ms);
      ASSERT_TRUE(tick < 3 || is_on_tick(4ms)) << tick;
      sleep_to(deadline + 1980us + tick / 5 * 1us);
    }
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

TEST(SteadyLoop, MayWakeJustBeforeEachTickAndSkipOne) {
  play({}, [] {
    Nanos deadline = time_with_phase(1ms, 0ms);
    run_loop(deadline, 1ms, 4);
    for (int tick = 0; tick < 100; ++tick) {
      sleep_to((deadline += 1ms) - 10us);
      if (tick != 50) sleep_to(deadline);
    }
    expect_aligned(deadline, 1ms);
  });
}

// Python's time.sleep() makes such sleeps.
TEST(SteadyLoop, KeepsItsStepBesideAThreadThatSleepsFromNow) {
  play({.period = 10ms}, [] {
    start_thread([] {
      for (std::mt19937 dice(1); !main_has_ended(); work(Nanos{dice() % 5000})) sleep_to(now() + 10ms);
    });
    idle(2s);
    expect_aligned(time_with_phase(10ms, 3ms), 10ms);
    EXPECT_EQ(gained(), 3ms);
  });
}

TEST(SteadyLoop, MaySetItsTimerAgainToTheSameExpiriesOrFromNow) {
  play({}, [] {
    const int timer = new_timer();
    Nanos next = time_with_phase(1ms, 300us);
    for (int round = 0; round < 9; ++round) {
      if (round % 3 != 0) next = now() + 1ms;
      set_timer(timer, round % 3 == 2 ? 1ms : next, 1ms, round % 3 == 2);
      for (int read = 0; read < 5; ++read) next += expiries(timer) * 1ms;
      if (round % 3 == 2) next = now() + 1ms;
      if (round % 3 == 1) set_timer(timer, next, 1ms);
    }
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

// Runs a loop of 1 ms, which the machine holds up by every span of up to three periods in turn. `next` gives
// the deadline after the one that has just passed.
void expect_steady_through_stalls(const std::function<Nanos(Nanos)>& next) {
  play({}, [&] {
    Nanos deadline = floor<std::chrono::microseconds>(now());
    for (Nanos stall = 0us; stall < 3ms; stall += 7013ns) {
      for (int tick = 0; tick < 10; ++tick) sleep_to(deadline = next(deadline));
      work(stall);
      ASSERT_EQ(ledger()->steered_period, 0) << stall.count();
    }
    expect_aligned(next(deadline), 1ms);
  });
}

TEST(SteadyLoop, MayBeginAgainFromAReadingThatItCutsToMicroseconds) {
  expect_steady_through_stalls(
      [](Nanos last) { return std::max<Nanos>(last + 1ms, floor<std::chrono::microseconds>(now())); });
}

TEST(SteadyLoop, MayReadTheClockAgainAfterItHasFoundAnOverrun) {
  expect_steady_through_stalls([](Nanos last) {
    const Nanos next = std::max(last + 1ms, now());
    work(1500ns);
    static_cast<void>(now());
    return next;
  });
}

TEST(SteadyLoop, MayEndAPulseFromNowThatAStallPutsJustAfterItsNextTick) {
  std::mt19937 dice(1);
  expect_steady_through_stalls([&](Nanos last) {
    work(Nanos{dice() % 200});
    sleep_to(now() + 300us);
    return last + 1ms;
  });
}

TEST(SteadyLoop, MayComputeItsDeadlinesInFloatingPoint) {
  for (const double from_s : {0.0, 40'000.0}) {
    play({}, [&] {
      const Nanos start = time_with_phase(1ms, 300us);
      double sum_s = from_s;
      int on_tick = 0;
      for (int tick = 0; tick < 5000; ++tick) {
        sum_s += 0.001;
        sleep_to(start + Nanos{static_cast<std::int64_t>((sum_s - from_s) * 1e9)});
        on_tick += is_on_tick(1ms) ? 1 : 0;
      }
      known_bug("run-takes-jitter-for-steering", on_tick > 4900);
      EXPECT_LE(gained(), 300us);
      EXPECT_EQ(ledger()->steered_period, 1'000'000);
    });
  }
}

// Python's time.sleep(due - time.monotonic()) makes such sleeps.
TEST(SteadyLoop, FindsItselfPunctualBesideAThreadThatSleepsForWhatIsLeftOfEachPeriod) {
  play({}, [] {
    start_thread([] {
      std::mt19937 dice(1);
      for (Nanos due = now(); !main_has_ended();) {
        const Nanos left = (due += 10ms) - now();
        work(Nanos{dice() % 5000});
        sleep_to(now() + left);
      }
    });
    idle(2s);
    Nanos deadline = time_with_phase(1ms, 300us);
    run_loop(deadline, 1ms, 10);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_LT(now() - deadline, 1us);
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

TEST(SteadyLoop, MaySetItsTimerAgainFromAReadingThatItCutsToMicroseconds) {
  play({}, [] {
    const int timer = new_timer();
    set_timer(timer, time_with_phase(1ms, 300us), 1ms);
    for (int read = 0; read < 5; ++read) expiries(timer);
    work(3333ns);
    set_timer(timer, floor<std::chrono::microseconds>(now()) + 1ms, 1ms);
    for (int read = 0; read < 5; ++read) expiries(timer);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_EQ(ledger()->steered_period, 0);
  });
}

}  // namespace
}  // namespace cotime::run::scripted
