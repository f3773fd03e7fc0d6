// Stamps, which become readings long after they were taken.
#include <gtest/gtest.h>

#include <vector>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

struct Stamps : testing::Test {
  Stamps() { rig.set(); }

  // A round in which the last exchange that agreed was at `checked_at`.
  void publish(RawTime checked_at, std::uint32_t contradictions = 0, bool inconclusive = false) {
    ClockModel model = rig.writer->current();
    const RawTime from = rig.next_switch();
    model.target = model.slew = {from, time_at(model, from), ppm(0)};
    model.checked_at = checked_at;
    model.contradictions = contradictions;
    model.inconclusive = inconclusive ? 1 : 0;
    rig.publish(model);
  }

  // The first round of an agent with other settings, whose exchange finds the clock `error` behind.
  void withdraw(Nanos error, bool answered = true) {
    ClockModel model = rig.writer->current();
    const RawTime from = rig.next_switch();
    const Bound bound = model.bound;
    model.slew = {from, time_at(model, from), ppm(answered ? 100 : 0)};
    model.target = {from, model.slew.time + (answered ? error : 0ns), ppm(0)};
    model.ceiling = Status::kHoldover;
    model.withdraws = 1;
    if (!answered) model.bound = {};
    rig.publish(model);
    if (answered) return;
    model.slew = {rig.next_switch(), time_at(model, rig.next_switch()), ppm(100)};
    model.target.time += error;
    model.bound = bound;
    model.withdraws = 0;
    rig.publish(model);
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

TEST_F(Stamps, KeepTheirBoundAtAnyAge) {
  const cotime_stamp early = stamp();
  const cotime_reading taken = now(clock);
  for (std::uint64_t round = 0; round < 2 * Cover::kTag; ++round) rig.steer();
  EXPECT_EQ(converted(clock, early).status, COTIME_SYNCED);
  EXPECT_EQ(converted(clock, early).time_ns, taken.time_ns);
}

TEST_F(Stamps, OfAnotherClockHaveNoBound) {
  Rig other;
  other.set();
  EXPECT_TRUE(distrusted(converted(clock, cotime_stamp_now(other.open().get()))));
}

TEST_F(Stamps, RoundAWideBoundUp) {
  for (const Nanos bound : {Nanos{2147ms}, Nanos{2148ms}, Nanos{24h}, Nanos{24h * 365}}) {
    const Line line = rig.writer->current().target;
    rig.publish({line, line, {bound}, Status::kHoldover, Rig::kEpoch});
    const std::int64_t excess = converted(clock, stamp()).error_ns - now(clock).error_ns;
    EXPECT_GE(excess, 0);
    EXPECT_TRUE(bound > 24h || excess <= (bound > 2147ms ? 9'000'000 : 0));
  }
}

TEST(Retractions, AreNeverForgotten) {
  Retractions retractions;
  for (std::uint64_t first = 100; first < 10'000; first += 100) {
    retractions.add(first, first + 9);
    for (std::uint64_t earlier = 100; earlier <= first; earlier += 100)
      ASSERT_TRUE(retractions.include(earlier) && retractions.include(earlier + 9));
    ASSERT_FALSE(retractions.include(99) || retractions.include(first - 1) ||
                 retractions.include(first + 10));
  }
}

TEST_F(Stamps, OneTakenInDoubtStaysUnboundedWhenTheEvidenceFades) {
  const cotime_stamp early = stamp();
  for (int round = 0; round < 2; ++round) publish(rig.counter());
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
    publish(rig.counter(), contradictions);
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
    cotime_stamp in_the_lead{};
    if (by_exchange) {
      rig.hook.action = [&](platform::Point) { in_the_lead = stamp(); };
      publish(rig.counter(), ++contradictions);
      rig.hook.action = {};
    } else {
      rig.publish_host_time();
      EXPECT_EQ(rig.writer->check(), Disruption::kHostAhead);
    }
    EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
    for (const cotime_stamp& taken : doubtful) EXPECT_TRUE(distrusted(converted(clock, taken)));
    EXPECT_TRUE(!by_exchange || distrusted(converted(clock, in_the_lead)));
    const Stretch stretch = rig.writer->take_retracted().value_or(Stretch{});
    EXPECT_EQ(stretch.from, began);
    EXPECT_EQ(stretch.until, ended);
    EXPECT_FALSE(rig.writer->take_retracted());
  }
}

TEST_F(Stamps, AreNotConfirmedByAnExchangeThatCameBeforeThem) {
  std::uint32_t contradictions = 0;
  for (const bool handed_over : {false, true}) {
    publish(rig.counter(), contradictions);
    rig.advance(8ms);
    const RawTime exchange = rig.counter();
    rig.jump(100us);
    const cotime_stamp wrong = stamp();
    ASSERT_EQ(converted(clock, wrong).status, COTIME_SYNCED);
    if (handed_over) std::filesystem::remove(rig.page);
    rig.mend();
    publish(exchange, contradictions);
    rig.advance(8ms);
    publish(rig.counter(), ++contradictions);
    EXPECT_TRUE(distrusted(converted(clock, wrong)));
  }
}

TEST_F(Stamps, AreFoundWrongByAnAlarmOnlyIfItCameAfterwards) {
  records::HostStatus& host = rig.host_status();
  const auto refutes = [&](const std::function<void()>& alarms) {
    rig.resync();
    rig.advance(8ms);
    publish(rig.counter());
    const cotime_stamp earlier = stamp();
    alarms();
    EXPECT_TRUE(distrusted(now(clock)));
    if (host.signal().held()) host.lift_alarm({});
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    const bool found = rig.writer->take_retracted().has_value();
    EXPECT_EQ(distrusted(converted(clock, earlier)), found);
    return found;
  };
  EXPECT_FALSE(refutes([&] { host.hold_warning(); }));
  EXPECT_TRUE(refutes([&] { host.hold_alarm(); }));
  EXPECT_TRUE(refutes([&] { host.raise_alarm(), host.hold_warning(); }));
  EXPECT_TRUE(refutes([&] { host.serve(++rig.timescale, CLOCK_MONOTONIC_RAW); }));
  EXPECT_FALSE(refutes([&] { host.serve(++rig.timescale, CLOCK_TAI); }));
  EXPECT_TRUE(refutes([&] { host.serve(++rig.timescale, CLOCK_TAI); }));
}

TEST_F(Stamps, ThatAnExchangeHasConfirmedOutlastPagesThatAreLostWithNoAgent) {
  publish(rig.counter());
  const cotime_stamp refuted = stamp();
  publish(rig.counter(), 1);
  const cotime_stamp confirmed = stamp();
  publish(rig.counter(), 1);
  const cotime_stamp young = stamp();
  publish(rig.counter(), 1);
  for (int loss = 0; loss < 2; ++loss) {
    rig.writer.reset();
    std::filesystem::remove(rig.page);
    rig.start_agent();
    EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
    EXPECT_TRUE(distrusted(converted(clock, refuted)));
    EXPECT_TRUE(distrusted(converted(clock, young)));
  }
}

TEST_F(Stamps, SoTheyDoACutAndOnHandlesThatAreOpenedLater) {
  publish(rig.counter());
  const cotime_stamp refuted = stamp();
  publish(rig.counter(), 1);
  const cotime_stamp confirmed = stamp();
  publish(rig.counter(), 1);
  publish(rig.counter(), 1);
  std::filesystem::resize_file(rig.page, 0);
  EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(clock, refuted)));
  rig.start_agent();
  EXPECT_EQ(converted(rig.open(), confirmed).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(rig.open(), refuted)));
}

