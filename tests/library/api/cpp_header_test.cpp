#include <gtest/gtest.h>

#include <cotime.hpp>
#include <cstdlib>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

static_assert(std::chrono::is_clock_v<reference_clock>);

TEST(CppHeader, ReadsAndWaits) {
  Rig rig;
  rig.set(HostTime{10s});
  const Clock clock(rig.page.c_str());
  const cotime_stamp stamp = clock.stamp();
  rig.advance(1ms);
  const Clock::Reading reading = clock.now();
  EXPECT_EQ(reading.time.time_since_epoch(), 10'001ms);
  EXPECT_EQ(reading.status, Clock::Status::synced);
  EXPECT_EQ(reading.epoch, Rig::kEpoch);
  EXPECT_EQ(reading.time - clock.convert(stamp).time, 1ms);
  EXPECT_EQ(clock.wait_until(reading.time, 0ns, 1us).outcome, Clock::Outcome::on_time);
  EXPECT_EQ(clock.wait_until(reading.time - 1ns, 0ns, 1us).outcome, Clock::Outcome::late);
  EXPECT_EQ(clock.wait_until(reading.time + 1h, 0ns, 1ns).outcome, Clock::Outcome::untrusted);
  EXPECT_THROW(static_cast<void>(clock.wait_until(reading.time, -1ns, 1us)), std::system_error);
}

TEST(CppHeader, FollowsACycle) {
  Rig rig(Ticking::kRunning);
  rig.set();
  const Clock clock(rig.page.c_str());
  EXPECT_THROW(Clock::Cycle(clock, 1ms, 1ms, 0ns, 1us), std::system_error);
  Clock::Cycle cycle(clock, 1ms, 250us, 1ms, 1ms);
  const Clock::Tick first = cycle.wait();
  EXPECT_EQ(first.outcome, Clock::Outcome::on_time);
  EXPECT_EQ(first.deadline.time_since_epoch() % 1ms, 250us);
  EXPECT_GE(first.reading.time, first.deadline);
  cycle.done();
  const Clock::Tick second = cycle.back_up();
  EXPECT_EQ(second.deadline - first.deadline, (second.missed + 1) * 1ms);
  rig.mark();
  EXPECT_EQ(cycle.wait().outcome, Clock::Outcome::untrusted);
}

TEST(CppHeader, FollowsACycleOfARate) {
  Rig rig(Ticking::kRunning);
  rig.set();
  const Clock clock(rig.page.c_str());
  EXPECT_THROW(Clock::Cycle(clock, Clock::Hz{0}, 0ns, 0ns, 1us), std::system_error);
  Clock::Cycle cycle(clock, Clock::Hz{300}, 5ns, 1s, 1ms);
  const Nanos into_10_ms = cycle.wait().deadline.time_since_epoch() % 10ms;
  EXPECT_TRUE(into_10_ms == 5ns || into_10_ms == 3'333'338ns || into_10_ms == 6'666'671ns);
}

TEST(CppHeader, TheChronoClockOpensTheDefaultPageOnceItCan) {
  Rig rig;
  rig.set(HostTime{10s});
  ::setenv("COTIME_CLOCK", (rig.folder / "missing").c_str(), 1);
  EXPECT_THROW(reference_clock::now(), std::system_error);
  ::setenv("COTIME_CLOCK", rig.page.c_str(), 1);
  EXPECT_EQ(reference_clock::now().time_since_epoch(), 10s);
  ::unsetenv("COTIME_CLOCK");
}

}  // namespace
}  // namespace cotime::clock
