#include "rounds/daemon_machine.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>
#include <vector>

namespace cotime::rounds {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kStart = host_time(1'600'000 * kTick.count());

TEST(DaemonMachine, WithNothingBookedItOnlyPublishesAtEachTick) {
  DaemonMachine daemon(false);
  const std::vector<Booking> none(3);
  for (HostTime now = kStart + 60us; now < kStart + 1s; now += kTick) {
    const auto actions = daemon.next(now, none);
    EXPECT_TRUE(actions.publish);
    EXPECT_FALSE(actions.listen);
    EXPECT_EQ(actions.until, now - 60us + kTick);
  }
}

TEST(DaemonMachine, ListensFromABookingUntilTheLastGuestHasBookedAgain) {
  DaemonMachine daemon(false);
  const HostTime due = kStart + 3ms;
  std::vector<Booking> bookings{{due}, {due + kPlace}};
  const auto asleep = daemon.next(kStart, bookings);
  EXPECT_FALSE(asleep.listen);
  EXPECT_EQ(asleep.until, due);

  EXPECT_TRUE(daemon.next(asleep.until, bookings).listen);
  bookings[0].next_round += 125ms;
  EXPECT_TRUE(daemon.next(due + 2ms, bookings).listen);
  bookings[1].next_round += 125ms;
  EXPECT_FALSE(daemon.next(due + 2ms, bookings).listen);
}

TEST(DaemonMachine, PublishesAtEachTickWhileItWaitsAndThenGivesUpOnAPausedGuest) {
  DaemonMachine daemon(false);
  const std::vector<Booking> paused{{kStart + 50us}};
  HostTime now = kStart;
  for (auto actions = daemon.next(now, paused); actions.listen; actions = daemon.next(now, paused)) {
    EXPECT_TRUE(actions.publish);
    ASSERT_LE(actions.until - now, kTick);
    now = actions.until;
    ASSERT_LT(now, kStart + 1s);
  }
  EXPECT_EQ(now, paused[0].next_round + kLongestWait);
}

TEST(DaemonMachine, OneThatPollsSleepsOnlyWithoutGuests) {
  const std::vector<Booking> one(1);
  EXPECT_TRUE(DaemonMachine(true).next(kStart, one).listen);
  EXPECT_FALSE(DaemonMachine(true).next(kStart, {}).listen);
}

TEST(DaemonMachine, NoBookingKeepsItFromItsNextTick) {
  EXPECT_TRUE(rc::check([](bool polls) {
    const auto any =
        rc::gen::oneOf(rc::gen::arbitrary<std::int64_t>(), rc::gen::element(INT64_MIN, INT64_MAX),
                       rc::gen::inRange(ns(kStart - 3 * kTick), ns(kStart + 3 * kTick)));
    const std::vector<Booking> bookings{{host_time(*any), host_time(*any)},
                                        {host_time(*any), host_time(*any)}};
    const HostTime until = DaemonMachine(polls).next(kStart, bookings).until;
    RC_ASSERT(until > kStart);
    RC_ASSERT(until <= kStart + kTick);
  }));
}

TEST(DaemonMachine, LeavesItsCoreForAGuestThatStaysUnservedAndThenEverMoreRarely) {
  DaemonMachine daemon(false);
  std::vector<Nanos> moves;
  for (HostTime now = kStart; now < kStart + 2s; now += kTick) {
    const std::vector<Booking> unserved{{now, kStart}};
    if (daemon.next(now, unserved).leave_core) moves.push_back(now - kStart);
  }
  ASSERT_GE(moves.size(), 4U);
  EXPECT_GT(moves[0], 3 * kTick);
  EXPECT_LT(moves[0], 50ms);
  EXPECT_LT(moves.size(), 12U);
}

TEST(DaemonMachine, StaysOnItsCoreWhateverADeadGuestLastSaid) {
  const std::vector<Booking> dead{{kStart - 1s, kStart - 2s}};
  EXPECT_FALSE(DaemonMachine(false).next(kStart, dead).leave_core);
}

TEST(Timetable, GuestsHavePlacesOfTheirOwnAtTheDefaultRateAndBelow) {
  for (const Nanos period : {kTick, 16 * kTick}) {
    std::set<Nanos> places;
    for (std::uint16_t port = 1; port <= 256; ++port) places.insert(phase_of(port) % period);
    ASSERT_EQ(places.size(), 256U);
    for (auto place = std::next(places.begin()); place != places.end(); ++place)
      EXPECT_GE(*place - *std::prev(place), kPlace);
  }
}

TEST(Timetable, AHostOfTheUsualSizeIsServedInOneWakeUpThatIsDueAnyway) {
  for (std::uint16_t port = 1; port <= 24; ++port) EXPECT_LT(phase_of(port), 500us);
}

TEST(Timetable, OnlyACrowdIsSlowed) {
  EXPECT_LT(least_period(24), kTick / 8);
  EXPECT_LT(least_period(256), kTick);
  EXPECT_GT(least_period(1024), kTick);
  EXPECT_LE(least_period(4096), 4 * kTick);
}

}  // namespace
}  // namespace cotime::rounds
