#include "agent/statistics.h"

#include <gtest/gtest.h>

#include "clock/page/epoch.h"
#include "support/known_bug.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using clock::ClockModel;
using clock::Disruption;
using clock::Rate;
using clock::Status;
using records::Cause;

// Its bound starts at 500 ns and grows by 1 ppm, so it says SYNCED for half a second.
ClockModel model_at(Nanos start, Status ceiling = Status::kSynced, Nanos offset = 0s) {
  const clock::Line line{RawTime{start}, HostTime{start + offset}, {Rate::kOne}};
  return {.target = line, .slew = line, .bound = {500ns, {Rate::kOne / 1'000'000}}, .ceiling = ceiling};
}

ClockModel on_timescale(std::uint64_t timescale, ClockModel model) {
  model.epoch = timescale;
  return model;
}

double ms(Nanos span) { return std::chrono::duration<double, std::milli>(span).count(); }

class StatisticsTest : public testing::Test {
 protected:
  void SetUp() override {
    report.period = 100ms;
    answered(model_at(0s));
  }

  void unanswered(const ClockModel& next, const Statistics::Circumstances& circumstances = {}) {
    const bool disrupted = circumstances.disruption != Disruption::kNone;
    if (disrupted) model.bound = {};
    statistics.count_round(std::exchange(model, next), next, diagnostics, circumstances);
  }

  void exchange(RawTime now, HostTime host) {
    for (const Nanos round_trip : {900ns, 300ns}) {
      const HostTime left = host - round_trip / 2;
      statistics.count_sample({.t1 = left, .t2 = now, .t3 = now - round_trip - 50ns, .t4 = left - 50ns});
    }
  }

  void answered(const ClockModel& next, const Statistics::Circumstances& circumstances = {}) {
    exchange(next.target.anchor, next.target.time);
    unanswered(next, circumstances);
  }

  void spot_check(Nanos at, const Statistics::Circumstances& later = {}, Nanos jump = {}) {
    const HostTime left{at + jump - 150ns};
    statistics.count_spot_check({.t1 = left, .t2 = RawTime{at}, .t3 = RawTime{at - 300ns}, .t4 = left},
                                later);
  }

  // The model in force, as a round with no answer publishes it again.
  [[nodiscard]] ClockModel aged_to(Nanos now) const {
    ClockModel aged = model;
    aged.slew = model_at(now).slew;
    return aged;
  }

  void restart() {
    const Statistics::Dating dating = statistics.dating();
    statistics = Statistics{report.agent_id + 1, report, model};
    statistics.inherit(dating);
  }

  void expect_only(Cause cause) {
    ASSERT_EQ(report.dropouts, 1U);
    EXPECT_EQ(name(report.history.numbered(1).cause), name(cause));
    EXPECT_EQ(report.history.by_cause[static_cast<std::size_t>(cause)], 1U);
  }

  ClockModel model;
  records::SyncReport diagnostics;
  Statistics statistics{1, {}, model};
  records::GuestReport& report = statistics.report();
};

TEST_F(StatisticsTest, SaysHowLongSyncedLastsAndNeverLonger) {
  EXPECT_NEAR(ms(report.synced_until.time_since_epoch()), 499.5, 0.6);
  EXPECT_EQ(reading_at(model, RawTime{report.synced_until.time_since_epoch()}).status, Status::kSynced);
  EXPECT_EQ(report.round_trip, 300ns);
  unanswered(model_at(100ms, Status::kHoldover));
  EXPECT_EQ(report.synced_until, HostTime{});
}

TEST_F(StatisticsTest, BooksTheTimeForWhichAMarkerHeldTheClockWithNoDaemon) {
  model = model_at(8s, Status::kHoldover, -8s);
  unanswered(model_at(8s, Status::kHoldover, -8s), {.disruption = Disruption::kMarker});
  answered(model_at(8100ms));
  EXPECT_NEAR(ms(report.outside_synced), 8100, 1);
}

TEST_F(StatisticsTest, TheNextAgentCountsALostPageThatTheLastHadOnlyReplaced) {
  ClockModel next = model_at(100ms);
  next.epoch = model.epoch = clock::drawn_epoch(model.epoch, 1);
  Statistics heir{2, report, model};
  heir.count_round(model, next, diagnostics, {});
  EXPECT_EQ(heir.report().lost_pages, 1U);
  EXPECT_EQ(heir.report().all_followed, HostTime::max());
}

TEST_F(StatisticsTest, AModelThatThePageDidNotTakeEndsNoDropout) {
  const ClockModel held = model_at(100ms, Status::kHoldover);
  unanswered(held);
  answered(model_at(200ms), {.dropped = true});
  model = held;
  answered(model_at(300ms));
  EXPECT_NEAR(ms(report.history.numbered(1).length), 200, 1);
  EXPECT_EQ(report.dropouts, 1U);
}

