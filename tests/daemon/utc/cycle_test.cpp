// Cycles on UTC and TAI, in virtual time: the daemon's model, a real page and region, and the library's
// calls.
#include <gtest/gtest.h>

#include <cotime.hpp>

#include "clock/page/rig.h"
#include "daemon/utc/rig.h"

namespace cotime::utc {
namespace {

// A 1 kHz cycle that wants 1 us. The guest's own bound stays at about 100 ns.
class Axis {
 public:
  Axis(const std::string& scenario, int timescale, std::uint64_t seed = 0)
      : host(scenario, seed), timescale_(timescale) {
    guest.set(HostTime{Rig::kUptime});
    host.on_publication = [this](const records::Translation& translation) {
      guest.translations().publish(transport::Snapshot<records::Translation>::of(translation),
                                   translation.segment);
    };
    cotime_cycle* opened = nullptr;
    EXPECT_EQ(cotime_cycle_open_on(clock.get(), timescale, 1'000'000, 0, 50'000, 1000, &opened), 0);
    cycle.reset(opened);
  }

  // Leaves the cycle firing.
  void start() {
    run(500ms);
    untrusted = wrong = 0;
  }

  void run_without_daemon(Nanos span) {
    next_sample_ = Nanos::max();
    run(span);
    host.restart_daemon();
    next_sample_ = host.now;
  }

  // A wait would sleep on a counter that stands still. So each begins a little after its return is due.
  void run(Nanos span) {
    for (const Nanos end = host.now + span; host.now < end;) {
      pass(paced_ ? 1ms : 1ms + 10us - Nanos{now().time_ns} % 1ms);
      const bool given_out = !paced_ && now().disruptions == disruptions_ && now().error_ns <= 1000 &&
                             now().time_ns < used_up_ + 1'000'000;
      if (!given_out) take_a_tick();
    }
  }

  // With no wait meanwhile.
  void mark_and_recover() {
    guest.mark();
    EXPECT_EQ(guest.writer->check(), clock::Disruption::kMarker);
    for (int round = 0; round < 1000 && now().error_ns > 1000; ++round) pass(2ms);
  }

  [[nodiscard]] cotime_reading now() const { return cotime_cycle_now(cycle.get()); }

  Rig host;
  clock::Rig guest;
  clock::Handle clock = guest.open();
  std::unique_ptr<cotime_cycle, decltype(&cotime_cycle_close)> cycle{nullptr, cotime_cycle_close};
  int result = COTIME_WAITING;
  int untrusted = 0;
  int wrong = 0;  // ON_TIME, and outside the bound.

 protected:
  // No daemon looks meanwhile, and nobody waits.
  void skip(Nanos span) {
    next_sample_ = host.now + span;
    pass(span);
    host.restart_daemon();
  }

  void pass(Nanos span) {
    const Nanos end = host.now + span;
    for (; next_sample_ <= end; next_sample_ += Rig::kTick) {
      host.now = next_sample_;
      host.take_sample();
    }
    host.now = end;
    if (span > clock::kLead && cotime_now(clock.get()).error_ns > 110) guest.resync();
    guest.advance(HostTime{Rig::kUptime + end} - guest.truth());
  }

 private:
  void take_a_tick() {
    cotime_cycle_turn turn{};
    cotime_tick tick{};
    result = cotime_cycle_step(cycle.get(), &turn, &tick);
    paced_ = result == COTIME_UNTRUSTED;
    untrusted += paced_ ? 1 : 0;
    if (now().disruptions != disruptions_) used_up_ = 0;
    disruptions_ = now().disruptions;
    if (result != COTIME_WAITING) used_up_ = std::max(used_up_, tick.deadline_ns);
    if (result != COTIME_ON_TIME) return;
    if (timescale_ == COTIME_REFERENCE) return;
    const Nanos truth = timescale_ == COTIME_UTC ? host.truth.utc(host.now) : host.truth.tai(host.now);
    wrong += std::abs(now().time_ns - truth.count()) > now().error_ns ? 1 : 0;
    EXPECT_LE(now().error_ns, 1000);
    EXPECT_EQ(tick.deadline_ns, now().time_ns / 1'000'000 * 1'000'000);
    EXPECT_EQ(tick.woke.time_ns, (Rig::kUptime + host.now).count());
  }

  int timescale_;
  Nanos next_sample_ = 3ms;
  bool paced_ = true;
  std::uint32_t disruptions_ = 0;
  std::int64_t used_up_ = 0;
};

const std::string kSteadilyFast = kDeclared + event("rate_ppm = 54");

// A publisher of sampled values. It checks each tick against the formula, and accounts for every one.
class Publisher : public Axis {
 public:
  static constexpr std::int64_t kHz = 4800;
  static constexpr std::int64_t kPhase = 1234;

  explicit Publisher(int timescale) : Axis(kDeclared + event("rate_ppm = 0.5"), timescale) {
    start();
    cotime_cycle* opened = nullptr;
    EXPECT_EQ(cotime_cycle_open_hz(clock.get(), timescale, kHz, kPhase, 10, 1000, &opened), 0);
    cycle.reset(opened);
    EXPECT_EQ(step(), COTIME_WAITING);
  }

  // Each hour has a marker, and is followed tick by tick for that long. The rest of it is skipped.
  void run_for_a_day(std::chrono::seconds followed) {
    for (int hour = 0; hour < 24 && !testing::Test::HasFailure(); ++hour) {
      const Nanos end = host.now + 1h;
      mark_and_recover();
      ASSERT_EQ(step(), COTIME_UNTRUSTED);
      for (int round = 0; round < 20; ++round) pass(5ms);  // The clock slews to the truth.
      ASSERT_EQ(step(), COTIME_WAITING);
      const std::int64_t before = on_time;
      for (std::int64_t left = followed.count() * kHz; left > 0 && !testing::Test::HasFailure(); --left) {
        if (left % 1024 == 0) guest.writer->publish(renewed());
        step_at_next_tick();
      }
      EXPECT_EQ(on_time - before, followed.count() * kHz);
      skip(end - host.now - 500ms);
      for (int round = 0; round < 100; ++round) pass(5ms);
    }
  }

  std::int64_t first = 0;  // The numbers of the first and last ticks that were given out.
  std::int64_t last = 0;
  std::int64_t on_time = 0;

 private:
  static std::int64_t time_of(std::int64_t number) {
    return static_cast<std::int64_t>(Int128{number} * 1'000'000'000 / kHz) + kPhase;
  }

  // The same line with a fresh bound, as after an exchange that finds no offset.
  [[nodiscard]] clock::ClockModel renewed() const {
    clock::ClockModel model = guest.writer->current();
    const RawTime from = guest.next_switch();
    model.slew = model.target = {from, time_at(model, from), clock::ppm(0)};
    return model;
  }

  void step_at_next_tick() {
    const std::int64_t time = now().time_ns;
    auto number = static_cast<std::int64_t>(Int128{time - kPhase} * kHz / 1'000'000'000);
    while (time_of(number) <= time) ++number;
    pass(Nanos{time_of(number) - time});
    while (now().time_ns < time_of(number)) pass(1ns);
    on_time += step() == COTIME_ON_TIME ? 1 : 0;
    EXPECT_EQ(last, number);
  }

  int step() {
    cotime_cycle_turn turn{};
    cotime_tick tick{};
    const int outcome = cotime_cycle_step(cycle.get(), &turn, &tick);
    if (outcome == COTIME_WAITING || tick.deadline_ns == 0) return outcome;
    if (first == 0)
      first = last = static_cast<std::int64_t>(Int128{tick.deadline_ns - kPhase + 1} * kHz / 1'000'000'000);
    else
      last += static_cast<std::int64_t>(tick.missed) + 1;
    EXPECT_EQ(tick.deadline_ns, time_of(last));
    return outcome;
  }
};

void expect_an_exact_day(std::chrono::seconds followed) {
  for (const int timescale : {COTIME_REFERENCE, COTIME_TAI}) {
    Publisher publisher(timescale);
    publisher.run_for_a_day(followed);
    EXPECT_GE(publisher.last - publisher.first, 23 * 3600 * Publisher::kHz);
  }
}

TEST(CycleOfARate, IsExactForADayThroughMarkers) { expect_an_exact_day(1s); }
// It takes minutes.
TEST(CycleOfARate, DISABLED_IsExactAtNearlyEveryTickOfADay) { expect_an_exact_day(3598s); }

// The clock swings by the whole limit at drawn moments, and many daemons die after their first few looks.
TEST(CycleOnScale, RidesOutRestartsWithinItsBoundWhileTheLimitIsKept) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    std::mt19937_64 dice(seed);
    const std::string swings =
        "rate_ppm = 1\nuntil = 20\nlasts = 0.21\nevery = 0." + std::to_string(300 + dice() % 600);
    Axis axis(kSteadilyFast + event(swings), seed % 2 == 0 ? COTIME_UTC : COTIME_TAI, seed);
    axis.start();
    for (int kill = 0; kill < 20; ++kill) {
      axis.run_without_daemon(1ms * (1 + dice() % 400));
      axis.run(1ms * (10 + (dice() % 500 >> dice() % 8)));
    }
    EXPECT_EQ(axis.untrusted, 0) << "seed " << seed;
    EXPECT_EQ(axis.wrong, 0) << "seed " << seed;
    EXPECT_EQ(axis.result, COTIME_ON_TIME);
  }
}

TEST(CycleOnScale, IsTrustedForAsLongAsItSaidWhileTranslationsAreUnbounded) {
  Axis axis(kSteadilyFast, COTIME_UTC);
  axis.start();
  const Nanos margin{cotime_cycle_trusted_until(axis.cycle.get()) - axis.now().time_ns};
  EXPECT_GT(margin, 300ms);
  axis.guest.advance(margin - margin / 10'000);  // UTC runs faster than the counter.
  EXPECT_NEAR(axis.now().error_ns, 887, 5);      // An agent might have made that 1,000.
  while (axis.now().error_ns < 995) axis.guest.advance(1ms);
  cotime_reading reading = cotime_now(axis.clock.get());
  ASSERT_EQ(cotime_to_utc(axis.clock.get(), &reading, &reading), 0);
  EXPECT_EQ(reading.error_ns, COTIME_UNBOUNDED);
  axis.guest.advance(10ms);
  EXPECT_EQ(cotime_cycle_trusted_until(axis.cycle.get()), 0);
  EXPECT_EQ(cotime_cycle_wait(axis.cycle.get(), nullptr), COTIME_UNTRUSTED);
}

TEST(CycleOnScale, AStepWithNoDaemonIsOneDisruptionOnceTheNextHasLooked) {
  for (const char* const step : {"3000", "-3000", "-3600000000000"}) {
    Axis axis(kSteadilyFast + event(std::string("at = 0.6\nstep_ns = ") + step), COTIME_TAI);
    axis.start();
    axis.run_without_daemon(200ms);
    EXPECT_EQ(axis.untrusted, 0);
    axis.run(10ms);
    axis.wrong = 0;
    axis.run(100ms);
    EXPECT_EQ(std::tuple(axis.untrusted, axis.wrong, axis.result), std::tuple(1, 0, COTIME_ON_TIME)) << step;
  }
}

TEST(CycleOnScale, ASecondDisruptionWithinAPeriodWakesOnTheReferenceAndEndsNoSchedule) {
  for (const int timescale : {COTIME_UTC, COTIME_TAI}) {
    Axis axis(kSteadilyFast + event("at = 0.6\nstep_ns = 3000"), timescale);
    axis.start();
    axis.run_without_daemon(200ms);
    axis.run(100ms);
    for (int marker = 0; marker < 2; ++marker) {
      axis.mark_and_recover();
      ASSERT_LE(axis.now().error_ns, 1000);
      cotime_tick tick{};
      ASSERT_EQ(cotime_cycle_wait(axis.cycle.get(), &tick), COTIME_UNTRUSTED);
      EXPECT_EQ(tick.woke.time_ns, cotime_now(axis.clock.get()).time_ns);
    }
    axis.untrusted = 0;
    axis.run(100ms);
    EXPECT_EQ(std::tuple(axis.untrusted, axis.result), std::tuple(0, COTIME_ON_TIME));
  }
}

// Or a cycle that accepts any bound would wait for its deadlines to come round again.
TEST(CycleOnScale, AStepThatALongOutageWithNoLimitHidesIsADisruptionToo) {
  Axis axis(event("at = 0.6\nstep_ns = -100000000"), COTIME_UTC);
  axis.start();
  axis.run_without_daemon(1s);
  EXPECT_EQ(axis.now().disruptions, 0);
  axis.run(10ms);
  EXPECT_EQ(axis.now().disruptions, 1);
}

TEST(CycleOnScale, ABrokenLimitIsADisruptionWhetherOrNotADaemonSawIt) {
  for (const bool watched : {true, false}) {
    Axis axis(kSteadilyFast + event("at = 0.6\nrate_ppm = 30"), COTIME_UTC);
    axis.start();
    const std::uint32_t before = axis.now().disruptions;
    watched ? axis.run(200ms) : axis.run_without_daemon(200ms);
    axis.run(50ms);
    EXPECT_GT(axis.now().disruptions, before);
    EXPECT_GT(axis.untrusted, 0);
    EXPECT_EQ(axis.result, watched ? COTIME_UNTRUSTED : COTIME_ON_TIME);
  }
}

TEST(CycleOnScale, ALeapSecondDisruptsUtcOnceAndTaiNotAtAll) {
  for (const char* const leap : {"'insert'", "'delete'"}) {
    for (const int timescale : {COTIME_UTC, COTIME_TAI}) {
      for (const bool watched : {true, false}) {
        Axis axis(kSteadilyFast + event(std::string("at = 2\nleap = ") + leap), timescale);
        axis.start();
        axis.run(1400ms);
        watched ? axis.run(4s) : axis.run_without_daemon(300ms);
        EXPECT_EQ(std::tuple(axis.untrusted, axis.wrong, axis.result),
                  std::tuple(timescale == COTIME_UTC ? 1 : 0, 0, COTIME_ON_TIME))
            << leap << watched;
      }
    }
  }
}

TEST(CycleOnScale, RidesOutNothingWithNoLimitOrAfterAnAlarm) {
  for (const bool alarm : {false, true}) {
    Axis axis(alarm ? kDeclared : "", COTIME_UTC);
    axis.start();
    EXPECT_NE(axis.now().error_ns, COTIME_UNBOUNDED);
    if (alarm) axis.guest.host_status().before_alarm.store({Rig::kEpoch, axis.guest.truth()});
    axis.run_without_daemon(30ms);
    EXPECT_EQ(axis.now().error_ns, COTIME_UNBOUNDED);
    EXPECT_EQ(axis.result, COTIME_UNTRUSTED);
  }
}

void publish_on(Axis& axis, records::Translation translation, std::uint64_t timescale) {
  translation.segment.timescale = timescale;
  axis.host.on_publication(translation);
}

cotime_tick untrusted_tick_of(const Axis& axis) {
  cotime_tick tick{};
  EXPECT_EQ(cotime_cycle_wait(axis.cycle.get(), &tick), COTIME_UNTRUSTED);
  return tick;
}

TEST(CycleOnScale, CountsTheTicksOfATimeWithNoTranslation) {
  Axis axis(kDeclared, COTIME_TAI);
  axis.start();
  const std::int64_t last = axis.now().time_ns / 1'000'000;
  const records::Translation translation = *axis.guest.translations().latest();
  publish_on(axis, translation, Rig::kEpoch + 1);
  EXPECT_EQ(untrusted_tick_of(axis).deadline_ns, 0);
  axis.guest.advance(5s);
  publish_on(axis, translation, Rig::kEpoch);
  const cotime_tick tick = untrusted_tick_of(axis);
  EXPECT_GT(tick.missed, 4000U);
  EXPECT_EQ(tick.deadline_ns / 1'000'000, last + static_cast<std::int64_t>(tick.missed) + 1);
}

TEST(CycleOnScale, GivesNoTickInAPrivateEpochByAnotherHostsTranslation) {
  for (const bool has_moved : {false, true}) {
    Axis axis(kDeclared, COTIME_TAI);
    axis.start();
    const records::Translation translation = *axis.guest.translations().latest();
    axis.guest.writer.reset();
    std::filesystem::resize_file(axis.guest.page, 0);
    ASSERT_TRUE(clock::is_private(cotime_now(axis.clock.get()).epoch));
    if (has_moved) publish_on(axis, translation, Rig::kEpoch + 1);
    EXPECT_EQ(untrusted_tick_of(axis).deadline_ns == 0, has_moved);
  }
}

TEST(CycleOnScale, KeepsItsPaceWithNoTranslation) {
  Axis axis(kDeclared + event("tai_offset_s = 0") + event("at = 0.2\ntai_offset_s = 37"), COTIME_TAI);
  axis.run(100ms);
  EXPECT_EQ(axis.untrusted, 100);
  EXPECT_EQ(axis.now().status, COTIME_UNSYNCED);
  axis.run(200ms);
  EXPECT_EQ(std::tuple(axis.wrong, axis.result), std::tuple(0, COTIME_ON_TIME));
}

TEST(CycleOnScale, HasTheTypesOfItsTimescaleInCpp) {
  Axis axis(kDeclared, COTIME_UTC);
  axis.start();
  const Clock clock(axis.guest.page.c_str());
  const Clock::UtcCycle utc(clock, 1ms, 0ms, 50us, 1us);
  Clock::TaiCycle tai(clock, 1ms, 0ms, 1ms, 1us);
  EXPECT_EQ(tai.now().time.time_since_epoch() - utc.now().time.time_since_epoch(), 37s);
  EXPECT_GT(utc.trusted_until(), utc.now().time + 100ms);
  EXPECT_GE(tai.fd(), 0);
  axis.guest.advance(1ms);
  const auto tick = tai.recheck(tai.wait());
  EXPECT_EQ(tick.outcome, Clock::Outcome::on_time);
  EXPECT_EQ(tick.deadline, std::chrono::floor<std::chrono::milliseconds>(tai.now().time));
}

}  // namespace
}  // namespace cotime::utc
