#include "clock/page/clock_model.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

std::int64_t any(std::int64_t least, std::int64_t most) {
  return *rc::gen::resize(100, rc::gen::inRange(least, most + 1));
}

// Slews from half speed to a million times, with targets up to a day away, on a clock as large as TAI.
ClockModel any_model() {
  const RawTime anchor = raw_time(any(-1'000'000'000'000, 1'000'000'000'000'000'000));
  const Line target{anchor,
                    host_time(any(100'000'000'000'000, 2'000'000'000'000'000'000)),
                    {any(ppm(-500).scaled, ppm(500).scaled)}};
  const Nanos gap{any(0, std::int64_t{1} << any(0, 46))};
  const std::int64_t speed = any(1, std::int64_t{1} << any(0, 60));
  const Line slew =
      *rc::gen::arbitrary<bool>()
          ? Line{anchor, target.time - gap, {target.rate.scaled + speed}}
          : Line{anchor, target.time + gap, {target.rate.scaled - std::min(speed, Rate::kOne / 2)}};
  const Bound bound{Nanos{any(0, 2000)}, {any(0, Rate::kOne / 1000)}, any(0, 100'000'000)};
  return {target, slew, bound, Status::kSynced, 1};
}

Nanos any_span(int most_bits) { return Nanos{any(0, std::int64_t{1} << any(0, most_bits))}; }

