#include "storage/events/watch.h"

#include <gmock/gmock.h>

#include "storage/events/ledger.h"
#include "storage/events/timescales.h"
#include "support/fake_agent.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using records::Cause;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Nanos kUtcOffset = 1'000'000s;

// The guest's report is SYNCED until second 30.
class WatchTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(look(1s), IsEmpty()); }

  // What stands in the log after a look at that time, as "cause from+length" in seconds.
  std::vector<std::string> look(Nanos time) {
    region->report.write(report);
    const Moment now{time + kUtcOffset, HostTime{time}};
    return log(watch.observe({monitor::condition_of(*region, false, now.reference), now}));
  }

  std::vector<std::string> look_at_blank(Nanos time) {
    return log(watch.observe({{}, {time + kUtcOffset, HostTime{time}}}));
  }

  std::vector<std::string> log(const std::vector<Fact>& learned) {
    for (Fact fact : learned) {
      fact.incident.logged_utc = kUtcOffset + 1000s + Nanos{facts.size()};
      facts.push_back(fact);
    }
    const auto news = lines_for(std::span(facts).last(learned.size()), lines, proved);
    lines.insert(lines.end(), news.begin(), news.end());
    EXPECT_THAT(lines_for(facts, lines, proved), IsEmpty()) << "a second attempt writes nothing";
    std::vector<std::string> summaries;
    for (const Incident& incident : standing(lines)) {
      summaries.push_back(incident.cause + " " + std::to_string((incident.began_utc - kUtcOffset) / 1s) +
                          "+" + (incident.length ? std::to_string(*incident.length / 1s) : ""));
    }
    return summaries;
  }

  void recover(Cause cause, Nanos began, Nanos length) {
    report.history.numbered(++report.dropouts) = {cause, HostTime{began}, length};
    report.synced_until = HostTime{began + length + 30s};
  }

  std::unique_ptr<transport::GuestRegion> region = std::make_unique<transport::GuestRegion>();
  records::GuestReport report = synced_report();
  Watch watch;
  std::vector<Fact> facts;
  std::vector<Incident> lines;
  Periods proved;
};

class RevertTest : public WatchTest, public testing::WithParamInterface<bool> {
 protected:
  std::vector<std::string> after_a_marker_since(Nanos began) {
    proved = {{kUtcOffset, kUtcOffset + 10s}};
    look(35s);
    if (GetParam()) log(watch.region_gone({{}, {kUtcOffset + 40s}}));
    recover(Cause::kMarker, began, 45s - began);
    return look(46s);
  }
};
INSTANTIATE_TEST_SUITE_P(SeenToLeave, RevertTest, testing::Bool());

TEST_P(RevertTest, KeepsTheDropoutThatItUndoes) {
  EXPECT_THAT(after_a_marker_since(5s), ElementsAre(testing::StartsWith("agent_silent 30+"), "marker 5+40"));
}

TEST_P(RevertTest, UnlikeALongPause) { EXPECT_THAT(after_a_marker_since(10s), ElementsAre("marker 10+35")); }

TEST_F(WatchTest, ADropoutBetweenTwoLooksHasItsOwnTimeAndIsWrittenOnce) {
  recover(Cause::kContradiction, 5s, 2s);
  EXPECT_THAT(look(10s), ElementsAre("contradiction 5+2"));
  look(11s);
  EXPECT_EQ(lines.size(), 1);
}

TEST_F(WatchTest, ADeadAgentsGuestDropsOutWhenItsMarginEndsAndOnlyOnce) {
  EXPECT_THAT(look(29s), IsEmpty());
  EXPECT_THAT(look(35s), ElementsAre("agent_silent 30+"));
  recover(Cause::kAgentDown, 30s, 20s);
  EXPECT_THAT(look(51s), ElementsAre("agent_down 30+20"));
}

TEST_F(WatchTest, ARestoredLogIsToldAgainHowItsOpenDropoutEnded) {
  look(35s);
  const std::vector<Incident> backup = lines;
  recover(Cause::kAgentDown, 30s, 20s);
  look(51s);
  lines = backup;
  watch.log_has_changed();
  EXPECT_THAT(look(52s), ElementsAre("agent_down 30+20"));
  watch.log_has_changed();
  look(53s);
  EXPECT_EQ(lines.size(), 2);
}

