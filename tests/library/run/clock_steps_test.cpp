// When a loop may step the program's clock, and by how much.
#include <gtest/gtest.h>

#include "library/run/scripted_run.h"

namespace cotime::run::scripted {
namespace {

TEST(ClockSteps, TheFirstLoopStepsTheClockOnceByLessThanItsPeriod) {
  for (Nanos phase = 0us; phase < 1ms; phase += 37us) {
    play({}, [&] {
      Nanos deadline = time_with_phase(1ms, phase);
      run_loop(deadline, 1ms, 100);
      EXPECT_EQ(gained(), phase);
    });
  }
}

// Each train would step the clock by 0.9 ms, and the servo would in the end have a tick twice.
TEST(ClockSteps, OnlyTheFirstTrainOfAFasterLoopStepsTheClockBesideAServo) {
  play({.period = 100ms}, [] {
    loop_beside(time_with_phase(100ms, 1ms), 100ms);
    const Nanos before = gained();
    for (int train = 0; train < 5; ++train) {
      Nanos deadline = time_with_phase(1ms, 900us);
      run_loop(deadline, 1ms, 5);
      idle(train * 50ms);
    }
    EXPECT_EQ(gained() - before, 900us);
  });
}

// In each pause the servo takes the lead back.
TEST(ClockSteps, ATrainThatWasRefusedItsStepTakesNoneAsItResumes) {
  play({.period = 100ms}, [] {
    loop_beside(time_with_phase(100ms, 1ms), 100ms);
    const Nanos before = gained();
    Nanos deadline{};
    for (int train = 0; train < 3; ++train) {
      deadline = train < 2 ? time_with_phase(1ms, 900us) : deadline + 300ms;
      run_loop(deadline, 1ms, 5);
      idle(300ms);
    }
    EXPECT_EQ(gained() - before, 900us);
  });
}

TEST(ClockSteps, ANewLoopTakesNoStepThatWouldGiveAFollowerATickTwice) {
  play({}, [] {
    loop_beside(time_with_phase(50ms, 1ms), 50ms);
    loop_beside(time_with_phase(100ms, 2ms), 100ms);
    const Nanos before = gained();
    Nanos deadline = time_with_phase(10ms, 5ms);
    run_loop(deadline, 10ms, 4);
    EXPECT_EQ(gained(), before);
  });
}

// As a stepper does on its ramp. Each period asks for a step of 1 ms less than itself. The first step is
// free. The next two fit into the budget of two periods (28 + 27 <= 2 * 28), and no later one does.
TEST(ClockSteps, ALoopThatKeepsSpeedingUpGetsItsFirstStepAndTwoPeriodsMore) {
  play({}, [] {
    for (Nanos period = 30ms; period > 17ms; period -= 1ms) {
      Nanos deadline = time_with_phase(period, period - 1ms);
      run_loop(deadline, period, 4);
    }
    EXPECT_EQ(gained(), 29ms + 28ms + 27ms);
  });
}

TEST(ClockSteps, ALoopThatKeepsBeginningAgainGainsThreePeriodsAndThen500Ppm) {
  play({}, [] {
    const Nanos began = truth();
    for (Nanos deadline = now(); truth() - began < 20s; deadline += 300us) {
      run_loop(deadline, 1ms, 10);
      ASSERT_LE(gained(), 3ms + (truth() - began + gained()) / 2000);
    }
    EXPECT_GT(gained(), 10ms);
  });
}

TEST(ClockSteps, ALoopRegainsItsPhaseAfterAMoveWithOneShortPeriod) {
  play({}, [] {
    Nanos deadline = time_with_phase(1ms, 0ms);
    run_loop(deadline, 1ms, 10);
    lose_trust();
    run_loop(deadline, 1ms, 10);
    EXPECT_EQ(gained(), 0ms);
    regain_trust(1000s + 400us);
    run_loop(deadline, 1ms, 1);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_EQ(gained(), 400us);
  });
}

TEST(ClockSteps, ATimerForChoresThatIsReadFirstDoesNotRushAServoThatIsStarting) {
  play({}, [] {
    idle(time_with_phase(100ms, 80ms) - now());
    start_thread([] {
      Nanos deadline = now();
      run_loop(deadline, 1ms, 300);
    });
    const int chores = new_timer();
    set_timer(chores, 500us, 100ms, true);
    for (int chore = 0; chore < 3; ++chore) expiries(chores);
    EXPECT_LT(gained(), 1ms);
  });
}

TEST(ClockSteps, ASlowLoopGetsItsStepOnceAThreadThatIsStartingHasTurnedOutToBeNoLoop) {
  play({}, [] {
    start_thread([] {
      while (!main_has_ended()) sleep_to(now() + 2ms);
    });
    Nanos deadline = time_with_phase(10ms, 9ms);
    run_loop(deadline, 10ms, 3);
    EXPECT_TRUE(is_on_tick(10ms));
    run_loop(deadline, 10ms, 10);
    EXPECT_TRUE(is_on_tick(10ms));
    EXPECT_LT(now() - deadline, 1us);
  });
}

}  // namespace
}  // namespace cotime::run::scripted