TEST(ClockModel, SignedRatesAgreeWithDecimalArithmetic) {
  for (const std::int64_t ppb : {-500'000, -41'234, -1, 0, 1, 41'234, 500'000}) {
    const Rate rate{Rate::kOne + static_cast<std::int64_t>(Int128{ppb} * Rate::kOne / 1'000'000'000)};
    const Line line{raw_time(-5), HostTime{200 * 24h}, rate};
    for (const Nanos span : {0ns, 1ns, Nanos{8ms}, Nanos{1s}, Nanos{15h}}) {
      const Int128 exact = ns(line.time) + span.count() + Int128{span.count()} * ppb / 1'000'000'000;
      const auto difference = static_cast<std::int64_t>(line.at(line.anchor + span) - exact);
      EXPECT_LE(std::abs(difference), 1 + (span.count() >> Rate::kShift))
          << ppb << " ppb, " << span.count() << " ns";
    }
  }
  EXPECT_EQ(Line({}, {}, ppm(-0.001)).at(RawTime{100s}), Int128{100'000'000'000 - 100});
}

TEST(ClockModel, NeverFallsAndNeverPassesItsTarget) {
  EXPECT_TRUE(rc::check([] {
    const ClockModel model = any_model();
    const RawTime first = model.slew.anchor + any_span(56);
    const RawTime second = first + any_span(56);
    RC_ASSERT(ns(time_at(model, first)) <= ns(time_at(model, second)));
    const Int128 left = model.target.at(second) - ns(time_at(model, second));
    RC_ASSERT((model.slew.rate > model.target.rate ? left >= 0 : left <= 0));
  }));
}

TEST(ClockModel, TheErrorCoversTheBoundAndWhatIsLeftToSlew) {
  EXPECT_TRUE(rc::check([] {
    const ClockModel model = any_model();
    const Nanos age = any_span(46);
    const Reading reading = reading_at(model, model.slew.anchor + age);
    const long double t = age.count();
    const long double bound = model.bound.initial.count() + std::ldexp(t * model.bound.growth.scaled, -40) +
                              std::ldexp(t * t * model.bound.curve, -80);
    const auto left = static_cast<std::int64_t>(model.target.at(model.slew.anchor + age) - ns(reading.time));
    RC_ASSERT(reading.error.count() >= bound + std::abs(left));
    RC_ASSERT((reading.status == Status::kSynced) == (reading.error <= kSyncedLimit));
  }));
}

TEST(ClockModel, TheShortcutGivesExactlyTheSameTimeAndError) {
  const auto property = [] {
    ClockModel model = any_model();
    const RawTime from = model.slew.anchor + any_span(34);
    model = restarted(model, from, time_at(model, from));
    const RawTime start = from + any_span(20);
    const Shortcut shortcut = shortcut_of(model, start, RawTime::max());
    RC_PRE(model.slew.rate < times(4));
    RC_ASSERT(shortcut.span > 1h);
    const auto words = std::bit_cast<std::array<std::uint64_t, sizeof(Shortcut) / 8>>(shortcut);
    for (const Nanos wanted : {0ns, any_span(43), shortcut.turn - 1ns, shortcut.turn, shortcut.span}) {
      const Nanos elapsed = std::clamp(wanted, 0ns, shortcut.span - 1ns);
      const auto [time, error] = Shortcut::at(start + elapsed, static_cast<std::uint64_t>(elapsed.count()),
                                              [&](std::size_t offset) { return words[offset / 8]; });
      const Reading exact = reading_at(model, start + elapsed);
      RC_ASSERT(ns(time) == ns(exact.time));
      RC_ASSERT(error.count() == exact.error.count());
    }
  };
  EXPECT_TRUE(rc::check(property));
}

TEST(ClockModel, AHandleReadsExactlyTheModelOnBothSidesOfTheEndOfTrust) {
  for (const Nanos trusted : {-1ms, 0ms, 2ms, 900ms, 3'600'000ms, 10'000'000ms}) {
    Rig rig;
    const Handle clock = rig.open();
    const RawTime start = rig.counter();
    const Line target{start - 5ms, HostTime{5000s}, ppm(40)};
    const Line slew{start, host_time(static_cast<std::int64_t>(target.at(start))) - 300ns, ppm(90)};
    const ClockModel model{.target = target,
                           .slew = slew,
                           .bound = {100ns, {}, 0},
                           .ceiling = Status::kSynced,
                           .epoch = Rig::kEpoch,
                           .trusted_until = start + trusted,
                           .unchecked = {200ns, {Rate::kOne / 1'000'000}, 60'000'000}};
    rig.writer->publish(model);
    for (const Nanos after : {-1ns, 0ns, 1ns, Nanos{1ms}, Nanos{1s}, Nanos{1001ms}, Nanos{3h}}) {
      rig.advance(std::max(start + trusted + after - rig.counter(), 0ns));
      const Reading exact = reading_at(model, rig.counter());
      // A stamp rounds a wider bound up.
      const cotime_reading stamped =
          exact.error < 2s ? converted(clock, cotime_stamp_now(clock.get())) : now(clock);
      for (const cotime_reading& reading : {now(clock), now(clock), stamped}) {
        EXPECT_EQ(std::tuple(reading.time_ns, reading.error_ns, Status{reading.status}),
                  std::tuple(ns(exact.time), exact.error.count(), exact.status))
            << after.count() << " ns after " << trusted.count();
      }
    }
  }
}

TEST(PlainCounter, GivesTheCountersValuesOrStandsAside) {
  EXPECT_TRUE(rc::check([] {
    const auto ticks = *rc::gen::resize(100, rc::gen::inRange(std::uint64_t{0}, std::uint64_t{1} << 62));
    const auto scale = *rc::gen::resize(100, rc::gen::inRange(std::uint64_t{1}, std::uint64_t{1} << 57));
    const platform::PlainCounter plain = platform::Counter(scale).plain();
    RC_ASSERT((plain.scale == 0) == (scale >= std::uint64_t{1} << platform::kTickShift));
    RC_ASSERT(plain.scale == 0 || ns(plain.at(ticks)) == platform::ticks_to_ns(ticks, scale));
  }));
}

TEST(ClockModel, ARestartIsContinuousAndOneFromAboveIsNowhereLower) {
  EXPECT_TRUE(rc::check([] {
    const ClockModel model = any_model();
    const RawTime from = model.slew.anchor + any_span(34);
    const Nanos shift = any_span(36) + 1ns;
    const HostTime below = time_at(model, from) - shift;
    const HostTime above = time_at(model, from) + shift;
    RC_ASSERT(time_at(restarted(model, from, below), from) == below);
    const ClockModel raised = restarted(model, from, above);
    RC_ASSERT(time_at(raised, from) == above);
    RC_ASSERT(raised.slew.rate.scaled >= std::min(model.slew.rate.scaled, model.target.rate.scaled / 2));
    const RawTime later = from + any_span(46);
    RC_ASSERT(time_at(raised, later) >= time_at(model, later));
  }));
}

}  // namespace
}  // namespace cotime::clock
