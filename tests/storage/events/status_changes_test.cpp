#include "storage/events/status_changes.h"

#include <gmock/gmock.h>

#include <utility>

#include "agent/service.h"
#include "support/fake_agent.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class StatusChangesTest : public testing::Test {
 protected:
  void SetUp() override {
    round.report = synced_report();
    ASSERT_THAT(step(), ElementsAre("SYNCED agent_started"));
  }

  std::vector<nlohmann::json> observe() { return changes.observe(round.report, round.recent, round.samples); }

  // Runs one round, and returns "NEW_STATUS cause" for each event.
  std::vector<std::string> step() {
    round.report.time += round.report.period;
    std::vector<std::string> summaries;
    for (const nlohmann::json& event : observe())
      summaries.push_back(event.at("to").get<std::string>() + " " + event.at("cause").get<std::string>());
    // The timing thread hands over no other round for certain.
    EXPECT_TRUE(summaries.empty() || has_news(seen, round.report) || summaries[0].ends_with("agent_started"));
    seen = round.report;
    return summaries;
  }

  void drop_out(records::Cause cause) { round.report.history.numbered(++round.report.dropouts) = {cause}; }

  StatusChanges changes;
  guest::RoundRecord round;
  records::GuestReport seen;
};

TEST_F(StatusChangesTest, ASteadyGuestHasNoEvents) { EXPECT_THAT(step(), IsEmpty()); }

TEST_F(StatusChangesTest, ALapseThatItsOwnRoundEndsIsStillLogged) {
  drop_out(records::Cause::kAgentHeldUp);
  EXPECT_THAT(step(), ElementsAre("HOLDOVER agent_held_up", "SYNCED bound_proved"));
}

TEST_F(StatusChangesTest, DropoutsInRoundsThatWereMissedKeepTheirCauses) {
  drop_out(records::Cause::kMarker);
  drop_out(records::Cause::kContradiction);
  EXPECT_THAT(step(), ElementsAre("HOLDOVER marker", "SYNCED bound_proved", "HOLDOVER contradiction",
                                  "SYNCED bound_proved"));
}

TEST_F(StatusChangesTest, AnOutageIsOneEventHoweverLong) {
  round.report.status = 1;
  drop_out(records::Cause::kDaemonSilent);
  EXPECT_THAT(step(), ElementsAre("HOLDOVER daemon_silent"));
  EXPECT_THAT(step(), IsEmpty());
}

TEST_F(StatusChangesTest, AStretchThatWasFoundWrongIsLoggedWithItsEnds) {
  round.report.wrong = {1, HostTime{5s}, HostTime{7s}};
  const nlohmann::json event = observe().at(0);
  EXPECT_EQ(event.at("cause"), "found_wrong");
  EXPECT_EQ(event.at("began_ns"), 5'000'000'000);
  EXPECT_EQ(event.at("length_ns"), 2'000'000'000);
  EXPECT_THAT(step(), IsEmpty());
}

TEST_F(StatusChangesTest, ANewAgentLogsWhatItsFirstRoundFinds) {
  changes = StatusChanges(round.report);
  drop_out(records::Cause::kUnmarkedPause);
  round.report.wrong.count = 1;
  round.report.status = 1;
  EXPECT_THAT(step(), ElementsAre("SYNCED agent_started", "HOLDOVER unmarked_pause", "HOLDOVER found_wrong"));
}

TEST_F(StatusChangesTest, APageThatWasLostWithNoAgentIsOneDropoutAndNoReturnBeforeIt) {
  changes = StatusChanges(round.report);
  round.report.status = 0;
  round.report.sync.before_loss.synced_until = host_time(1);
  EXPECT_THAT(step(), ElementsAre("UNSYNCED agent_started"));
  round.report.sync.before_loss = {};
  round.report.status = 1;
  drop_out(records::Cause::kLostPage);
  EXPECT_THAT(step(), ElementsAre("HOLDOVER lost_page"));
}

TEST_F(StatusChangesTest, AFirstSyncInRoundsThatWereMissedIsLoggedBeforeItsDropout) {
  changes = StatusChanges();
  round.report.status = 0;
  EXPECT_THAT(step(), ElementsAre("UNSYNCED agent_started"));
  round.report.status = 1;
  drop_out(records::Cause::kMarker);
  EXPECT_THAT(step(), ElementsAre("SYNCED bound_proved", "HOLDOVER marker"));
}

TEST_F(StatusChangesTest, TheWaitForANewEpochIsLoggedThoughTheStatusStays) {
  drop_out(records::Cause::kReferenceBroke);
  round.report.status = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER reference_broke"));
  round.report.sync.needs_new_epoch = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER host_behind"));
  round.report.sync.needs_new_epoch = 0;
  round.report.status = 2;
  ++round.report.epoch;
  EXPECT_THAT(step(), ElementsAre("SYNCED new_epoch"));
}

TEST_F(StatusChangesTest, AnAgentWithNoReportToInheritLogsTheDropoutOfItsFirstRound) {
  changes = StatusChanges();
  round.report.status = 1;
  drop_out(records::Cause::kLostPage);
  EXPECT_THAT(step(), ElementsAre("SYNCED agent_started", "HOLDOVER lost_page"));
}

TEST_F(StatusChangesTest, AnEventCarriesTheLastExchangesHoweverOld) {
  for (int i = 0; i < 5; ++i) {
    for (int exchange = 0; exchange < 8; ++exchange) round.add({.t4 = host_time(8 * i + exchange)});
    step();
  }
  round.report.status = 1;
  const nlohmann::json exchanges = observe().at(0).at("exchanges");
  EXPECT_EQ(exchanges.size(), 24);
  EXPECT_EQ(exchanges.front().at("t4"), 16);
  EXPECT_EQ(exchanges.back().at("t4"), 39);
}

}  // namespace
}  // namespace cotime::events
