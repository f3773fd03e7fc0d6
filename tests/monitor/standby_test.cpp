#include "monitor/standby.h"

#include <gtest/gtest.h>

#include "monitor/heartbeat.h"

namespace cotime::monitor {
namespace {

using namespace std::chrono_literals;

StandbyFacts healthy_pair() {
  return {.pid = 2,
          .duty = {.daemon_silent = 1ms, .standby_silent = 1ms, .standby_guests = 3},
          .served_guests = 3};
}

TEST(StandbyState, IsReadyOnlyWhileItRunsIsFitAndHasEveryGuest) {
  StandbyFacts facts = healthy_pair();
  EXPECT_EQ(standby_by(facts).state, StandbyState::kReady);
  ++facts.served_guests;
  EXPECT_EQ(standby_by(facts).state, StandbyState::kIncomplete);
  facts.duty.standby_silent = 500ms;
  EXPECT_EQ(standby_by(facts).state, StandbyState::kSilent);
  facts = healthy_pair();
  facts.pid.reset();
  EXPECT_EQ(standby_by(facts).state, StandbyState::kAbsent);
}

TEST(StandbyState, GoesByTheListsOfGuestsAndNotByTheirLengths) {
  StandbyFacts facts = healthy_pair();
  facts.duty.same_guests = false;
  EXPECT_EQ(standby_by(facts).state, StandbyState::kIncomplete);
  facts.daemon_runs = false;
  EXPECT_EQ(standby_by(facts).state, StandbyState::kIncomplete);
  facts.duty.same_guests = true;
  ++facts.served_guests;  // They were counted before one left.
  EXPECT_EQ(standby_by(facts).state, StandbyState::kReady);
}

TEST(StandbyState, GoesByNoListThatAProgramOfAnEarlierReleaseHasLeftStanding) {
  for (const auto renewed : {&records::Duty::daemon_kept, &records::Duty::standby_ready}) {
    records::Duty duty{.daemon_list = 1, .standby_list = 2};
    const auto same_guests = [&] { return duty.report([] { return Nanos{3s}; }).same_guests; };
    duty.note_kept(1s);
    duty.note_ready(1s);
    EXPECT_EQ(same_guests(), false);
    duty.*renewed = 2s;
    EXPECT_EQ(same_guests(), std::nullopt);
  }
}

// `change` is made during the wait, again and again.
bool is_served(transport::GuestRegion& region, const Waiting& change) {
  return are_served({{"press", &region}}, change)[0];
}

TEST(Service, IsNotShownByAnAlarm) {
  const auto region = std::make_unique<transport::GuestRegion>();
  region->host.write({});
  region->host_status.host_time_ns = 1000;
  EXPECT_FALSE(is_served(*region, [&] { region->host_status.raise_alarm(); }));
}

TEST(Service, IsShownByATimeThatMovesThoughTheDaemonsLastWordWasOfAFault) {
  const auto region = std::make_unique<transport::GuestRegion>();
  region->host.write({.reference = records::ReferenceState::kStepped});
  EXPECT_TRUE(is_served(*region, [&] { region->host_status.host_time_ns += 1000; }));
}

TEST(StandbyState, OneThatNeverRanIsMissedOnlyBesideAPackagedDaemon) {
  EXPECT_EQ(standby_by({}).state, StandbyState::kUnused);
  EXPECT_EQ(standby_by({.daemon_is_packaged = true}).state, StandbyState::kAbsent);
}

TEST(StandbyState, IsUnknownBesideADaemonWithNoNotes) {
  EXPECT_EQ(standby_by({.has_notes = false}).state, StandbyState::kUnknown);
  EXPECT_EQ(standby_by({.has_notes = false, .daemon_is_packaged = true}).state, StandbyState::kUnknown);
  EXPECT_EQ(standby_by({.has_notes = false, .daemon_runs = false}).state, StandbyState::kUnused);
}

TEST(StandbyState, IsInChargeOfADeadDaemonAtOnceAndOfALateOneOnlyAfterAWhile) {
  StandbyFacts facts = healthy_pair();
  facts.duty.daemon_silent = 100ms;
  EXPECT_FALSE(standby_by(facts).in_charge);
  facts.daemon_runs = false;
  EXPECT_TRUE(standby_by(facts).in_charge);
  facts.daemon_runs = true;
  facts.duty.daemon_silent = 500ms;
  EXPECT_TRUE(standby_by(facts).in_charge);
  facts.duty.standby_silent = 500ms;
  EXPECT_FALSE(standby_by(facts).in_charge);
}

}  // namespace
}  // namespace cotime::monitor
