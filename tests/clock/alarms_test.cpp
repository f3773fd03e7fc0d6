// A marker that comes after alarms or an undated marker, before the daemon has published its time again.
#include <gtest/gtest.h>

#include "clock/rig.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

Nanos lead_at_a_marker_after(int alarms) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  const Handle clock = rig.open();
  for (int raised = 0; raised < alarms; ++raised) {
    rig.host_status().raise_alarm();
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.advance(50ms);
  }
  rig.mark();
  return host_time(now(clock).time_ns) - rig.truth();
}

Nanos lead_at_a_marker_after_holding_for(Nanos span) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  const Handle clock = rig.open();
  rig.publish_host_time();
  rig.host_status().hold_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  rig.advance(span);
  rig.host_status().raise_alarm();
  rig.host_status().clear_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  rig.mark();
  return host_time(now(clock).time_ns) - rig.truth();
}

Nanos lead_at_a_marker_after_an_undated_one_in(Nanos outage) {
  Rig rig;
  rig.set();
  const Handle clock = rig.open();
  rig.advance(outage);
  const RawTime from = rig.writer->next_switch();
  rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
  rig.mark_by_vmclock();
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.run_free();
  rig.mark();
  return host_time(now(clock).time_ns) - rig.truth();
}

// A lead is paid back at half speed, and SYNCED must return within 3 s.
TEST(Alarms, DoNotAddUpToALeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after(0), 1ms);
  known_bug("alarms-pile-up-a-lead", lead_at_a_marker_after(3) < 1400ms);
}

TEST(Alarms, OneThatWasHeldLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after_holding_for(0s), 1ms);
  known_bug("held-alarm-counts-twice", lead_at_a_marker_after_holding_for(3s) < 200ms);
}

TEST(Alarms, AnUndatedMarkerInAnOutageLeavesNoLeadAtTheNext) {
  EXPECT_LT(lead_at_a_marker_after_an_undated_one_in(0s), 1ms);
  known_bug("outage-counts-twice", lead_at_a_marker_after_an_undated_one_in(5s) < 200ms);
}

}  // namespace
}  // namespace cotime::clock
