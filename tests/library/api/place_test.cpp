#include "library/api/place.h"

#include <gtest/gtest.h>

#include <random>

namespace cotime::clock {
namespace {

constexpr std::uint64_t kGuests = 7;

// Takes ticks as a cycle does, and adds up those that it is told of.
struct Taker {
  void take(const Place::Moment& now, bool trusted) {
    place = place.at(now);
    const std::int64_t number = place.next(now, trusted);
    if (number > now.newest + 1 || (trusted && number <= place.last)) return;
    EXPECT_GT(number, last);
    const std::int64_t missed = place.missed_before(number, now);
    EXPECT_TRUE(missed == 0 || now.epoch == place.epoch || now.epoch == kGuests) << "an epoch's first tick";
    told += missed + 1;
    place = place.after(last = number, now);
  }

  Place place;
  std::int64_t last = 0;
  std::int64_t told = 0;
};

TEST(Place, ThroughDrawnPausesBreaksAndPrivateEpochsTicksRiseAndAddUpToThoseThatWereDue) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 dice(seed);
    Taker taker;
    Place::Moment now{1, kGuests, 1};
    taker.take(now, true);
    for (int step = 0; step < 100; ++step) {
      now.newest += static_cast<std::int64_t>(dice() % (dice() % 8 == 0 ? 500 : 2));
      if (dice() % 4 == 0) now.epoch = dice() % 2 == 0 ? kGuests : kPrivateEpochs + dice() % 3, ++now.run;
      taker.take(now, now.epoch == kGuests && dice() % 2 == 0);
    }
    taker.take({now.newest + 2, kGuests, now.run + 1}, true);
    ASSERT_EQ(taker.told, now.newest + 2) << seed;
  }
}

TEST(Place, IsForgottenOnlyWhenTheTimescaleHasGoneBack) {
  const Place place = Place{}.after(100, {99, kGuests, 1});
  EXPECT_EQ(place.at({99, kGuests, 2}).last, 100);
  EXPECT_EQ(place.at({98, kGuests, 2}).last, Place::kNoTick);
}

TEST(Place, APrivateEpochThatRanAheadUsesUpOnlyTheNextTick) {
  const Place::Moment ahead{5000, kPrivateEpochs, 2};
  const Place::Moment back{110, kGuests, 3};
  const Place place = Place{}.after(100, {100, kGuests, 1}).at(ahead).after(5000, ahead).at(back);
  EXPECT_EQ(place.last, 111);
  EXPECT_EQ(place.missed_before(112, back), 10);  // Of 101 to 111, it has been told of one.
}

}  // namespace
}  // namespace cotime::clock
