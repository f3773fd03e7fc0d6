// With a standby, only the loss of both processes is an outage.
#include <gmock/gmock.h>

#include "sim/judge/standby_cover.h"
#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string standby_fails(const std::string& kind, double at, double until) {
  return event(kind, at, until, "process = 'standby'");
}

Trial beside_standby(const std::string& events) { return Trial("standby = true\n" + events); }

std::vector<Span> cover_under(const std::string& events) {
  const Trial trial = beside_standby(events);
  return standby_cover(trial.scenario, trial.evidence.faults, 0)
      .without(SpanSet({{20s, Nanos::max()}}))
      .spans();
}

TEST(StandbyCover, BeginsOnceBothHaveRunTogetherAndOutlastsTheDaemon) {
  EXPECT_THAT(cover_under(outage(5, 20)), ElementsAre(Span{kTimeToLearn, 20s}));
  EXPECT_THAT(cover_under(outage(0.1, 4)), ElementsAre(Span{4s + kTimeToLearn, 20s}));
  const Trial alone(outage(5, 20));
  EXPECT_THAT(standby_cover(alone.scenario, alone.evidence.faults, 0).spans(), IsEmpty());
}

TEST(StandbyCover, AStandbyThatWasStoppedServesAtOnceAndOneThatWasKilledNeedsADaemon) {
  EXPECT_THAT(cover_under(outage(5, 10) + standby_fails("hang", 6, 7)),
              ElementsAre(Span{kTimeToLearn, 6s}, Span{7s, 20s}));
  EXPECT_THAT(cover_under(outage(5, 10) + standby_fails("kill", 6, 7)),
              ElementsAre(Span{kTimeToLearn, 6s}, Span{10s + kTimeToLearn, 20s}));
}

TEST(StandbyCover, ANewRegionWaitsForADaemonButARebootOrALostPageDoesNot) {
  EXPECT_THAT(cover_under("[[group]]\nstart = 6\n" + outage(5, 10)),
              ElementsAre(Span{10s + kTimeToLearn, 20s}));
  EXPECT_THAT(cover_under(outage(5, 10) + event("file", 6, 7, "file = 'region'\nfault = 'deleted'")),
              ElementsAre(Span{kTimeToLearn, 6s}, Span{10s + kTimeToLearn, 20s}));
  EXPECT_THAT(cover_under(outage(5, 10) + event("file", 6, 7, "file = 'page'\nfault = 'deleted'") +
                          event("kill", 8, 9, "process = 'guest'")),
              ElementsAre(Span{kTimeToLearn, 20s}));
}

TEST(BesideAStandby, TheFailureOfOneExcusesNoDropout) {
  for (const std::string& failure : {outage(5, 7.5), standby_fails("kill", 5, 7.5)}) {
    const auto dropouts =
        beside_standby(failure).exchange({0s, 5s}).lapse({{6600ms, 7550ms}}).findings().dropouts;
    ASSERT_EQ(dropouts.size(), 1) << failure;
    EXPECT_EQ(dropouts[0].cause, DropoutCause::kOther) << failure;
    EXPECT_EQ(dropouts[0].avoidable, Avoidable::kSingleFailure) << failure;
  }
}

TEST(BesideAStandby, TheFailureOfBothIsAnOutage) {
  const auto dropouts = beside_standby(outage(5, 7.5) + standby_fails("hang", 4, 9))
                            .exchange({0s, 5s})
                            .lapse({{6600ms, 7550ms}})
                            .findings()
                            .dropouts;
  ASSERT_EQ(dropouts.size(), 1);
  EXPECT_EQ(dropouts[0].cause, DropoutCause::kDaemonOutage);
  EXPECT_EQ(dropouts[0].avoidable, std::nullopt);
}

TEST(BesideAStandby, TheThreeSecondsRunFromWhenEitherServes) {
  const auto broken_by_waiting_until = [](Nanos synced) {
    return beside_standby(outage(5, 15) + standby_fails("hang", 4, 8)).lapse({{6s, synced}}).broken();
  };
  EXPECT_THAT(broken_by_waiting_until(10900ms), IsEmpty());
  EXPECT_THAT(broken_by_waiting_until(11100ms), ElementsAre(Promise::kRecovery));
  EXPECT_THAT(Trial(outage(5, 15)).lapse({{6s, 15100ms}}).broken(), IsEmpty());
}

}  // namespace
}  // namespace cotime::sim