TEST_F(WatchTest, AReportOnAnotherTimescaleIsNotDatedByThisOne) {
  const Moment now{35s + kUtcOffset, HostTime{1000h}, report.epoch + 1};
  EXPECT_THAT(log(watch.observe({monitor::condition_of(*region, false, now.reference), now})),
              ElementsAre("agent_silent 35+"));
}

class NewTimescaleTest : public WatchTest, public testing::WithParamInterface<Nanos> {};
INSTANTIATE_TEST_SUITE_P(Ahead, NewTimescaleTest, testing::Values(0s, 3s, 24h, 500'000h));

TEST_P(NewTimescaleTest, ADeadAgentsDropoutIsDatedByTheTimescaleThatItWasOn) {
  report.epoch = 7;
  region->report.write(report);
  Timescales last_daemons;
  last_daemons.note({1s + kUtcOffset, HostTime{1s}, 7});
  const Moment now{35s + kUtcOffset, HostTime{35s + GetParam()}, 8};
  Timescales timescales(last_daemons.describe());
  timescales.note(now);
  const GuestSnapshot look{monitor::condition_of(*region, false, now.reference), now, false,
                           timescales.time_on(7, now)};
  EXPECT_THAT(log(watch.observe(look)), ElementsAre("agent_silent 30+"));
}

TEST_F(WatchTest, NoDropoutIsBackdatedByAReferenceThatIsAheadByLessThanTheUptime) {
  const Moment now{35s + kUtcOffset, HostTime{24h}, report.epoch + 1};
  EXPECT_THAT(log(watch.observe({monitor::condition_of(*region, false, now.reference), now})),
              ElementsAre("agent_silent 35+"));
}

TEST_F(WatchTest, WhatEndedOnAnotherHostIsNotDatedByAClockThatHasStoodStill) {
  recover(Cause::kContradiction, 5s, 2s);
  report.wrong = {1, HostTime{4s}, HostTime{5s}};
  report.history.numbered(++report.dropouts) = {Cause::kHostBehind, HostTime{10s}};
  report.time = HostTime{10s};
  report.status = 1;
  region->report.write(report);
  const Moment arrival{100s + kUtcOffset, HostTime{100s}, report.epoch + 1};
  EXPECT_THAT(log(watch.observe(GuestSnapshot::at(*region, arrival))), ElementsAre("host_behind 100+"));
  report.status = 2;
  report.history.numbered(2).length = 91s;
  report.synced_until = HostTime{130s};
  EXPECT_THAT(look(102s), ElementsAre("host_behind 10+91", "found_wrong 4+1"));
}

TEST_F(WatchTest, AMarkerDoesNotExcuseAllTheTimeUntilTheNextBoot) {
  ++region->host_status.marker;
  look(5s);
  report.first_agent_id = 2;
  report.marker = 1;
  report.history.numbered(0).length = 11s;
  EXPECT_THAT(look(12s), ElementsAre("guest_rebooted 5+6"));
}

TEST_F(WatchTest, ButItDoesUntilARevertToAnEarlierBoot) {
  ++region->host_status.marker;
  look(5s);
  report.first_agent_id = 2;
  report.marker = 1;
  report.history.numbered(0).length = 0s;
  EXPECT_THAT(look(12s), ElementsAre("marker 5+7"));
}

TEST_F(WatchTest, AMarkerEndsSyncedWithoutTheAgent) {
  ++region->host_status.marker;
  EXPECT_THAT(look(5s), ElementsAre("marker 5+"));
}

TEST_F(WatchTest, APresumptionIsWithdrawnIfOnlyTheReportWasLate) {
  look(31s);
  report.synced_until = HostTime{60s};
  EXPECT_THAT(look(32s), IsEmpty());
  EXPECT_THAT(look(61s), ElementsAre("agent_silent 60+"));
}

TEST_F(WatchTest, ANewDaemonGoesOnFromTheLog) {
  recover(Cause::kMarker, 2s, 1s);
  look(40s);
  ASSERT_EQ(lines.size(), 2);
  watch = Watch();
  look(41s);
  EXPECT_EQ(lines.size(), 2);
}

TEST_F(WatchTest, DropoutsThatNoDaemonSawAreCounted) {
  for (int i = 1; i <= 7; ++i) recover(Cause::kDaemonSilent, i * 2s, 1s);
  EXPECT_EQ(look(20s).size(), 4);
  count_gaps(lines);
  EXPECT_EQ(lines.at(0).missed, 3);
  EXPECT_EQ(lines.at(1).missed, 0);
}

TEST_F(WatchTest, ARebootWithinTheMarginIsADropoutToo) {
  report.first_agent_id = 2;
  report.status = 0;
  EXPECT_THAT(look(9s), ElementsAre("guest_rebooted 0+"));
  report.status = 2;
  EXPECT_THAT(look(11s), ElementsAre("guest_rebooted 0+11"));
}

TEST_F(WatchTest, ARebootThatNobodyWatchedIsNotDatedFromTheLastLook) {
  report.first_agent_id = 2;
  report.history.numbered(0).length = 500s;
  report.synced_until = HostTime{930s};
  watch.note_gap(kUtcOffset + 900s);
  EXPECT_THAT(look(900s), ElementsAre("guest_rebooted 500+"));
  EXPECT_EQ(lines.back().ended_by, kUtcOffset + 500s + 2 * kDatingError);
}

TEST_F(WatchTest, NorIsARegionThatWasCutShortThen) {
  watch.note_gap(kUtcOffset + 900s);
  look_at_blank(900s);
  EXPECT_THAT(look_at_blank(901s), ElementsAre("region_deleted 900+"));
}

TEST_F(WatchTest, ADropoutThatADaemonSawBeforeItWasStoppedGetsNoLengthFromTheNextBoot) {
  look(35s);
  report.first_agent_id = 2;
  report.history.numbered(0).length = 500s;
  report.synced_until = HostTime{930s};
  watch.note_gap(kUtcOffset + 900s);
  EXPECT_THAT(look(900s), ElementsAre("agent_silent 30+"));
}

TEST_F(WatchTest, AGuestThatIsSavedAndRestoredHasOneDropout) {
  EXPECT_THAT(log(watch.region_gone({{}, {kUtcOffset + 2s}})), ElementsAre("guest_stopped 2+"));
  watch = Watch();
  recover(Cause::kMarker, 1s, 100s);
  EXPECT_THAT(look(102s), ElementsAre("marker 1+100"));
}

// The report holds four dropouts, so it no longer tells of the one with which the guest left.
TEST_F(WatchTest, AStopEndsAtTheGuestsReturnHoweverManyDropoutsItHadElsewhere) {
  log(watch.region_gone({{}, {kUtcOffset + 2s}}));
  watch = Watch();
  for (const Nanos began : {1s, 10s, 20s, 30s, 40s}) recover(Cause::kMarker, began, 2s);
  report.time = HostTime{43s};
  look(43s);

  report = synced_report();
  report.first_agent_id = 2;
  report.history.numbered(0).length = 500s;
  report.synced_until = HostTime{530s};
  ASSERT_THAT(look(501s), testing::Contains("guest_rebooted 43+457"));
  const Incident stop = standing(lines).front();
  ASSERT_EQ(stop.cause, "guest_stopped");
  EXPECT_EQ(stop.length, 41s);
}

TEST_F(WatchTest, ADropoutThatTheReportNoLongerHoldsHadEndedByItsOldest) {
  look(35s);
  watch.note_gap(kUtcOffset + 100s);
  for (const Nanos began : {30s, 60s, 70s, 80s, 90s}) recover(Cause::kMarker, began, 8s);
  look(100s);
  EXPECT_EQ(standing(lines).front().ended_by, kUtcOffset + 60s + 2 * kDatingError);
}

TEST_F(WatchTest, AGuestWhoseNextRegionStaysBlankHasStopped) {
  EXPECT_THAT(watch.region_replaced({{.report = report}, {kUtcOffset + 2s, HostTime{2s}}}), IsEmpty());
  EXPECT_THAT(look_at_blank(2s), IsEmpty());
  EXPECT_THAT(look_at_blank(3s), ElementsAre("guest_stopped 0+"));
  look_at_blank(4s);
  EXPECT_EQ(lines.size(), 1);
  report.first_agent_id = 2;
  EXPECT_THAT(look(20s), ElementsAre("guest_stopped 0+20"));
}

TEST_F(WatchTest, ANewDaemonLogsARelaunchBeforeAnyAgentReports) {
  watch = Watch(watch.last_synced());
  look_at_blank(5s);
  EXPECT_THAT(look_at_blank(6s), ElementsAre("guest_stopped 0+"));
  recover(Cause::kMarker, 1s, 10s);
  EXPECT_THAT(look(12s), ElementsAre("marker 1+10"));
}

TEST_F(WatchTest, ARegionThatHasJustBeenCutShortIsNoStop) {
  look_at_blank(2s);
  look(3s);
  EXPECT_THAT(look_at_blank(4s), IsEmpty());
  EXPECT_THAT(log(watch.observe_deleted({{}, {kUtcOffset + 5s}})), ElementsAre("region_deleted 0+"));
}

TEST_F(WatchTest, NorIsOneThatHasBeenLengthenedAgain) {
  look_at_blank(2s);
  EXPECT_THAT(look_at_blank(3s), ElementsAre("region_deleted 0+"));
}

TEST_F(WatchTest, ADropoutEndsWhenItsGuestLeaves) {
  look(35s);
  EXPECT_THAT(log(watch.region_gone({{.report = report}, {kUtcOffset + 40s}})),
              ElementsAre("agent_silent 30+10", "guest_stopped 40+"));
  watch = Watch();
  const std::size_t written = lines.size();
  log(watch.found_gone(kUtcOffset + 50s));
  EXPECT_EQ(lines.size(), written);
  report.first_agent_id = 2;
  report.synced_until = HostTime{130s};
  EXPECT_THAT(look(100s), ElementsAre("agent_silent 30+10", "guest_stopped 40+60"));
}

TEST_F(WatchTest, ADropoutWhoseGuestLeftUnseenGetsNoLengthFromTheNextBoot) {
  look(35s);
  watch = Watch();
  EXPECT_THAT(log(watch.found_gone(kUtcOffset + 50s)), ElementsAre("agent_silent 30+", "guest_missing 50+"));
  report.first_agent_id = 2;
  report.synced_until = HostTime{130s};
  look(100s);
  EXPECT_THAT(look(101s), ElementsAre("agent_silent 30+", "guest_missing 50+50"));
}

TEST_F(WatchTest, AGuestThatIsSavedInADropoutAndRestoredHasOneDropout) {
  look(35s);
  log(watch.region_gone({{.report = report}, {kUtcOffset + 40s}}));
  watch = Watch();
  EXPECT_THAT(look(50s), ElementsAre("agent_silent 30+10", "guest_stopped 40+"));
  report.status = 1;
  report.history.numbered(++report.dropouts) = {Cause::kAgentHeldUp, HostTime{30s}, kUnbounded};
  EXPECT_THAT(look(51s), ElementsAre("agent_held_up 30+"));
  log(watch.found_gone(kUtcOffset + 60s));
  report = synced_report();
  recover(Cause::kAgentHeldUp, 30s, 70s);
  EXPECT_THAT(look(102s), ElementsAre("agent_held_up 30+70"));
}

TEST_F(WatchTest, AStopAfterARevertTakesNoEarlierHistoryWithIt) {
  const records::GuestReport saved = report;
  recover(Cause::kContradiction, 5s, 2s);
  look(10s);
  report = saved;
  log(watch.region_gone({{.report = report}, {kUtcOffset + 12s}}));
  recover(Cause::kMarker, 11s, 10s);
  EXPECT_THAT(look(22s), ElementsAre("contradiction 5+2", "marker 11+10"));
}

TEST_F(WatchTest, AFaultJustBeforeAStopIsNoPartOfThePlan) {
  recover(Cause::kUnmarkedPause, 2s, 1s);
  report.wrong = {1, HostTime{1s}, HostTime{2s}};
  EXPECT_THAT(log(watch.region_gone({{.report = report}, {kUtcOffset + 4s, HostTime{4s}}})),
              ElementsAre("unmarked_pause 2+1", "found_wrong 1+1", "guest_stopped 4+"));
}

TEST_F(WatchTest, ACauseThatAnOlderDaemonHadNoNameForIsNamedInItsPlace) {
  lines.push_back({{report.first_agent_id, true, 1}, "unseen", kUtcOffset + 5s, 2s});
  watch = Watch();
  recover(Cause::kLostPage, 5s, 2s);
  EXPECT_THAT(look(10s), ElementsAre("lost_page 5+2"));
}

TEST_F(WatchTest, NothingBeginsAfterItIsSeen) {
  recover(Cause::kContradiction, 1000h, -2s);
  EXPECT_THAT(look(10s), ElementsAre("contradiction 10+0"));
}

TEST_F(WatchTest, AGuestThatGoesBackToASnapshotErasesNoHistory) {
  const records::GuestReport saved = report;
  recover(Cause::kContradiction, 5s, 2s);
  look(10s);
  report = saved;
  recover(Cause::kMarker, 1s, 20s);
  EXPECT_THAT(look(22s), ElementsAre("contradiction 5+2", "marker 1+20"));
  look(23s);
  EXPECT_EQ(lines.size(), 2);
}

TEST_F(WatchTest, AnOldReportOfAnUnboundedClockDatesItsDropoutsRightly) {
  recover(Cause::kDaemonSilent, 2s, 3s);
  report.history.numbered(++report.dropouts) = {Cause::kMarker, HostTime{6s}};
  report.time = HostTime{6s};
  report.status = 1;
  report.error = kUnbounded;
  EXPECT_THAT(look(16s), ElementsAre("daemon_silent 2+3", "marker 6+"));
}

TEST_F(WatchTest, ARegionThatIsBeingLetGoBlamesNoReference) {
  region->host_status.make_void();
  const GuestSnapshot last = GuestSnapshot::at(*region);
  EXPECT_THAT(log(watch.observe(last)), IsEmpty());
  EXPECT_EQ(last.sample().outside, Reason::kNone);
}

TEST_F(WatchTest, ADropoutThatARestoreReopensGetsNoLength) {
  lines.push_back({{7, true, 1}, "agent_silent", kUtcOffset - 50s, {}, 0, kUtcOffset - 49s});
  report.history.numbered(0).length = 0s;
  recover(Cause::kMarker, 5s, 1s);
  EXPECT_THAT(look(10s), ElementsAre("agent_silent -50+", "marker 5+1"));
  EXPECT_THAT(standing(lines).at(0).ended_by, testing::Optional(testing::Lt(kUtcOffset + 1s)));
}

TEST_F(WatchTest, ALogThatLacksItsGuestsLeavingGetsOneLine) {
  log({not_on_the_host(kUtcOffset + 5s)});
  EXPECT_THAT(log({not_on_the_host(kUtcOffset + 9s)}), ElementsAre("guest_missing 5+"));
  watch = Watch();
  EXPECT_THAT(look(20s), ElementsAre("guest_missing 5+15"));
}

TEST_F(WatchTest, ALeapsWrongStretchIsListedOnce) {
  report.wrong = {1, HostTime{3s}, HostTime{1h}};
  look(6s);
  report.wrong.until = HostTime{7s};
  EXPECT_EQ(look(8s).size(), 1);
}

TEST_F(WatchTest, AStretchThatWasFoundWrongIsListed) {
  report.wrong = {1, HostTime{3s}, HostTime{5s}};
  EXPECT_THAT(look(6s), ElementsAre("found_wrong 3+2"));
}

}  // namespace
}  // namespace cotime::events
