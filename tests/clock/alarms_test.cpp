// A marker that comes after alarms or an undated marker, before the daemon has published its time again.
#include <gtest/gtest.h>

#include <functional>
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
  const RawTime from = rig.next_switch();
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

// Here no daemon has given an account of it.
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

// On a reference that can step, with no handle kept from one reading to the next.
struct Stepped : Rig {
  Stepped() {
    host_status().serve(kTimescale, CLOCK_TAI);
    host_status().followed_timescale = kTimescale;
    set();
    advance(2s);
  }

  void heed(Disruption expected) {
    EXPECT_EQ(writer->check(), expected);
    run_free();
  }

  void step_back(Nanos step) {
    run_free();
    freeze(-step);
    host_status().raise_alarm();
    heed(Disruption::kAlarm);
  }

  void mark_as_earlier_release() {
    const records::Dated last = host_status().marked.load();
    mark_undated();
    host_status().marked_before.store(last);
    host_status().marked.store({});
  }

  template <class Act>
  Nanos rise_at(Act act) {
    const std::int64_t last = now(open()).time_ns;
    act();
    return Nanos{now(open()).time_ns - last};
  }
};

TEST(Alarms, AnUndatedMarkerLeavesADateFromAfterAStepBackInForce) {
  for (const Nanos step : {50ms, 500ms}) {
    for (const Nanos jump : {0h, 1h, -1h}) {
      for (const bool marked_before : {false, true}) {
        Stepped rig;
        if (marked_before) rig.mark();
        if (marked_before) rig.heed(Disruption::kMarker);
        rig.step_back(step);
        rig.advance(100ms);
        rig.jump(jump);
        rig.mark();
        EXPECT_GE(rig.rise_at([&] { rig.host_status().raise_own_marker(); }), 0ns);
        EXPECT_GE(rig.rise_at([&] { rig.mark_undated(); }), 0ns);
        EXPECT_GE(rig.rise_at([&] { rig.mark_undated(); }), 0ns);
        rig.advance(1s);
        EXPECT_GE(rig.rise_at([&] { rig.mark(); }), 0ns);
      }
    }
  }
}

TEST(Alarms, AnUndatedMarkerOfAnEarlierReleaseLeavesADateFromAfterAStepBackInForce) {
  Stepped rig;
  rig.step_back(500ms);
  rig.mark();
  EXPECT_GE(rig.rise_at([&] { rig.mark_as_earlier_release(); }), 0ns);
}

// A library of release 0.4.0 goes on by the counter too.
TEST(Alarms, AnUndatedMarkerBringsBackNoDateFromBeforeAStepBack) {
  for (const bool exchanged : {false, true}) {
    Stepped rig;
    rig.mark();
    rig.heed(Disruption::kMarker);
    rig.step_back(500ms);
    if (exchanged) rig.resync();
    rig.mark_undated();
    rig.heed(Disruption::kMarker);
    EXPECT_LT(lead_of(rig), 501ms);
    EXPECT_EQ(rig.rise_at([&] { rig.mark_undated(); }), 0ns);
    EXPECT_GT(rig.rise_at([&] { rig.advance(3s); }), 2s);
  }
}

TEST(Alarms, AnUndatedMarkerOfAnEarlierReleaseBringsBackNoDateFromBeforeAStepBack) {
  Stepped rig;
  rig.mark();
  rig.heed(Disruption::kMarker);
  rig.step_back(500ms);
  rig.resync();
  rig.advance(3s);
  EXPECT_GE(rig.rise_at([&] { rig.mark_as_earlier_release(); }), 0ns);
}

TEST(Alarms, AnUndatedMarkerOfAnEarlierReleaseUncoversNoLeap) {
  Stepped rig;
  rig.mark();
  rig.heed(Disruption::kMarker);
  rig.advance(100ms);
  rig.jump(1h);
  rig.mark();
  rig.mark_as_earlier_release();
  EXPECT_LT(lead_of(rig), 50ms);
  EXPECT_GE(rig.rise_at([&] { rig.mark(); }), 0ns);
}

