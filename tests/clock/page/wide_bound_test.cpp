// A clock whose bound has grown to a large part of a second, because its agent is dead.
#include <gtest/gtest.h>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

// How far a second handle's reading lies below the first one's, a minute after an only round.
std::int64_t fall_when_behind_by(Nanos lag) {
  Rig rig;
  rig.set();
  const RawTime from = rig.next_switch();
  const Line line{from, time_at(rig.writer->current(), from), ppm(0)};
  rig.publish({line, line, {100ns, times(0.01), 0}, Status::kHoldover, Rig::kEpoch});
  rig.writer.reset();
  const Handle first = rig.open();
  const Handle second = rig.open();
  rig.advance(60s);
  rig.freeze(lag);
  rig.publish_host_time();
  now(second);
  rig.advance(150ms);
  rig.publish_host_time();
  const cotime_reading earlier = now(first);
  const cotime_reading later = now(second);
  EXPECT_NE(later.error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(later.epoch, earlier.epoch);
  return earlier.time_ns - later.time_ns;
}

TEST(WideBound, QuickAndCarefulReadsKeepOrder) {
  EXPECT_LE(fall_when_behind_by(100ms), 0);
  EXPECT_LE(fall_when_behind_by(300ms), 0);
}

// The host's time first shows the lag, and then the bound grows to cover it.
TEST(WideBound, TheClockStaysHeldThoughItsBoundGrowsToCoverTheHost) {
  Rig rig;
  rig.set();
  const RawTime from = rig.next_switch();
  const Line line{from, time_at(rig.writer->current(), from), ppm(0)};
  rig.publish({line, line, {100ns, times(0.01), 0}, Status::kHoldover, Rig::kEpoch});
  rig.writer.reset();
  rig.freeze(700ms);
  rig.advance(69s);
  rig.publish_host_time();
  cotime_reading last = now(rig.open());
  ASSERT_TRUE(distrusted(last));
  for (int tick = 0; tick < 200; ++tick) {
    rig.advance(10ms);
    const cotime_reading before = now(rig.open());
    rig.publish_host_time();
    const cotime_reading after = now(rig.open());
    ASSERT_GE(before.time_ns, last.time_ns);
    ASSERT_GE(after.time_ns, before.time_ns);
    ASSERT_TRUE(distrusted(after));
    last = after;
  }
  rig.start_agent();
  EXPECT_NE(rig.writer->check(), Disruption::kNone);
  rig.resync();
  EXPECT_EQ(now(rig.open()).status, COTIME_SYNCED);
}

}  // namespace
}  // namespace cotime::clock
