// Each check on readings is seen to fail just past its limit, and to pass just within it.
#include <gmock/gmock.h>

#include "sim/judge/shared_maxima.h"
#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

std::set<Promise> broken_by(const Trial::Spoil& spoil) { return Trial().read(spoil).broken(); }

std::set<Promise> broken_once_by(const std::function<void(Observation&)>& spoil) {
  return broken_by([&](Nanos time, Observation& seen) {
    if (time == 5s) spoil(seen);
  });
}

TEST(Readings, APerfectClockPassesAndItsErrorIsTheFarEnd) {
  const Verdict verdict = Trial().lapse({}).verdict();
  EXPECT_TRUE(verdict.held());
  EXPECT_EQ(verdict.guests[0].readings, 20'000);
  EXPECT_EQ(verdict.guests[0].error.worst, 20ns);
  EXPECT_THAT(verdict.guests[0].dropouts, IsEmpty());
}

TEST(Readings, OneNanosecondBehindAnotherReaderIsCaught) {
  EXPECT_THAT(broken_once_by([](Observation& seen) { seen.floor = seen.reading.time; }), IsEmpty());
  EXPECT_THAT(broken_once_by([](Observation& seen) { seen.floor = seen.reading.time + 1ns; }),
              ElementsAre(Promise::kOrder));
}

TEST(Readings, OrderHoldsEvenWhileUnbounded) {
  EXPECT_THAT(broken_once_by([](Observation& seen) { Trial::hold_over(seen, -1ms - 1ns, kUnbounded); }),
              Contains(Promise::kOrder));
}

TEST(Readings, UnsyncedIsOnlyForBeforeTheFirstSync) {
  EXPECT_THAT(broken_once_by([](Observation& seen) { seen.reading = {}; }), ElementsAre(Promise::kOrder));
  EXPECT_THAT(broken_by([](Nanos time, Observation& seen) {
                seen.reading = time < 1s ? clock::Reading{} : seen.reading;
              }),
              IsEmpty());
}

TEST(Readings, SyncedIsJudgedByTheNearEndOfTheBracket) {
  const auto biased = [](Nanos bias) {
    return broken_by([=](Nanos, Observation& seen) { seen.reading.time += bias; });
  };
  for (const int sign : {1, -1}) {
    EXPECT_THAT(biased(sign * 320ns), IsEmpty());
    EXPECT_THAT(biased(sign * 321ns), ElementsAre(Promise::kSynced));
  }
  EXPECT_THAT(broken_once_by([](Observation& seen) { seen.reading.error = 1000ns; }), IsEmpty());
  EXPECT_THAT(broken_once_by([](Observation& seen) { seen.reading.error = 1001ns; }),
              ElementsAre(Promise::kSynced));
}

TEST(Readings, HoldoverMustBeHonest) {
  EXPECT_THAT(broken_once_by([](Observation& seen) { Trial::hold_over(seen, 5020ns, 5us); }), IsEmpty());
  EXPECT_THAT(broken_once_by([](Observation& seen) { Trial::hold_over(seen, 5021ns, 5us); }),
              ElementsAre(Promise::kHoldover));
}

TEST(Readings, AWildTimeIsABreachAndNoOverflow) {
  for (const std::int64_t time : {INT64_MIN, INT64_MAX})
    EXPECT_THAT(broken_once_by([=](Observation& seen) { seen.reading.time = host_time(time); }),
                Contains(Promise::kSynced));
}

// No two neighbours show it: in 10 us, 600 ppm is far less than a bracket.
TEST(Readings, TheRateIsCheckedOverEverySpanOfAStretch) {
  const auto slewing = [](int ppm) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      seen.reading.time += std::min<Nanos>(time, 1500us) * ppm / 1'000'000;
      seen.reading.error = 1000ns;
    };
    return Trial(outage(0.01, 20)).read(spoil, 10us, 5ms).broken();
  };
  for (const int sign : {1, -1}) {
    EXPECT_THAT(slewing(sign * 500), IsEmpty());
    EXPECT_THAT(slewing(sign * 600), ElementsAre(Promise::kSlewing));
  }
}

// The clock starts `error` off, and is corrected from 10 ms on at `rate`, until it is `past` beyond zero.
std::set<Promise> broken_by_correction(Nanos error, double rate, Nanos past, const std::string& events = "") {
  const auto spoil = [=](Nanos time, Observation& seen) {
    const auto done = std::chrono::duration_cast<Nanos>(std::max(time - 10ms, 0ns) * rate);
    const Nanos left = std::max(abs(error) - done, -past);
    Trial::hold_over(seen, error > 0ns ? left : -left, abs(error));
  };
  return Trial(events + outage(0.1, 20)).read(spoil, 20us, 50ms).broken();
}