// The hold brings an allowance for a step, though none came.
TEST(Alarms, UndatedMarkersOfAnEarlierReleaseBringBackNoDateFromBeforeAHold) {
  Stepped rig;
  rig.mark();
  rig.heed(Disruption::kMarker);
  rig.advance(100ms);
  rig.run_free();
  rig.host_status().hold_alarm();
  rig.heed(Disruption::kAlarm);
  rig.advance(100ms);
  EXPECT_EQ(rig.rise_at([&] { rig.mark_as_earlier_release(); }), 0ns);
  EXPECT_EQ(rig.rise_at([&] { rig.mark_as_earlier_release(); }), 0ns);
}

TEST(Alarms, ASecondUndatedMarkerOfAnEarlierReleaseLeavesADateInForce) {
  Stepped rig;
  rig.freeze(1s);
  rig.mark();
  EXPECT_GE(rig.rise_at([&] { rig.mark_as_earlier_release(); }), 0ns);
  known_bug("step-back-and-two-markers-lose-order",
            rig.rise_at([&] { rig.mark_as_earlier_release(); }) >= 0ns);
}

TEST(Alarms, ADateFromBeforeAStepBackTiesTheClockAtNoLaterMarker) {
  Stepped rig;
  rig.mark();
  rig.heed(Disruption::kMarker);
  rig.step_back(500ms);
  rig.resync();
  rig.mark_undated();
  rig.heed(Disruption::kMarker);
  rig.advance(200ms);
  EXPECT_GE(rig.rise_at([&] { rig.mark(); }), 0ns);
}

// The first marker ends the allowance for the first step, and the daemon's hold-down has yet to end.
TEST(Alarms, ASecondStepBackWithNoAlarmOfItsOwnKeepsOrderAtAMarker) {
  Stepped rig;
  rig.step_back(1ms);
  rig.advance(50ms);
  rig.mark();
  rig.heed(Disruption::kMarker);
  rig.freeze(-500ms);
  rig.advance(1s);
  rig.run_free();
  rig.advance(50ms);
  known_bug("second-step-in-a-hold-down-has-no-alarm", rig.rise_at([&] { rig.mark(); }) >= 0ns);
}

// The exchange's bound reaches past the last time from before the step, which the host has yet to pass again.
TEST(Alarms, AStalledExchangeAfterAStepBackKeepsOrderAtAMarker) {
  for (const Nanos bound : {1ms, 80ms, 300ms, 2000ms}) {
    Stepped rig;
    rig.resync();
    rig.step_back(500ms);
    rig.advance(450ms);
    const RawTime from = rig.next_switch();
    rig.writer->publish({.target = {from, rig.truth(), ppm(0)},
                         .slew = {from, time_at(rig.writer->current(), from), times(0.5)},
                         .bound = {bound},
                         .ceiling = Status::kSynced,
                         .epoch = Rig::kEpoch,
                         .checked_at = from});
    rig.advance(200ms);
    EXPECT_GE(rig.rise_at([&] { rig.mark(); }), 0ns) << bound;
    EXPECT_LT(lead_of(rig), 1100ms) << bound;
  }
}