TEST_F(StatisticsTest, AStepOfTheReferenceIsNoPartOfItsDropout) {
  statistics.note_utc({0, 1000s});
  Nanos time{};
  for (const Nanos offset : {900ms, 0ms}) {
    unanswered(model_at(time + 100ms, Status::kHoldover, 900ms - offset), {.disruption = Disruption::kAlarm});
    EXPECT_TRUE(statistics.wants_utc());
    statistics.note_utc({0, 1000s - offset});
    answered(model_at(time += 2s, Status::kSynced, offset));
    const records::Dropout& dropout = report.history.numbered(report.dropouts);
    EXPECT_NEAR(ms(dropout.length), 2000, 1);
    EXPECT_EQ(dropout.began + dropout.length, report.time);
  }
}

TEST_F(StatisticsTest, TheNextAgentEndsADropoutWhoseEndTheLastHadOnlyPublished) {
  unanswered(model_at(100ms, Status::kHoldover));
  Statistics heir{2, report, model_at(200ms)};
  heir.count_round(model_at(200ms), model_at(5s), diagnostics, {});
  EXPECT_EQ(heir.report().dropouts, 2U);
  EXPECT_NEAR(ms(heir.report().history.numbered(1).length), 100, 1);
}

// The margin ended after half a second, and the next agent comes after ten.
TEST_F(StatisticsTest, ADropoutWithALostPageAndANewTimescaleKeepsItsStart) {
  statistics.note_utc({0, 1000h});
  answered(model_at(100ms));
  model = {};
  restart();
  answered(on_timescale(1, model_at(10s, Status::kHoldover, 1h)));
  statistics.note_utc({1, 999h});
  answered(on_timescale(1, model_at(10100ms, Status::kSynced, 1h)));
  ASSERT_EQ(report.dropouts, 1U);
  EXPECT_EQ(report.history.numbered(1).length, 10s);
  EXPECT_NEAR(ms(report.outside_synced), 10'000, 1);
  EXPECT_EQ(report.widest_recent_error, kUnbounded);
}

TEST_F(StatisticsTest, AlsoIfTheNewPageBeganOnTheOldTimescale) {
  statistics.note_utc({0, 1000h});
  answered(model_at(100ms));
  model = {};
  restart();
  model = model_at(10s, Status::kHoldover);
  answered(on_timescale(1, model_at(10s, Status::kHoldover, 1h)));
  statistics.note_utc({1, 999h});
  answered(on_timescale(1, model_at(10100ms, Status::kSynced, 1h)));
  EXPECT_EQ(report.history.numbered(1).length, 10s);
}

TEST_F(StatisticsTest, NorIsAStepOfTheReferencePartOfADropoutThatAnotherAgentEnds) {
  statistics.note_utc({0, 1000s});
  restart();
  unanswered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kAlarm});
  restart();
  statistics.note_utc({0, 1000s - 900ms});
  answered(model_at(2s, Status::kSynced, 900ms));
  EXPECT_NEAR(ms(report.history.numbered(1).length), 2000, 1);
}

TEST_F(StatisticsTest, AStepOfTheReferenceLeavesAWrongStretchBesideItsDropout) {
  statistics.note_utc({0, 1000s});
  statistics.count_wrong_stretch(HostTime{}, HostTime{100ms});
  unanswered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kAlarm});
  statistics.note_utc({0, 999s});
  answered(model_at(2s, Status::kSynced, 1s));
  EXPECT_EQ(report.wrong.from, report.history.numbered(1).began);
}

TEST_F(StatisticsTest, AJumpOnTheWayToAnotherTimescaleIsNoTimeOutside) {
  for (const bool has_utc : {false, true}) {
    statistics = Statistics{1, {}, model = {}};
    report.period = 100ms;
    answered(model_at(0s));
    if (has_utc) statistics.note_utc({0, 1000h});
    model = model_at(24h, Status::kHoldover, -24h);
    unanswered(model_at(24h, Status::kHoldover, -24h), {.disruption = Disruption::kMarker});
    answered(on_timescale(1, model_at(24h + 100ms, Status::kHoldover, 500ms - 23h)));
    if (has_utc) statistics.note_utc({1, 999h});
    answered(on_timescale(1, model_at(24h + 200ms, Status::kSynced, 500ms - 23h)));
    EXPECT_NEAR(ms(report.outside_synced), has_utc ? 700 : 200, 1);
  }
}

