// Leap seconds, the TAI offset, and the kernel's report of both.
#include <gtest/gtest.h>

#include "daemon/utc/rig.h"
#include "library/api/course.h"
#include "support/known_bug.h"

namespace cotime::utc {
namespace {

class Leap : public testing::TestWithParam<int> {
 protected:
  Rig rig{kDeclared + event("rate_ppm = 54") +
          event(GetParam() > 0 ? "at = 2.003\nleap = 'insert'" : "at = 2.003\nleap = 'delete'")};
};

TEST_P(Leap, IsAppliedAtItsInstantEvenWithNoDaemon) {
  rig.run_until(1900ms);
  EXPECT_EQ(rig.standing().leap, GetParam());
  EXPECT_EQ(rig.standing().leap_at_ns % Nanos{24h}.count(), 0);
  for (const Nanos at : {2003ms - 2us, 2003ms + 2us}) EXPECT_LE(rig.miss(at), 100);
  rig.run_until(2s);
  for (const Nanos at : {2003ms - 2us, 2003ms + 2us}) {
    EXPECT_LE(rig.miss(at), 100);
    EXPECT_EQ(rig.translate(at).status, COTIME_SYNCED);
  }
  EXPECT_GT(rig.translate(2003ms).error_ns, 1'000'000'000);
  EXPECT_EQ(rig.translate(2003ms, Scale::kTai).status, COTIME_SYNCED);
  rig.now = 2004ms;
  EXPECT_EQ(rig.standing().leap, 0);
  EXPECT_EQ(rig.standing().tai_offset_s, 37 + GetParam());
}

TEST_P(Leap, IsNoStepAndIsAppliedOnce) {
  rig.run_until(1s);
  rig.run_until(8s, [&] {
    for (const Nanos at : {rig.now, rig.now - 900ms}) {
      ASSERT_LE(rig.miss(at), 100);
      ASSERT_LE(rig.miss(at, Scale::kTai), 100);
      ASSERT_EQ(rig.translate(at).status, COTIME_SYNCED);
    }
  });
  EXPECT_EQ(rig.standing().steps + rig.standing().breaches, 0);
  EXPECT_EQ(rig.standing().tai_offset_s, 37 + GetParam());
}

TEST_P(Leap, ARepeatedSecondGivesTheFirstAndADeletedOneItsMoment) {
  const Nanos midnight = rig.truth.calendar(0s).leap_at;
  rig.run_until(1s);
  rig.run_until(8s, [&] {
    const Nanos expected = GetParam() > 0 ? 2003ms - 500ms + 27us : 2003ms;
    ASSERT_NEAR(rig.back(midnight - 500ms).time_ns, expected.count(), 300);
    ASSERT_NEAR(rig.back(rig.truth.utc(3100ms)).time_ns, Nanos{3100ms}.count(), 300);
  });
}

TEST_P(Leap, BoundsNoDeadlineBeyondItOnceTheClockHasBeenStepped) {
  for (const bool stepped : {false, true}) {
    Rig day(kDeclared + event(stepped ? "at = 2\nstep_ns = 1000000" : "at = 2\nrate_ppm = 0") +
            event(GetParam() > 0 ? "at = 20\nleap = 'insert'" : "at = 20\nleap = 'delete'"));
    const Nanos midnight = day.truth.calendar(3s).leap_at;
    day.run_until(18s);
    EXPECT_LT(day.back(midnight - 1500ms).error_ns, 10'000);
    EXPECT_EQ(day.back(midnight + 200ms).error_ns == COTIME_UNBOUNDED, stepped);

    const Nanos leap = 18s + (day.truth.calendar(3s).instant() - day.truth.utc(18s));
    day.run_until(leap - 12ms);
    EXPECT_EQ(day.translate(leap + 1ms).error_ns >= Nanos{1s}.count(), stepped);
    const auto course = clock::Course{}.followed_by(day.page->latest(), Scale::kUtc);
    EXPECT_EQ(course.at(day.reading(leap + 1ms), clock::Watch::kKept).error_ns >= Nanos{1s}.count(), stepped);
  }
}

TEST(SlightBreach, LeavesNoWrongDeadlineAfter20ms) {
  Rig rig(kDeclared + event("at = 5\nrate_ppm = 2"));
  rig.run_until(5030ms);
  const cotime_reading deadline = rig.back(rig.truth.utc(5730ms));
  const std::int64_t miss_ns = std::abs(deadline.time_ns - Nanos{5730ms}.count());
  known_bug("slight-breach-misleads-deadlines", miss_ns <= deadline.error_ns);
  EXPECT_LE(miss_ns, deadline.error_ns + 730);  // The rate is 1 ppm over the limit, for 730 ms.
}

// Nobody announces a step, so only the daemon's next look can show it.
TEST(Step, LeavesNoWrongTranslationBeforeTheNextLook) {
  Rig rig(kDeclared + event("at = 5.001\nstep_ns = 1000000"));
  rig.run_until(5s);
  known_bug("translation-lags-a-step", rig.miss(5005ms) <= rig.translate(5005ms).error_ns);
  EXPECT_LE(rig.miss(5005ms), rig.translate(5005ms).error_ns + 1'000'000);
  EXPECT_EQ(rig.translate(5021ms).error_ns, COTIME_UNBOUNDED);
}

TEST(InsertedLeap, ARestartOrAnAlarmInItNeverGivesTheSecondMoment) {
  for (const bool alarm : {false, true}) {
    for (Nanos at = 900ms; at < 3200ms; at += 100ms) {
      Rig rig{kDeclared + event("at = 2.003\nleap = 'insert'")};
      const Nanos midnight = rig.truth.calendar(0s).leap_at;
      rig.run_until(at);
      alarm ? rig.raise_alarm() : rig.restart_daemon();
      rig.run_until(4s);
      for (const Nanos before : {50ms, 450ms, 950ms}) {
        const cotime_reading first = rig.back(midnight - before);
        EXPECT_LE(std::abs(first.time_ns - (2003ms - before).count()), first.error_ns) << at.count();
      }
      EXPECT_EQ(rig.translate(3900ms).status, COTIME_SYNCED);
    }
  }
}

// The daemon looks at every tick of its own, and the first look after midnight comes 0.5 ms late.
bool stays_unbroken_if_the_kernel_leaps_after(Nanos lag) {
  constexpr Nanos kMidnight = std::chrono::days{20'000};
  const records::Calendar announced{37s, 1s, kMidnight};
  host::SystemClockModel model{1.0};
  for (int look = -256; look < 16; ++look) {
    const Nanos since_midnight = look * Rig::kTick + 500us;
    const HostTime at{Rig::kUptime + since_midnight};
    const std::chrono::seconds leapt = since_midnight >= lag ? 1s : 0s;
    const host::SystemClockSample seen{at - 30ns, at + 30ns, kMidnight + since_midnight - leapt, 37s + leapt};
    static_cast<void>(model.add(seen, {{}, announced}, Rig::kEpoch));
  }
  const records::Segment& segment = model.translation().segment;
  EXPECT_GT(segment.until, HostTime{Rig::kUptime + 100ms});
  return segment.unbroken_since < HostTime{Rig::kUptime - 1s};
}

TEST(InsertedLeap, LeavesNoGapInTaiOnAKernelThatTicksEvery10Ms) {
  EXPECT_TRUE(stays_unbroken_if_the_kernel_leaps_after(4ms));
  known_bug("late-leap-leaves-a-gap-in-tai", stays_unbroken_if_the_kernel_leaps_after(9ms));
}

TEST_P(Leap, IsNotMistakenForACorrectionOfTheTaiOffsetBeforeIt) {
  for (const std::string at : {"1.003", "4.503"}) {
    Rig early(kDeclared + event(GetParam() > 0 ? "at = 5\nleap = 'insert'" : "at = 5\nleap = 'delete'") +
              event("at = " + at + "\ntai_offset_s = " + std::to_string(37 + GetParam())));
    early.run_until(at == "1.003" ? 1020ms : 4520ms);
    early.run_until(4900ms, [&] {
      ASSERT_LE(early.miss(early.now), 100) << at;
      ASSERT_LE(early.miss(early.now, Scale::kTai), 100) << at;
    });
    EXPECT_EQ(early.standing().tai_offset_s, 37 + GetParam()) << at;
    EXPECT_EQ(early.standing().leap, GetParam()) << at;
  }
}

INSTANTIATE_TEST_SUITE_P(Second, Leap, testing::Values(1, -1));

// As against the reference tai, whose rate is the system clock's own. The rig's day ends a June.
TEST(DistantDeadline, HasNoBoundInUtcBeyondALeapThatMayYetBeAnnounced) {
  Rig rig("steering_limit_ppm = 0.001");
  rig.run_until(1s);
  const Nanos midnight = std::chrono::ceil<std::chrono::days>(rig.truth.utc(rig.now));
  EXPECT_LT(rig.back(midnight - 2s).error_ns, 1e9);
  for (const Nanos deadline : {midnight - 500ms, midnight + 1s, midnight + 24h}) {
    EXPECT_EQ(rig.back(deadline).error_ns, COTIME_UNBOUNDED);
    EXPECT_LT(rig.back(deadline, Scale::kTai).error_ns, 1e9);
  }
  rig.now = 11h + 1min;
  rig.run_until(rig.now + 1s);
  EXPECT_LT(rig.back(midnight + 24h).error_ns, 1e9);
}

// One translator serves a whole array.
TEST(DistantDeadline, TakesNoBoundFromANearOneInTheSameArray) {
  Rig rig("steering_limit_ppm = 0.001");
  rig.run_until(1s);
  clock::Translator translator(*rig.page, Scale::kUtc);
  for (const Nanos ahead : {1h, 24h, 1h}) {
    cotime_reading deadline{};
    ASSERT_EQ(translator.to_reference(rig.truth.utc(ahead).count(), Rig::reading(rig.now), deadline), 0);
    EXPECT_EQ(deadline.error_ns == COTIME_UNBOUNDED, ahead == 24h);
  }
}

TEST(DistantDeadline, KeepsItsBoundBeyondALeapThatHasBeenAnnounced) {
  Rig rig("steering_limit_ppm = 0.001\n" + event("at = 40000\nleap = 'insert'"));
  rig.run_until(1s);
  const cotime_reading deadline = rig.back(rig.truth.utc(50'000s));
  EXPECT_LT(deadline.error_ns, 1e9);
  EXPECT_LE(std::abs(deadline.time_ns - Nanos{50'000s}.count()), deadline.error_ns);
  EXPECT_EQ(rig.back(rig.truth.utc(50'000s) + 31 * 24h).error_ns, COTIME_UNBOUNDED);
}

TEST(LastSecondOfADay, ADaemonThatStartsInItGivesABoundFromMidnight) {
  Rig rig{kDeclared + event("at = 0.503\nleap = 'insert'")};
  rig.run_until(1400ms);
  EXPECT_EQ(rig.translate(rig.now).error_ns, COTIME_UNBOUNDED);
  rig.run_until(1600ms);
  EXPECT_LE(rig.miss(rig.now), 100);
  EXPECT_EQ(rig.translate(rig.now).status, COTIME_SYNCED);
}

TEST(RepeatedSecond, GivesTheFirstAfterARestartWithinIt) {
  Rig rig{kDeclared + event("at = 2.003\nleap = 'insert'")};
  rig.run_until(1900ms);
  const Nanos utc = rig.truth.utc(1700ms);
  const auto miss = [&] { return std::abs(rig.back(utc).time_ns - Nanos{1700ms}.count()); };
  ASSERT_LE(miss(), 300);
  rig.now = 2300ms;
  rig.restart_daemon();
  rig.run_until(6s);
  EXPECT_LE(miss(), 300);
}

TEST(TaiOffset, WhileItIsUnsetThereIsUtcButNoTai) {
  Rig rig(kDeclared + event("tai_offset_s = 0") + event("at = 2\nleap = 'insert'") +
          event("at = 5.003\ntai_offset_s = 36"));
  for (const Nanos until : {500ms, 5000ms}) {
    rig.run_until(until);
    EXPECT_EQ(rig.translate(rig.now, Scale::kTai).time_ns, -ENODATA);
    EXPECT_EQ(rig.back(1s, Scale::kTai).time_ns, -ENODATA);
    EXPECT_EQ(rig.standing().tai_offset_s, 0);
    EXPECT_EQ(rig.translate(rig.now).status, COTIME_SYNCED);
  }
  rig.run_until(6s);
  EXPECT_LE(rig.miss(rig.now, Scale::kTai), 100);
  EXPECT_EQ(rig.translate(rig.now, Scale::kTai).status, COTIME_SYNCED);
  EXPECT_EQ(rig.translate(4s, Scale::kTai).time_ns, -ENODATA);
}

records::Calendar announced(int state, int status, std::chrono::year_month_day day = 2030y / 6 / 30) {
  platform::SystemClock::Discipline discipline{state, {.status = status}};
  discipline.values.time.tv_sec = (std::chrono::sys_days{day} + 23h).time_since_epoch() / 1s;
  discipline.values.tai = 37;
  return host::calendar_of(discipline);
}

TEST(KernelReport, ADaemonWaitsOutADaysLastSecondOnlyIfThatMayComeTwice) {
  const auto publishes = [](std::chrono::year_month_day day, int state, int status) {
    const Nanos utc = (std::chrono::sys_days{day} + 24h - 900ms).time_since_epoch();
    platform::SystemClock::Discipline discipline{state, {.status = status}};
    discipline.values.time.tv_sec = utc / 1s;
    const host::KernelReport kernel{.may_leap = host::may_leap_today(discipline) ? 1U : 0U};
    host::SystemClockModel model{1};
    static_cast<void>(model.add({HostTime{1s}, HostTime{1s}, utc}, kernel, 1));
    return model.add({HostTime{1010ms}, HostTime{1010ms}, utc + 10ms}, kernel, 1);
  };
  EXPECT_TRUE(publishes(2030y / 3 / 14, TIME_OK, 0));
  EXPECT_TRUE(publishes(2030y / 3 / 14, TIME_ERROR, 0));
  EXPECT_TRUE(publishes(2030y / 6 / 30, TIME_OK, 0));
  EXPECT_FALSE(publishes(2030y / 3 / 14, TIME_ERROR, STA_INS));
  EXPECT_FALSE(publishes(2030y / 6 / 30, TIME_OOP, 0));
  EXPECT_FALSE(publishes(2030y / 6 / 30, TIME_ERROR, 0));
  EXPECT_FALSE(publishes(2030y / 3 / 14, -1, 0));
}

TEST(KernelReport, AFlagThatIsLeftUpAnnouncesNoSecondLeap) {
  const Nanos midnight = std::chrono::sys_days{2030y / 7 / 1}.time_since_epoch();
  EXPECT_EQ(announced(TIME_INS, STA_INS), (records::Calendar{37s, 1s, midnight}));
  EXPECT_EQ(announced(TIME_ERROR, STA_DEL | STA_UNSYNC), (records::Calendar{37s, -1s, midnight}));
  EXPECT_EQ(announced(TIME_OOP, STA_INS).leap, 0s);
  EXPECT_EQ(announced(TIME_WAIT, STA_INS, 2030y / 7 / 1).leap, 0s);
  EXPECT_EQ(announced(TIME_ERROR, STA_INS | STA_UNSYNC, 2030y / 7 / 1).leap, 0s);
}

}  // namespace
}  // namespace cotime::utc
