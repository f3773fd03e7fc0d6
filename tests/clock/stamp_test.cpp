// Stamps, which become readings long after they were taken.
#include <gtest/gtest.h>

#include <vector>

#include "clock/rig.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

struct Stamps : testing::Test {
  Stamps() { rig.set(); }

  // A round in which the last exchange that agreed was at `checked_at`.
  void publish(RawTime checked_at, std::uint32_t contradictions = 0, bool inconclusive = false) {
    ClockModel model = rig.writer->current();
    const RawTime from = rig.writer->next_switch();
    model.target = model.slew = {from, time_at(model, from), ppm(0)};
    model.checked_at = checked_at;
    model.contradictions = contradictions;
    model.inconclusive = inconclusive ? 1 : 0;
    rig.writer->publish(model);
  }

  // The first round of an agent with other settings, whose exchange finds the clock `error` behind.
  void withdraw(Nanos error, bool answered = true) {
    ClockModel model = rig.writer->current();
    const RawTime from = rig.writer->next_switch();
    const Bound bound = model.bound;
    model.slew = {from, time_at(model, from), ppm(answered ? 100 : 0)};
    model.target = {from, model.slew.time + (answered ? error : 0ns), ppm(0)};
    model.ceiling = Status::kHoldover;
    model.withdraws = 1;
    if (!answered) model.bound = {};
    rig.writer->publish(model);
    if (answered) return;
    model.slew = {rig.writer->next_switch(), time_at(model, rig.writer->next_switch()), ppm(100)};
    model.target.time += error;
    model.bound = bound;
    model.withdraws = 0;
    rig.writer->publish(model);
  }

  [[nodiscard]] cotime_stamp stamp() const { return cotime_stamp_now(clock.get()); }

  Rig rig;
  Handle clock = rig.open();
};

TEST_F(Stamps, BecomeTheReadingsOfTheirMomentsAcrossPauses) {
  std::vector<cotime_stamp> stamps;
  std::vector<cotime_reading> expected;
  const auto take = [&] {
    stamps.push_back(stamp());
    expected.push_back(now(clock));
  };
  for (int round = 0; round < 600; ++round) {
    rig.advance(8ms);
    take();
    if (round == 200 || round == 300) {
      rig.jump(round == 200 ? 5s : -5s);
      rig.mark();
    }
    if (round == 400) rig.replace_region();
    take();
    static_cast<void>(round == 400 ? rig.follow_region() : rig.writer->check());
    if (round == 400) now(clock);
    rig.steer(round % 2 == 0 ? 300ns : -300ns, ppm(round % 2 == 0 ? 20 : -20));
  }
  std::vector<cotime_reading> readings(stamps.size());
  cotime_convert(clock.get(), stamps.data(), stamps.size(), readings.data());
  EXPECT_EQ(std::ranges::count_if(readings, distrusted), 2);
  for (std::size_t i = 0; i < stamps.size(); ++i) {
    EXPECT_EQ(readings[i].time_ns, expected[i].time_ns) << "stamp " << i;
    EXPECT_EQ(readings[i].error_ns, expected[i].error_ns) << "stamp " << i;
    EXPECT_EQ(readings[i].epoch, expected[i].epoch) << "stamp " << i;
    EXPECT_EQ(readings[i].status, expected[i].status) << "stamp " << i;
    EXPECT_EQ(readings[i].disruptions, expected[i].disruptions) << "stamp " << i;
  }
}

TEST_F(Stamps, LastAlmostTwoSecondsAtTheHighestRateAndMinutesAtTheLowest) {
  for (const auto& [period, kept] : {std::pair{Nanos{1s} / 1024, Nanos{1990ms}}, {125ms, 4min}}) {
    const cotime_stamp early = stamp();
    const HostTime taken = rig.truth();
    const auto run_until = [&, period = period](Nanos age) {
      for (; rig.truth() - taken < age; rig.steer()) rig.advance(period);
    };
    run_until(kept);
    EXPECT_EQ(converted(clock, early).status, COTIME_SYNCED);
    run_until(period * Page::kEntries);
    EXPECT_TRUE(distrusted(converted(clock, early)));
    EXPECT_EQ(converted(clock, early).time_ns, ns(taken));
  }
}

TEST_F(Stamps, OneTakenInDoubtStaysUnboundedWhenTheEvidenceFades) {
  const cotime_stamp early = stamp();
  rig.host_status().host_time_ns = ns(rig.truth() + 1ms);
  const cotime_stamp unnoticed = stamp();
  EXPECT_TRUE(distrusted(now(clock)));
  rig.advance(2ms);
  const cotime_stamp late = stamp();
  EXPECT_EQ(converted(clock, early).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(clock, unnoticed)));
  EXPECT_TRUE(distrusted(converted(clock, late)));
}

TEST_F(Stamps, FromAStretchThatIsLaterFoundWrongAreUnbounded) {
  std::uint32_t contradictions = 0;
  for (const bool by_exchange : {true, false}) {
    rig.resync();
    rig.advance(1s);
    publish(rig.counter(), contradictions);
    const cotime_stamp confirmed = stamp();
    rig.advance(8ms);
    const RawTime last_exchange = rig.counter();
    const HostTime began = rig.truth();
    std::vector<cotime_stamp> doubtful;
    for (int round = 0; round < 20; ++round, rig.advance(8ms)) {
      publish(last_exchange, contradictions);
      doubtful.push_back(stamp());
    }
    const HostTime ended = rig.truth();
    rig.freeze(50ms);
    EXPECT_EQ(converted(clock, doubtful.back()).status, COTIME_SYNCED);
    if (by_exchange) {
      publish(rig.counter(), ++contradictions);
    } else {
      rig.publish_host_time();
      EXPECT_EQ(rig.writer->check(), Disruption::kHostAhead);
    }
    EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
    for (const cotime_stamp& taken : doubtful) EXPECT_TRUE(distrusted(converted(clock, taken)));
    const Stretch stretch = rig.writer->take_retracted().value_or(Stretch{});
    EXPECT_EQ(stretch.from, began);
    EXPECT_EQ(stretch.until, ended);
    EXPECT_FALSE(rig.writer->take_retracted());
  }
}

TEST_F(Stamps, AreNotShieldedByExchangesThatWereTooSlowToConfirmThem) {
  publish(rig.counter());
  const cotime_stamp confirmed = stamp();
  rig.advance(8ms);
  const HostTime began = rig.truth();
  publish(rig.counter());
  const cotime_stamp doubtful = stamp();
  for (int round = 0; round < 3; ++round) {
    rig.advance(8ms);
    publish(rig.counter(), 0, true);
  }
  rig.advance(8ms);
  publish(rig.counter(), 1);
  EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(clock, doubtful)));
  EXPECT_EQ(rig.writer->take_retracted().value_or(Stretch{}).from, began);
}

TEST_F(Stamps, LoseTheirBoundIfAnAgentWithOtherSettingsFindsThemWrong) {
  const auto keeps_bound = [&](Nanos error, bool answered) {
    rig.resync();
    rig.advance(1s);
    publish(rig.counter());
    const cotime_stamp taken = stamp();
    EXPECT_EQ(converted(clock, taken).status, COTIME_SYNCED);
    rig.advance(8ms);
    withdraw(error, answered);
    return !distrusted(converted(clock, taken));
  };
  EXPECT_TRUE(keeps_bound(0ns, true));
  EXPECT_FALSE(keeps_bound(50us, true));
  known_bug("withdrawn-bound-is-never-checked", !keeps_bound(50us, false));
}

}  // namespace
}  // namespace cotime::clock
