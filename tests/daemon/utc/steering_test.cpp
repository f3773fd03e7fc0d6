// What readers get while the host's system clock is corrected, slewed and stepped.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "daemon/utc/rig.h"
#include "sim/judge/translation_log.h"

namespace cotime::utc {
namespace {

class Steady : public testing::TestWithParam<int> {};

TEST_P(Steady, AddsUnder100NsWhetherOrNotALimitIsDeclared) {
  for (const bool declared : {false, true}) {
    Rig rig((declared ? kDeclared : "") + event(fmt::format("rate_ppm = {}", GetParam())));
    rig.run_until(2 * Rig::kTick);
    rig.run_until(60s, [&] {
      for (const Nanos at : {rig.now, std::max(rig.now - 5s, 2 * Rig::kTick)}) {
        ASSERT_LE(rig.miss(at), 100);
        // Two looks cannot tell a rate from a step. The third begins a segment of its own.
        const bool checked = declared && rig.now > 3 * Rig::kTick;
        ASSERT_EQ(rig.translate(at).status, checked ? COTIME_SYNCED : COTIME_HOLDOVER);
        ASSERT_LE(std::abs(rig.back(rig.truth.tai(at), Scale::kTai).time_ns - at.count()), 100);
      }
    });
    EXPECT_EQ(rig.page->closed(), declared ? 1 : 0);
    EXPECT_NEAR(rig.standing().rate_ppm, GetParam(), 0.01);
  }
}

INSTANTIATE_TEST_SUITE_P(Correction, Steady, testing::Values(0, 33, -54, 5000, -5000));

TEST(Undeclared, TheBoundCoversTheHardestSlews) {
  const std::string slews = "at = 1\nuntil = 5\nevery = 0.013\nlasts = 0.006\n";
  Rig rig(event("rate_ppm = -100000") + event(slews + "rate_ppm = 100000") +
          event(slews + "rate_ppm = 100000"));
  rig.run_until(500ms);
  rig.run_until(5s, [&] {
    for (const Nanos at : {rig.now, rig.now - 100ms}) {
      ASSERT_LE(rig.miss(at), rig.translate(at).error_ns);
      ASSERT_LT(rig.translate(at).error_ns, 5'000'000);
    }
  });
  EXPECT_EQ(rig.standing().steps, 0);
}

TEST(Undeclared, ASilentDaemonLeavesTranslationsUnboundedAfter20Ms) {
  Rig rig(event("rate_ppm = 54"));
  rig.run_until(1s);
  EXPECT_NE(rig.translate(1019ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.translate(1021ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_LE(rig.miss(2s), 100);
  rig.now = 2s;
  rig.run_until(3s);
  EXPECT_EQ(rig.translate(1500ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_NE(rig.translate(500ms).error_ns, COTIME_UNBOUNDED);
}

TEST(Declared, ReadingsHaveNoBoundWhileTheDaemonIsSilentNorGetOneAfterwards) {
  Rig rig(kDeclared + event("rate_ppm = 54") + event("at = 20.5\nrate_ppm = 1") +
          event("at = 30.6\nrate_ppm = 1"));
  rig.run_until(20s);
  EXPECT_EQ(rig.translate(20'010ms).status, COTIME_SYNCED);
  EXPECT_EQ(rig.translate(20'030ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_LT(rig.miss(40s), 60'000);
  rig.now = 40s;
  rig.run_until(41s);
  EXPECT_EQ(rig.translate(30s).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.translate(19s).status, COTIME_SYNCED);
  EXPECT_EQ(rig.translate(41s).status, COTIME_SYNCED);
}

TEST(Declared, StepsThatCancelWhileTheDaemonIsStalledLeaveNoWrongBound) {
  Rig rig(kDeclared + event("at = 5.1\nstep_ns = 5e8") + event("at = 5.9\nstep_ns = -5e8"));
  rig.run_until(5s);
  rig.now = 6s;
  rig.run_until(7s);
  EXPECT_LE(rig.miss(5500ms), rig.translate(5500ms).error_ns);
}

TEST(Declared, StampsFromAnOutageHaveNoBoundWhateverTheClockDid) {
  for (const std::string& text : {kDeclared, kDeclared + event("at = 5.1\nleap = 'insert'"),
                                  kDeclared + event("at = 5.1\nstep_ns = 5000"),
                                  kDeclared + event("at = 5.1\ntai_offset_s = 36"), std::string()}) {
    Rig rig(text + event("rate_ppm = 54"));
    rig.run_until(5s);
    rig.now = 5300ms;
    rig.restart_daemon();
    rig.run_until(7s);
    EXPECT_EQ(rig.translate(5200ms).error_ns, COTIME_UNBOUNDED) << text;
  }
}

TEST(Declared, AStepWhileTheDaemonIsSilentMisleadsForNoLongerThanAnyOther) {
  Rig rig(kDeclared + event("at = 20.1\nstep_ns = 5e8"));
  rig.run_until(20s);
  const Nanos deadline = rig.truth.utc(20s) + 300ms;
  EXPECT_EQ(rig.back(deadline).status, COTIME_SYNCED);
  rig.now = 20'200ms;
  EXPECT_LE(rig.miss(rig.now), rig.translate(rig.now).error_ns);
  EXPECT_EQ(rig.back(deadline).error_ns, COTIME_UNBOUNDED);
}

TEST(Declared, ASmallStepInALongOutageLeavesNoWrongBound) {
  Rig rig(kDeclared + event("at = 20.1\nstep_ns = 10000"));
  rig.run_until(20s);
  rig.now = 30s;
  rig.restart_daemon();
  rig.run_until(31s);
  EXPECT_LE(rig.miss(20'300ms), rig.translate(20'300ms).error_ns);
}

// To a young proof, or under a wide limit, a small step looks like steering.
TEST(Declared, AStepThatPassesForSteeringLeavesNoWrongBound) {
  for (const int limit_ppm : {1, 100, 1000}) {
    for (const int looks : {1, 2, 3, 200}) {
      for (const int step_ns : {700, -700, 7000, 50'000, -50'000}) {
        const Nanos step_at = looks * Rig::kTick + 100us;
        Rig rig(fmt::format("steering_limit_ppm = {}\n", limit_ppm) +
                event(fmt::format("at = {}\nstep_ns = {}", real(step_at) / 1e9, step_ns)));
        rig.run_until(2s);
        for (Nanos at = step_at - 20ms; at < step_at + 20ms; at += 50us) {
          ASSERT_LE(rig.miss(at), rig.translate(Rig::reading(at, 0)).error_ns)
              << limit_ppm << " ppm, " << looks << " looks, " << step_ns << " ns";
        }
      }
    }
  }
}

TEST(Step, VoidsTheStampsFromItsGapAndNoOthers) {
  for (const std::string step : {"1e9", "-1e9"}) {
    Rig rig(event("at = 1.003\nstep_ns = " + step));
    rig.run_until(1s + Rig::kTick);
    EXPECT_EQ(rig.standing().steps, 1);
    EXPECT_EQ(rig.translate(1002ms).error_ns, COTIME_UNBOUNDED);
    EXPECT_EQ(rig.translate(1004ms).error_ns, COTIME_UNBOUNDED);
    EXPECT_EQ(rig.translate(Rig::reading(999ms, 2'000'000)).error_ns, COTIME_UNBOUNDED);
    for (const Nanos at : {999ms, 1009ms}) {
      EXPECT_LE(rig.miss(at), 100);
      EXPECT_NE(rig.translate(at).error_ns, COTIME_UNBOUNDED);
    }
  }
}

TEST(Declared, ABrokenLimitIsNotReliedOnUntilItIsKeptForEverLonger) {
  Rig rig(kDeclared + event("at = 5.003\nrate_ppm = 100") + event("at = 20.003\nstep_ns = 5000"));
  rig.run_until(5s + Rig::kTick);
  EXPECT_EQ(rig.standing().limit, COTIME_LIMIT_SUSPENDED);
  EXPECT_EQ(rig.standing().breaches, 1);
  EXPECT_EQ(rig.translate(5005ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.translate(4999ms).status, COTIME_SYNCED);
  const auto status_at = [&](Nanos at) {
    rig.run_until(at);
    return rig.translate(rig.now).status;
  };
  EXPECT_EQ(status_at(14s), COTIME_HOLDOVER);
  EXPECT_EQ(status_at(16s), COTIME_SYNCED);
  EXPECT_EQ(status_at(39s), COTIME_HOLDOVER);
  EXPECT_EQ(status_at(41s), COTIME_SYNCED);
}

TEST(Declared, ASlewIsNeverTakenForASteadyRate) {
  Rig rig(kDeclared + event("at = 1\nuntil = 60\nrate_ppm = 83333"));
  rig.run_until(59s);
  EXPECT_EQ(rig.standing().limit, COTIME_LIMIT_SUSPENDED);
}

TEST(History, OutlastsTheDaemonAndThenRunsOut) {
  Rig rig(kDeclared + event("rate_ppm = 54") + event("at = 2\nevery = 1\nstep_ns = 1e8"));
  rig.run_until(1s);
  rig.restart_daemon();
  rig.run_until(20s);
  EXPECT_EQ(rig.translate(500ms).status, COTIME_SYNCED);
  EXPECT_LE(rig.miss(500ms), 100);
  rig.run_until(40s);
  EXPECT_EQ(rig.translate(500ms).error_ns, COTIME_UNBOUNDED);
}

// A time daemon that changes the rate at random: within the limit if it keeps it, and else with slews and
// steps.
std::string drawn_steering(std::mt19937_64& random, bool keeps_limit) {
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  std::string text = event(fmt::format("rate_ppm = {}", between(-5000, 5000)));
  const double longest_gap = std::pow(10, between(-1, 0.7));
  for (double at = between(0, 1); at < 12;) {
    const double until = at + between(0.002, longest_gap);
    const double size = between(-1, 1) * std::pow(10, between(0, 4.9));
    if (keeps_limit || between(0, 1) < 0.5) {
      text += event(fmt::format("at = {}\nuntil = {}\nrate_ppm = {}", at, until, between(-0.5, 0.5)));
    } else if (between(0, 1) < 0.7) {
      text += event(fmt::format("at = {}\nuntil = {}\nrate_ppm = {}", at, until, size));
    } else {
      text += event(fmt::format("at = {}\nstep_ns = {:.0f}", at, std::copysign(size * size + 500, size)));
    }
    at = until;
  }
  return text;
}

TEST(Reference, AStretchThatCameTwiceHasNoBound) {
  for (const bool restarted : {false, true}) {
    Rig rig(kDeclared);
    rig.run_until(5s);
    rig.set_back = 800ms;
    if (restarted) rig.restart_daemon();
    rig.run_until(8s);
    for (Nanos at = 4220ms; at < 5010ms; at += 10ms)
      ASSERT_EQ(rig.translate(at).error_ns, COTIME_UNBOUNDED) << at.count() << restarted;
    EXPECT_LE(rig.miss(4s), 100);
    EXPECT_EQ(rig.translate(4s).status, COTIME_SYNCED);
    EXPECT_NEAR(rig.translate(6s).time_ns - rig.truth.utc(6800ms).count(), 0, 100);
    EXPECT_EQ(rig.translate(6s).status, COTIME_SYNCED);
  }
}

TEST(Reference, SetBackLeavesNoWrongBoundAfterAnOutageOrInANewRegion) {
  for (const bool outage : {true, false}) {
    Rig rig(kDeclared);
    rig.run_until(outage ? 4700ms : 5s);
    rig.now = 5s;
    rig.set_back = 800ms;
    if (outage) rig.restart_daemon();
    rig.run_until(7s);
    if (!outage) rig.page = std::make_unique<transport::TranslationPage>();
    rig.run_until(8s);
    ASSERT_EQ(rig.translate(7s).status, COTIME_SYNCED);
    EXPECT_LE(rig.miss(4900ms), rig.translate(4900ms).error_ns);
  }
}

TEST(Reference, AnAlarmEndsEveryClaimAtTheLastLook) {
  Rig rig(kDeclared + event("at = 5.1\nstep_ns = 2000000000"));
  rig.run_until(5s);
  ASSERT_LT(rig.back(rig.truth.utc(5050ms)).error_ns, 1000);
  rig.raise_alarm();
  EXPECT_EQ(rig.back(rig.truth.utc(5050ms)).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.translate(4990ms).status, COTIME_SYNCED);
  rig.now = 5200ms;
  rig.run_until(6s);
  EXPECT_EQ(rig.translate(5150ms).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.translate(6s).status, COTIME_SYNCED);
  EXPECT_LE(rig.miss(6s), 100);
}

// The reference tai steps with the system clock.
TEST(Reference, AStepThatRaisesAnAlarmIsCounted) {
  Rig rig(kDeclared + event("at = 5.001\nstep_ns = -5e7"));
  rig.run_until(5s);
  rig.set_back = 50ms;
  rig.raise_alarm();
  rig.now = 5200ms;
  rig.run_until(6s);
  EXPECT_EQ(rig.standing().steps, 1);
}

TEST(Reference, EachStepUnderAnAlarmIsCountedThoughTheyCancel) {
  Rig rig(event("rate_ppm = 5000") + event("at = 5.05\nstep_ns = 1000") +
          event("at = 5.15\nstep_ns = -1000"));
  rig.run_until(5s);
  for (; rig.now < 5300ms; rig.now += 20ms) rig.raise_alarm();
  rig.run_until(6s);
  EXPECT_EQ(rig.standing().steps, 2);
}

TEST(Reference, ItsOwnStepIsNoneOfTheSystemClock) {
  Rig rig("");
  rig.run_until(5s);
  rig.set_back = -50ms;
  rig.run_until(6s);
  EXPECT_EQ(rig.standing().steps, 0);
}

TEST(Step, ASmallOneIsNoBreachAsWell) {
  Rig rig(kDeclared + event("at = 5.003\nstep_ns = 5000"));
  rig.run_until(6s);
  EXPECT_EQ(rig.standing().limit, COTIME_LIMIT_SUSPENDED);
  EXPECT_EQ(rig.standing().steps, 1);
  EXPECT_EQ(rig.standing().breaches, 0);
}

TEST(Step, ACorrectionOfTheTaiOffsetIsNone) {
  Rig rig(event("at = 1.003\ntai_offset_s = 36"));
  rig.run_until(2s);
  EXPECT_EQ(rig.standing().steps, 0);
}

// What docs/reference/utc.md says of chrony's maxslewrate.
TEST(Advice, SlewsOfUnderHalfTheLimitKeepIt) {
  for (const double ppm : {0.49, 0.9}) {
    std::string slews;
    for (int turn = 0; turn < 8; ++turn) {
      slews += event(fmt::format("at = {}\nuntil = {}\nrate_ppm = {}", 2 * turn, 2 * turn + 2,
                                 turn % 2 == 0 ? ppm : -ppm));
    }
    Rig rig(kDeclared + slews);
    rig.run_until(16s);
    EXPECT_EQ(rig.standing().breaches == 0, ppm < 0.5) << ppm;
  }
}

TEST(DrawnSteering, NoTranslationIsWrongButJustAfterASurprise) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    std::mt19937_64 random(seed);
    const bool declared = seed % 3 != 0;
    const bool keeps_limit = seed % 3 == 1;
    Rig rig((declared ? kDeclared : "") + drawn_steering(random, keeps_limit), seed);
    sim::TranslationLog log{};
    rig.run_until(2 * Rig::kTick);
    rig.run_until(12s, [&] {
      for (const Nanos at : {rig.now, rig.now - 30ms, rig.now - 1s}) {
        const cotime_reading utc = rig.translate(Rig::reading(at, 0));
        log.observe(rig.truth,
                    {{at, at},
                     at,
                     rig.now,
                     false,
                     {host_time(utc.time_ns), Nanos{utc.error_ns}, static_cast<clock::Status>(utc.status)}});
      }
      if (!keeps_limit) return;
      const cotime_reading deadline = rig.back(rig.truth.utc(rig.now + 100ms));
      ASSERT_LE(std::abs(deadline.time_ns - (rig.now + 100ms).count()), deadline.error_ns) << "seed " << seed;
    });
    EXPECT_EQ(log.breaches.count, 0) << "seed " << seed << " at " << log.breaches.first.count() << " by "
                                     << log.breaches.worst_excess.count();
    if (keeps_limit) {
      EXPECT_EQ(rig.standing().breaches, 0) << "seed " << seed;
      EXPECT_EQ(log.before_the_news.count, 0) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace cotime::utc
