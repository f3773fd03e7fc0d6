#include "daemon/reference/reference_rate.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/known_bug.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

class SteeredRate : public testing::Test {
 protected:
  static constexpr double kDeclaredPpm = 1;

  void run(double ppm, Nanos span, bool troubled = false) {
    for (const Nanos end = raw_ + span; raw_ < end;) {
      raw_ += 50ms;
      gained_ += 50 * ppm;
      rate_.note(sample(), kDeclaredPpm, troubled, lasting_ppm_);
    }
  }

  // The main thread may look once before the watch has reported it.
  void break_to(double ppm, Nanos span) {
    run(ppm, 50ms);
    run(ppm, 200ms, true);
    run(ppm, span);
  }

  [[nodiscard]] double limit() const { return rate_.limit_ppm(kDeclaredPpm); }
  [[nodiscard]] ReferenceRate::Sample sample() const {
    return {raw_ - 20ns, HostTime{raw_ + Nanos{std::llround(gained_)}}, raw_ + 20ns};
  }

  Nanos raw_ = 100s;
  double gained_ = 0;
  double lasting_ppm_ = NAN;
  ReferenceRate rate_{sample()};
};

TEST_F(SteeredRate, GuestsAllowForBothRatesUntilTheSlewEnds) {
  run(-30, 1h);
  EXPECT_NEAR(rate_.present().ppm, -30, 0.05);
  break_to(-50, 59min);
  EXPECT_NEAR(rate_.present().ppm, -50, 0.05);
  EXPECT_GE(limit(), 11);
  EXPECT_LE(limit(), 12);
  break_to(-30, 0s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, ASlewThatEndsWithNoTroubleNarrowsTheLimitAgain) {
  run(0, 1h);
  break_to(400, 1s);
  run(0, 5s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, ARateThatOutlastsTheUsualOneTakesItsPlace) {
  run(10, 2min);
  break_to(40, 119s);
  EXPECT_GE(limit(), 16);
  run(40, 2s);
  EXPECT_EQ(limit(), kDeclaredPpm);
  break_to(10, 1s);
  EXPECT_GE(limit(), 16);
}

TEST_F(SteeredRate, AChronydThatStartsLateWidensNothing) {
  run(0, 1h);
  for (const double ppm : {80, 100}) {
    lasting_ppm_ = ppm;
    break_to(ppm, 1s);
    EXPECT_EQ(limit(), kDeclaredPpm);
  }
}

TEST_F(SteeredRate, ChronydsAnswerEndsTheDoubtAboutItsCorrection) {
  run(0, 1h);
  break_to(80, 5s);
  EXPECT_GE(limit(), 40);
  lasting_ppm_ = 80;
  run(80, 50ms);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, GuestsAllowForASlewTowardsNoSteering) {
  run(-30, 1h);
  break_to(-10, 59s);
  EXPECT_GE(limit(), 11);
  break_to(-30, 0s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, GuestsAllowForASlowSlewOfAClockThatWasNotSteered) {
  run(0, 1h);
  break_to(40, 59s);
  EXPECT_GE(limit(), 21);
  break_to(0, 0s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, GuestsAllowForASlewTooSlightToMeasureDuringItsTrouble) {
  run(0, 1h);
  break_to(2.5, 500ms);
  EXPECT_GE(limit(), 2.25);
  run(2.5, 59s);
  EXPECT_GE(limit(), 2.25);
  run(2.5, 1s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, GuestsAllowForASlewWhoseTroubleEndsWithTwoLooksAtOnce) {
  run(0, 1h);
  break_to(40, 0s);
  raw_ += 100us;
  gained_ += 4;
  rate_.note(sample(), kDeclaredPpm, true, lasting_ppm_);
  run(40, 50ms);
  EXPECT_GE(limit(), 21);
}

TEST_F(SteeredRate, ARateAtTheEdgeOfTheLimitBecomesTheUsualOne) {
  run(0, 1h);
  for (const double ppm : {2, 4, 6}) {
    break_to(ppm, 5s);
    EXPECT_EQ(limit(), kDeclaredPpm);
  }
}

TEST_F(SteeredRate, AFirstCorrectionThatNobodyConfirmsIsDoubtedForAMinute) {
  run(0, 1h);
  break_to(80, 1s);
  known_bug("unconfirmed-correction-takes-the-margin", limit() == kDeclaredPpm);
  EXPECT_LE(limit(), 42);
  run(80, 60s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, ASlewOfOverAMinutePassesForACorrection) {
  run(-30, 1h);
  break_to(-10, 59s);
  EXPECT_GE(limit(), 11);
  run(-10, 2s);
  known_bug("slew-is-served-and-saved", limit() >= 11);
  EXPECT_GE(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, ChronydsAnswerTellsASlewFromACorrection) {
  lasting_ppm_ = 30;
  run(30, 5s);
  break_to(5, 1s);
  lasting_ppm_ = NAN;  // As after a restart.
  run(5, 50s);
  EXPECT_NEAR(limit(), 14, 0.5);
  lasting_ppm_ = 30;
  break_to(30, 0s);
  EXPECT_EQ(limit(), kDeclaredPpm);

  run(30, 1s);
  break_to(5, 500ms);
  lasting_ppm_ = 5;
  run(5, 50ms);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, AnAnswerThatComesDuringASlewWidensTheLimit) {
  run(0, 5s);
  break_to(25, 1s);
  lasting_ppm_ = 0;
  run(25, 5s);
  EXPECT_NEAR(limit(), 13.5, 0.5);
}

TEST_F(SteeredRate, AnAnswerWidensTheLimitOfADaemonThatStartedInASlew) {
  lasting_ppm_ = 0;
  run(25, 5s);
  EXPECT_NEAR(limit(), 14, 0.5);
  break_to(0, 0s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, AChronydThatSteersNothingWidensNothing) {
  lasting_ppm_ = 80;
  run(0, 5s);
  EXPECT_EQ(limit(), kDeclaredPpm);
  break_to(0, 1s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, AWatchingChronydWidensNothingBesideAnotherProgramsCorrection) {
  lasting_ppm_ = 0;
  run(30, 5s);
  known_bug("watching-chronyd-takes-the-margin", limit() == kDeclaredPpm);
  EXPECT_LE(limit(), 17);
  run(30, 56s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, AFalseAnswerNarrowsNothingAndWidensNothingForGood) {
  lasting_ppm_ = 500;
  run(20, 61s);
  EXPECT_EQ(limit(), kDeclaredPpm);
  break_to(500, 1s);
  EXPECT_GE(limit(), 241);
}

TEST_F(SteeredRate, TheEndOfASlewInWhichItStartedWidensNothing) {
  run(500, 3s);
  break_to(20, 1s);
  EXPECT_EQ(limit(), kDeclaredPpm);
  break_to(500, 1s);
  EXPECT_GE(limit(), 241);
}

TEST_F(SteeredRate, AStepOrASlowDriftWidensNothing) {
  for (int tenths = 0; tenths < 100; ++tenths) run(tenths / 10.0, 2s);
  gained_ += 300'000;
  break_to(10, 1s);
  EXPECT_EQ(limit(), kDeclaredPpm);
}

TEST_F(SteeredRate, TheLagTellsAtOnceOfAChangeThatTheMeanHardlyShows) {
  run(0, 10s);
  EXPECT_EQ(rate_.lag_ppm(), 0);
  run(15, 50ms);
  EXPECT_LT(rate_.present().ppm, 1);
  EXPECT_NEAR(rate_.present().ppm + rate_.lag_ppm(), 14, 1);
  run(15, 10s);
  EXPECT_EQ(rate_.lag_ppm(), 0);
}

}  // namespace
}  // namespace cotime::host