TEST(Readings, CorrectionsAreSlewsAtNoLessThanHalfSpeed) {
  EXPECT_THAT(broken_by_correction(-30s, 1500, 0ns), IsEmpty());
  EXPECT_THAT(broken_by_correction(-30s, 1e7, 0ns), ElementsAre(Promise::kSlewing));
  EXPECT_THAT(broken_by_correction(5ms, 0.5, 0ns), IsEmpty());
  EXPECT_THAT(broken_by_correction(5ms, 0.55, 0ns), ElementsAre(Promise::kSlewing));
}

// The clock is set, or leaves a hold, at 5 ms. It is 400 ms behind until 10 ms, and then catches up in
// `length`. The reader looks every 10 us, but is away from 4 ms until `back`.
std::set<Promise> broken_by_catch_up(bool was_held, Nanos length, Nanos back) {
  Trial trial(outage(0.1, 20));
  ReaderLog& log = trial.evidence.guests[0].readers.emplace_back(Trial::kStart, trial.scenario.length);
  for (Nanos time = 0ns; time < 40ms; time = time == 4ms ? back : time + 10us) {
    const HostTime truth = Trial::kStart + time;
    const Nanos left = 400ms - std::clamp<Nanos>(time - 10ms, 0ns, length) * (400ms / length);
    Observation seen{.before = truth - 20ns, .after = truth + 20ns, .disruptions = was_held ? 1U : 0U};
    if (time >= 5ms) seen.reading = {truth - left, 1s, clock::Status::kHoldover};
    if (time < 5ms && was_held) seen.reading = {truth - 400ms, kUnbounded, clock::Status::kHoldover};
    log.observe(seen);
  }
  return trial.broken();
}

TEST(Readings, AReaderThatComesInDuringACatchUpSeesNoStep) {
  for (const bool was_held : {false, true}) {
    for (Nanos left = 20ms; left > 1us; left /= 2)
      EXPECT_THAT(broken_by_catch_up(was_held, 20ms, 30ms - left), IsEmpty()) << left.count();
  }
}

TEST(Readings, AStepIsCaughtOnceAReaderHasWatchedFor200Microseconds) {
  for (const bool was_held : {false, true}) {
    EXPECT_THAT(broken_by_catch_up(was_held, 10us, 4010us), ElementsAre(Promise::kSlewing));
    EXPECT_THAT(broken_by_catch_up(was_held, 10us, 9800us), ElementsAre(Promise::kSlewing));
  }
}

TEST(Readings, AStepJustAfterAClockWasSetIsCaughtByAReaderThatSawIt) {
  const auto spoil = [](Nanos time, Observation& seen) {
    Trial::hold_over(seen, time == 5ms ? -1ms : 0ns, 1s);
    if (time < 5ms) seen.reading = {};
  };
  EXPECT_THAT(Trial(outage(0.1, 20)).read(spoil, 10us, 10ms).broken(), ElementsAre(Promise::kSlewing));
}

TEST(Readings, ABracketAroundTheTruthDoesNotEndACorrection) {
  Trial trial(outage(0.1, 20));
  ReaderLog& log = trial.evidence.guests[0].readers.emplace_back(Trial::kStart, trial.scenario.length);
  // It catches up 400 ms in 20 ms. The third reading is held up until just before the end.
  for (const Span call : {Span{0us, 0us}, {1ms, 1ms}, {2ms, 19990us}, {19990us, 19990us}, {20ms, 20ms}}) {
    const HostTime truth = Trial::kStart + call.until;
    log.observe({.before = Trial::kStart + call.at,
                 .after = truth,
                 .reading = {truth - (20ms - call.until) * 20, 1s, clock::Status::kHoldover}});
  }
  EXPECT_THAT(trial.broken(), IsEmpty());
}

TEST(Readings, OvershootIsCaughtUnlessHiddenDelayExplainsIt) {
  for (const Nanos error : {5ms, -5ms}) {
    EXPECT_THAT(broken_by_correction(error, 0.4, 270ns), IsEmpty());
    EXPECT_THAT(broken_by_correction(error, 0.4, 271ns), ElementsAre(Promise::kOvershoot));
  }
  const std::string hidden = event("delay", 0, 20, "direction = 'to_host'\nwhere = 'hidden'\nns = 600");
  EXPECT_THAT(broken_by_correction(5ms, 0.4, 570ns, hidden), IsEmpty());
  EXPECT_THAT(broken_by_correction(5ms, 0.4, 571ns, hidden), ElementsAre(Promise::kOvershoot));
}

TEST(Readings, WanderDuringAPauseIsNoOvershootButASlewThatRanOnIs) {
  const auto found_at = [](Nanos error) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      Trial::hold_over(seen, time == 0s ? -5ms : error, 1s);
    };
    return Trial(event("pause", 0.1, 10, "counter = 'running'") + outage(10, 20)).read(spoil, 10s).broken();
  };
  EXPECT_THAT(found_at(7us), IsEmpty());
  EXPECT_THAT(found_at(8us), ElementsAre(Promise::kOvershoot));
}