TEST(Alarms, ATimescaleThatIsTakenUnderAHeldOneKeepsOrderAtAMarker) {
  for (const bool first_setting : {false, true}) {
    for (const bool lift_is_seen : {false, true}) {
      Rig rig;
      if (!first_setting) rig.set();
      rig.host_status().serve(++rig.timescale, CLOCK_MONOTONIC_RAW);
      rig.host_status().hold_alarm();
      ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
      rig.set(HostTime{6000s}, rig.timescale);
      rig.advance(1s);
      rig.host_status().lift_alarm({rig.timescale, rig.truth()});
      if (lift_is_seen) static_cast<void>(rig.writer->check());
      rig.advance(1s);
      const std::int64_t last = now(rig.open()).time_ns;
      rig.jump(-1h);
      rig.mark();
      EXPECT_GE(now(rig.open()).time_ns, last);
      EXPECT_LT(lead_of(rig), 50ms);
    }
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

// A round of the agent in an outage.
void coast(Rig& rig) {
  const RawTime from = rig.next_switch();
  rig.writer->publish(restarted(rig.writer->current(), from, time_at(rig.writer->current(), from)));
}

// The bound grows by 3.6 ms an hour, and the counter gains nine tenths of that unless it is told otherwise.
void drift(Rig& rig, std::chrono::hours outage, Nanos hourly = 3240us) {
  for (int hour = 0; hour < outage.count(); ++hour) {
    rig.advance(1h);
    rig.jump(hourly);
    if (rig.writer) coast(rig);
  }
}

void heed_an_alarm(Rig& rig) {
  rig.host_status().raise_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.advance(2s);
  rig.run_free();
}

// From a reading after `silence` to a new handle's, across a marked jump back.
Nanos fall_at_a_marker(Rig& rig, Nanos silence) {
  rig.advance(silence);
  const cotime_reading last = now(rig.open());
  EXPECT_LE(host_time(last.time_ns) - rig.truth(), Nanos{last.error_ns});
  rig.jump(-1h);
  rig.mark();
  return Nanos{last.time_ns - now(rig.open()).time_ns};
}

Nanos fall_at_a_marker_after(std::chrono::hours outage, Nanos silence,
                             const std::function<void(Rig&)>& then = {},
                             clockid_t reference = CLOCK_MONOTONIC_RAW) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, reference);
  rig.set();
  drift(rig, outage);
  if (then) then(rig);
  const Nanos fall = fall_at_a_marker(rig, silence);
  EXPECT_GT(fall, -200ms);
  return fall;
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerWhileTheAgentRuns) {
  for (const auto outage : {1h, 100h, 1000h}) EXPECT_LE(fall_at_a_marker_after(outage, 50ms), 0ns);
}

TEST(Drift, OfHalfASecondKeepsOrderAtAMarkerThoughTheAgentHasStopped) {
  EXPECT_LE(fall_at_a_marker_after(160h, 1s), 0ns);
}

