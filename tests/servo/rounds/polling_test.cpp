#include "servo/rounds/polling.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>
#include <vector>

namespace cotime::rounds {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kStart = host_time(1'600'000 * kTick.count());

HostTime next_poll(HostTime after, std::span<const HostTime> due) { return Schedule{due}.next_poll(after); }

// How often a responder looks in that span, while one guest books as it pleases and sends nothing.
template <class Booked>
int polls_in(Nanos span, Booked booked) {
  Appointment appointment;
  int count = 0;
  for (HostTime now = kStart; now < kStart + span; ++count) {
    const HostTime due = appointment.follow([&] { return booked(now); }, {}, now);
    now = std::max(next_poll(now, {&due, 1}), now + 25us);
  }
  return count;
}

TEST(Polling, WithNothingBookedTheyComeAtEachTick) {
  const std::vector<HostTime> none(3);
  for (HostTime now = kStart + 60us; now < kStart + 1s; now += kTick)
    EXPECT_EQ(next_poll(now, none), now - 60us + kTick);
}

TEST(Polling, AResponderListensForAPunctualGuestAndSleepsBetweenLooksForALateOne) {
  const std::vector<HostTime> due{kStart + 3ms};
  EXPECT_EQ(next_poll(kStart, due), due[0]);
  EXPECT_LE(next_poll(due[0] + 50us, due), due[0] + 50us + kShortestSleep);
  for (const Nanos late : {1ms, 4ms, 20ms}) {
    const Nanos gap = next_poll(due[0] + late, due) - (due[0] + late);
    EXPECT_GT(gap, kShortestSleep);
    EXPECT_LT(gap, longest_spin(1));
  }
}

TEST(Polling, AResponderDoesNotListenForTheNextGuestsWhileOneIsKeptWaiting) {
  const auto listens = [](Nanos late) {
    const std::vector<HostTime> due{kStart + 1ms - late, kStart + 990us, kStart + 1010us};
    return Schedule{due}.listens(kStart + 1ms);
  };
  EXPECT_TRUE(listens(200us));
  EXPECT_FALSE(listens(5ms));
  EXPECT_TRUE(listens(30s));
}

TEST(Polling, AResponderThatWakesLateLooksLessOftenButWithinAGuestsSpin) {
  const std::vector<HostTime> due(24, kStart - 20ms);
  const auto gap = [&](Nanos latency) {
    return Schedule{.appointments = due, .latency = latency}.next_poll(kStart) - kStart;
  };
  EXPECT_GT(gap(200us), 2 * gap(0us));
  EXPECT_LT(gap(kTick), longest_spin(24));
}

struct Lingered {
  int caught = 0;
  Nanos spent{};
};

// The next of 100 guests comes `gap` after each burst.
Lingered linger_for(Linger& linger, HostTime& now, Nanos gap) {
  Lingered lingered;
  for (int guest = 0; guest < 100; ++guest, now += gap) {
    Nanos waited{};
    while (waited < gap && linger.goes_on(now + waited, now, 200us)) waited += 10us;
    lingered.caught += waited == gap ? 1 : 0;
    lingered.spent += waited;
  }
  return lingered;
}

TEST(Polling, AResponderLingersOnlyWhileGuestsComeOnEachOthersHeels) {
  Linger linger;
  HostTime now = kStart;
  for (int change = 0; change < 2; ++change) {
    EXPECT_GT(linger_for(linger, now, 60us).caught, 60);
    EXPECT_EQ(linger_for(linger, now, 60us).caught, 100);
    EXPECT_LT(linger_for(linger, now, 1ms).spent, 100 * 30us);
    EXPECT_LT(linger_for(linger, now, 1ms).spent, 100 * 10us);
  }
}

TEST(Polling, NobodyLingersForGuestsThatAreNotDueOrWhenShortOfCpuTime) {
  const auto longest = [](HostTime due, Nanos latency = {}) {
    const std::vector<HostTime> crowd(1000, due);
    return Schedule{.appointments = crowd, .latency = latency}.longest_linger(kStart);
  };
  EXPECT_GT(longest(kStart - 1ms), 100us);
  EXPECT_LE(longest(kStart - 1ms), longest_spin(1000));
  EXPECT_LE(longest(kStart - 1ms, 300us), 0us);
  for (const HostTime due : {kStart + 1ms, kStart - 1s, HostTime::min(), HostTime::max()})
    EXPECT_EQ(longest(due), 0us);
}

TEST(Polling, APausedGuestIsForgotten) {
  const auto paused = [](HostTime) { return kStart; };
  EXPECT_LT(polls_in(60s, paused), 60s / kTick + 500);
}

TEST(Polling, NoControllerIsInterruptedForAPunctualGuestOrAPausedOne) {
  const auto awaits = [](HostTime due) { return Schedule{{&due, 1}}.awaits(kStart); };
  EXPECT_TRUE(awaits(kStart - 2ms));
  EXPECT_TRUE(awaits(kStart - 300ms));
  for (const HostTime due : {kStart - 100us, kStart - 1s, HostTime{}, HostTime::min(), HostTime::max()})
    EXPECT_FALSE(awaits(due));
}

TEST(Polling, AGuestThatKeepsBookingAndNeverComesCostsNoMoreThanAPausedOne) {
  for (const Nanos ahead : {-1ms, 0ms, 1ms}) {
    const auto always = [ahead](HostTime now) { return now + ahead; };
    EXPECT_LT(polls_in(60s, always), 60s / kTick + 500);
  }
}

TEST(Polling, ARequestEarnsAGuestItsNextBooking) {
  Appointment appointment;
  const auto follow = [&](HostTime booked, HostTime heard, HostTime now) {
    return appointment.follow([booked] { return booked; }, heard, now);
  };
  EXPECT_EQ(follow(kStart + 1ms, {}, kStart), kStart + 1ms);
  EXPECT_EQ(follow(kStart + 9ms, {}, kStart + 2ms), kStart + 1ms);
  EXPECT_EQ(follow(kStart + 9ms, kStart + 3ms, kStart + 4ms), kStart + 9ms);
  // A guest that is wrong about the time may book far ahead, and come early.
  EXPECT_EQ(follow(kStart + 1h, kStart + 9ms, kStart + 10ms), kStart + 1h);
  EXPECT_EQ(follow(kStart + 20ms, kStart + 12ms, kStart + 13ms), kStart + 20ms);
}

TEST(Polling, NoBookingKeepsAResponderFromItsNextTick) {
  EXPECT_TRUE(rc::check([] {
    const auto any =
        rc::gen::oneOf(rc::gen::arbitrary<std::int64_t>(), rc::gen::element(INT64_MIN, INT64_MAX),
                       rc::gen::inRange(ns(kStart - 3 * kTick), ns(kStart + 3 * kTick)));
    const std::vector<HostTime> due{host_time(*any), host_time(*any)};
    RC_ASSERT(next_poll(kStart, due) >= kStart);
    RC_ASSERT(next_poll(kStart, due) <= kStart + kTick);
  }));
}

TEST(Polling, RespondersTakeTurnsButNoneCountsOnOneThatIsOverdue) {
  const auto turn = [](HostTime other) {
    return Schedule{}.next_turn(kStart + 1ms, {&other, 1}, kShortestSleep);
  };
  EXPECT_EQ(turn(kStart + kTick), kStart + 2 * kTick);
  EXPECT_EQ(turn(kStart + 2 * kTick), kStart + kTick);
  EXPECT_EQ(turn(kStart), kStart + kTick);
}

TEST(Polling, ASecondResponderComesWhileAGuestThatTheFirstCouldNotServeStillSpins) {
  const HostTime due = kStart + 3ms;
  const HostTime second = Schedule{{&due, 1}}.next_turn(kStart, {&due, 1}, kShortestSleep);
  EXPECT_GT(second, due);
  EXPECT_LT(second, due + longest_spin(1) / 2);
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

TEST(Timetable, TheLargestCrowdHasPlacesOfItsOwnInNoMoreGroupsThanAQuarterOfIt) {
  const auto groups_of = [](std::uint16_t guests, Nanos period) {
    std::multiset<Nanos> places;
    for (std::uint16_t port = 1; port <= guests; ++port) places.insert(phase_of(port) % period);
    int groups = 1;
    for (auto place = std::next(places.begin()); place != places.end(); ++place) {
      EXPECT_GE(*place - *std::prev(place), kPlace);
      groups += *place - *std::prev(place) > kPlace ? 1 : 0;
    }
    return groups;
  };
  for (const Nanos period : {8 * kTick, 16 * kTick})
    EXPECT_EQ(groups_of(1024, period), groups_of(256, period));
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