TEST(Readings, TheTruthMayPassAnUnboundedClockButACorrectionFromThereIsWatched) {
  const auto then = [](Nanos error, Nanos bound) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      Trial::hold_over(seen, time == 0s ? 500us : error, time == 0s ? kUnbounded : bound);
    };
    return Trial(outage(0.1, 20)).read(spoil, 2ms, 10ms).broken();
  };
  EXPECT_THAT(then(-400us, kUnbounded), IsEmpty());
  EXPECT_THAT(then(-400us, 1ms), ElementsAre(Promise::kOvershoot));
}

TEST(Readings, TheTruthMayPassAHeldClockWhileNobodyReadsIt) {
  const auto broken = [](Nanos held, Nanos bounded, Nanos later) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      seen.disruptions = time == 0s ? 0 : 1;
      if (time == 2ms) Trial::hold_over(seen, held, kUnbounded);
      if (time > 2ms) Trial::hold_over(seen, time == 4ms ? bounded : later, 1ms);
    };
    return Trial(outage(0.1, 20)).read(spoil, 2ms, 10ms).broken();
  };
  EXPECT_THAT(broken(15us, -400us, -400us), IsEmpty());
  EXPECT_THAT(broken(15us, -400us, 1us), ElementsAre(Promise::kOvershoot));
  EXPECT_THAT(broken(15us, 12us, -1us), ElementsAre(Promise::kOvershoot));
  EXPECT_THAT(broken(-15us, 1us, 1us), ElementsAre(Promise::kOvershoot));
}

TEST(Readings, AJumpAcrossZeroBetweenTwoReadingsIsNoOvershoot) {
  const auto paused_until = [](double until) {
    const auto spoil = [](Nanos time, Observation& seen) {
      Trial::hold_over(seen, time <= 1s ? 5ms : -5ms, time <= 1s ? kUnbounded : 10ms);
    };
    const std::string jump = event("pause", 0.2, until, "counter = 'running'\njump_ns = -1e7");
    return Trial(jump + outage(0.1, 20)).read(spoil, 1s, 3s).broken();
  };
  EXPECT_THAT(paused_until(1.5), IsEmpty());
  EXPECT_THAT(paused_until(0.5), ElementsAre(Promise::kOvershoot));
}

TEST(Readings, OvershootWithNoCleanSampleIsReportedAsExcusedOnlyIfItBeganThere) {
  const auto dirty_from = [](double at) {
    const auto spoil = [](Nanos time, Observation& seen) {
      Trial::hold_over(seen, time < 10ms ? -50us : 2020ns, 1ms);
    };
    const std::string dirt =
        event("delay", at, 20, "direction = 'to_host'\nwhere = 'hidden'\njitter_ns = 2e6");
    return Trial(dirt).read(spoil, 1ms, 50ms).verdict();
  };
  EXPECT_TRUE(dirty_from(0).held());
  EXPECT_EQ(dirty_from(0).guests[0].excused_overshoot, 2us);
  EXPECT_FALSE(dirty_from(0.02).held());
}

Trial::Spoil wrong_in(Span span) {
  return [=](Nanos time, Observation& seen) {
    if (span.contains(time)) seen.reading.time += 2us;
    if (Span{span.until, span.until + 50ms}.contains(time)) Trial::hold_over(seen, 0ns, 5us);
  };
}

TEST(Readings, AWrongReadingFailsWhateverCausedItAndNamesTheAssumption) {
  const auto named = [](const std::string& events, Span wrong) {
    const Verdict verdict = Trial(events).read(wrong_in(wrong)).verdict();
    EXPECT_FALSE(verdict.held());
    return verdict.breaches.back().assumption;
  };
  const std::string step = event("frequency", 5, 20, "step_ppm = 20");
  const std::string pause = event("pause", 4, 5, "counter = 'frozen'\nstep_ppm = 20\n");
  EXPECT_EQ(named(step, {5010ms, 5030ms}), "frequency outside the envelope");
  EXPECT_EQ(named(step, {4000ms, 4030ms}), "");
  EXPECT_EQ(named(pause, {5s, 5001ms}), "");
  EXPECT_EQ(named(event("pause", 4, 5, "counter = 'frozen'\nmarker = false"), {5s, 5001ms}),
            "disruption with no marker");
  EXPECT_EQ(
      named("[[group]]\noscillator = 'shared'\n" + event("frequency", 5, 20, "step_ppm = 0.01"), {15s, 16s}),
      "change of frequency on a shared oscillator");
  EXPECT_EQ(named("[[group]]\nfloor_to_host_ns = 900", {5s, 5001ms}),
            "declared floor above the injected delay");
}

TEST(Readings, ABrokenAssumptionSaysHowLongAndHowFarReadingsWereWrong) {
  const std::string step = event("frequency", 5, 20, "step_ppm = 20");
  const BrokenAssumption assumption =
      Trial(step).read(wrong_in({5010ms, 5030ms})).findings().assumptions.at(0);
  EXPECT_EQ(assumption.detected_after, 30ms + 20ns);
  EXPECT_EQ(assumption.wrong_readings, 20);
  EXPECT_EQ(assumption.wrong_for, 29ms + 20ns);
  EXPECT_EQ(assumption.worst_excess, 1680ns);
  EXPECT_TRUE(Trial(step).lapse({{5010ms, 5030ms}}).verdict().held());
}