TEST_F(StatisticsTest, ADropoutBeginsWhenTheModelThatReadersHadRunsOut) {
  const Statistics before = statistics;
  for (const Nanos in_force : {0s, 3s}) {
    statistics = before;
    model = model_at(0s);
    answered(model_at(300ms), {.dropped = in_force == 0s, .in_force = RawTime{in_force}});
    if (in_force == 0s) model = model_at(0s);
    answered(model_at(3100ms));
    ASSERT_EQ(report.dropouts, 1U);
    EXPECT_NEAR(ms(report.history.numbered(1).began.time_since_epoch()), 500, 1);
    EXPECT_NEAR(ms(report.outside_synced), 2600, 2);
  }
}

TEST_F(StatisticsTest, AFrozenPauseDoesNotExcuseTheDropoutBeforeIt) {
  answered(on_timescale(1, model_at(100ms)));
  unanswered(on_timescale(1, model_at(6s, Status::kHoldover)),
             {.disruption = Disruption::kMarker, .marked = {1, HostTime{7s}}});
  expect_only(Cause::kAgentHeldUp);
}

TEST_F(StatisticsTest, SettingTheClockUnderASecondAgentInventsNoWrongStretch) {
  statistics = Statistics{1, {}, model = {}};
  unanswered({});
  restart();
  answered(on_timescale(1, model_at(10s, Status::kSynced, 1h)));
  EXPECT_EQ(report.wrong.until, HostTime{});
}

TEST_F(StatisticsTest, ButACounterThatWasSetBackShowsNoEarlierDropout) {
  ClockModel ageing = on_timescale(1, model_at(100ms));
  ageing.bound.curve = 1000;
  answered(ageing);
  unanswered(on_timescale(1, model_at(-1000h, Status::kHoldover, 1000h + 7s)),
             {.disruption = Disruption::kMarker, .marked = {1, HostTime{7s}}});
  expect_only(Cause::kMarker);
}

TEST_F(StatisticsTest, AnExchangeThatMerelyCannotRefuteTheOldLineConfirmsNothing) {
  answered(model_at(3s, Status::kSynced, 1100ns));
  EXPECT_NEAR(report.unconfirmed[1], 501, 1);
}

// The bound began at 500 ns, and the exchange is right to within 150 ns.
TEST_F(StatisticsTest, AHoldoverIsConfirmedOnlyIfTheNextExchangeFitsTheBoundAtItsStart) {
  const Statistics at_start = statistics;
  for (const Nanos jump : {-800ns, -600ns, 0ns, 600ns, 800ns}) {
    for (const Nanos outage : {400ms, 3000ms}) {
      SCOPED_TRACE(testing::Message() << jump.count() << " ns in " << ms(outage) << " ms");
      statistics = at_start;
      model = model_at(0s);
      answered(model_at(outage, Status::kSynced, jump));
      ASSERT_EQ(report.dropouts, outage > 500ms ? 1U : 0U);
      const bool is_confirmed = report.dropouts == 0 ? report.sync.clock_notes().doubted_until <= HostTime{}
                                                     : report.unconfirmed[1] == 1;
      EXPECT_EQ(is_confirmed, std::chrono::abs(jump) < 650ns);
    }
  }
}

TEST_F(StatisticsTest, ASpotCheckIsARoundThatConfirmsButAnswersNoLaterOne) {
  spot_check(10ms);
  spot_check(20ms, {}, 800ns);
  unanswered(aged_to(30ms));
  EXPECT_EQ(report.rounds, 4U);
  EXPECT_EQ(report.since_last_sample, 10ms);
  EXPECT_NEAR(ms(report.sync.clock_notes().doubted_until.time_since_epoch()), 20, 1);
  unanswered(aged_to(200ms));
  unanswered(aged_to(400ms));
  unanswered(aged_to(600ms));
  expect_only(Cause::kDaemonSilent);
}

TEST_F(StatisticsTest, ADropoutBeginsAtTheLastSpotCheckOnlyIfThatCouldHaveSeenItsCause) {
  const Statistics at_start = statistics;
  using Case = std::pair<Statistics::Circumstances, Nanos>;
  for (const auto& [met, began] :
       {Case{{.disruption = Disruption::kMarker}, 50ms}, Case{{.disruption = Disruption::kAlarm}, 50ms},
        Case{{.disruption = Disruption::kAlarm, .region_lost = true}, 0ms},
        Case{{.disruption = Disruption::kWentBack}, 0ms}, Case{{.handed_over = true}, 0ms}}) {
    statistics = at_start;
    model = model_at(0s);
    spot_check(50ms, met);
    unanswered(model_at(60ms, Status::kHoldover), met);
    ASSERT_EQ(report.dropouts, 1U);
    EXPECT_EQ(report.history.numbered(1).began, HostTime{began});
  }
}

