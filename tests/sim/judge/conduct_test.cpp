// Herds, calibration and actuators.
#include <gmock/gmock.h>

#include "sim/judge/trial.h"

namespace cotime::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = CalibrationCall::Kind;
using Outcome = Firing::Outcome;

TEST(Herd, AGuestMayStartFourTimesTheRoundsOf128HzPlusEight) {
  const auto burst_of = [](int rounds) {
    Trial trial("[[group]]\nsync_hz = 8");
    for (int i = 0; i < rounds; ++i) trial.evidence.guests[0].round_starts.emplace_back(5s + i * 1ms);
    return trial.broken();
  };
  EXPECT_THAT(burst_of(59), IsEmpty());
  EXPECT_THAT(burst_of(60), ElementsAre(Promise::kHerd));
}

void add_round(Trial& trial, int guest, Nanos due, Nanos late = {}) {
  trial.evidence.guests[guest].rounds_due.push_back(due);
  trial.evidence.guests[guest].round_starts.push_back(due + late);
}

TEST(Herd, GuestsMustSpreadOutAgain) {
  const auto in_step = [](Span span, Span apart = {}) {
    constexpr Nanos kPeriod = 8ms;
    Trial trial(outage(5, 7), 24);
    for (int guest = 0; guest < 24; ++guest) {
      for (Nanos at = 0s; at < 20s; at += kPeriod)
        add_round(trial, guest,
                  at + guest * (span.contains(at) && !apart.contains(at) ? 10us : kPeriod / 24));
    }
    return trial.broken();
  };
  EXPECT_THAT(in_step({7s, 7100ms}), IsEmpty());
  EXPECT_THAT(in_step({7s, 20s}), ElementsAre(Promise::kHerd));
  EXPECT_THAT(in_step({0s, 20s}), IsEmpty());            // As before, which is how windows look.
  EXPECT_THAT(in_step({0s, 20s}, {4s, 5s}), IsEmpty());  // As at rest, though not as in the last second.
  EXPECT_THAT(in_step({0s, 20s}, {1s, 5s}), ElementsAre(Promise::kHerd));
}

TEST(Herd, GuestsThatHurriedAndThenGatherAreOne) {
  for (const Nanos apart : {10us, 4us}) {
    Trial trial(outage(5, 7), 24);
    const Nanos p = sync::kDefaultPeriod;
    for (int guest = 0; guest < 24; ++guest) {
      Nanos at = 0s;
      for (; at < 7s; at += at < 3500ms ? p : p / 4) add_round(trial, guest, at + guest * (p / 24));
      for (at = (at / p + 2) * p; at < 20s; at += p) add_round(trial, guest, at + guest * apart);
    }
    EXPECT_THAT(trial.broken(), ElementsAre(Promise::kHerd)) << apart.count();
  }
}

TEST(Herd, GuestsThatHurriedMayGatherNoCloserThanTheirPlacesLie) {
  const auto after_hurrying = [](Nanos apart) {
    Trial trial(outage(5, 7), 24);
    const Nanos p = sync::kDefaultPeriod;
    for (int guest = 0; guest < 24; ++guest) {
      Nanos at = guest % 3 * p / 4;
      for (; at < 7s; at += 3 * p / 4) add_round(trial, guest, at + guest * 32us);
      for (at = (at / p + 2) * p; at < 20s; at += p) add_round(trial, guest, at + guest * apart);
    }
    return trial.broken();
  };
  EXPECT_THAT(after_hurrying(16us), IsEmpty());
  EXPECT_THAT(after_hurrying(10us), ElementsAre(Promise::kHerd));
}

TEST(Herd, GuestsThatSlowDownInTheirPlacesAreNoneButThoseThatLeaveThemAre) {
  const auto after_slowing_down = [](Nanos apart_before, Nanos apart_after) {
    Trial trial(outage(5, 7), 24);
    for (int guest = 0; guest < 24; ++guest) {
      for (Nanos at = 0s; at < 20s; at += sync::kDefaultPeriod * (at < 7s ? 1 : 8))
        add_round(trial, guest, at + guest * (at < 7s ? apart_before : apart_after));
    }
    return trial.broken();
  };
  EXPECT_THAT(after_slowing_down(16us, 16us), IsEmpty());
  EXPECT_THAT(after_slowing_down(100us, 16us), ElementsAre(Promise::kHerd));
}

// Each of 24 guests has a place of its own, but for those that fall into step after the outage.
Trial falling_into_step(int guests, Nanos period, const std::string& events = outage(5, 7)) {
  Trial trial(events, 24);
  for (int guest = 0; guest < 24; ++guest) {
    for (Nanos at = 0s; at < 20s; at += period)
      add_round(trial, guest, at + guest * (at >= 7s && guest < guests ? 10us : period / 24));
  }
  return trial;
}

TEST(Herd, FewerThanHalfOfTheGuestsCanBeOne) {
  EXPECT_THAT(falling_into_step(0, 2 * sync::kDefaultPeriod).broken(), IsEmpty());
  EXPECT_THAT(falling_into_step(11, 2 * sync::kDefaultPeriod).broken(), ElementsAre(Promise::kHerd));
}

