#include "guest/meeting.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <vector>

#include "host/ration.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kPeriod = host::Windows::kPeriod;
constexpr HostTime kOpening = host_time(1000 * kPeriod.count());
constexpr records::HostInfo kHost{.window_period = kPeriod, .window_length = 336us};

TEST(WindowWait, SleepsUntilALateDaemonHasWoken) {
  HostTime now = kOpening + 50us;
  WindowWait wait(now, kHost, false);
  while (now < kOpening + 2ms) {
    const Nanos nap = wait.next(now, {kOpening - kPeriod, kOpening}).value_or(0ns);
    ASSERT_GT(nap, 0ns);
    now += nap;
  }
  EXPECT_EQ(wait.next(now, {kOpening + 2ms, kOpening}), 0ns);
}

TEST(WindowWait, OnlyAnUrgentRoundStaysForAnExtraWindow) {
  const HostTime now = kOpening + 600us;
  const Presence extra{kOpening, now + 650us};
  EXPECT_GE(WindowWait(now, kHost, true).next(now, extra), 650us);
  EXPECT_FALSE(WindowWait(now, kHost, false).next(now, extra));
  EXPECT_FALSE(WindowWait(now, kHost, true).next(now, {kOpening, kOpening + kPeriod}));
}

TEST(WindowWait, EndsWithinThePeriodWhateverTheRegionHolds) {
  EXPECT_TRUE(rc::check([](bool urgent) {
    const auto any = rc::gen::oneOf(rc::gen::arbitrary<std::int64_t>(),
                                    rc::gen::inRange(ns(kOpening - kPeriod), ns(kOpening + kPeriod)));
    HostTime now = kOpening;
    WindowWait wait(now, kHost, urgent);
    int tries = 0;
    while (const auto nap = wait.next(now, {host_time(*any), host_time(*any)})) {
      now += *nap;
      if (*nap > 0ns) continue;
      wait.unanswered();
      RC_ASSERT(++tries <= 3);
    }
    RC_ASSERT(now - kOpening < kPeriod);
  }));
}

TEST(Vigil, SendsNothingToADaemonThatIsDownUntilItsTimeMoves) {
  for (const bool sleeps : {false, true}) {
    Vigil vigil;
    EXPECT_TRUE(vigil.worth_trying(false, {kOpening}, sleeps));
    EXPECT_TRUE(vigil.worth_trying(true, {kOpening}, sleeps));
    EXPECT_FALSE(vigil.worth_trying(false, {kOpening}, sleeps));
    EXPECT_TRUE(vigil.worth_trying(false, {kOpening + 1s}, sleeps));
    EXPECT_EQ(vigil.worth_trying(false, {kOpening + 1s, kOpening + 1s + kPeriod}, sleeps), sleeps);
  }
}

TEST(Attendance, LeavesACoreThatNeverServedAtOnceAndForgivesOneThatDid) {
  Attendance attendance;
  HostTime published = kOpening;
  const auto round = [&](bool served, std::size_t core) {
    return attendance.note_round(served, published += kPeriod, core);
  };
  EXPECT_FALSE(round(true, 1));
  EXPECT_TRUE(round(false, 0));
  EXPECT_FALSE(round(false, 1));
  EXPECT_FALSE(round(false, 1));
  EXPECT_TRUE(round(false, 1));
}

TEST(Attendance, DoesNotBlameItsCoreForADeadDaemon) {
  Attendance attendance;
  ASSERT_FALSE(attendance.note_round(true, kOpening, 0));
  for (int round = 0; round < 100; ++round) EXPECT_FALSE(attendance.note_round(false, kOpening, 0));
}

// How long the guest shows that it has waited, after this many missed rounds.
Nanos shown_wait(int rounds, bool changes_core) {
  Attendance attendance;
  HostTime next = kOpening;
  HostTime since{};
  for (int round = 0; round < rounds; ++round) {
    if (attendance.note_round(false, next, 0) && changes_core) attendance.changed_core();
    since = attendance.waiting_since(next += kPeriod, true);
  }
  return next - since;
}

TEST(Attendance, AsksTheDaemonToMoveOnlyWhenItCannotHelpItself) {
  EXPECT_EQ(shown_wait(6, false), 5 * kPeriod);
  EXPECT_EQ(shown_wait(6, true), 0ns);
  EXPECT_GE(shown_wait(20, true), 5 * kPeriod);
  EXPECT_LT(shown_wait(1000, false), records::kLongestWait);
}

TEST(Ration, SlowsOnlyACrowdAndItsFastestGuestsFirst) {
  std::vector<Nanos> wanted(256, kPeriod);
  EXPECT_EQ(host::least_period(wanted), 0ns);
  wanted.resize(288, kPeriod / 8);
  EXPECT_GT(host::least_period(wanted), kPeriod / 8);
  EXPECT_LE(host::least_period(wanted), kPeriod);
  EXPECT_GT(host::least_period(std::vector(1024, kPeriod)), kPeriod);
  EXPECT_LE(host::least_period(std::vector(4096, kPeriod)), 4 * kPeriod);
}

TEST(Ration, AFalseReportCountsAsOneFastGuest) {
  for (const Nanos claim : {Nanos::min(), 0ns, 1ns, Nanos::max()}) {
    std::vector<Nanos> wanted(24, kPeriod);
    wanted.push_back(claim);
    EXPECT_EQ(host::least_period(wanted), 0ns);
  }
}

}  // namespace
}  // namespace cotime::guest
