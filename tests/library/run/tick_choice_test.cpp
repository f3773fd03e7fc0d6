// Which of a loop's two sleeps is put on the tick, and whether the other keeps its distance.
#include <gtest/gtest.h>

#include <random>

#include "library/run/scripted_run.h"
#include "library/run/session.h"
#include "support/known_bug.h"

namespace cotime::run::scripted {
namespace {

enum class Sleeps : std::uint8_t { kAlways, kIfEarly, kForWhatIsLeft };

// A loop of 1 ms, which begins again from the present if it wakes a period late.
class Pulses {
 public:
  Pulses(Sleeps sleeps, Nanos phase) : sleeps_(sleeps), next_(time_with_phase(1ms, phase)) {}

  void give(int count, Nanos width, Nanos stall = 0s) {
    for (int pulse = 0; pulse < count; ++pulse) {
      wait_until(next_ += 1ms);
      work(stall);
      if (now() - next_ > 1ms) next_ = now();
      rose_ = truth();
      if (width != 0s) wait_until(next_ + width);
      fell_ = truth();
    }
  }

  [[nodiscard]] bool rose_on_tick() const { return rose_ % 1ms < 1us; }
  [[nodiscard]] bool fell_on_tick() const { return fell_ % 1ms < 1us; }
  [[nodiscard]] bool had_width(Nanos width) const {
    return abs(fell_ - rose_ - width) <= kKernelLatency + 1us;
  }

 private:
  void wait_until(Nanos deadline) {
    work(Nanos{dice_() % 5000});
    const Nanos left = deadline - now();
    if (left <= 0s && sleeps_ != Sleeps::kAlways) return;
    if (sleeps_ != Sleeps::kForWhatIsLeft) return sleep_to(deadline);
    sleep_for(left);
  }

  Sleeps sleeps_;
  Nanos next_;
  Nanos rose_{};
  Nanos fell_{};
  std::minstd_rand dice_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same draws each time.
};

TEST(TickChoice, OfRelativeSleepsIsTheOneAfterTheLongestGapWhicheverPassIsSlow) {
  for (const Nanos width : {300us, 700us}) {
    for (int slow_pass = 0; slow_pass < 10; ++slow_pass) {
      play({.relative_sleeps = true}, [&] {
        Pulses pulses(Sleeps::kForWhatIsLeft, 100us);
        pulses.give(slow_pass, width);
        pulses.give(1, width, width + 100us);
        pulses.give(30, width);
        EXPECT_TRUE(width < 500us ? pulses.rose_on_tick() : pulses.fell_on_tick()) << slow_pass;
      });
    }
  }
}

TEST(TickChoice, OfAbsoluteSleepsIsTheFirstAfterEveryNewStart) {
  for (const Nanos width : {300us, 500us, 700us}) {
    play({}, [&] {
      Pulses pulses(Sleeps::kAlways, 100us);
      for (const Nanos stall : {5123us, 2456us}) {
        pulses.give(20, width);
        pulses.give(1, width, stall);
        pulses.give(20, width);
        EXPECT_TRUE(pulses.rose_on_tick()) << width.count() << " after " << stall.count();
      }
    });
  }
}

TEST(TickChoice, OfTwoLoopsThatLeaveOutPassedDeadlinesBothKeepTheirPulsesAndOneIsReportedOffTheSchedule) {
  for (const Sleeps sleeps : {Sleeps::kIfEarly, Sleeps::kForWhatIsLeft}) {
    play({.relative_sleeps = true}, [&] {
      int on_tick = 0;
      for (const Nanos phase : {100us, 400us}) {
        start_thread([&, phase] {
          Pulses pulses(sleeps, phase);
          pulses.give(200, 200us);
          EXPECT_TRUE(pulses.had_width(200us));
          on_tick += static_cast<int>(pulses.rose_on_tick());
          pulses.give(50, 200us);
        });
      }
      idle(220ms);
      for (Tally& tally : ledger()->tallies) tally.seen_running = now().count();
      EXPECT_EQ(on_tick, 1);
      EXPECT_NE(ledger()->tallies[0].has_left(), ledger()->tallies[1].has_left());
    });
  }
}

TEST(TickChoice, ASecondLoopKeepsADelayThatFitsThroughAFewSlowPasses) {
  play({}, [] {
    loop_beside(time_with_phase(1ms, 0ms), 1ms);
    Pulses pulses(Sleeps::kIfEarly, 900us);
    pulses.give(20, 400us);
    pulses.give(4, 400us, 600us);
    pulses.give(20, 400us);
    EXPECT_TRUE(pulses.rose_on_tick());
    EXPECT_LT(gained(), 1us);
  });
}

TEST(TickChoice, IsTheFirstSleepThoughTheLoopBeginsAgainBeforeItsSecond) {
  play({}, [] {
    Pulses pulses(Sleeps::kAlways, 100us);
    pulses.give(1, 300us, 5123us);
    pulses.give(20, 300us);
    EXPECT_TRUE(pulses.had_width(300us));
    EXPECT_TRUE(pulses.rose_on_tick() || pulses.fell_on_tick());
    known_bug("run-misjudges-sleeps-that-it-never-saw", pulses.rose_on_tick());
  });
}

TEST(TickChoice, ASecondLoopWithAPulseRegainsItsRateAfterOverrunningAsItStarts) {
  play({}, [] {
    loop_beside(time_with_phase(1ms, 0ms), 1ms);
    Nanos next = time_with_phase(8ms, 5ms);
    Nanos period{};
    for (int pass = 0; pass < 50; ++pass) {
      sleep_to(next);
      sleep_to(next + 1100us);
      work(pass < 3 ? 4ms : 1ms);
      for (period = 4ms; next + period < now();) period += 4ms;
      next += period;
    }
    EXPECT_LE(period, 12ms);
    known_bug("run-delay-keeps-a-pulsed-loop-slow", period == 4ms);
  });
}

TEST(TickChoice, ASecondLoopKeepsAPulseThatItAddsLater) {
  play({.relative_sleeps = true}, [] {
    loop_beside(time_with_phase(1ms, 0ms), 1ms);
    Pulses pulses(Sleeps::kForWhatIsLeft, 300us);
    pulses.give(20, 0us);
    pulses.give(20, 200us);
    known_bug("run-misjudges-sleeps-that-it-never-saw", pulses.had_width(200us));
  });
}

}  // namespace
}  // namespace cotime::run::scripted
