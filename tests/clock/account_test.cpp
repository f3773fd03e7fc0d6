// An alarm that the agent sees late, with the daemon's account of what the reference did.
#include <gtest/gtest.h>

#include "clock/rig.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

// The agent has had a round under this daemon, and is then silent until it is told to heed an alarm.
struct Watched : Rig {
  explicit Watched(clockid_t reference = CLOCK_MONOTONIC_RAW)
      : accountant(reference != CLOCK_MONOTONIC_RAW, reference == CLOCK_TAI) {
    host_status().serve(kTimescale, reference);
    set();
    serve_after(0s);
    serve_after(2s);
    resync();
  }

  void serve_after(Nanos span) {
    advance(span);
    give_account(accountant);
    publish_host_time();
  }

  void heed(Disruption expected = Disruption::kAlarm) {
    EXPECT_EQ(writer->check(), expected);
    run_free();
  }

  Nanos lead_at_a_marker() {
    mark();
    return host_time(now(open()).time_ns) - truth();
  }

  // Applications read on with no agent, and the counter is then set back under a marker.
  bool keeps_order_at_a_marker() {
    advance(3s);
    const std::int64_t last = now(open()).time_ns;
    jump(-1h);
    mark();
    return now(open()).time_ns >= last;
  }

  host::Accountant accountant;
};

TEST(Account, LeavesNoLeadAfterAnAlarmThatTheAgentSeesLateInAnOutage) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC, CLOCK_TAI}) {
    Watched rig(reference);
    rig.host_status().raise_alarm();
    rig.serve_after(1s);
    rig.advance(3s);
    rig.heed();
    EXPECT_LT(rig.lead_at_a_marker(), 200ms) << reference;
  }
}

Nanos lead_after_an_hour_with_no_agent(clockid_t reference) {
  Watched rig(reference);
  rig.host_status().raise_alarm();
  rig.serve_after(1h);
  rig.advance(3s);
  rig.heed();
  return rig.lead_at_a_marker();
}

TEST(Account, LeavesNoLeadHoweverLongTheAgentWasDown) {
  EXPECT_LT(lead_after_an_hour_with_no_agent(CLOCK_MONOTONIC_RAW), 200ms);
  known_bug("late-seen-alarm-leaves-a-lead", lead_after_an_hour_with_no_agent(CLOCK_TAI) < 200ms);
}

Nanos lead_after_a_hold(bool agent_saw_it_begin) {
  Watched rig;
  rig.host_status().hold_alarm();
  if (agent_saw_it_begin) rig.heed();
  rig.advance(1s);
  rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
  rig.serve_after(1s);
  rig.advance(3s);
  rig.heed();
  return rig.lead_at_a_marker();
}

TEST(Account, LeavesNoLeadIfTheAgentStoppedUnderAHold) {
  EXPECT_LT(lead_after_a_hold(false), 200ms);
  known_bug("late-seen-alarm-leaves-a-lead", lead_after_a_hold(true) < 200ms);
}

TEST(Account, LeavesNoLeadAfterAHeldAlarmThatTheAgentSeesLate) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    Watched rig(reference);
    rig.host_status().hold_alarm();
    rig.advance(3s);
    rig.give_account(rig.accountant);
    rig.mark();
    rig.heed(Disruption::kMarker);
    rig.advance(1s);
    rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
    EXPECT_LT(rig.lead_at_a_marker(), reference == CLOCK_TAI ? 1100ms : 100ms);
  }
}

TEST(Account, KeepsOrderAfterSetbacksOfAnyNumber) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    for (const int count : {1, 4, 9}) {
      Watched rig(reference);
      for (int each = 0; each < count; ++each) {
        reference == CLOCK_TAI ? rig.freeze(-900ms) : rig.jump(900ms);
        rig.host_status().raise_alarm();
        rig.serve_after(1100ms);
      }
      rig.advance(10s);
      rig.heed();
      EXPECT_TRUE(rig.keeps_order_at_a_marker());
      EXPECT_LT(rig.lead_at_a_marker(), count * 930ms + 300ms);
    }
  }
}