TEST(Readings, AGuestThatNobodyVouchesForMustStayUnboundedAndThenFollowsItsCounter) {
  const std::string unvouched = "[[group]]\npauses_are_marked = false\n";
  const auto losing = [](Nanos time, Observation& seen) {
    Trial::hold_over(seen, time < 5s ? 0ns : -900us, kUnbounded);
  };
  EXPECT_THAT(Trial(unvouched).lapse({{0s, 20s}}).broken(), ElementsAre(Promise::kHoldover));
  EXPECT_THAT(Trial(unvouched).read(losing).broken(), ElementsAre(Promise::kSlewing));
  EXPECT_THAT(Trial(unvouched + event("pause", 4.999, 5, "counter = 'frozen'")).read(losing).broken(),
              IsEmpty());
}

// From 5 s to 5.1 s the clock is unbounded, and reads what `shown` makes of the truth.
std::set<Promise> broken_by_hold(bool disrupted, const std::function<Nanos(Nanos)>& shown,
                                 const std::string& keys = "") {
  const auto spoil = [&](Nanos time, Observation& seen) {
    seen.disruptions = disrupted && time >= 5s ? 1 : 0;
    if (time >= 5s) Trial::hold_over(seen, shown(time) - time, kUnbounded);
  };
  return Trial(keys + event("pause", 4.99, 5, "counter = 'running'\njump_ns = 1e9") + outage(5, 20))
      .read(spoil, 50us, 5100ms)
      .broken();
}

TEST(Readings, OnlyAfterADisruptionMayTheClockStandStillOrGoInStairs) {
  const auto still = [](Nanos) { return Nanos{5s}; };
  const auto stairs = [](Nanos time) { return time / 8ms * Nanos{8ms}; };
  EXPECT_THAT(broken_by_hold(true, still), IsEmpty());
  EXPECT_THAT(broken_by_hold(true, stairs), IsEmpty());
  EXPECT_THAT(broken_by_hold(false, still), ElementsAre(Promise::kSlewing));
  EXPECT_THAT(broken_by_hold(false, stairs), ElementsAre(Promise::kSlewing));
}

TEST(Readings, AfterAnyMarkerTheClockLeadsByAQuantumAtMost) {
  const auto ahead_by = [](Nanos lead) { return [=](Nanos time) { return time + lead; }; };
  for (const char* const marker : {"", "marker = 'vmclock'\n"}) {
    EXPECT_THAT(broken_by_hold(true, ahead_by(67us), marker), IsEmpty());
    EXPECT_THAT(broken_by_hold(true, ahead_by(75us), marker), ElementsAre(Promise::kSlewing));
  }
}

TEST(Readings, ASecondMarkerInOneHoldAllowsNoMoreThanTheDrift) {
  const auto ahead_from_second = [](Nanos lead) {
    return [=](Nanos time) { return time + (time >= 5050ms ? lead : 0ns); };
  };
  const std::string second = event("pause", 5.0499, 5.05, "counter = 'frozen'");
  EXPECT_THAT(broken_by_hold(true, ahead_from_second(90us), second), IsEmpty());
  EXPECT_THAT(broken_by_hold(true, ahead_from_second(100us), second), ElementsAre(Promise::kSlewing));
}

// The clock has this bound from 4 s, and this lead from a marker at 15 s. It is read once a second.
bool leaps_at_a_late_marker(Nanos bound, Nanos lead) {
  const auto spoil = [&](Nanos time, Observation& seen) {
    seen.disruptions = time >= 15s ? 1 : 0;
    if (time >= 15s) {
      Trial::hold_over(seen, lead, kUnbounded);
    } else if (time >= 4s) {
      Trial::hold_over(seen, 0ns, bound);
    }
  };
  Trial trial(outage(3, 20) + event("pause", 14.99, 15, "counter = 'running'\njump_ns = 1e9"));
  return trial.read(spoil, 1s, 16500ms).broken().contains(Promise::kSlewing);
}

TEST(Readings, AWideBoundAllowsNoLead) {
  for (const Nanos bound : {Nanos{1ms}, Nanos{2s}, kUnbounded}) {
    EXPECT_FALSE(leaps_at_a_late_marker(bound, 500us));
    EXPECT_TRUE(leaps_at_a_late_marker(bound, 600us));
  }
}

// Until 5 s the clock promises SYNCED for another second.
std::set<Promise> broken_by_promise(const std::function<void(Observation&)>& later,
                                    const std::string& events = "") {
  const auto spoil = [&](Nanos time, Observation& seen) {
    if (time <= 5s) seen.synced_until = seen.reading.time + 1s;
    if (time > 5s) later(seen);
  };
  return Trial(outage(5, 20) + events).read(spoil, 1ms, 7s).broken();
}