TEST_F(StatisticsTest, AnAgentThatIsHeldUpInsideASpotCheckIsTheCause) {
  const Statistics::Circumstances later{.slept = 16ms};
  spot_check(3s, later);
  answered(model_at(3008ms), later);
  expect_only(Cause::kAgentHeldUp);
}

TEST_F(StatisticsTest, AWrongStretchBeginsAtTheLastSpotCheckUnlessItWasADriftOrInDoubtBefore) {
  ClockModel checked = model_at(100ms);
  checked.checked_at = RawTime{100ms};
  answered(checked);
  spot_check(150ms);
  const auto start_of = [this](Nanos from, bool drifted) {
    statistics.count_wrong_stretch(HostTime{from}, HostTime{160ms}, drifted);
    return ms(report.wrong.from.time_since_epoch());
  };
  EXPECT_NEAR(start_of(100ms, false), 150, 0.01);
  EXPECT_EQ(start_of(100ms, true), 100);
  EXPECT_EQ(start_of(40ms, false), 40);
  unanswered(aged_to(160ms));
  EXPECT_EQ(start_of(100ms, false), 100);
}

TEST_F(StatisticsTest, ARestartOfTheAgentNeitherConfirmsAHoldoverNorForgetsADoubt) {
  answered(model_at(100ms));
  ClockModel aged = model_at(300ms);
  aged.bound.initial = 700ns;
  unanswered(aged);
  restart();
  answered(model_at(400ms, Status::kSynced, 800ns));
  restart();
  answered(model_at(500ms, Status::kSynced, 800ns));
  EXPECT_EQ(report.dropouts, 0U);
  EXPECT_NEAR(ms(report.sync.clock_notes().doubted_until.time_since_epoch()), 400, 1);
}

TEST_F(StatisticsTest, AHoldUpThatBeginsInAShortSilenceOfTheDaemonIsTheCause) {
  report.period = 10ms;
  for (Nanos now = 10ms; now <= 100ms; now += 10ms) unanswered(aged_to(now));
  answered(model_at(3s));
  expect_only(Cause::kAgentHeldUp);
}

TEST_F(StatisticsTest, AMarkerJustAfterTheMarginHasEndedBlamesNoAgentThatRanOnTime) {
  answered(on_timescale(1, model_at(50ms)));
  for (Nanos now = 100ms; now <= 500ms; now += 100ms) unanswered(aged_to(now));
  unanswered(unbounded(aged_to(600ms)), {.disruption = Disruption::kMarker, .marked = {1, HostTime{580ms}}});
  expect_only(Cause::kDaemonSilent);
  EXPECT_NEAR(ms(report.history.numbered(1).began.time_since_epoch()), 550, 1);
}

// An observer can write no note, so its dropout looks just like a pause. It is still counted, with all its
// time.
TEST_F(StatisticsTest, AnUndatedMarkerExcusesNoEarlierDropout) {
  const Statistics at_start = statistics;
  const auto cause_if = [&](bool a_member_read) {
    statistics = at_start;
    model = model_at(0s);
    answered(model_at(6s, Status::kHoldover),
             {.disruption = Disruption::kMarker, .lapse_was_read = a_member_read});
    answered(model_at(6100ms));
    const records::Dropout& dropout = report.history.numbered(1);
    EXPECT_EQ(report.dropouts, 1U);
    EXPECT_LE(dropout.began, HostTime{501ms});
    EXPECT_EQ(dropout.began + dropout.length, HostTime{6100ms});
    return dropout.cause;
  };
  EXPECT_EQ(cause_if(true), Cause::kAgentHeldUp);
  const Cause unread = cause_if(false);
  EXPECT_TRUE(unread == Cause::kAgentHeldUp || unread == Cause::kMarker);
  known_bug("undated-marker-excuses-a-dropout", unread == Cause::kAgentHeldUp);
}

TEST_F(StatisticsTest, ALapseThatAMemberReadBlamesTheHoldUpThoughTheMarkerTookTheCounterBack) {
  answered(model_at(10ms, Status::kHoldover, 4s),
           {.disruption = Disruption::kMarker, .lapse_was_read = true});
  expect_only(Cause::kAgentHeldUp);
  EXPECT_NEAR(ms(report.history.numbered(1).began.time_since_epoch()), 500, 1);
}

TEST_F(StatisticsTest, ALapseThatAMemberReadAfterALeapBlamesNoAgent) {
  answered(model_at(1h + 100ms, Status::kHoldover, -1h),
           {.disruption = Disruption::kMarker, .lapse_was_read = true});
  expect_only(Cause::kMarker);
}

TEST_F(StatisticsTest, ALostPageDoesNotLengthenAMarkersExcuseForADeadAgent) {
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  model = {};
  restart();
  answered(model_at(6s, Status::kHoldover));
  expect_only(Cause::kAgentDown);
}

