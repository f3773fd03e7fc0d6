// A clock whose bound has grown to a large part of a second, because its agent is dead.
#include <gtest/gtest.h>

#include "clock/rig.h"

namespace cotime::clock {
namespace {

// How far a second handle's reading lies below the first one's, a minute after an only round.
std::int64_t fall_when_behind_by(Nanos lag) {
  Rig rig;
  rig.set();
  const RawTime from = rig.writer->next_switch();
  const Line line{from, time_at(rig.writer->current(), from), ppm(0)};
  rig.writer->publish({line, line, {100ns, times(0.01), 0}, Status::kHoldover, Rig::kEpoch});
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

}  // namespace
}  // namespace cotime::clock