TEST_F(Stamps, LoseTheirBoundAtAnAlarmThoughTheAgentIsLateAndAMarkerComesFirst) {
  publish(rig.counter());
  const cotime_stamp confirmed = stamp();
  publish(rig.counter());
  publish(rig.counter());
  const cotime_stamp young = stamp();
  const std::vector<std::function<void()>> steps{
      [&] { rig.host_status().raise_alarm(); }, [&] { rig.mark(); },
      [&] { static_cast<void>(rig.writer->check()); }, [&] { rig.resync(); }};
  for (const auto& step : steps) {
    step();
    EXPECT_TRUE(distrusted(converted(clock, young)));
    EXPECT_EQ(converted(clock, confirmed).status, COTIME_SYNCED);
  }
}

// A stamp is taken after the last exchange, and the guest is marked before a daemon has looked again.
struct UnwatchedStamps : Stamps {
  void stamp_unwatched(clockid_t reference = CLOCK_TAI, int unanswered_rounds = 0) {
    rig.host_status().reference = reference;
    publish(rig.counter());
    confirmed = stamp();
    publish(rig.counter());
    const RawTime exchange = rig.counter();
    publish(exchange);
    for (int round = 0; round < unanswered_rounds; ++round) publish(exchange);
    young = stamp();
  }

  void stamp_and_mark(clockid_t reference = CLOCK_TAI, int unanswered_rounds = 0) {
    stamp_unwatched(reference, unanswered_rounds);
    rig.mark();
    EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
    EXPECT_TRUE(keeps_its_bound(young));
  }

