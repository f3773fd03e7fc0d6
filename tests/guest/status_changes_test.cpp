#include "guest/status_changes.h"

#include <gmock/gmock.h>

#include "support/fake_agent.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class StatusChangesTest : public testing::Test {
 protected:
  void SetUp() override {
    round.report = synced_report();
    round.exchange_count = 8;
    ASSERT_THAT(step(), ElementsAre("SYNCED agent_started"));
  }

  // Runs one round, and returns "NEW_STATUS cause" for each event.
  std::vector<std::string> step() {
    round.report.time += round.report.period;
    std::vector<std::string> summaries;
    for (const nlohmann::json& event : changes.observe(round))
      summaries.push_back(event.at("to").get<std::string>() + " " + event.at("cause").get<std::string>());
    round.lapsed = false;
    round.disruption = clock::Disruption::kNone;
    return summaries;
  }

  StatusChanges changes;
  RoundRecord round;
};

TEST_F(StatusChangesTest, ASteadyGuestHasNoEvents) { EXPECT_THAT(step(), IsEmpty()); }

TEST_F(StatusChangesTest, ALapseThatItsOwnRoundEndsIsStillLogged) {
  round.report.time += 2s;
  round.lapsed = true;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER agent_held_up", "SYNCED bound_proved"));
}

TEST_F(StatusChangesTest, ADropoutInRoundsThatWereMissedIsLoggedWithoutAGuessAtItsCause) {
  round.report.rounds += 100;
  ++round.report.dropouts;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER unseen", "SYNCED bound_proved"));
}

TEST_F(StatusChangesTest, AnOutageIsOneEventHoweverLong) {
  round.exchange_count = 0;
  EXPECT_THAT(step(), IsEmpty());
  round.report.status = 1;
  round.lapsed = true;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER daemon_silent"));
  EXPECT_THAT(step(), IsEmpty());
}

TEST_F(StatusChangesTest, ADisruptionOutranksTheLapseThatItCauses) {
  round.disruption = clock::Disruption::kHostAhead;
  round.lapsed = true;
  round.report.status = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER unmarked_pause"));
}

TEST_F(StatusChangesTest, AContradictionIsToldFromSlowExchanges) {
  round.report.status = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER no_clean_sample"));
  round.report.status = 2;
  EXPECT_THAT(step(), ElementsAre("SYNCED bound_proved"));
  round.report.status = 1;
  ++round.report.sync.contradictions;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER contradiction"));
}

TEST_F(StatusChangesTest, TheWaitForANewEpochIsLoggedThoughTheStatusStays) {
  round.disruption = clock::Disruption::kAlarm;
  round.report.status = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER reference_broke"));
  round.report.sync.needs_new_epoch = 1;
  EXPECT_THAT(step(), ElementsAre("HOLDOVER host_behind"));
  round.report.sync.needs_new_epoch = 0;
  round.report.status = 2;
  ++round.report.epoch;
  EXPECT_THAT(step(), ElementsAre("SYNCED new_epoch"));
}

TEST_F(StatusChangesTest, AnEventCarriesTheLastExchangesHoweverOld) {
  for (int i = 0; i < 5; ++i) {
    round.exchanges[7].sample.t4 = host_time(i);
    step();
  }
  round.exchange_count = 0;
  round.report.status = 1;
  const nlohmann::json exchanges = changes.observe(round).at(0).at("exchanges");
  EXPECT_EQ(exchanges.size(), 24);
  EXPECT_EQ(exchanges.back().at("t4"), 4);
}

}  // namespace
}  // namespace cotime::guest