TEST_F(StatisticsTest, OnlyAnExchangeThatFindsTheOldLineRightConfirmsTheTimeBeforeADropout) {
  unanswered(model_at(1s, Status::kHoldover));
  EXPECT_NEAR(report.unconfirmed[1], 501, 1);
  answered(model_at(60s));
  EXPECT_EQ(report.unconfirmed[1], 1);

  answered(model_at(120s, Status::kSynced, 20us));  // Within the bound, which has grown to 60 us.
  EXPECT_NEAR(report.unconfirmed[2], 501, 1);

  unanswered(model_at(121s, Status::kHoldover, 20us));
  unanswered(model_at(122s, Status::kHoldover, 20us), {.disruption = Disruption::kMarker});
  answered(model_at(123s, Status::kSynced, 20us));
  EXPECT_NEAR(report.unconfirmed[3], 501, 1);
}

TEST_F(StatisticsTest, ADropoutLastsUntilReadersGetTheModelThatEndsIt) {
  answered(model_at(100ms), {.in_force = RawTime{550ms}});
  ASSERT_EQ(report.dropouts, 1U);
  EXPECT_EQ(report.history.numbered(1).began + report.history.numbered(1).length, HostTime{550ms});
}

TEST_F(StatisticsTest, AModelThatHasRunOutWhenReadersGetItMakesOneDropout) {
  answered(model_at(100ms), {.in_force = RawTime{650ms}});
  unanswered(model_at(700ms, Status::kHoldover));
  EXPECT_EQ(report.dropouts, 1U);
}

TEST_F(StatisticsTest, CountsADropoutThatTheLastAgentHadNoTimeToReport) {
  model = unbounded(model_at(100ms));
  statistics = Statistics{2, report, model};
  answered(model_at(200ms));
  expect_only(Cause::kAgentDown);
  EXPECT_EQ(report.history.numbered(1).length, 200ms);
}

TEST_F(StatisticsTest, ALostPageIsDatedFromTheLastRoundThatHadIt) {
  for (const Nanos now : {100ms, 5000ms}) {
    const HostTime last_round = report.time;
    answered(model_at(now), {.handed_over = true});
    EXPECT_EQ(report.history.numbered(report.dropouts).began, last_round);
  }
  statistics = Statistics{2, report, model = {}};
  answered(model_at(8s));
  EXPECT_EQ(report.history.numbered(3).began, HostTime{5s});
}