TEST(Herd, GuestsAtTheSlowestRateAreJudgedToo) {
  EXPECT_THAT(falling_into_step(24, 125ms).broken(), ElementsAre(Promise::kHerd));
  EXPECT_THAT(falling_into_step(9, 125ms).broken(), ElementsAre(Promise::kHerd));
  EXPECT_THAT(falling_into_step(5, 125ms).broken(), IsEmpty());
  EXPECT_EQ(falling_into_step(7, 125ms).findings().spreads_not_judged, 1) << "it may be chance";
  EXPECT_EQ(falling_into_step(0, 125ms).findings().spreads_not_judged, 0);
}

TEST(Herd, ASpreadWithTooFewRoundsIsCountedAsNotJudged) {
  EXPECT_EQ(falling_into_step(24, 125ms, outage(5, 7) + outage(8, 9)).findings().spreads_not_judged, 2);
}

// On a busy host rounds start when the core comes free, and not at their places.
TEST(Herd, NorAreGuestsThatSlowDownInBunchesOfTheSameSize) {
  Trial trial(outage(5, 7), 24);
  for (int guest = 0; guest < 24; ++guest) {
    for (Nanos at = 0s; at < 20s; at += sync::kDefaultPeriod * (at < 7s ? 2 : 8))
      add_round(trial, guest, at + guest * 100us + (at < 7s ? 0ms : 3ms));
  }
  EXPECT_THAT(trial.broken(), IsEmpty());
}

// The guests' places are 16 us apart until the outage. Until then, each may also wait its turn for a core.
std::set<Promise> broken_by_places(Nanos turn, const std::function<Nanos(int)>& place_after) {
  Trial trial(outage(5, 7), 24);
  for (int guest = 0; guest < 24; ++guest) {
    for (Nanos at = 0s; at < 7s; at += 125ms) add_round(trial, guest, at + guest * 16us, guest * turn);
    for (Nanos at = 7s; at < 20s; at += 125ms) add_round(trial, guest, at + place_after(guest));
  }
  return trial.broken();
}

TEST(Herd, NorAreGuestsThatTheMachineNoLongerWakesLate) {
  EXPECT_THAT(broken_by_places(200us, [](int guest) { return guest * 16us; }), IsEmpty());
  EXPECT_THAT(broken_by_places(200us, [](int guest) { return (23 - guest) * 16us; }), IsEmpty());
}

TEST(Herd, GuestsThatCloseUpFromAdjacentPlacesAreOne) {
  for (const Nanos turn : {0us, 200us}) {
    EXPECT_THAT(broken_by_places(turn, [](int) { return 0us; }), ElementsAre(Promise::kHerd));
    EXPECT_THAT(broken_by_places(turn, [](int guest) { return guest < 9 ? 0us : guest * 16us; }),
                ElementsAre(Promise::kHerd));
  }
}

std::set<Promise> broken_by_look(CalibrationCall look, const std::string& events = "") {
  Trial trial("[[group]]\nfrequency_ppm = 0\n" + events);
  trial.evidence.guests[0].calibration = {{Kind::kSaved, {2s, 2010ms}, 7, {-41.5, 52}}, look};
  return trial.broken();
}

TEST(Calibration, WhatWasAcknowledgedMustBeFoundWhole) {
  const Span later{10s, 10s};
  EXPECT_THAT(broken_by_look({Kind::kShown, later, 7, {-41.5, 52}}), IsEmpty());
  EXPECT_THAT(broken_by_look({Kind::kShown, later, 8, {}}), IsEmpty());
  EXPECT_THAT(broken_by_look({Kind::kRefused, later, 0, {}}), IsEmpty());
  EXPECT_THAT(broken_by_look({Kind::kShown, {2005ms, 2020ms}, 6, {}}), IsEmpty());
  EXPECT_THAT(broken_by_look({Kind::kShown, later, 7, {-41.5, 53}}), ElementsAre(Promise::kCalibration));
  for (const Kind kind : {Kind::kShown, Kind::kStarted, Kind::kSaved})
    EXPECT_THAT(broken_by_look({kind, later, 6, {}}, event("power_loss", 8, 9)),
                ElementsAre(Promise::kCalibration));
}

