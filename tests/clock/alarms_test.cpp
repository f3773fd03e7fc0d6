// A marker that comes after alarms or an undated marker, before the daemon has published its time again.
#include <gtest/gtest.h>

#include <span>
#include <vector>

#include "clock/rig.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

Nanos lead_of(const Rig& rig) { return host_time(now(rig.open()).time_ns) - rig.truth(); }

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

Nanos lead_at_a_marker_after(int alarms, bool published_between = false) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  const Handle clock = rig.open();
  for (int raised = 0; raised < alarms; ++raised) {
    if (published_between) {
      rig.publish_host_time();
      rig.run_free();
      rig.freeze(-900ms);
    }
    rig.host_status().raise_alarm();
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.advance(50ms);
  }
  const std::int64_t last = now(clock).time_ns;
  rig.jump(-1h);
  rig.mark();
  const cotime_reading marked = now(rig.open());
  EXPECT_GE(marked.time_ns, last);
  return host_time(marked.time_ns) - rig.truth();
}

template <class Disrupt>
Nanos lead_at_a_marker_in_an_outage_of(Nanos outage, Disrupt disrupt) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  const Handle clock = rig.open();
  rig.advance(outage);
  const RawTime from = rig.writer->next_switch();
  rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
  disrupt(rig);
  EXPECT_NE(rig.writer->check(), Disruption::kNone);
  rig.run_free();
  rig.mark();
  return host_time(now(clock).time_ns) - rig.truth();
}

// A lead is paid back at half speed, and SYNCED must return within 3 s.
TEST(Alarms, DoNotAddUpToALeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after(0), 1ms);
  EXPECT_LT(lead_at_a_marker_after(3), 1400ms);
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_TAI, 50ms), 1400ms);
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_TAI, 3s), 1400ms);
}

TEST(Alarms, DoNotAddUpWithAMarkerAfterEach) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  for (int raised = 0; raised < 4; ++raised) {
    rig.advance(350ms);
    rig.publish_host_time();
    rig.run_free();
    rig.host_status().raise_alarm();
    ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.mark();
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.run_free();
  }
  const Nanos lead = host_time(now(rig.open()).time_ns) - rig.truth();
  known_bug("markers-between-alarms-pile-up-a-lead", lead < 1400ms);
}

TEST(Alarms, OneThatWasHeldLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_after_the_sleep_hook(CLOCK_MONOTONIC_RAW, 3s), 200ms);
}

Nanos lead_after_a_pause_that_outlasts_a_hold(bool alarmed_again) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  rig.publish_host_time();
  rig.host_status().hold_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  rig.advance(3s);
  rig.run_free();
  if (alarmed_again) rig.host_status().raise_alarm();
  EXPECT_EQ(rig.writer->check(), alarmed_again ? Disruption::kAlarm : Disruption::kNone);
  rig.run_free();
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
  rig.mark();
  return host_time(now(rig.open()).time_ns) - rig.truth();
}

TEST(Alarms, ASecondOneUnderAHoldLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_after_a_pause_that_outlasts_a_hold(false), 200ms);
  EXPECT_LT(lead_after_a_pause_that_outlasts_a_hold(true), 200ms);
}

Nanos lead_after_an_alarm_that_is_seen(Nanos into_an_outage) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  rig.host_status().raise_alarm();
  rig.publish_host_time();
  rig.advance(into_an_outage);
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  rig.mark();
  return host_time(now(rig.open()).time_ns) - rig.truth();
}

TEST(Alarms, OneThatTheAgentSeesLateInAnOutageLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_after_an_alarm_that_is_seen(10ms), 200ms);
  known_bug("late-seen-alarm-leaves-a-lead", lead_after_an_alarm_that_is_seen(3s) < 200ms);
}

TEST(Alarms, EachAllowsForAStepBackIfTheHostHasPublishedBetweenThem) {
  EXPECT_GT(lead_at_a_marker_after(3, true), 2700ms);
}

TEST(Alarms, AnUndatedMarkerInAnOutageLeavesNoLeadAtTheNext) {
  const auto mark = [](Rig& rig) { rig.mark_by_vmclock(); };
  EXPECT_LT(lead_at_a_marker_in_an_outage_of(0s, mark), 1ms);
  EXPECT_LT(lead_at_a_marker_in_an_outage_of(5s, mark), 5ms);
}

TEST(Alarms, OneInAnOutageLeavesNoLeadAtTheNextMarker) {
  EXPECT_LT(lead_at_a_marker_in_an_outage_of(5s, [](Rig& rig) { rig.host_status().raise_alarm(); }), 5ms);
}

TEST(Alarms, AMarkerThatComesAsAHeldOneIsLiftedLeavesNoLead) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  const auto heed = [&] {
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.advance(50ms);
  };
  rig.publish_host_time();
  rig.host_status().hold_alarm();
  heed();
  rig.host_status().date_alarm({Rig::kTimescale, rig.truth()});
  heed();
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
  rig.mark();
  EXPECT_LT(lead_of(rig), 1ms);
}

