#include "clock/page/cycle_table.h"

#include <gtest/gtest.h>

#include <vector>

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

class CycleTableTest : public testing::Test {
 protected:
  // One period of a 1 kHz cycle.
  SleepPattern wait(Nanos sleep, int cpu = 0, std::int64_t phase = 0) {
    const SleepPattern pattern{now_ + sleep, 1ms, sleep, cpu};
    table_.post(pattern, phase, now_);
    return pattern;
  }

  [[nodiscard]] std::vector<SleepPattern> notes() const {
    std::vector<SleepPattern> found;
    table_.for_each(now_, [&](const SleepPattern& pattern) { found.push_back(pattern); });
    return found;
  }

  CycleTable table_{};
  RawTime now_{5000s};
};

TEST_F(CycleTableTest, TheZerosThatAnOlderLibraryLeavesAreNoNotes) { EXPECT_TRUE(notes().empty()); }

TEST_F(CycleTableTest, ACycleKeepsOneNoteWhichHasItsLatestWakeUp) {
  SleepPattern last;
  for (int tick = 0; tick < 100; ++tick) now_ += 1ms, last = wait(300us, 7);
  EXPECT_EQ(notes(), std::vector{last});
}

TEST_F(CycleTableTest, CyclesOfAnotherPhaseOrCpuHaveNotesOfTheirOwn) {
  wait(300us), wait(300us, 1), wait(300us, 0, 500'000);
  EXPECT_EQ(notes().size(), 3U);
}

TEST_F(CycleTableTest, ANoteExpiresWhenItsProgramStopsOrTheCounterJumps) {
  for (const Nanos later : {Nanos{25ms}, Nanos{-25ms}, Nanos{1h}}) {
    wait(300us);
    ASSERT_EQ(notes().size(), 1U);
    now_ += later;
    EXPECT_TRUE(notes().empty());
    now_ += 1s;
  }
}

TEST_F(CycleTableTest, CyclesThatHaveGoneLeaveTheirPlacesToNewOnes) {
  for (int phase = 0; phase < 1000; ++phase) {
    now_ += 25ms;
    const SleepPattern only = wait(300us, 0, phase);
    ASSERT_EQ(notes(), std::vector{only});
  }
}

TEST_F(CycleTableTest, AFullTableKeepsTheNotesThatItHas) {
  for (int cpu = 0; cpu < 40; ++cpu) wait(300us, cpu);
  EXPECT_EQ(notes().size(), CycleTable::kPlaces);
  for (const SleepPattern& note : notes()) EXPECT_LT(note.cpu, int{CycleTable::kPlaces});
}

TEST_F(CycleTableTest, ANoteShowsNearlyTheShortestOfSleepsThatVaryButOutlastsOneStall) {
  for (int tick = 0; tick <= 200; ++tick) now_ += 1ms, wait(tick % 2 == 0 ? 200us : 800us);
  EXPECT_LT(notes().at(0).sleep, 270us);
  now_ += 1ms, wait(-1ms);
  EXPECT_GT(notes().at(0).sleep, 150us);
}

}  // namespace
}  // namespace cotime::clock
