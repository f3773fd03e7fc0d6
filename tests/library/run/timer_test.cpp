// When the reads of a periodic timerfd return, what they count, and how often they set the kernel's timer.
#include <gtest/gtest.h>

#include "library/run/scripted_run.h"
#include "library/run/session.h"

namespace cotime::run::scripted {
namespace {

TEST(PeriodicTimer, EachReadFromTheSecondReturnsOnATickThoughTheKernelsClockDrifts) {
  for (const int ppm : {-400, 0, 400}) {
    play({.kernel_ppm = ppm}, [] {
      const int timer = new_timer();
      Nanos expiry = time_with_phase(1ms, 300us);
      set_timer(timer, expiry, 1ms);
      EXPECT_EQ(expiries(timer), 1);
      for (int read = 0; read < 2000; ++read) {
        ASSERT_EQ(expiries(timer), 1);
        ASSERT_TRUE(is_on_tick(1ms));
        const Nanos lateness = now() - (expiry += 1ms);
        ASSERT_TRUE(lateness >= 0us && lateness < 1us) << lateness.count();
      }
    });
  }
}

// A setting costs microseconds in a VM, which the threads below a tight loop would lose. So the timer is set
// only at the start, and each time that it has drifted by 5 us.
TEST(PeriodicTimer, ATightLoopSetsTheKernelsTimerOnlyAsItDrifts) {
  for (const Nanos cost : {1us, 8us, 20us}) {
    for (const int ppm : {-500, 0, 500}) {
      play({.kernel_ppm = ppm, .setting_cost = cost}, [&] {
        const int timer = new_timer();
        set_timer(timer, 100us, 100us, true);
        const int before = kernel_settings();
        for (int read = 0; read < 100; ++read) expiries(timer);
        EXPECT_LE(kernel_settings() - before, ppm == 0 ? 1 : 2) << cost.count() << " ns, " << ppm << " ppm";
      });
    }
  }
}

TEST(PeriodicTimer, AReadAfterAStallCountsEveryExpiryAndTheNextIsOnItsTick) {
  play({}, [] {
    const int timer = new_timer();
    set_timer(timer, time_with_phase(1ms, 300us), 1ms);
    for (int read = 0; read < 5; ++read) expiries(timer);
    idle(7500us);
    EXPECT_EQ(expiries(timer), 7);
    EXPECT_EQ(expiries(timer), 1);
    EXPECT_TRUE(is_on_tick(1ms));
    EXPECT_EQ(ledger()->tallies[0].late, 7U);
  });
}

TEST(PeriodicTimer, ExpiriesThatWereReadUnseenAreNotCountedAgainAndAreEarlyByTheAdvanceAtMost) {
  play({}, [] {
    const int timer = new_timer();
    Nanos next = time_with_phase(1ms, 300us);
    set_timer(timer, next, 1ms);
    for (int read = 0; read < 100; ++read) {
      const bool is_seen = read % 20 < 5;
      next += (is_seen ? expiries(timer) : expiries_unseen(timer)) * 1ms;
      ASSERT_LE(next - 1ms - now(), is_seen ? 0us : 300us) << read;
    }
  });
}

TEST(PeriodicTimer, ASlowTimerIsOnItsTickAfterAWaitInStages) {
  play({.period = 10s, .kernel_ppm = 400}, [] {
    const int timer = new_timer();
    set_timer(timer, time_with_phase(10s, 1s), 10s);
    expiries(timer);
    EXPECT_EQ(expiries(timer), 1);
    EXPECT_TRUE(is_on_tick(10s));
  });
}

TEST(PeriodicTimer, ATimerThatDoesNotFitIsLeftToTheKernelAndReported) {
  play({}, [] {
    const int timer = new_timer();
    set_timer(timer, 1500us, 1500us, true);
    for (int read = 0; read < 10; ++read) EXPECT_EQ(expiries(timer), 1);
    EXPECT_EQ(kernel_settings(), 1);
    EXPECT_EQ(gained(), 0ms);
    EXPECT_EQ(ledger()->unfit_period, 1'500'000);
  });
}

}  // namespace
}  // namespace cotime::run::scripted