  void recover() {
    static_cast<void>(rig.writer->check());
    rig.advance(8ms);
    rig.resync();
    rig.advance(8ms);
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_TRUE(keeps_its_bound(confirmed));
    EXPECT_FALSE(rig.writer->take_retracted());
  }

  // As after a migration. The region of a new host has a new marker, and no alarms.
  void move() {
    rig.host_status().timescale = ++rig.timescale;
    rig.mark();
    recover();
  }

  [[nodiscard]] bool keeps_its_bound(const cotime_stamp& taken) const {
    return converted(clock, taken).status == COTIME_SYNCED;
  }

  cotime_stamp confirmed{};
  cotime_stamp young{};
};

TEST_F(UnwatchedStamps, KeepTheirBoundThroughAMarker) {
  stamp_and_mark(CLOCK_TAI, 3);
  recover();
  EXPECT_TRUE(keeps_its_bound(young));
}

TEST_F(UnwatchedStamps, LoseTheirBoundIfTheNextDaemonRaisesAnAlarm) {
  for (const clockid_t reference : {CLOCK_TAI, CLOCK_MONOTONIC}) {
    stamp_and_mark(reference);
    rig.host_status().raise_alarm();
    EXPECT_FALSE(keeps_its_bound(young)) << "before the agent has seen the alarm";
    recover();
    EXPECT_FALSE(keeps_its_bound(young));
  }
}

// Only an exchange could have judged them, and none can after a marker.
TEST_F(UnwatchedStamps, LoseTheirBoundIfAMarkerFollowsAFailedReadOfTheReference) {
  for (const bool agent_looks_between : {false, true}) {
    stamp_unwatched();
    rig.host_status().warn_of_blindness();
    if (agent_looks_between) {
      EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    }
    rig.mark();
    recover();
    EXPECT_FALSE(keeps_its_bound(young)) << agent_looks_between;
  }
}

TEST_F(UnwatchedStamps, KeepTheirBoundThroughMarkersThoughAReadOfTheReferenceOnceFailed) {
  rig.host_status().warn_of_blindness();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  rig.advance(8ms);
  stamp_and_mark();
  rig.mark();
  recover();
  EXPECT_TRUE(keeps_its_bound(young));
}

TEST_F(UnwatchedStamps, StayInQuestionThroughMarkersWarningsAndAnAgentsRestart) {
  stamp_and_mark();
  rig.mark();
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.host_status().raise_warning();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.start_agent();
  rig.publish(rig.writer->current());
  EXPECT_TRUE(keeps_its_bound(young));
  rig.host_status().raise_alarm();
  recover();
  EXPECT_FALSE(keeps_its_bound(young));
}

TEST_F(UnwatchedStamps, AreSafeFromAlarmsThatComeAfterTheNextExchange) {
  stamp_and_mark();
  recover();
  rig.host_status().raise_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  EXPECT_TRUE(keeps_its_bound(young));
}

TEST_F(UnwatchedStamps, LoseTheirBoundWithTheRegionOnlyIfTheReferenceCanBeSet) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    stamp_and_mark(reference);
    rig.host_status().signal_word = 0;
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.host_status().serve(rig.timescale, reference);
    recover();
    EXPECT_EQ(keeps_its_bound(young), reference != CLOCK_TAI);
  }
}

TEST_F(UnwatchedStamps, LoseTheirBoundInAMoveOnlyFromAHostWhoseReferenceCanBeSet) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    for (const int unanswered_rounds : {0, 1}) {
      stamp_and_mark(reference, unanswered_rounds);
      move();
      EXPECT_EQ(keeps_its_bound(young), reference != CLOCK_TAI);
    }
  }
}

TEST_F(UnwatchedStamps, FromAfterAStepLoseTheirBoundThoughTheGuestMovesBeforeItsNextRound) {
  for (const int unanswered_rounds : {0, 1}) {
    stamp_unwatched(CLOCK_TAI, unanswered_rounds);
    rig.freeze(5ms);  // The reference steps.
    const cotime_stamp wrong = stamp();
    ASSERT_GT(ns(rig.truth()) - converted(clock, wrong).time_ns, 4'000'000);
    move();
    EXPECT_FALSE(keeps_its_bound(wrong));
  }
}

TEST_F(Stamps, AreNotShieldedByExchangesThatWereTooSlowToConfirmThem) {
  publish(rig.counter());
  const cotime_stamp confirmed = stamp();
  publish(rig.counter());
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
  EXPECT_TRUE(keeps_bound(0ns, false));
  EXPECT_FALSE(keeps_bound(50us, false));
}