TEST(Calibration, ANewerVersionMustBeTheGuestsOwn) {
  EXPECT_THAT(broken_by_look({Kind::kShown, {10s, 10s}, 8, {40'000, 0}}), ElementsAre(Promise::kCalibration));
  Trial twins("[[group]]\nfrequency_ppm = 0\n", 2);
  twins.evidence.guests[0].calibration = {{Kind::kSaved, {2s, 2s}, 7, {-41.5, 52}},
                                          {Kind::kShown, {9s, 9s}, 8, {12.25, 3}}};
  EXPECT_THAT(twins.broken(), IsEmpty());
  twins.evidence.guests[1].calibration = {{Kind::kSaved, {3s, 3s}, 8, {12.25, 3}}};
  EXPECT_EQ(twins.verdict().breaches.at(0).guest, 0);
}

TEST(Calibration, OnlyTheLossOfBothCopiesExcusesIt) {
  const auto wiped = [](const std::string& side) {
    return event("disk", 5, 6, "fault = 'wiped'\nside = '" + side + "'");
  };
  const CalibrationCall nothing{Kind::kShown, {10s, 10s}, 0, {}};
  EXPECT_THAT(broken_by_look(nothing, wiped("guest")), ElementsAre(Promise::kCalibration));
  EXPECT_THAT(broken_by_look(nothing, wiped("host")), ElementsAre(Promise::kCalibration));
  EXPECT_THAT(broken_by_look(nothing, wiped("guest") + wiped("host")), IsEmpty());
  EXPECT_THAT(broken_by_look(nothing, wiped("guest") + outage(4, 11)), ElementsAre(Promise::kCalibration));
  const CalibrationCall afresh{Kind::kStarted, {10s, 10s}, 0, {}};
  EXPECT_THAT(broken_by_look(afresh, wiped("guest")), ElementsAre(Promise::kCalibration));
  EXPECT_THAT(broken_by_look(afresh, wiped("guest") + wiped("host")), IsEmpty());
}

TEST(Calibration, ErrorsThatHavePassedExcuseNoLoss) {
  const auto failing = [](const std::string& side, double at, double until) {
    return event("disk", at, until, "fault = 'error'\nside = '" + side + "'");
  };
  const CalibrationCall nothing{Kind::kShown, {10s, 10s}, 0, {}};
  EXPECT_THAT(broken_by_look(nothing, failing("guest", 4, 5) + failing("host", 5.5, 6.5)),
              ElementsAre(Promise::kCalibration));
  EXPECT_THAT(broken_by_look(nothing, failing("guest", 4, 11) + failing("host", 5, 11)), IsEmpty());
}

TEST(Firings, MustNotBeEarlyRepeatedOrMisreported) {
  const auto after_one = [](Firing firing) {
    Trial trial;
    trial.evidence.guests[0].firings = {{1s, 1s, 0ns, Outcome::kOnTime}, firing};
    return trial.broken();
  };
  EXPECT_THAT(after_one({2s, 2001ms, 0ns, Outcome::kLate}), IsEmpty());
  EXPECT_THAT(after_one({2s, 1500ms, 0ns, Outcome::kUntrusted}), IsEmpty());
  EXPECT_THAT(after_one({2s, 2s - 1ns, 0ns, Outcome::kOnTime}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({1s, 1s + 1us, 0ns, Outcome::kOnTime}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({999ms, 1s, 0ns, Outcome::kLate}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({.deadline = 2s, .woke = 2s, .overlapped = true}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({2s, 2001ms, 0ns, Outcome::kOnTime}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({2s, 2s, -500ms, Outcome::kOnTime}), ElementsAre(Promise::kFiring));
  EXPECT_THAT(after_one({2s, 2s, -500ms, Outcome::kOnTime, kUnbounded}), IsEmpty());
  EXPECT_THAT(after_one({.deadline = 2s, .woke = 2s, .bound = 300ns, .returned = 2s - 300ns}), IsEmpty());
  EXPECT_THAT(after_one({.deadline = 2s, .woke = 2s, .bound = 300ns, .returned = 2s - 301ns}),
              ElementsAre(Promise::kFiring));
}

TEST(Firings, PairsAreApartIfOneIsLateOrMissesTheTick) {
  Trial trial("[[group]]\nfires_per_s = 1\n[[group]]\nguests = '2-3'\nfire_threads = 2", 4);
  const auto fire = [&](std::size_t guest, const std::vector<Nanos>& times) {
    for (const Nanos time : times)
      trial.evidence.guests[guest].firings.push_back(
          {.deadline = time / 1s * 1s, .woke = time, .returned = time});
  };
  fire(0, {1s, 2s, 3s, 4s, 5s + 2ms, 6s});
  fire(1, {1s, 2s + 100us, 3s + 101us, 5s + 2ms, 6s});
  fire(2, {1s, 2s, 4s});
  fire(3, {1s, 2s, 4s});
  const auto [one, two] = trial.verdict().firing_pairs;
  EXPECT_EQ(std::pair(one.apart, one.ticks), std::pair(2UL, 5UL));
  EXPECT_EQ(std::pair(two.apart, two.ticks), std::pair(1UL, 3UL));
}

TEST(Firings, SkewKeepsClockErrorApartFromSchedulerDelay) {
  Trial trial("", 2);
  trial.evidence.guests[0].firings = {{1s, 1s + 100ns, 40ns, Outcome::kOnTime}};
  trial.evidence.guests[1].firings = {{1s, 1s + 900ns, -30ns, Outcome::kOnTime}};
  const Verdict verdict = trial.verdict();
  ASSERT_EQ(verdict.skews.size(), 1);
  EXPECT_EQ(verdict.skews[0].clock, 70ns);
  EXPECT_EQ(verdict.skews[0].scheduler, 800ns);
  EXPECT_EQ(verdict.skews[0].total, 870ns);
  EXPECT_EQ(verdict.guests[1].lateness.worst, 930ns);
}

}  // namespace
}  // namespace cotime::sim
