// A marker that comes after alarms, before the daemon has published its time again.
#include <gtest/gtest.h>

#include "clock/rig.h"

namespace cotime::clock {
namespace {

// The hook holds an alarm, the lookout lifts it, and a responder raises one more.
Nanos lead_at_a_marker_after_the_sleep_hook(clockid_t reference, Nanos held) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, reference);
  rig.set();
  const Handle clock = rig.open();
  const auto heed_for = [&](Nanos span) {
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.advance(span);
  };
  rig.publish_host_time();
  rig.host_status().hold_alarm();
  heed_for(held);
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
  heed_for(50ms);
  rig.host_status().raise_alarm();
  heed_for(50ms);
  rig.mark();
  return host_time(now(clock).time_ns) - rig.truth();
}

// A lead is paid back at half speed, and SYNCED must return within 3 s.
TEST(Alarms, DoNotAddUpToALeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_TAI, 50ms), 1400ms);
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_TAI, 3s), 1400ms);
}

TEST(Alarms, OneThatWasHeldLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_MONOTONIC_RAW, 3s), 200ms);
}

}  // namespace
}  // namespace cotime::clock