// The counter has frozen unseen by `error`, and the next bounds come after the evidence has been dropped.
struct Questions : Stamps, testing::WithParamInterface<Nanos> {
  Questions() {
    rig.advance(1s);
    publish(rig.counter());
    rig.freeze(GetParam());
    taken = stamp();
    rig.advance(8ms);
  }

  void drop_evidence() {
    ClockModel model = unbounded(rig.writer->current());
    model = restarted(model, rig.next_switch(), time_at(model, rig.next_switch()));
    model.withdraws = 1;
    rig.publish(model);
  }

  // It aims as far from the truth as its bound allows, towards the clock.
  void exchange(Nanos bound = 100ns) {
    rig.advance(8ms);
    static_cast<void>(rig.writer->check());
    const RawTime from = rig.next_switch();
    const HostTime time = time_at(rig.writer->current(), from);
    rig.publish({.target = {from, std::max(time, rig.truth() - bound), ppm(0)},
                 .slew = {from, time, ppm(100)},
                 .bound = {bound, {}, 0},
                 .ceiling = Status::kHoldover,
                 .epoch = rig.writer->current().epoch,
                 .checked_at = from});
  }

  void expect_verdict() {
    const bool wrong = GetParam() != 0ns;
    EXPECT_EQ(rig.writer->take_retracted().has_value(), wrong);
    EXPECT_EQ(distrusted(converted(clock, taken)), wrong);
    rig.start_agent();
    rig.freeze(1ms);
    exchange();
    EXPECT_FALSE(rig.writer->take_retracted()) << "the question is closed";
  }

  // The next agent finds no page, and has an exchange unless it dies first.
  void lose_page() {
    rig.writer.reset();
    std::filesystem::remove(rig.page);
    rig.start_agent();
  }

  [[nodiscard]] std::optional<Stretch> found_on_new_page(Nanos bound = 100ns) {
    std::optional<Stretch> found;
    for (int round = 0; round < 3 && !found; ++round) {
      rig.advance(8ms);
      static_cast<void>(rig.writer->check());
      const RawTime from = rig.next_switch();
      const ClockModel& current = rig.writer->current();
      const bool is_set = current.ceiling != Status::kUnsynced;
      const HostTime time = is_set ? time_at(current, from) : rig.truth();
      rig.publish({.target = {from, rig.truth(), ppm(0)},
                   .slew = {from, time, ppm(time < rig.truth() ? 100 : -100)},
                   .bound = {bound, {}, 0},
                   .ceiling = Status::kHoldover,
                   .epoch = is_set ? current.epoch : Rig::kEpoch,
                   .checked_at = from});
      found = rig.writer->take_retracted();
    }
    return found;
  }

  void expect_finding_on_new_page() {
    const std::optional<Stretch> found = found_on_new_page();
    EXPECT_EQ(found.has_value(), GetParam() != 0ns);
    const HostTime read = host_time(converted(clock, taken).time_ns);
    EXPECT_TRUE(!found || (found->from <= read && read <= found->until));
  }

  cotime_stamp taken{};
};

INSTANTIATE_TEST_SUITE_P(, Questions, testing::Values(0ns, 50us));

TEST_P(Questions, OutlastSlowExchangesRestartsAndALostPage) {
  drop_evidence();
  rig.start_agent();
  exchange(60us);
  std::filesystem::remove(rig.page);
  rig.mend();
  rig.start_agent();
  EXPECT_FALSE(rig.writer->take_retracted());
  exchange();
  expect_verdict();
}

TEST_P(Questions, OutlastAKillAtEachFlip) {
  rig.hook.action = [](platform::Point point) {
    if (point == platform::Point::kPublishFlipped) throw point;
  };
  EXPECT_THROW(drop_evidence(), platform::Point);
  rig.start_agent();
  EXPECT_THROW(exchange(), platform::Point);
  rig.hook.action = {};
  rig.start_agent();
  expect_verdict();
}

TEST_P(Questions, AreOpenedOnTheLastBoundOfAPageThatIsLostWithNoAgent) {
  const HostTime began = rig.truth() - 8ms - GetParam() - kLead;
  lose_page();
  EXPECT_TRUE(distrusted(converted(clock, taken)));
  lose_page();
  const HostTime restarted = rig.truth() - GetParam();  // The old page ends there, by its own time.
  const auto found = found_on_new_page();
  ASSERT_EQ(found.has_value(), GetParam() != 0ns);
  if (found) {
    EXPECT_EQ(found->from, began);
    EXPECT_GE(found->until, restarted);
  }
  EXPECT_FALSE(found_on_new_page()) << "it is reported once";
}

