// What counts as a dropout, its cause, and each of the three ways in which it is avoidable.
#include <gmock/gmock.h>

#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<Dropout> dropouts(const std::string& events, const std::vector<Span>& lapses) {
  return Trial(events).lapse(lapses).findings().dropouts;
}

std::string hidden(double at, double until, const std::string& keys) {
  return event("delay", at, until, "direction = 'to_host'\nwhere = 'hidden'\n" + keys);
}

TEST(Dropouts, OneReadingOutsideSyncedCountsOnceHoweverManySawIt) {
  EXPECT_THAT(Trial().lapse({{5s, 5001ms}}).lapse({{5s, 5002ms}, {9s, 9001ms}}).findings().dropouts,
              SizeIs(2));
}

TEST(Dropouts, EveryLeavingCountsByItsCause) {
  const auto caused_by = [](DropoutCause cause) { return ElementsAre(Field(&Dropout::cause, cause)); };
  const auto under = [](const std::string& events) { return dropouts(events, {{6s, 8050ms}}); };
  EXPECT_THAT(under(outage(5, 8)), caused_by(DropoutCause::kDaemonOutage));
  EXPECT_THAT(under(event("kill", 5, 8, "process = 'agent'")), caused_by(DropoutCause::kAgentOutage));
  EXPECT_THAT(under(hidden(5, 8, "ns = 4000")), caused_by(DropoutCause::kNoCleanSample));
  EXPECT_THAT(under(event("frequency", 5, 20, "step_ppm = 20")), caused_by(DropoutCause::kBrokenAssumption));
  for (const char* keys :
       {"ns = 4000\nshare = 0.8", "ns = 4000\npath = 'ring'", "ns = [0, 2400]", "ns = 1300"})
    EXPECT_THAT(under(hidden(5, 8, keys)), caused_by(DropoutCause::kOther)) << keys;
}

TEST(Dropouts, OnlyTheGuestsOwnPauseIsSetAsideAndOnlyOnce) {
  const std::string pause = event("pause", 5, 6, "counter = 'frozen'");
  const GuestVerdict findings = Trial(pause).lapse({{5s, 6050ms}, {6100ms, 6200ms}, {8s, 8010ms}}).findings();
  EXPECT_THAT(findings.dropouts, SizeIs(2));
  EXPECT_EQ(findings.fault_recovery, 200ms + 20ns);
  EXPECT_NEAR(in_seconds(findings.outside_synced), 0.16, 1e-6);  // The pause itself is no time lost.
  EXPECT_THAT(Trial(pause + "guests = '1'", 2).lapse({{6s, 6050ms}}).findings().dropouts, SizeIs(1));
  EXPECT_THAT(dropouts(pause, {{6020ms, 6100ms}}), IsEmpty());
  EXPECT_THAT(dropouts(pause + outage(5.9, 6.2), {{6040ms, 6300ms}}), SizeIs(1));
}

std::optional<Avoidable> reason(const Trial& trial) { return trial.findings().dropouts.at(0).avoidable; }

// After 10 s of 400 ns, the frequency is known to 0.25 + 2 x sqrt(0.4 x 0.1 / 2) = 0.53 ppm. So the interval
// reaches 900 ns where 200 + 533 T + 50 T^2 does, at T = 1.18 s.
TEST(Avoidable, WhileTheExchangesStillProve900Ns) {
  const auto leaving_after = [](Nanos silence, const std::string& group = "") {
    return reason(Trial(group + outage(10, 20)).exchange({0s, 10s}).lapse({{10s + silence, 20s}}));
  };
  EXPECT_EQ(leaving_after(1160ms), Avoidable::kStillProved);
  EXPECT_EQ(leaving_after(1200ms), std::nullopt);
  EXPECT_EQ(leaving_after(1160ms, "[[group]]\nenvelope_step_ppm = 0.5\n"), std::nullopt);
  EXPECT_EQ(leaving_after(1200ms, "[[group]]\nfloor_to_host_ns = 200\n"), Avoidable::kStillProved);
}