TEST_F(StatisticsTest, BooksAGapThoughTheAgentRestartsBeforeAnExchangeConfirmsIt) {
  unanswered(model_at(10s, Status::kHoldover));
  statistics = Statistics{2, report, model};
  answered(model_at(11s));
  ASSERT_EQ(report.dropouts, 1U);
  EXPECT_NEAR(ms(report.outside_synced), 10'500, 3);
}

TEST_F(StatisticsTest, BooksNoLeapThoughTheAgentRestartsInTheOutage) {
  for (const Nanos now : {2s, 4s, 6s}) unanswered(model_at(now, Status::kHoldover));
  unanswered(model_at(106s, Status::kHoldover));
  statistics = Statistics{2, report, model};
  answered(model_at(107s, Status::kSynced, -100s));
  EXPECT_LE(report.outside_synced, 7001ms);
}

TEST_F(StatisticsTest, CountsALostPageThoughTheAgentRestartsBeforeItHasAClock) {
  const records::GuestReport before_the_loss = report;
  const auto dropouts_after = [&](int starts) {
    report = before_the_loss;
    model = {};
    for (int start = 0; start < starts; ++start) {
      statistics = Statistics{2, report, model};
      unanswered({});
    }
    answered(model_at(8s));
    return report.dropouts;
  };
  for (const int starts : {1, 2, 3}) {
    EXPECT_EQ(dropouts_after(starts), 1U);
    EXPECT_NEAR(ms(report.outside_synced), 8000, 3);
  }
}

// With no PATH.last and no daemon, a clock starts from the host's last word, however old that is.
TEST_F(StatisticsTest, BooksTheGapOfALostPageThoughTheNewClockStartsBehindOrTheCounterHasLeapt) {
  const records::GuestReport before_the_loss = report;
  for (const Nanos guess : {100ms, 3000ms, 8000ms}) {
    for (const Nanos leap : {0s, 3600s}) {
      for (const bool restarts : {false, true}) {
        SCOPED_TRACE(testing::Message() << ms(guess) << " ms, " << ms(leap) << " ms, " << restarts);
        model = {};
        statistics = Statistics{2, before_the_loss, model};
        unanswered({});
        if (restarts) statistics = Statistics{3, report, model};
        unanswered(model_at(8s + leap, Status::kHoldover, guess - 8s - leap));
        if (restarts) statistics = Statistics{4, report, model};
        answered(model_at(9s + leap, Status::kSynced, -leap));
        EXPECT_EQ(report.dropouts, 1U);
        EXPECT_NEAR(ms(report.outside_synced), 9000, 3);
      }
    }
  }
}

TEST_F(StatisticsTest, CountsALapseThatBeganAndEndedBetweenTwoRounds) {
  answered(model_at(400ms));
  EXPECT_EQ(report.dropouts, 0U);
  answered(model_at(950ms));
  expect_only(Cause::kAgentHeldUp);
  EXPECT_NEAR(ms(report.outside_synced), 50, 3);
  EXPECT_NEAR(ms(report.history.numbered(1).began.time_since_epoch()), 900, 3);
  EXPECT_EQ(report.history.numbered(1).length, report.outside_synced);
  EXPECT_GT(report.widest_recent_error, kSyncedLimit);
}

TEST_F(StatisticsTest, ABootCountsTowardsTheWidestBoundOnlyIfOldHandlesMayBeLeft) {
  for (const bool has_stragglers : {false, true}) {
    model = {};
    statistics = Statistics{2, {}, model};
    for (const Nanos now : {100ms, 200ms}) answered(model_at(now), {.has_stragglers = has_stragglers});
    EXPECT_EQ(report.widest_recent_error == kUnbounded, has_stragglers);
  }
}

TEST_F(StatisticsTest, TheWidestBoundIsOpenAfterABoundWasFoundWrongAndTakenBack) {
  statistics.count_wrong_stretch(HostTime{}, HostTime{100ms});
  answered(model_at(100ms, Status::kHoldover));
  EXPECT_LT(report.error, kUnbounded);
  EXPECT_EQ(report.widest_recent_error, kUnbounded);
}

TEST_F(StatisticsTest, TheWidestBoundIsOpenForAsLongAsAHandleMayBeOnALostPage) {
  for (Nanos now = 100ms; now < 200s; now += 100ms) answered(model_at(now), {.has_stragglers = true});
  EXPECT_EQ(report.widest_recent_error, kUnbounded);
  for (Nanos now = 200s; now < 400s; now += 100ms) answered(model_at(now));
  EXPECT_LE(report.widest_recent_error, kSyncedLimit);
}

TEST_F(StatisticsTest, BlamesNoSilenceForANewSteeringLimit) {
  for (const Nanos now : {100ms, 200ms, 300ms}) unanswered(model_at(now), {.steering_limit_ppm = 2});
  answered(model_at(400ms, Status::kHoldover), {.steering_limit_ppm = 1});
  expect_only(Cause::kReferenceBroke);
}

TEST_F(StatisticsTest, AnOutageIsOneDropoutHoweverLong) {
  for (Nanos now = 100ms; now <= 2s; now += 100ms) unanswered(aged_to(now));
  expect_only(Cause::kDaemonSilent);
  EXPECT_EQ(report.history.numbered(1).length, kUnbounded);
  answered(model_at(2100ms));
  EXPECT_NEAR(ms(report.history.numbered(1).length), 1600, 3);
  EXPECT_NEAR(ms(report.outside_synced), 1600, 3);
}

TEST_F(StatisticsTest, AMarkerExcusesOnlyThePromisedRecovery) {
  answered(model_at(20s, Status::kHoldover), {.disruption = Disruption::kMarker, .marker = 7});
  diagnostics.needs_new_epoch = 1;
  for (Nanos now = 20100ms; now <= 31s; now += 100ms) {
    answered(model_at(now, Status::kHoldover));
    expect_only(now <= 23s ? Cause::kMarker : Cause::kHostBehind);
  }
}

TEST_F(StatisticsTest, TheTimeSinceAMemberMetAMarkerIsPartOfThatRecovery) {
  answered(model_at(20s, Status::kHoldover), {.disruption = Disruption::kMarker, .marker_was_met = 2s});
  for (Nanos now = 20100ms; now <= 22s; now += 100ms) {
    unanswered(model_at(now, Status::kHoldover));
    EXPECT_EQ(report.history.numbered(1).cause == Cause::kMarker, now <= 21s);
  }
}

TEST_F(StatisticsTest, ADaemonThatKeepsAMarkedGuestOutIsTheCause) {
  unanswered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker, .marker = 7});
  for (Nanos now = 200ms; now <= 4s; now += 100ms) unanswered(model_at(now, Status::kHoldover));
  expect_only(Cause::kDaemonSilent);
}

TEST_F(StatisticsTest, AFrozenPauseIsPartOfItsDropoutsLength) {
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker, .marker = 7});
  answered(model_at(200ms, Status::kSynced, 30s));
  expect_only(Cause::kMarker);
  EXPECT_EQ(report.history.numbered(1).length, 30200ms);
  EXPECT_EQ(report.outside_synced, 200ms);
}