TEST(Readings, SyncedLastsAsLongAsWasPromised) {
  const auto ending_at = [](Nanos end, std::uint32_t disruptions = 0) {
    return [=](Observation& seen) {
      if (seen.reading.time < Trial::kStart + end) return;
      Trial::hold_over(seen, 0ns, 5us);
      seen.disruptions = disruptions;
    };
  };
  const auto answering = [](Nanos until) {
    return [=](Observation& seen) { seen.synced_until = std::max(Trial::kStart + until, seen.reading.time); };
  };
  EXPECT_THAT(broken_by_promise(ending_at(6s)), IsEmpty());
  EXPECT_THAT(broken_by_promise(ending_at(5999ms)), ElementsAre(Promise::kSyncedUntil));
  EXPECT_THAT(broken_by_promise(ending_at(5500ms, 1)), IsEmpty());
  EXPECT_THAT(broken_by_promise(ending_at(5500ms), event("frequency", 5.4, 20, "step_ppm = 20")), IsEmpty());
  EXPECT_THAT(broken_by_promise(answering(6s)), IsEmpty());
  EXPECT_THAT(broken_by_promise(answering(6s - 1ns)), ElementsAre(Promise::kSyncedUntil));
}

TEST(Readings, ARogueIsNotCoveredUntilItReboots) {
  const std::string rogue = event("rogue", 4, 6, "does = 'scribble'");
  EXPECT_THAT(Trial(rogue).read(wrong_in({5s, 5500ms})).broken(), IsEmpty());
  EXPECT_THAT(Trial(rogue).read(wrong_in({6500ms, 6501ms})).broken(), Contains(Promise::kSynced));
}

TEST(Histogram, QuantilesErrHighByAtMostThreePercent) {
  for (const std::int64_t unit : {1, 7, 1000, 123'456'789}) {
    Histogram histogram;
    for (int i = 1; i <= 1000; ++i) histogram.add(Nanos{i * unit});
    const Quantiles quantiles = histogram.quantiles();
    EXPECT_EQ(quantiles.count, 1000);
    EXPECT_EQ(quantiles.worst, Nanos{1000 * unit});
    EXPECT_THAT(quantiles.p50.count(), testing::AllOf(testing::Ge(500 * unit), testing::Le(516 * unit)));
    EXPECT_GE(quantiles.p99.count(), 990 * unit);
  }
}

std::string lost_at_5s(const std::string& file, const std::string& fault) {
  return event("file", 5, 5.001, "file = '" + file + "'\nfault = '" + fault + "'");
}

TEST(Epochs, KeepOrderAcrossALossUnlessNoAgentAndNoFileLivedThroughIt) {
  const std::string folder = lost_at_5s("page", "remounted");
  const std::string page = lost_at_5s("page", "deleted");
  const std::string region = lost_at_5s("region", "deleted");
  const std::string loss = folder + region;
  const std::string no_agent = event("kill", 4, 6, "process = 'agent'");
  const auto broken = [](const std::string& events, HostTime Observation::* floor) {
    return Trial(events)
        .read([floor](Nanos time, Observation& seen) {
          seen.epoch = time < 6800ms ? 7 : 8;
          if (time == 7s) seen.*floor = seen.reading.time + 1ns;
        })
        .broken();
  };
  EXPECT_THAT(broken(loss, &Observation::earlier_epochs_floor), ElementsAre(Promise::kOrder));
  EXPECT_THAT(broken(no_agent, &Observation::earlier_epochs_floor), ElementsAre(Promise::kOrder));
  EXPECT_THAT(broken(loss + no_agent, &Observation::earlier_epochs_floor), IsEmpty());
  EXPECT_THAT(broken(loss + no_agent, &Observation::floor), ElementsAre(Promise::kOrder));

  const std::string jump = event("pause", 4.5, 4.6, "counter = 'frozen'");
  const std::string both = page + region;
  for (const std::string& some : {folder, page, region, both, both + jump})
    EXPECT_THAT(broken(some + no_agent, &Observation::earlier_epochs_floor), ElementsAre(Promise::kOrder));
  for (const std::string& all : {folder + jump, lost_at_5s("page", "truncated")})
    EXPECT_THAT(broken(all + no_agent, &Observation::earlier_epochs_floor), IsEmpty());

  const auto rebooted_by = [&](double second) {
    return broken(loss + no_agent + event("kill", 6.5, second, "process = 'guest'"),
                  &Observation::earlier_epochs_floor);
  };
  EXPECT_THAT(rebooted_by(7.1), IsEmpty());
  EXPECT_THAT(rebooted_by(6.7), ElementsAre(Promise::kOrder));

  const std::string paused = loss + event("pause", 3.5, 5.5, "counter = 'running'");
  EXPECT_THAT(broken(paused + event("kill", 3, 4, "process = 'agent'"), &Observation::earlier_epochs_floor),
              IsEmpty());
  EXPECT_THAT(broken(paused + event("kill", 2, 3, "process = 'agent'"), &Observation::earlier_epochs_floor),
              ElementsAre(Promise::kOrder));
}