TEST(Account, CountsNoSetbackFromBeforeTheAgentsLastRound) {
  Watched rig(CLOCK_TAI);
  rig.freeze(-900ms);
  rig.host_status().raise_alarm();
  rig.serve_after(1s);
  rig.heed();
  rig.resync();
  rig.serve_after(3s);
  rig.resync();
  rig.host_status().raise_alarm();
  rig.serve_after(1s);
  rig.advance(3s);
  rig.heed();
  EXPECT_LT(rig.lead_at_a_marker(), 200ms);
}

TEST(Account, SaysNothingOfWhatCameAfterItsDaemonsDeath) {
  for (const bool held : {false, true}) {
    Watched rig;
    held ? rig.host_status().hold_alarm() : rig.host_status().raise_alarm();
    held ? rig.serve_after(100ms) : rig.give_account(rig.accountant);
    rig.jump(3s);
    rig.heed();
    rig.host_status().clear_alarm();
    EXPECT_TRUE(rig.keeps_order_at_a_marker()) << held;
  }
}

TEST(Account, SaysNothingOfWhatCameBeforeItsDaemonsStart) {
  for (const bool of_this_release : {false, true}) {
    Watched rig;
    rig.host_status().hold_alarm();
    rig.jump(3s);
    rig.advance(1s);
    rig.host_status().lift_alarm({Rig::kTimescale, rig.truth()});
    rig.accountant = {false, false};
    of_this_release ? rig.give_account(rig.accountant) : rig.write_host_info({});
    rig.publish_host_time();
    rig.heed();
    EXPECT_TRUE(rig.keeps_order_at_a_marker()) << of_this_release;
  }
}

TEST(Account, BeginsAgainWhenTheGuestsCountersMayHaveMoved) {
  host::Accountant accountant(false, false);
  const auto note = [&](Nanos counter, Nanos time, bool moved = false, std::uint64_t timescale = 1) {
    return accountant.note(timescale, {RawTime{counter}, HostTime{time}, RawTime{counter}}, moved);
  };
  note(10s, 10s);
  EXPECT_EQ(note(12s, 12s).lost_after(HostTime{11s}), 0ns);
  EXPECT_FALSE(note(14s, 14s, true).lost_after(HostTime{13s}));
  EXPECT_FALSE(note(1s, 16s).lost_after(HostTime{15s}));
  EXPECT_FALSE(note(3s, 18s, false, 2).lost_after(HostTime{17s}));
  EXPECT_FALSE(note(5s, -1ns, false, 2).lost_after(HostTime{19s}));
  EXPECT_FALSE(note(7s, 22s, false, 2).lost_after(HostTime{19s}));
}

TEST(Account, DoesNotExplainALeapUnderAMarker) {
  for (const bool in_a_new_region : {false, true}) {
    Watched rig;
    rig.host_status().raise_alarm();
    rig.serve_after(1s);
    rig.jump(3s);
    if (in_a_new_region) rig.replace_region();
    rig.mark_undated();
    if (in_a_new_region) rig.mend();
    if (!in_a_new_region) rig.heed(Disruption::kMarker);
    rig.run_free();
    EXPECT_TRUE(rig.keeps_order_at_a_marker()) << in_a_new_region;
  }
}

// The account cannot take the place of the allowance. This step has no alarm, and the agent has stopped.
TEST(Account, LeavesTheAllowanceForALaterStepInTheDaemonsHoldDown) {
  Watched rig(CLOCK_TAI);
  rig.freeze(-1ms);
  rig.host_status().raise_alarm();
  rig.give_account(rig.accountant);
  rig.heed();
  rig.advance(100ms);
  rig.freeze(-900ms);
  EXPECT_TRUE(rig.keeps_order_at_a_marker());
}

}  // namespace
}  // namespace cotime::clock