TEST_F(StatisticsTest, APauseThatIsMarkedWithinTheMarginCountsAsTimeOutside) {
  answered(model_at(400ms, Status::kHoldover), {.disruption = Disruption::kMarker, .marker = 7});
  answered(model_at(500ms));
  EXPECT_EQ(report.outside_synced, 500ms);
  EXPECT_EQ(report.history.numbered(1).length, report.outside_synced);
}

TEST_F(StatisticsTest, AContradictionIsToldFromSlowExchanges) {
  answered(model_at(100ms, Status::kHoldover));
  expect_only(Cause::kNoCleanSample);
  answered(model_at(200ms));
  ++diagnostics.contradictions;
  answered(model_at(300ms, Status::kHoldover));
  EXPECT_EQ(report.history.numbered(2).cause, Cause::kContradiction);
}

TEST_F(StatisticsTest, ALeapThatNeedsANewEpochIsLoggedAsThatAndNotAsItsContradiction) {
  diagnostics.needs_new_epoch = diagnostics.contradictions = 1;
  exchange(RawTime{1h + 100ms}, HostTime{100ms});
  unanswered(model_at(1h + 100ms, Status::kHoldover));
  expect_only(Cause::kHostBehind);
}

TEST_F(StatisticsTest, ANewEpochAddsNothingToADropoutsLength) {
  statistics.count_wrong_stretch(HostTime{}, HostTime{100ms});
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kAlarm});
  ClockModel afresh = model_at(300ms, Status::kSynced, -1h);
  afresh.epoch = 2;
  answered(afresh);
  expect_only(Cause::kReferenceBroke);
  EXPECT_EQ(report.history.numbered(1).length, 300ms);
  EXPECT_EQ(report.history.numbered(1).began, HostTime{-1h});
  EXPECT_EQ(report.wrong.from, HostTime{-1h});
  EXPECT_EQ(report.wrong.until, HostTime{100ms - 1h});
}

class LeapTest : public StatisticsTest {
 protected:
  // The counter has leapt by two hours. Exchanges show it at 800 ms, and an operator consents at 2 s.
  void expect_booked_from(Nanos left) {
    ClockModel ahead = model_at(2h + 800ms, Status::kHoldover);
    ahead.target.time -= 2h;
    answered(ahead);
    ClockModel afresh = model_at(2h + 2s, Status::kSynced, -2h);
    afresh.epoch = clock::drawn_epoch(afresh.epoch, 1);
    answered(afresh);

    ASSERT_EQ(report.dropouts, 1U);
    EXPECT_NEAR(ms(report.outside_synced), ms(2s - left), 0.01);
    const records::Dropout& dropout = report.history.numbered(1);
    EXPECT_NEAR(ms(dropout.began.time_since_epoch()), ms(left), 1);
    EXPECT_EQ(dropout.began + dropout.length, HostTime{2s});
  }
};