const std::string kOrphaning = lost_at_5s("page", "remounted") + lost_at_5s("region", "deleted") +
                               event("kill", 4, 6, "process = 'agent'");

TEST(Epochs, AnAgentThatRanForASecondAfterALossHasLivedThroughIt) {
  const auto broken = [](const std::string& events) {
    return Trial(lost_at_5s("page", "remounted") + lost_at_5s("region", "deleted") + events)
        .read([](Nanos time, Observation& seen) {
          seen.epoch = time < 6800ms ? 7 : 8;
          if (time == 7s) seen.earlier_epochs_floor = seen.reading.time + 1ns;
        })
        .broken();
  };
  const std::string later = event("kill", 6.1, 6.5, "process = 'agent'");
  EXPECT_THAT(broken(later), ElementsAre(Promise::kOrder));
  EXPECT_THAT(broken(event("kill", 5.9, 6.5, "process = 'agent'")), IsEmpty());
  EXPECT_THAT(broken(event("hang", 4.9, 5.5, "process = 'agent'") + later), IsEmpty());
}

TEST(Epochs, AFallBelowAnObserverAfterALossWithNoAgentIsReportedToo) {
  Trial trial(kOrphaning);
  trial.read([](Nanos time, Observation& seen) {
    seen.epoch = time < 6100ms ? 7 : 8;
    if (time == 6100ms) seen.observed_floor = seen.reading.time + 5ns;
  });
  EXPECT_EQ(trial.verdict().guests[0].disorder_after_loss, 5ns);
}

TEST(Epochs, NoLossExcusesAHandleThatReadsBelowItsOwnLastReading) {
  const auto steps_back = [](Nanos time, Observation& seen) {
    seen.epoch = time < 6s ? 7 : 8;
    if (time >= 5s && time < 6s) Trial::hold_over(seen, 2ms, kUnbounded);
  };
  EXPECT_THAT(Trial(kOrphaning).read(steps_back).broken(), Contains(Promise::kOrder));
}

TEST(Epochs, AFallBelowAnotherHandleAfterALossWithNoAgentIsReportedAsTheKnownBug) {
  Trial trial(kOrphaning);
  trial.read([](Nanos time, Observation& seen) {
    seen.epoch = time < 6100ms ? 7 : 8;
    if (time == 6100ms) seen.earlier_epochs_floor = seen.reading.time + 5ns;
  });
  EXPECT_EQ(trial.verdict().guests[0].disorder_after_loss, 5ns);
}

TEST(Epochs, ALossExcusesAFallOnlyByTheTimeOutsideSyncedAndTheCountersLeaps) {
  const auto broken = [](const std::string& events, Nanos fall, std::uint64_t epoch) {
    return Trial(kOrphaning + events)
        .read([=](Nanos time, Observation& seen) {
          seen.epoch = time < 6100ms ? 7 : epoch;
          if (time >= 5600ms && time < 6200ms) Trial::hold_over(seen, 0ns, kUnbounded);
          if (time == 6100ms) seen.earlier_epochs_floor = seen.reading.time + fall;
        })
        .broken();
  };
  const std::string leap = event("pause", 4.5, 4.6, "counter = 'running'\njump_ns = 2e9");
  for (const std::uint64_t epoch : {std::uint64_t{8}, clock::kPrivateEpochs}) {
    EXPECT_THAT(broken("", 500ms, epoch), Not(Contains(Promise::kOrder)));
    EXPECT_THAT(broken("", 520ms, epoch), Contains(Promise::kOrder));
    EXPECT_THAT(broken(leap, 2500ms, epoch), Not(Contains(Promise::kOrder)));
    EXPECT_THAT(broken(leap, 2520ms, epoch), Contains(Promise::kOrder));
  }
}

TEST(Epochs, ALossWithNoAgentExcusesNoLaterEpoch) {
  const auto below_another = [](Nanos time, Observation& seen) {
    seen.epoch = time < 6s ? 7 : time < 15100ms ? 8 : 9;
    if (time == 15100ms) seen.earlier_epochs_floor = seen.reading.time + 1ns;
  };
  const std::string later = event("file", 15, 15.001, "file = 'page'\nfault = 'deleted'");
  EXPECT_THAT(Trial(kOrphaning + later).read(below_another).broken(), ElementsAre(Promise::kOrder));
}

TEST(Epochs, UnderALivingAgentOnlyACutLetsAPrivateOneStartBelowAnotherHandle) {
  const auto broken = [](const std::string& fault, std::uint64_t next) {
    return Trial(event("file", 5, 5.001, "file = 'region'\nfault = '" + fault + "'"))
        .read([next](Nanos time, Observation& seen) {
          seen.epoch = time < 5100ms ? 7 : next;
          if (time == 5100ms) seen.earlier_epochs_floor = seen.reading.time + 1ns;
        })
        .broken();
  };
  EXPECT_THAT(broken("truncated", clock::kPrivateEpochs), IsEmpty());
  EXPECT_THAT(broken("truncated", 8), ElementsAre(Promise::kOrder));
  EXPECT_THAT(broken("deleted", clock::kPrivateEpochs), ElementsAre(Promise::kOrder));
}