TEST(Alarms, AStepBackUnderAHeldOneKeepsOrderAtAMarker) {
  for (const Nanos step : {Nanos{20ms}, Nanos{900ms}}) {
    Rig rig;
    rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
    rig.set();
    rig.publish_host_time();
    rig.host_status().hold_alarm();
    ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.advance(50ms);
    rig.freeze(-step);
    rig.host_status().date_alarm({Rig::kTimescale, rig.truth()});
    ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
    rig.advance(50ms);
    const std::int64_t last = now(rig.open()).time_ns;
    rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
    rig.jump(-1h);
    rig.mark();
    EXPECT_GE(now(rig.open()).time_ns, last);
  }
}

TEST(Alarms, AnOldRegionOfAnotherTimescaleLeavesNoLeadAtTheNextMarker) {
  Rig rig;
  records::HostStatus& status = rig.host_status();
  const auto bytes = std::as_writable_bytes(std::span{&status, 1});
  rig.set();
  rig.publish_host_time();
  status.followed_timescale = rig.timescale;
  const std::vector copy(bytes.begin(), bytes.end());
  status.serve(Rig::kTimescale + 1, CLOCK_MONOTONIC_RAW);
  rig.advance(6s);
  rig.publish_host_time();
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  status.followed_timescale = Rig::kTimescale + 1;
  std::ranges::copy(copy, bytes.begin());
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  rig.mark();
  EXPECT_LT(lead_of(rig), 1ms);
}

// The bound grows by 1 ppm, and the counter gains nine tenths of that. The agent runs until the last
// `silence`.
Nanos fall_at_a_marker_after(std::chrono::hours outage, Nanos silence, bool alarmed = false) {
  Rig rig;
  if (alarmed) rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  for (int hour = 0; hour < outage.count(); ++hour) {
    rig.advance(1h);
    rig.jump(3240us);
    const RawTime from = rig.writer->next_switch();
    rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
  }
  if (alarmed) {
    rig.host_status().raise_alarm();
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.run_free();
  }
  rig.advance(silence);
  const cotime_reading last = now(rig.open());
  EXPECT_LE(host_time(last.time_ns) - rig.truth(), Nanos{last.error_ns});
  rig.jump(-1h);
  rig.mark();
  EXPECT_LT(lead_of(rig), host_time(last.time_ns) - rig.truth() + 200ms);
  return Nanos{last.time_ns - now(rig.open()).time_ns};
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerWhileTheAgentRuns) {
  for (const auto outage : {1h, 100h, 1000h}) EXPECT_LE(fall_at_a_marker_after(outage, 50ms), 0ns);
}

TEST(Drift, OfHalfASecondKeepsOrderAtAMarkerThoughTheAgentHasStopped) {
  EXPECT_LE(fall_at_a_marker_after(160h, 1s), 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerThoughTheAgentHasStopped) {
  known_bug("marker-after-long-drift-loses-order", fall_at_a_marker_after(1000h, 1s) <= 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerThatFollowsAnAlarm) {
  known_bug("marker-after-long-drift-loses-order", fall_at_a_marker_after(1000h, 50ms, true) <= 0ns);
}

// A library of release 0.4.0 stands at the date plus the bound.
TEST(Drift, LeavesTheClockAtAMarkerWhereAnEarlierLibraryStands) {
  Rig rig;
  rig.set();
  rig.advance(40h);
  rig.jump(130ms);
  const RawTime from = rig.writer->next_switch();
  rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
  const Nanos bound{now(rig.open()).error_ns};
  ASSERT_LT(lead_of(rig), bound);
  ASSERT_LT(bound, 200ms);
  rig.mark();
  known_bug("earlier-library-stands-lower-at-a-marker", lead_of(rig) < bound + 1ms);
}

TEST(Alarms, AHeldOneLateInAnOutageLeavesALeadThatIsPaidBackInTime) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  for (int hour = 0; hour < 200; ++hour) {
    rig.advance(1h);
    const RawTime from = rig.writer->next_switch();
    rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
  }
  rig.host_status().hold_alarm();
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.advance(1s);
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
  rig.mark();
  ASSERT_LT(lead_of(rig), 1900ms);
  known_bug("outage-and-alarm-add-their-leads", lead_of(rig) < 1400ms);
}

// The agent is kept from publishing while it makes the new page.
TEST(Handover, ToARegionThatWasMarkedInTheSamePauseLeavesNoLeadAtTheNextMarker) {
  Rig rig;
  rig.set();
  rig.freeze(400ms);
  rig.mark();
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.run_free();
  rig.replace_region();
  rig.mark();
  rig.advance(30ms);
  ASSERT_EQ(rig.follow_region(), Disruption::kMarker);
  rig.run_free();
  rig.mark();
  ASSERT_LT(lead_of(rig), 31ms);
  known_bug("lead-after-two-pauses-and-lost-files", lead_of(rig) < 1ms);
}

TEST(Handover, AfterACutLeavesNoLeadThoughTheAgentIsHeldUpAsItReadsTheReference) {
  Rig rig;
  rig.sources.reference = [&](const records::HostStatus& status) {
    rig.advance(5ms);
    return records::Dated{status.timescale, rig.truth()};
  };
  rig.start_agent();
  rig.set();
  std::filesystem::resize_file(rig.sources.region, 0);
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.replace_region();
  ASSERT_TRUE(rig.mend());
  EXPECT_LT(lead_of(rig), 1ms);
}

}  // namespace
}  // namespace cotime::clock
