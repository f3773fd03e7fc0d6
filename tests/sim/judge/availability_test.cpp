#include <gmock/gmock.h>

#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Recovery, MustComeWithinThreeSecondsAndLast) {
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 9990ms}}).broken(), IsEmpty());
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 10'010ms}}).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial(outage(5, 7)).lapse({{6s, 9s}, {9500ms, 10'100ms}}).broken(),
              ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().lapse({{0s, 3100ms}}).broken(), ElementsAre(Promise::kRecovery));
}

TEST(Recovery, TheClockStopsDuringTheNextFault) {
  EXPECT_THAT(Trial(outage(5, 7) + outage(9, 10)).lapse({{6s, 10'900ms}}).broken(), IsEmpty());
  EXPECT_THAT(Trial(outage(5, 7) + outage(9, 10)).lapse({{6s, 11'100ms}}).broken(),
              ElementsAre(Promise::kRecovery));
}

TEST(Recovery, AMarkedJumpOfAnySizeGetsThreeSecondsAndAnUnmarkedOneTwiceItsLead) {
  const std::string leap = event("pause", 4, 5, "counter = 'running'\njump_ns = 2e9");
  EXPECT_THAT(Trial(leap).lapse({{5s, 7900ms}}).broken(), IsEmpty());
  EXPECT_THAT(Trial(leap).lapse({{5s, 8100ms}}).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial(leap + "marker = false").lapse({{5s, 11'900ms}}).broken(), IsEmpty());
  EXPECT_EQ(Trial(leap + "marker = false").lapse({{5s, 9s}}).findings().missed_after_leaps.size(), 1);
  EXPECT_THAT(Trial(leap + "marker = false").lapse({{5s, 7s}}).findings().missed_after_leaps, IsEmpty());
  EXPECT_THAT(Trial(leap + "marker = false").lapse({{5s, 12'100ms}}).broken(),
              ElementsAre(Promise::kRecovery));
}

TEST(Recovery, ASmallLeapIsNotBlamedForAWaitOnASlowPath) {
  Trial trial(event("pause", 4, 5, "counter = 'running'\njump_ns = 1e6\nmarker = false"));
  EXPECT_THAT(trial.exchange({0s, 20s}, 3us).lapse({{5s, 9s}}).findings().missed_after_leaps, IsEmpty());
  EXPECT_THAT(trial.broken(), ElementsAre(Promise::kRecovery));
}

TEST(Recovery, FrequentFaultsDoNotHideAGuestThatNeverSyncs) {
  for (const std::string& fault :
       {event("hang", 2.9, 20, "process = 'host'"), event("pause", 2.9, 20, "counter = 'frozen'")}) {
    const auto trial = [&] { return Trial(fault + "every = 2.9\nlasts = 0.001").lapse({{0s, 20s}}); };
    EXPECT_THAT(trial().broken(), ElementsAre(Promise::kRecovery));
    EXPECT_THAT(trial().exchange({0s, 20s}).broken(), ElementsAre(Promise::kRecovery));
    const Verdict no_proof = trial().exchange({0s, 20s}, 4us).verdict();
    EXPECT_TRUE(no_proof.held());
    EXPECT_EQ(no_proof.guests[0].not_judged.size(), 1);
  }
}

TEST(Recovery, TheExchangesOverruleWhatTheScenarioLeadsOneToExpect) {
  const std::string slow = event("delay", 0, 20, "direction = 'to_host'\nwhere = 'hidden'\nns = 1400");
  EXPECT_THAT(Trial(slow).lapse({{0s, 20s}}).exchange({0s, 20s}, 1450ns).broken(),
              ElementsAre(Promise::kRecovery));
  EXPECT_EQ(Trial(slow).lapse({{0s, 20s}}).exchange({0s, 20s}, 1900ns).findings().not_judged.size(), 1);
}

TEST(Recovery, SlowExchangesAloneExcuseNoWait) {
  EXPECT_THAT(Trial().lapse({{0s, 20s}}).exchange({0s, 20s}, 1900ns).broken(),
              ElementsAre(Promise::kRecovery));
}

TEST(Recovery, ABusyHostIsNoExcuse) {
  const auto expect_broken = [](const Trial& trial) {
    EXPECT_THAT(trial.broken(), ElementsAre(Promise::kRecovery));
    EXPECT_THAT(trial.findings().not_judged, IsEmpty());
  };
  const std::string hangs = event("hang", 2.9, 20, "process = 'host'\nevery = 2.9\nlasts = 0.001");
  for (const std::string& faults : {std::string{}, hangs}) {
    expect_broken(Trial(faults).lapse({{0s, 20s}}).exchange({0s, 20s}, 4us, 700ms));
    expect_broken(Trial(faults + event("load", 0, 20)).lapse({{0s, 20s}}).exchange({0s, 20s}, 4us));
  }
}

TEST(Recovery, AGuestThatStaysOutOrFallsSilentBreaksIt) {
  EXPECT_THAT(Trial().lapse({{10s, 20s}}).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().read([](Nanos, Observation&) {}, 1ms, 10s).broken(), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial().read([](Nanos, Observation&) {}, 1ms, 0s).broken(), ElementsAre(Promise::kRecovery));
}

}  // namespace
}  // namespace cotime::sim