TEST(Epochs, AHandleThatCanFollowMustHaveATimeWithinTheLimitOfRecovery) {
  const auto unset = [](Nanos time, Observation& seen) {
    if (time >= 6s) seen.floor = seen.reading.time;
    if (time < 12s) seen.reading = {HostTime{}, kUnbounded, clock::Status::kUnsynced};
  };
  EXPECT_THAT(Trial(kOrphaning).read(unset).broken(), Contains(Promise::kOrder));
}

TEST(Epochs, NotEvenAConfinedReaderMayGoBackToUnsynced) {
  Trial trial(kOrphaning);
  trial.read([](Nanos time, Observation& seen) {
    if (time >= 6s)
      seen.floor = std::exchange(seen.reading, {HostTime{}, kUnbounded, clock::Status::kUnsynced}).time;
  });
  trial.evidence.guests[0].readers.back().confined = true;
  EXPECT_THAT(trial.broken(), Contains(Promise::kOrder));
}

TEST(Epochs, AConfinedReadersGapsCountUntilTheFirstLoss) {
  const auto broken = [](Span gap) {
    Trial trial(event("file", 10, 10.001, "file = 'page'\nfault = 'deleted'"));
    trial.exchange({0s, 20s}).lapse({}).lapse({gap});
    trial.evidence.guests[0].readers.back().confined = true;
    return trial.broken();
  };
  EXPECT_THAT(broken({4s, 9s}), Not(IsEmpty()));
  EXPECT_THAT(broken({10001ms, 20s}), IsEmpty());
}

TEST(Epochs, AHandleMayStayUnsetBehindTheOthersOnlyIfNoAgentLivedThroughALoss) {
  const std::string loss = event("file", 1, 1.001, "file = 'page'\nfault = 'deleted'");
  const auto unset = [](Nanos time, Observation& seen) {
    if (time >= 2500ms) return;
    if (time >= 2s) seen.floor = seen.reading.time;
    seen.reading = {HostTime{}, kUnbounded, clock::Status::kUnsynced};
  };
  EXPECT_THAT(Trial(loss).read(unset).broken(), ElementsAre(Promise::kOrder));
  EXPECT_THAT(Trial(loss + event("kill", 0.5, 2, "process = 'agent'")).read(unset).broken(), IsEmpty());
}

TEST(Readings, AClockThatALostFileLeftUnboundedMayDriftButNotLeap) {
  const auto broken = [](const std::string& events, Nanos lead) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      seen.disruptions = time >= 5s ? 1 : 0;
      if (time >= 5s) Trial::hold_over(seen, time >= 6s ? lead : 0ns, kUnbounded);
    };
    return Trial(events + outage(4, 20)).read(spoil, 1ms, 6010ms).broken();
  };
  const std::string loss = event("file", 4.99, 5, "file = 'page'\nfault = 'deleted'");
  const std::string marker = event("pause", 5.9, 6, "counter = 'frozen'");
  for (const std::string& events : {loss, loss + marker, marker}) {
    EXPECT_THAT(broken(events, 560us), Not(Contains(Promise::kSlewing)));
    EXPECT_THAT(broken(events, 580us), Contains(Promise::kSlewing));
  }
}

TEST(Readings, NoLossExcusesALeadAtASecondMarker) {
  const auto read = [](Trial& trial, Nanos lead) {
    const auto spoil = [=](Nanos time, Observation& seen) {
      seen.disruptions = time >= 5s ? 1 : 0;
      if (time >= 5s) Trial::hold_over(seen, time >= 6s ? lead : 0ns, kUnbounded);
    };
    return trial.read(spoil, 1ms, 6010ms).broken();
  };
  const std::string markers =
      event("pause", 4.9, 5, "counter = 'frozen'") + event("pause", 5.9, 6, "counter = 'frozen'");
  const std::string pauses = outage(4, 20) + markers;
  const std::string loss = event("file", 4.95, 4.96, "file = 'region'\nfault = 'remounted'");
  Trial both(pauses + loss);
  EXPECT_THAT(read(both, 30ms), Contains(Promise::kSlewing));
  Trial no_loss(pauses);
  EXPECT_THAT(read(no_loss, 30ms), Contains(Promise::kSlewing));
  Trial no_outage(markers + loss);
  EXPECT_THAT(read(no_outage, 30ms), Contains(Promise::kSlewing));
  Trial only_the_page(pauses + event("file", 4.95, 4.96, "file = 'page'\nfault = 'deleted'"));
  EXPECT_THAT(read(only_the_page, 30ms), Contains(Promise::kSlewing));
}

// The floors in its epoch, and in earlier ones.
std::pair<std::int64_t, std::int64_t> read(SharedMaxima::View& view, std::uint64_t epoch, std::int64_t time) {
  view.take_snapshot();
  const auto floors = view.raise(epoch, host_time(time));
  return {ns(floors.in_epoch), ns(floors.in_earlier_epochs)};
}

