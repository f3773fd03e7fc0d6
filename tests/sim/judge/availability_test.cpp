#include <gmock/gmock.h>

#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::uint64_t dropouts(const std::string& events, const std::vector<Span>& lapses) {
  return Trial(events).lapse(lapses).findings().dropouts;
}

TEST(Dropouts, OneReadingOutsideSyncedCountsOnceHoweverManySawIt) {
  EXPECT_EQ(Trial().lapse({{5s, 5001ms}}).lapse({{5s, 5002ms}, {9s, 9001ms}}).findings().dropouts, 2);
}

TEST(Dropouts, AnOutageOf400MsMustBeRiddenOutAfterASecondOfExchanges) {
  EXPECT_EQ(dropouts(outage(5, 5.4), {{5300ms, 5450ms}}), 1);
  EXPECT_EQ(dropouts(outage(5, 5.45), {{5300ms, 5500ms}}), 0);
  EXPECT_EQ(dropouts(outage(0.9, 1.3), {{1200ms, 1350ms}}), 0);
  EXPECT_EQ(dropouts(outage(5, 5.3) + event("hang", 5.2, 5.5, "process = 'host'"), {{5450ms, 5550ms}}), 0);
  EXPECT_EQ(dropouts(outage(5, 5.3) + outage(5.5, 5.8), {{5700ms, 5850ms}}), 1);
}

TEST(Dropouts, FlappingAfterAnOutageCounts) {
  EXPECT_EQ(dropouts(outage(5, 7), {{6s, 7050ms}, {7200ms, 7210ms}}), 1);
}

TEST(Dropouts, APauseExcusesItsOwnGuestOnce) {
  const std::string pause = event("pause", 5, 6, "counter = 'frozen'");
  const GuestVerdict findings = Trial(pause).lapse({{6s, 6050ms}, {6100ms, 6200ms}, {8s, 8010ms}}).findings();
  EXPECT_EQ(findings.dropouts, 2);  // SYNCED that does not last is both a dropout and no recovery.
  EXPECT_EQ(findings.fault_recovery, 200ms + 20ns);
  EXPECT_EQ(Trial(pause + "guests = '1'", 2).lapse({{6s, 6050ms}}).findings().dropouts, 1);
}

TEST(Dropouts, APauseMayShowItsCostOnlyAtTheFirstRound) {
  const std::string pause = event("pause", 5, 6, "counter = 'running'");
  EXPECT_EQ(dropouts(pause, {{6020ms, 6100ms}}), 0);
  EXPECT_EQ(dropouts(pause, {{6040ms, 6100ms}}), 1);
  EXPECT_EQ(dropouts(pause + outage(5.9, 6.2), {{6210ms, 6300ms}}), 0);
}

TEST(Dropouts, ARecoveryThatNeverLastsExcusesNothingFurther) {
  EXPECT_EQ(dropouts(event("pause", 18, 19, "counter = 'frozen'"), {{19s, 19'100ms}, {19'500ms, 20s}}), 1);
}

TEST(Dropouts, ADeadAgentIsNoExcuse) {
  EXPECT_EQ(dropouts(event("kill", 5, 8, "process = 'agent'"), {{6s, 8050ms}}), 1);
}

TEST(Dropouts, HiddenDelayExcusesOnlyWhenNoPathHasACleanSample) {
  const auto with = [](const std::string& keys) {
    return dropouts(event("delay", 5, 8, "direction = 'to_host'\n" + keys), {{6s, 8050ms}});
  };
  EXPECT_EQ(with("where = 'hidden'\nns = 4000"), 0);
  EXPECT_EQ(with("where = 'hidden'\nns = 4000\nshare = 0.8"), 1);
  EXPECT_EQ(with("where = 'hidden'\nns = 4000\npath = 'ring'"), 1);
  EXPECT_EQ(with("where = 'hidden'\nns = [0, 2400]"), 1);  // 800 ns at second 6.
  EXPECT_EQ(with("where = 'hidden'\nns = 1300"), 1);
  EXPECT_EQ(with("where = 'hidden'\nns = 1301"), 0);
  EXPECT_EQ(with("where = 'queue'\nns = 4000"), 1);
}

TEST(Dropouts, VirtualTimeExcusesLessHiddenDelayOnTheMainPath) {
  const auto with = [](const std::string& keys) {
    Trial trial(event("delay", 5, 8, "direction = 'to_host'\nwhere = 'hidden'\n" + keys));
    trial.evidence.is_virtual = true;
    return trial.lapse({{6s, 8050ms}}).findings().dropouts;
  };
  EXPECT_EQ(with("ns = 1500"), 1);
  EXPECT_EQ(with("ns = 1501"), 0);
  EXPECT_EQ(with("ns = 1400\njitter_ns = 100"), 1);
  EXPECT_EQ(with("ns = 1400\njitter_ns = 200"), 0);
}

TEST(Recovery, MustComeWithinThreeSecondsAndLast) {
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 9990ms}}).broken(), IsEmpty());
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 10'010ms}}).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 9s}, {9500ms, 10'100ms}}).broken(),
              ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().lapse({{0s, 3100ms}}).broken(), ElementsAre(Promise::kRecovery));
}

TEST(Recovery, TheClockRestartsWithTheNextFault) {
  EXPECT_THAT(Trial(outage(5, 7) + outage(9, 10)).lapse({{6s, 12s}}).broken(), IsEmpty());
}

TEST(Recovery, AClockThatIsAheadGetsTwiceItsLead) {
  const std::string leap = event("pause", 4, 5, "counter = 'running'\njump_ns = 2e9");
  EXPECT_THAT(Trial(leap).lapse({{5s, 11'900ms}}).broken(), IsEmpty());
  EXPECT_THAT(Trial(leap).lapse({{5s, 12'100ms}}).broken(), ElementsAre(Promise::kRecovery));
}

TEST(Recovery, AGuestThatStaysOutOrFallsSilentBreaksIt) {
  EXPECT_THAT(Trial().lapse({{10s, 20s}}).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().read([](Nanos, Observation&) {}, 1ms, 10s).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().read([](Nanos, Observation&) {}, 1ms, 0s).broken(), ElementsAre(Promise::kRecovery));
}

}  // namespace
}  // namespace cotime::sim