TEST_P(Questions, OutlastPagesThatAreLostWithNoAgent) {
  drop_evidence();
  lose_page();
  EXPECT_FALSE(found_on_new_page(60us));
  lose_page();
  expect_finding_on_new_page();
}

TEST_P(Questions, OfALostRegionOutlastALostPageToo) {
  std::filesystem::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kAlarm);
  lose_page();
  expect_finding_on_new_page();
}

TEST_P(Questions, OfALostPageEndInSilenceAtWhateverItsReadersMayHaveMet) {
  const std::vector<std::function<void()>> upsets{
      [&] { rig.mark(); }, [&] { rig.mark_undated(); }, [&] { rig.mark_by_vmclock(); },
      [&] { rig.host_status().raise_alarm(); }, [&] { rig.replace_region(); }};
  for (const bool before_the_agent : {true, false}) {
    for (const auto& upset : upsets) {
      if (!before_the_agent) lose_page();
      upset();
      rig.freeze(1ms);
      if (before_the_agent) lose_page();
      rig.mend();
      EXPECT_FALSE(found_on_new_page());
      EXPECT_NE(rig.writer->current().bound.initial, kUnbounded);
    }
  }
}

TEST_P(Questions, OfALostPageLeaveTheNewPagesOwnBoundsToBeJudged) {
  lose_page();
  EXPECT_FALSE(found_on_new_page(60us));
  rig.freeze(1s);
  rig.publish_host_time();
  EXPECT_EQ(rig.writer->check(), Disruption::kHostAhead);
  EXPECT_TRUE(rig.writer->take_retracted());
}

// After a year, scales that differ by a millionth are half a minute apart.
TEST_P(Questions, OfALostPageAreJudgedByItsOwnScale) {
  constexpr std::uint64_t kScale = 1'000'000;
  constexpr Nanos kYear = std::chrono::days{365};
  const auto terms_at = [](Nanos counter, Nanos time) {
    const Line line{RawTime{counter}, HostTime{time}, ppm(0)};
    const ClockModel model{.target = line,
                           .slew = line,
                           .bound = {100ns},
                           .ceiling = Status::kSynced,
                           .checked_at = line.anchor};
    return Terms{.next = {model, Rig::kTimescale}};
  };
  const Terms next = terms_at(kYear + 1s + (kYear + 1s) / std::int64_t{kScale}, 5001s + GetParam());
  BoundChecker bound_checker;
  bound_checker.inherit(BoundChecker{}.question_to_save(terms_at(kYear, 5000s), kScale).value_or(Question{}),
                        kScale + 1, {});
  EXPECT_EQ(bound_checker.check({{}, next}).wrong.has_value(), GetParam() != 0ns);
}

TEST_P(Questions, OfAnUnreadableReferenceAreLeftToTheNextExchange) {
  rig.host_status().warn_of_blindness();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  EXPECT_FALSE(rig.writer->take_retracted());
  exchange();
  expect_verdict();
}

TEST_P(Questions, EndAtAMarker) {
  drop_evidence();
  rig.mark();
  rig.freeze(1s);
  exchange();
  exchange();
  EXPECT_FALSE(rig.writer->take_retracted());
}

TEST_P(Questions, OfALostRegionEndAtAMarkerToo) {
  std::filesystem::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kAlarm);
  static_cast<void>(rig.writer->check());
  rig.mark();
  rig.freeze(1s);
  EXPECT_FALSE(found_on_new_page());
  EXPECT_TRUE(distrusted(converted(clock, taken)));
}

TEST_P(Questions, OfALostRegionEndAtAMarkerThatComesBeforeTheHandover) {
  std::filesystem::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  rig.replace_region();
  rig.mark();
  rig.freeze(1s);
  EXPECT_EQ(rig.follow_region(), Disruption::kMarker);
  EXPECT_FALSE(found_on_new_page());
}

TEST_P(Questions, OfALostRegionTakeStampsBackAtOnceAndReportOnlyWhatIsWrong) {
  std::filesystem::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  EXPECT_TRUE(distrusted(converted(clock, taken)));
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kAlarm);
  EXPECT_FALSE(rig.writer->take_retracted());
  rig.start_agent();
  exchange();
  EXPECT_EQ(rig.writer->take_retracted().has_value(), GetParam() != 0ns);
}

}  // namespace
}  // namespace cotime::clock