TEST(Epochs, AReaderThatStaysInTheOldOneIsNotHeldToTheNew) {
  SharedMaxima maxima{};
  SharedMaxima::View stays(maxima);
  SharedMaxima::View follows(maxima);
  EXPECT_EQ(read(stays, 7, 10), std::pair(0L, 0L));
  EXPECT_EQ(read(follows, 7, 20), std::pair(10L, 0L));
  EXPECT_EQ(read(follows, 8, 50), std::pair(0L, 20L));
  EXPECT_EQ(read(stays, 7, 30), std::pair(20L, 0L));
  EXPECT_EQ(read(follows, 8, 60), std::pair(50L, 30L));
}

TEST(Epochs, AConfinedReaderIsHeldOnlyToThoseThatItHasBeenIn) {
  SharedMaxima maxima{};
  SharedMaxima::View stays(maxima, true);
  SharedMaxima::View follows(maxima);
  EXPECT_EQ(read(stays, 7, 10), std::pair(0L, 0L));
  EXPECT_EQ(read(follows, 7, 20), std::pair(10L, 0L));
  EXPECT_EQ(read(follows, 8, 50), std::pair(0L, 20L));
  EXPECT_EQ(read(stays, 9, 30), std::pair(0L, 20L));
  EXPECT_EQ(read(stays, 9, 40), std::pair(30L, 20L));
}

TEST(Epochs, TwoReadersInOnePrivateOneAreComparedAndSoIsOneThatComesBack) {
  constexpr std::uint64_t kPrivate = clock::kPrivateEpochs + 1;
  SharedMaxima maxima{};
  SharedMaxima::View one(maxima);
  SharedMaxima::View other(maxima);
  EXPECT_EQ(read(one, 7, 10), std::pair(0L, 0L));
  EXPECT_EQ(read(other, 7, 15), std::pair(10L, 0L));
  EXPECT_EQ(read(one, kPrivate, 20), std::pair(0L, 15L));
  EXPECT_EQ(read(other, kPrivate, 50), std::pair(0L, 15L));
  EXPECT_EQ(read(one, kPrivate, 30), std::pair(50L, 0L));
  EXPECT_EQ(read(one, kPrivate + 1, 35), std::pair(0L, 0L));
  EXPECT_EQ(read(other, 7, 60), std::pair(15L, 0L));
  EXPECT_EQ(read(one, 7, 40), std::pair(60L, 0L));
}

TEST(Epochs, AnObserversSyncedReadingBindsSyncedOnesAndUnderDatedMarkersAll) {
  for (const bool synced : {false, true}) {
    for (const bool dated : {false, true}) {
      SharedMaxima maxima{};
      SharedMaxima::View member(maxima);
      SharedMaxima::View observer(maxima);
      const auto floors = [&](SharedMaxima::View& view, std::uint64_t epoch) {
        view.take_snapshot();
        return view.raise(epoch, host_time(30), {&view == &member, synced, dated});
      };
      floors(member, 7);
      observer.take_snapshot();
      EXPECT_EQ(ns(observer.raise(7, host_time(50), {false, true, dated}).in_epoch), 30);
      observer.raise(7, host_time(60), {false, false, dated});
      const bool binds = synced || dated;
      EXPECT_EQ(ns(floors(member, 7).in_epoch), binds ? 50 : 30);
      for (const auto& later :
           {floors(observer, clock::kPrivateEpochs), floors(member, 8), floors(member, 8)}) {
        EXPECT_EQ(ns(later.in_earlier_epochs), 30);
        EXPECT_EQ(ns(later.observed_earlier), binds ? 50 : 0);
      }
    }
  }
}

TEST(Epochs, OnlyALossThatLeavesNoDateExcusesAFallBelowAnObserver) {
  const auto holds = [](const std::string& events, std::uint64_t next) {
    return Trial(events)
        .read([next](Nanos time, Observation& seen) {
          seen.epoch = time < 5100ms ? 7 : next;
          if (time == 5100ms) seen.observed_floor = seen.reading.time + 1ns;
        })
        .broken()
        .empty();
  };
  const std::string cut = event("file", 5, 5.001, "file = 'region'\nfault = 'truncated'");
  const std::string lost_page = event("file", 5, 5.001, "file = 'page'\nfault = 'deleted'");
  const std::string marker = event("pause", 4.9, 5, "counter = 'frozen'");
  EXPECT_FALSE(holds(cut, 8));
  EXPECT_FALSE(holds(marker + lost_page, 8));
  EXPECT_FALSE(holds(marker, clock::kPrivateEpochs));
  EXPECT_TRUE(holds(lost_page, clock::kPrivateEpochs));
  EXPECT_TRUE(holds(kOrphaning, 8));
  EXPECT_TRUE(holds(event("file", 1, 1.001, "file = 'region'\nfault = 'remounted'") + cut, 8));
}

}  // namespace
}  // namespace cotime::sim