// The frequency is known to 400 ns / 5 s, so 900 ns is reached after 8.75 s.
TEST(Avoidable, ASharedOscillatorProvesLongerButNotPastItsLimit) {
  const auto leaving_after = [](Nanos silence, const std::string& keys = "") {
    const std::string group = "[[group]]\noscillator = 'shared'\n" + keys;
    return reason(Trial(group + outage(5, 20)).exchange({0s, 5s}).lapse({{5s + silence, 20s}}));
  };
  EXPECT_EQ(leaving_after(8600ms), Avoidable::kStillProved);
  EXPECT_EQ(leaving_after(8800ms), std::nullopt);
  EXPECT_EQ(leaving_after(3900ms, "max_unchecked_s = 4\n"), Avoidable::kStillProved);
  EXPECT_EQ(leaving_after(4s, "max_unchecked_s = 4\n"), std::nullopt);
}

TEST(Avoidable, AMarkerVoidsTheEvidenceAndABrokenAssumptionTheEnvelope) {
  const auto after = [](const std::string& events) {
    return reason(Trial(events + outage(10, 20)).exchange({0s, 10s}).lapse({{10'500ms, 20s}}));
  };
  EXPECT_EQ(after(event("pause", 9.8, 9.9, "counter = 'running'")), Avoidable::kStillProved);
  EXPECT_EQ(after(event("pause", 9.8, 9.9, "counter = 'frozen'")), std::nullopt);
  EXPECT_EQ(after(event("frequency", 3, 20, "step_ppm = 20")), std::nullopt);
}

TEST(Avoidable, SoonAfterEnteringUnlessSomethingGotWorse) {
  const auto leaving_at = [](Nanos time, const std::string& events = "") {
    return reason(Trial(events).exchange({0s, 20s}, 1900ns).lapse({{0s, 5s}, {time, 20s}}));
  };
  EXPECT_EQ(leaving_at(6990ms), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(leaving_at(7010ms), std::nullopt);
  EXPECT_EQ(leaving_at(6s, outage(4, 4.99) + hidden(1, 20, "ns = 1500")), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(leaving_at(6s, hidden(5.5, 20, "ns = 100")), std::nullopt);
  EXPECT_EQ(leaving_at(6s, hidden(1, 20, "ns = [0, 1500]")), std::nullopt);
  EXPECT_EQ(leaving_at(6s, outage(5.5, 5.6)), std::nullopt);
  EXPECT_EQ(reason(Trial().exchange({0s, 5500ms}, 1900ns).lapse({{0s, 5s}, {6s, 20s}})), std::nullopt);
}

TEST(Avoidable, NotIfARealMachineItselfSlowedDown) {
  const auto with = [](Nanos later, bool is_virtual) {
    Trial trial;
    trial.evidence.is_virtual = is_virtual;
    return reason(
        trial.exchange({0s, 5200ms}, 1900ns).exchange({5200ms, 20s}, later).lapse({{0s, 5s}, {6900ms, 20s}}));
  };
  EXPECT_EQ(with(2000ns, false), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(with(2010ns, false), std::nullopt);
  EXPECT_EQ(with(2010ns, true), Avoidable::kEnteredTooSoon);
}

TEST(Avoidable, NotIfARealMachinesQuickRoundsStoppedComing) {
  const auto with = [](Nanos quick_until) {
    Trial trial;
    for (Nanos at = 0s; at < 8s; at += 6ms) {
      trial.exchange({at, at + 2ms}, at < quick_until ? 1900ns : 2300ns, 2ms)
          .exchange({at + 2ms, at + 6ms}, 2300ns, 2ms);
    }
    return reason(trial.lapse({{0s, 5s}, {6900ms, 20s}}));
  };
  EXPECT_EQ(with(8s), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(with(6800ms), std::nullopt);
}

TEST(Avoidable, NotIfARealMachineHeldUpTheRoundsForLongerThanTheMarginAtEntry) {
  const auto after = [](Nanos silence, bool is_virtual, Nanos margin = 60ms) {
    Trial trial;
    trial.evidence.is_virtual = is_virtual;
    return reason(trial.exchange({0s, 6s}, 1900ns).read([&](Nanos time, Observation& seen) {
      if (time < 5s || time >= 6s + silence) Trial::hold_over(seen, 0ns, 5us);
      if (time == 5001ms) seen.synced_until = seen.reading.time + margin;
    }));
  };
  EXPECT_EQ(after(20ms, false), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(after(70ms, false), std::nullopt);
  EXPECT_EQ(after(70ms, true), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(after(70ms, false, 80ms), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(after(20ms, false, 10ms), Avoidable::kEnteredTooSoon);
}

TEST(Avoidable, NotIfARealMachineSlowedDownForMostGuests) {
  const auto with = [](std::size_t slowed) {
    Trial trial("", 4);
    const ExchangeLog slower =
        Trial().exchange({0s, 5200ms}, 1900ns).exchange({5200ms, 20s}, 2010ns).evidence.guests[0].exchanges;
    for (std::size_t guest = 1; guest <= slowed; ++guest) trial.evidence.guests[guest].exchanges = slower;
    return reason(trial.exchange({0s, 20s}, 1900ns).lapse({{0s, 5s}, {6900ms, 20s}}));
  };
  EXPECT_EQ(with(2), Avoidable::kEnteredTooSoon);
  EXPECT_EQ(with(3), std::nullopt);
}

// The path proves 940 ns but for 320 ms from `lapse`. The guest enters at 10 s, and drops out at 11 s.
Dropout after_a_lapse(Nanos lapse, Nanos out_since = 0s, Nanos round_trip = 1880ns) {
  Trial trial;
  for (Nanos at = 0s; at < 20s; at += 8ms) trial.evidence.guests[0].round_starts.push_back(at);
  trial.exchange({0s, lapse}, round_trip).exchange({lapse, lapse + 320ms}, 3us);
  trial.exchange({lapse + 320ms, 20s}, round_trip);
  return trial.lapse({{out_since, 10s}, {11s, 20s}}).findings().dropouts.back();
}

TEST(EntryWasDue, OnlyIfEveryRoundOfALongTrialProvedTheBound) {
  EXPECT_TRUE(after_a_lapse(7040ms).entry_was_due);
  EXPECT_FALSE(after_a_lapse(7360ms).entry_was_due);
  EXPECT_FALSE(after_a_lapse(8800ms).entry_was_due);
  EXPECT_FALSE(after_a_lapse(1s, 0s, 1900ns).entry_was_due) << "a bound within 60 ns of the limit";
}

TEST(EntryWasDue, WhateverLapsedInThePromisedThreeSeconds) {
  EXPECT_TRUE(after_a_lapse(8800ms, 6200ms).entry_was_due);
  EXPECT_FALSE(after_a_lapse(8800ms, 6s).entry_was_due);
}

TEST(EntryWasDue, ALongSilenceOrAnyRestartBeginsTheThreeSecondsAgain) {
  const auto after_a_silence = [](Nanos length, const std::string& events = "") {
    Trial trial(events);
    for (Nanos at = 0s; at < 20s; at += 8ms) trial.evidence.guests[0].round_starts.push_back(at);
    trial.exchange({0s, 8s - length}, 1880ns).exchange({8s, 8320ms}, 3us).exchange({8320ms, 20s}, 1880ns);
    return trial.lapse({{0s, 10s}, {11s, 20s}}).findings().dropouts.back();
  };
  EXPECT_TRUE(after_a_silence(400ms).entry_was_due);
  EXPECT_FALSE(after_a_silence(384ms).entry_was_due);
  EXPECT_TRUE(after_a_silence(40ms, outage(7.96, 8)).entry_was_due);
}

TEST(EntryWasDue, AtOnceIfTheMarginWasAmple) { EXPECT_TRUE(after_a_lapse(8800ms, 0s, 1400ns).entry_was_due); }

TEST(EntryWasDue, DoesNotMakeADropoutUnavoidable) {
  EXPECT_EQ(after_a_lapse(7040ms).avoidable, Avoidable::kEnteredTooSoon);
}

// With this envelope no proof lasts for 300 ms, so only the promise of a ride-through makes it avoidable.
TEST(Avoidable, InAShortOutageAfterASecondOfQuickExchanges) {
  const auto with = [](double until, Nanos from, Nanos round_trip) {
    Trial trial("[[group]]\nenvelope_step_ppm = 5\n" + outage(5, until));
    return reason(trial.exchange({from, 5s}, round_trip).lapse({{5300ms, 6s}}));
  };
  EXPECT_EQ(with(5.4, 3990ms, 899ns), Avoidable::kShortOutage);
  EXPECT_EQ(with(5.45, 3990ms, 899ns), std::nullopt);
  EXPECT_EQ(with(5.4, 4010ms, 899ns), std::nullopt);
  EXPECT_EQ(with(5.4, 3990ms, 900ns), std::nullopt);
}

}  // namespace
}  // namespace cotime::sim