TEST_F(LeapTest, UnderAMarkerWithNoDateIsNoOutageOfItsLength) {
  unanswered(model_at(2h + 700ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  expect_booked_from(0s);
}

TEST_F(LeapTest, NorIsOneWhileNoAgentRuns) {
  answered(model_at(10ms));
  statistics = Statistics(2, report, model);
  unanswered(model_at(2h + 700ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  expect_booked_from(10ms);
}

TEST_F(LeapTest, NorIsOneWithNoMarkerInARoundWithNoAnswer) {
  unanswered(model_at(2h + 700ms, Status::kHoldover));
  expect_booked_from(0s);
}

TEST_F(LeapTest, NorIsOneWithNoMarkerThatTheModelHasYetToAccept) {
  exchange(RawTime{2h + 100ms}, HostTime{100ms});
  unanswered(model_at(2h + 100ms, Status::kHoldover));
  expect_booked_from(100ms);
}

TEST(Statistics, DoesNotCountTheWayToTheFirstSynced) {
  Statistics statistics(1, {}, ClockModel{});
  statistics.count_round({}, model_at(1s, Status::kHoldover), {}, {});
  statistics.count_round(model_at(1s, Status::kHoldover), model_at(2s), {}, {});
  EXPECT_EQ(statistics.report().dropouts, 0U);
  EXPECT_EQ(statistics.report().outside_synced, 0ns);
}

TEST_F(StatisticsTest, ANewAgentCountsTheDropoutThatTheDeadOneCouldNot) {
  Statistics next(2, report, model);
  next.count_round(model, model_at(2s, Status::kHoldover), {}, {});
  EXPECT_EQ(next.report().dropouts, 1U);
  EXPECT_EQ(next.report().history.numbered(1).cause, Cause::kAgentDown);
  EXPECT_EQ(next.report().agent_id, 2U);
  EXPECT_EQ(next.report().first_agent_id, 1U);
}

TEST_F(StatisticsTest, AMarkerDoesNotExcuseTheTimeWithoutAnAgent) {
  const auto cause_after = [&](Nanos outage) {
    Statistics next(2, report, model);
    next.count_round({}, model_at(outage, Status::kHoldover), {}, {.disruption = Disruption::kMarker});
    return name(next.report().history.numbered(1).cause);
  };
  EXPECT_EQ(cause_after(300ms), "marker");
  EXPECT_EQ(cause_after(700ms), "agent_down");
  model.bound.growth = {};
  EXPECT_EQ(cause_after(2s), "marker");
  EXPECT_EQ(cause_after(4s), "agent_down");
}

TEST_F(StatisticsTest, AnAgentThatDiesInTheRecoveryEndsAMarkersExcuse) {
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  Statistics next(2, report, model);
  next.count_round(model, model_at(5s), {}, {});
  EXPECT_EQ(name(next.report().history.numbered(1).cause), "agent_down");
}

TEST_F(StatisticsTest, RestartsOfTheAgentDoNotLengthenAMarkersExcuse) {
  unanswered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  for (Nanos now = 200ms; now <= 4s; now += 100ms) {
    if (now % 1s == 0s) statistics = Statistics{2, report, model};
    unanswered(model_at(now, Status::kHoldover));
    expect_only(now <= 3100ms ? Cause::kMarker : Cause::kDaemonSilent);
  }
}

TEST_F(StatisticsTest, AMarkerThatANewAgentFindsHasAnExcuseOfItsOwn) {
  for (Nanos now = 100ms; now <= 4s; now += 100ms) answered(model_at(now));
  statistics = Statistics{2, report, model};
  unanswered(model_at(4100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  answered(model_at(4200ms));
  expect_only(Cause::kMarker);
}

TEST_F(StatisticsTest, APauseStaysInItsDropoutOnANewTimescale) {
  statistics.note_utc({.timescale = 0, .offset = 1000h});
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  ClockModel moved = model_at(200ms, Status::kHoldover, 1h + 30s);  // It was paused for 30 s.
  moved.epoch = 2;
  answered(moved);
  ASSERT_TRUE(statistics.wants_utc());
  statistics.note_utc({.timescale = 2, .offset = 999h});
  moved = model_at(300ms, Status::kSynced, 1h + 30s);
  moved.epoch = 2;
  answered(moved);
  EXPECT_EQ(report.history.numbered(1).began, HostTime{1h});
  EXPECT_EQ(report.history.numbered(1).length, 30300ms);
}

TEST_F(StatisticsTest, TheFirstReportOnANewTimescaleHasTheTrueDatesAndConfirmsNoneOfThem) {
  statistics.note_utc({.timescale = 0, .offset = 1000h});
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  statistics.note_utc({.timescale = 2, .offset = 999h});
  answered(on_timescale(2, model_at(200ms, Status::kSynced, 1h + 30s)));
  EXPECT_EQ(report.history.numbered(1).began, HostTime{1h});
  EXPECT_EQ(report.history.numbered(1).length, 30200ms);
  EXPECT_NEAR(ms(report.sync.clock_notes().doubted_until - report.time), 0, 0.01);
}

TEST_F(StatisticsTest, APauseOnATimescaleThatNeverGaveUtcMovesNoDate) {
  statistics.note_utc({.timescale = 0, .offset = 1000h});
  answered(model_at(100ms, Status::kHoldover), {.disruption = Disruption::kMarker});
  answered(on_timescale(2, model_at(200ms, Status::kHoldover, 1h + 30s)));
  answered(on_timescale(0, model_at(300ms, Status::kHoldover, 40s)));
  statistics.note_utc({.timescale = 0, .offset = 1000h});
  EXPECT_EQ(report.history.numbered(1).began, HostTime{});
}

// Each round of a silence steers by what is left of the margin, and its line means nothing beyond that.
TEST_F(StatisticsTest, TheTimeBeforeADropoutIsConfirmedThoughItsLastLineHasStrayedSince) {
  ClockModel steered = aged_to(400ms);
  steered.target = {RawTime{400ms}, HostTime{400ms}, {Rate::kOne + Rate::kOne / 2'000'000}};
  unanswered(steered);
  unanswered(model_at(1s, Status::kHoldover));
  answered(model_at(5s));
  ASSERT_EQ(report.dropouts, 1U);
  EXPECT_EQ(report.unconfirmed[1], 1);
}

}  // namespace
}  // namespace cotime::guest