TEST(Drift, OfHalfASecondKeepsOrderAtAMarkerThoughTheAgentRanOnlyOnceAtItsEnd) {
  Rig rig;
  rig.set();
  rig.advance(160h);
  rig.jump(500ms);
  coast(rig);
  EXPECT_LE(fall_at_a_marker(rig, 1s), 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerThoughTheAgentHasStopped) {
  known_bug("marker-after-long-drift-loses-order", fall_at_a_marker_after(1000h, 1s) <= 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerThatFollowsAnAlarm) {
  EXPECT_LE(fall_at_a_marker_after(1000h, 50ms, heed_an_alarm), 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtAMarkerThatFollowsAnAlarmThatMayBeAStep) {
  known_bug("marker-after-long-drift-loses-order",
            fall_at_a_marker_after(1000h, 50ms, heed_an_alarm, CLOCK_TAI) <= 0ns);
}

TEST(Drift, OfAnySizeKeepsOrderAtASecondMarker) {
  for (const bool dated : {false, true}) {
    const auto heed_a_marker = [dated](Rig& rig) {
      dated ? rig.mark() : rig.mark_undated();
      EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
      rig.run_free();
    };
    EXPECT_LE(fall_at_a_marker_after(1000h, 50ms, heed_a_marker), 0ns) << dated;
  }
}

// A library of release 0.4.0 stands at the date plus as much of the bound as the tie has followed.
TEST(Drift, LeavesTheClockAtAMarkerWhereAnEarlierLibraryStands) {
  for (const auto outage : {40h, 160h}) {
    Rig rig;
    rig.set();
    drift(rig, outage);
    const Nanos bound{now(rig.open()).error_ns};
    ASSERT_LT(lead_of(rig), bound);
    ASSERT_GT(lead_of(rig), bound - 100ms);
    rig.mark();
    EXPECT_LT(std::chrono::abs(lead_of(rig) - bound), 1ms);
  }
}

// That is 600 ms at most, and 100 ms for the time since.
TEST(Drift, OfAnySizeLeavesTheClockAtAMarkerWhereAnEarlierLibraryStands) {
  Rig rig;
  rig.set();
  drift(rig, 200h);
  ASSERT_LT(lead_of(rig), 700ms);
  rig.mark();
  known_bug("earlier-library-stands-lower-at-a-marker", lead_of(rig) < 701ms);
}

// The agent sees the alarm begin, and is then paused until a marker.
void hold_an_alarm_late_in_an_outage(Rig& rig, Nanos hourly_drift, Nanos step_back) {
  rig.host_status().serve(Rig::kTimescale, CLOCK_TAI);
  rig.set();
  drift(rig, 200h, hourly_drift);
  rig.host_status().hold_alarm();
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.advance(1s + step_back);
  rig.freeze(-step_back);
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
}

TEST(Alarms, AHeldOneLateInAnOutageLeavesALeadThatIsPaidBackInTime) {
  Rig rig;
  hold_an_alarm_late_in_an_outage(rig, 0ms, 0ms);
  rig.mark();
  ASSERT_LT(lead_of(rig), 1900ms);
  known_bug("outage-and-alarm-add-their-leads", lead_of(rig) < 1400ms);
}

// A guest cannot tell this history from the one before.
TEST(Alarms, AStepBackUnderAHeldOneLateInAnOutageKeepsOrderAtAMarker) {
  Rig rig;
  hold_an_alarm_late_in_an_outage(rig, 3240us, 950ms);
  ASSERT_GT(lead_of(rig), 1500ms);
  EXPECT_LE(fall_at_a_marker(rig, 0ms), 0ns);
}

// A guest cannot tell this from an alarm that its agent sees 3 s into an outage.
TEST(Alarms, OneAfterTheReferenceStoodStillKeepsOrderAtAMarker) {
  Rig rig;
  rig.host_status().serve(Rig::kTimescale, CLOCK_MONOTONIC_RAW);
  rig.set();
  rig.jump(3s);
  rig.host_status().raise_alarm();
  rig.publish_host_time();
  ASSERT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.run_free();
  EXPECT_LE(fall_at_a_marker(rig, 3s), 0ns);
}

// The guest has been marked once. The daemon then dies, after an exchange if `bounded`, and so does the
// agent.
void lose_the_page_after(Rig& rig, bool bounded, const std::function<void()>& outage) {
  rig.set(HostTime{5000s}, Rig::kTimescale);
  rig.mark();
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  bounded ? rig.resync() : rig.run_free();
  rig.publish_host_time();
  rig.writer.reset();
  outage();
  std::filesystem::remove(rig.page);
  rig.start_agent();
  rig.mend();
  rig.mend();
  rig.run_free();
}

TEST(LostPage, InAnOutageLeavesNoLeadAtTheNextMarker) {
  for (const bool bounded : {false, true}) {
    for (const Nanos outage : {Nanos{3s}, Nanos{1h}, Nanos{1000h}}) {
      Rig rig;
      lose_the_page_after(rig, bounded, [&] { rig.advance(outage); });
      ASSERT_LT(std::chrono::abs(lead_of(rig)), 1ms);
      EXPECT_LE(fall_at_a_marker(rig, 50ms), 0ns);
      EXPECT_LT(lead_of(rig), bounded && outage == 3s ? 1ms : 201ms) << bounded << outage.count();
    }
  }
}

TEST(LostPage, AfterADriftOfAnySizeKeepsOrderAtTheNextMarker) {
  for (const bool bounded : {false, true}) {
    for (const auto outage : {1h, 100h, 1000h}) {
      Rig rig;
      lose_the_page_after(rig, bounded, [&] { drift(rig, outage); });
      EXPECT_LE(fall_at_a_marker(rig, 50ms), 0ns) << bounded << outage.count();
    }
  }
}

TEST(LostPage, AfterALeapUnderAnUndatedMarkerKeepsOrderAtTheNextMarker) {
  Rig rig;
  lose_the_page_after(rig, true, [&] {
    rig.jump(3s);
    rig.mark_by_vmclock();
  });
  ASSERT_GT(lead_of(rig), 2900ms);
  EXPECT_LE(fall_at_a_marker(rig, 3s), 0ns);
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
