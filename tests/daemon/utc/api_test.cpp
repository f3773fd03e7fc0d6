// The C and C++ calls, on a real page and region.
#include <gtest/gtest.h>

#include <cotime.hpp>
#include <cstring>
#include <random>
#include <thread>
#include <vector>

#include "clock/page/epoch.h"
#include "clock/page/rig.h"
#include "daemon/utc/source_chain.h"
#include "library/api/translator.h"

namespace cotime::clock {
namespace {

constexpr Nanos kOffset = 1'800'000'000s;

records::Translation translation(HostTime from, std::uint64_t timescale = Rig::kEpoch) {
  return {.segment = {timescale, from, HostTime{10s}, from, kOffset, 0, 50ns, {37s}},
          .limit = records::SteeringLimit::kInForce,
          .standing = {1, 250us, 3us}};
}

void publish(transport::TranslationPage& page, const records::Translation& translation) {
  page.publish(transport::Snapshot<records::Translation>::of(translation), translation.segment);
}

class Api : public testing::Test {
 protected:
  Api() { rig.set(HostTime{10s}); }

  Rig rig;
  Handle clock = rig.open();
  cotime_reading result{};
};

TEST_F(Api, NeedsAPublishedTranslationButNoAgent) {
  const cotime_reading reading = now(clock);
  cotime_standing standing{};
  EXPECT_EQ(cotime_to_utc(clock.get(), &reading, &result), -ENODATA);
  EXPECT_EQ(cotime_host_standing(clock.get(), &standing), -ENODATA);
  rig.writer.reset();
  publish(rig.translations(), translation(HostTime{1s}));
  ASSERT_EQ(cotime_to_utc(clock.get(), &reading, &result), 0);
  EXPECT_EQ(result.time_ns, (kOffset + 10s).count());
  EXPECT_NEAR(result.error_ns, reading.error_ns + 50, 2);
  ASSERT_EQ(cotime_host_standing(clock.get(), &standing), 0);
  EXPECT_EQ(standing.max_error_ns, 250'000);
  EXPECT_EQ(standing.tai_offset_s, 37);
}

// A host whose ptp4l is 200 ns from a grandmaster of that class, which announces 100 ns.
records::Translation following(std::uint8_t clock_class = 6) {
  records::Translation stated = translation(HostTime{1s});
  stated.source = {records::SourceState::kFollowing,
                   records::SourceProgram::kPtp4l,
                   0xABC,
                   clock_class,
                   20ns,
                   HostTime{10s}};
  stated.quality = {
      .grandmaster = 0xABC, .clock_class = clock_class, .clock_accuracy = 0x21, .unproved_error_ns = 200};
  return stated;
}

class HostQuality : public Api {
 protected:
  cotime_quality given(const records::Translation& stated, std::int64_t own_error_ns = 0,
                       std::int64_t limit_ns = 1000) {
    publish(rig.translations(), stated);
    cotime_quality quality{};
    EXPECT_EQ(cotime_host_quality(clock.get(), own_error_ns, limit_ns, &quality), 0);
    return quality;
  }

  static bool is_unknown(const cotime_quality& quality) {
    return quality.smp_synch == COTIME_SMP_SYNCH_NONE && quality.grandmaster == 0 &&
           quality.clock_class == 0 && quality.clock_accuracy == 0xFE &&
           quality.accuracy_ns == COTIME_UNBOUNDED && quality.unproved_error_ns == COTIME_UNBOUNDED;
  }
};

TEST_F(HostQuality, SmpSynchFallsAsTheSumOfTheErrorsPassesTheLimit) {
  EXPECT_EQ(given(following(), 700).smp_synch, COTIME_SMP_SYNCH_GLOBAL);
  EXPECT_EQ(given(following(), 701).smp_synch, COTIME_SMP_SYNCH_LOCAL);
  EXPECT_EQ(given(following(), 800).smp_synch, COTIME_SMP_SYNCH_LOCAL);
  EXPECT_EQ(given(following(), 801).smp_synch, COTIME_SMP_SYNCH_NONE);
  EXPECT_EQ(given(following(), COTIME_UNBOUNDED, COTIME_UNBOUNDED).smp_synch, COTIME_SMP_SYNCH_NONE);
}

TEST_F(HostQuality, AClockInHoldoverCountsWithItsBoundWhateverTheCallerPasses) {
  rig.advance(60s);
  const cotime_reading reading = now(clock);
  ASSERT_EQ(reading.status, COTIME_HOLDOVER);
  ASSERT_NE(reading.error_ns, COTIME_UNBOUNDED);
  records::Translation stated = following();
  stated.source.heard = stated.segment.until = host_time(reading.time_ns);
  EXPECT_EQ(given(stated, 0, 1000).smp_synch, COTIME_SMP_SYNCH_NONE);
  EXPECT_EQ(given(stated, 0, reading.error_ns + 300).smp_synch, COTIME_SMP_SYNCH_GLOBAL);
}

TEST_F(HostQuality, OnlyTheClassesSixAndSevenAreGlobal) {
  for (int clock_class = 0; clock_class < 256; ++clock_class) {
    EXPECT_EQ(given(following(static_cast<std::uint8_t>(clock_class))).smp_synch,
              clock_class == 6 || clock_class == 7 ? COTIME_SMP_SYNCH_GLOBAL : COTIME_SMP_SYNCH_LOCAL);
  }
}

TEST_F(HostQuality, TheAccuracyIsThatOfIeee1588sTable) {
  records::Translation stated = following();
  for (const auto& [code, within] :
       std::initializer_list<std::pair<std::uint8_t, Nanos>>{{0x16, kUnbounded},
                                                             {0x17, 1ns},
                                                             {0x1F, 10ns},
                                                             {0x20, 25ns},
                                                             {0x23, 1us},
                                                             {0x29, 1ms},
                                                             {0x30, 10s},
                                                             {0x31, kUnbounded},
                                                             {0xFE, kUnbounded}}) {
    stated.quality.clock_accuracy = code;
    const cotime_quality quality = given(stated);
    EXPECT_EQ(quality.clock_accuracy, code);
    EXPECT_EQ(Nanos{quality.accuracy_ns}, within) << int{code};
    EXPECT_EQ(quality.smp_synch, within < 1us ? COTIME_SMP_SYNCH_GLOBAL : COTIME_SMP_SYNCH_LOCAL);
  }
}

TEST_F(HostQuality, ChronydsStratumIsNeverTakenForAClass) {
  records::Translation stated = following();
  stated.source.program = records::SourceProgram::kChronyd;
  stated.source.clock_class = 7;
  EXPECT_EQ(given(stated).clock_class, 6);
  stated.quality = {.unproved_error_ns = 200};
  EXPECT_EQ(given(stated).clock_class, 0);
  EXPECT_EQ(given(stated).smp_synch, COTIME_SMP_SYNCH_LOCAL);
}

TEST_F(HostQuality, ANetworkCardThatNobodyCopiesGivesNoEstimate) {
  records::Translation stated = following();
  stated.standing = {};
  EXPECT_EQ(given(stated).unproved_error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(given(stated).smp_synch, COTIME_SMP_SYNCH_NONE);
}

TEST_F(HostQuality, ADaemonThatIsTooOldToStateItGivesOnlyTheGrandmasterAndItsClass) {
  records::Translation stated = following();
  stated.quality = {};
  const cotime_quality quality = given(stated, 0, COTIME_UNBOUNDED);
  EXPECT_EQ(quality.grandmaster, 0xABC);
  EXPECT_EQ(quality.clock_class, 6);
  EXPECT_EQ(quality.clock_accuracy, 0xFE);
  EXPECT_EQ(quality.smp_synch, COTIME_SMP_SYNCH_NONE);
}

TEST_F(HostQuality, IsUnknownWithNoAnswerAnOldOneOrAClockThatCannotDateIt) {
  cotime_quality quality{};
  ASSERT_EQ(cotime_host_quality(clock.get(), 0, 1000, &quality), 0);
  EXPECT_TRUE(is_unknown(quality));
  records::Translation old = following();
  old.source.heard = HostTime{5s};
  EXPECT_TRUE(is_unknown(given(old)));
  rig.mark();
  EXPECT_TRUE(is_unknown(given(following())));
  EXPECT_EQ(cotime_host_quality(clock.get(), -1, 1000, &quality), -EINVAL);
}

TEST(ErrorEstimate, IsTheWorstRecentSumAndNoneIfThatDoesNotFit) {
  host::SourceJudge judge(false);
  Nanos asked{};
  const auto estimate_after = [&](Nanos chronyds, Nanos ptp4ls) {
    constexpr auto kFollowing = records::SourceState::kFollowing;
    const host::Links links{
        .chronyd = {{.source = {.state = kFollowing, .offset = chronyds}, .is_reference_clock = true}},
        .ptp4l = {{{.state = kFollowing, .offset = ptp4ls}}}};
    return judge.judge(links, asked += 500ms).quality.unproved_error_ns;
  };
  EXPECT_EQ(estimate_after(0ns, 0ns), 1);
  EXPECT_EQ(estimate_after(-300ns, 40ns), 340);
  for (int answer = 1; answer < 16; ++answer) EXPECT_EQ(estimate_after(5ns, 0ns), 340);
  EXPECT_EQ(estimate_after(5ns, 0ns), 5);
  EXPECT_EQ(estimate_after(Nanos::min(), Nanos::min()), 0);
}

TEST(ErrorEstimate, ComesOfAgeThoughAHungProgramMakesEachRoundLong) {
  host::SourceJudge judge(false);
  const host::Links links{.chronyd = {{{records::SourceState::kSilent}}}, .took = 1s};
  for (Nanos now{}; now < 9s; now += 1500ms) EXPECT_TRUE(judge.judge(links, now).is_young);
  EXPECT_FALSE(judge.judge(links, 9s).is_young);
}

TEST_F(Api, AClockThatStandsAtAMarkerDoesNotCallTheStandingFresh) {
  publish(rig.translations(), translation(HostTime{1s}));
  rig.mark();
  rig.advance(60s);
  ASSERT_EQ(now(clock).error_ns, COTIME_UNBOUNDED);
  cotime_standing standing{};
  ASSERT_EQ(cotime_host_standing(clock.get(), &standing), 0);
  EXPECT_EQ(standing.age_ns, COTIME_UNBOUNDED);
}

// The first call after each publication takes the careful way, and the later ones the handle's copy.
TEST_F(Api, ARepeatedCallGivesExactlyWhatATranslatorDoes) {
  std::mt19937_64 dice(1);
  const auto up_to = [&](Nanos most) { return Nanos{dice() % most.count() >> dice() % 20}; };
  int bounded = 0;
  for (int round = 0; round < 300; ++round) {
    records::Translation published = translation(HostTime{10s} - up_to(1s));
    records::Segment& segment = published.segment;
    segment.unbroken_since += up_to(1s) - up_to(1s);
    segment.rate = real(up_to(1ms) - up_to(1ms)) * 1e-9;
    segment.edge_error = up_to(1us);
    segment.rate_error = segment.drift = real(up_to(1ms)) * 1e-12;
    if (round % 10 == 0) segment.calendar = {37s, 1s, kOffset + 10s};
    if (round % 10 == 1) segment.calendar = {};
    publish(rig.translations(), published);
    for (int call = 0; call < 100; ++call) {
      const Scale scale = call % 2 == 0 ? Scale::kUtc : Scale::kTai;
      const cotime_reading reading{ns(segment.until + up_to(100ms) - up_to(2s)),
                                   call % 25 == 0 ? COTIME_UNBOUNDED : up_to(50ms).count(), COTIME_SYNCED, 3,
                                   Rig::kEpoch};
      cotime_reading expected = result = {};
      ASSERT_EQ((scale == Scale::kUtc ? cotime_to_utc : cotime_to_tai)(clock.get(), &reading, &result),
                Translator(rig.translations(), scale).from_reference(reading, expected));
      ASSERT_EQ(std::memcmp(&result, &expected, sizeof result), 0) << round << ' ' << call;
      bounded += result.error_ns != COTIME_UNBOUNDED ? 1 : 0;
    }
  }
  EXPECT_GT(bounded, 1000);
}

TEST_F(Api, AGuestThatHasNotFollowedTheHostsEpochGetsNoTranslation) {
  publish(rig.translations(), translation(HostTime{1s}));
  const cotime_reading reading = now(clock);
  publish(rig.translations(), translation(HostTime{2s}, Rig::kEpoch + 1));
  EXPECT_EQ(cotime_to_utc(clock.get(), &reading, &result), -ESTALE);
  EXPECT_EQ(cotime_from_tai(clock.get(), kOffset.count(), &result), -ESTALE);
}

TEST_F(Api, APrivateEpochGetsNoBoundInEitherDirection) {
  publish(rig.translations(), translation(HostTime{1s}));
  rig.writer.reset();
  std::filesystem::resize_file(rig.page, 0);
  const cotime_reading reading = now(clock);
  ASSERT_TRUE(is_private(reading.epoch));
  for (const std::uint64_t timescale : {Rig::kEpoch, Rig::kEpoch + 1}) {
    publish(rig.translations(), translation(HostTime{1s}, timescale));
    ASSERT_EQ(cotime_to_utc(clock.get(), &reading, &result), 0);
    EXPECT_TRUE(distrusted(result));
    ASSERT_EQ(cotime_from_utc(clock.get(), (kOffset + 5s).count(), &result), 0);
    EXPECT_TRUE(distrusted(result));
    ASSERT_EQ(cotime_from_tai(clock.get(), (kOffset + 37s + 5s).count(), &result), 0);
    EXPECT_TRUE(distrusted(result));
  }
}

TEST_F(Api, AHandleThatOnlyTranslatesFollowsANewRegion) {
  publish(rig.translations(), translation(HostTime{1s}));
  rig.replace_region();
  records::Translation stepped = translation(HostTime{1s});
  stepped.segment.offset += 500ms;
  publish(rig.translations(), stepped);
  rig.mend();
  rig.resync();
  const cotime_reading reading = now(rig.open());
  ASSERT_EQ(cotime_to_utc(clock.get(), &reading, &result), 0);
  EXPECT_EQ(result.time_ns, reading.time_ns + (kOffset + 500ms).count());
}

TEST_F(Api, ASteeringLimitBoundsNoDeadlineWhileTheRegionHasNoHostsTime) {
  publish(rig.translations(), translation(HostTime{1s}));
  const auto is_bounded = [&] {
    EXPECT_EQ(cotime_from_utc(clock.get(), (kOffset + 20s).count(), &result), 0);
    return result.error_ns != COTIME_UNBOUNDED;
  };
  rig.publish_host_time();
  EXPECT_TRUE(is_bounded());
  rig.host_status().host_time_ns = 0;
  EXPECT_FALSE(is_bounded());
  rig.publish_host_time();
  const records::Signal sound = rig.host_status().signal();
  for (const std::uint64_t flag : {records::Signal::kHeld, records::Signal::kVoid}) {
    rig.host_status().signal_word = sound.word | flag;
    EXPECT_FALSE(is_bounded());
  }
}

TEST_F(Api, SyncedMeansOneMicrosecond) {
  publish(rig.translations(), translation(HostTime{1s}));
  cotime_reading reading = now(clock);
  for (const auto& [error, status] : {std::pair{940, COTIME_SYNCED}, {960, COTIME_HOLDOVER}}) {
    reading.error_ns = error;
    ASSERT_EQ(cotime_to_tai(clock.get(), &reading, &result), 0);
    EXPECT_EQ(result.status, status);
  }
  reading.error_ns = COTIME_UNBOUNDED;
  ASSERT_EQ(cotime_to_tai(clock.get(), &reading, &result), 0);
  EXPECT_TRUE(distrusted(result));
}

TEST_F(Api, AnArrayGoesOnPastWhatCannotBeTranslated) {
  publish(rig.translations(), translation(HostTime{1s}));
  std::vector readings(4, now(clock));
  readings[1].time_ns = INT64_MAX;
  ++readings[2].epoch;
  EXPECT_EQ(cotime_to_utc_many(clock.get(), readings.data(), readings.size(), readings.data()), -ERANGE);
  EXPECT_EQ(readings[1].status, COTIME_UNSYNCED);
  EXPECT_EQ(readings[2].status, COTIME_UNSYNCED);
  EXPECT_EQ(readings[3].time_ns, (kOffset + 10s).count());
  for (const std::int64_t time : {INT64_MIN, INT64_MAX})
    EXPECT_EQ(cotime_from_utc(clock.get(), time, &result), -ERANGE);
  EXPECT_EQ(cotime_to_tai_many(clock.get(), nullptr, 0, nullptr), 0);
  EXPECT_EQ(cotime_from_tai(clock.get(), 0, nullptr), -EINVAL);
}

TEST_F(Api, TheCppHeaderGoesBothWays) {
  publish(rig.translations(), translation(HostTime{1s}));
  const Clock typed(rig.page.c_str());
  std::vector readings(1000, typed.now());
  readings.back().time -= 1ms;
  EXPECT_EQ(typed.to_utc(readings[0]).time.time_since_epoch(), kOffset + 10s);
  EXPECT_EQ(typed.from_utc(typed.to_utc(readings[0]).time).time, readings[0].time);
  std::vector<Clock::Tai> tai(readings.size());
  ASSERT_EQ(typed.to_tai(readings.data(), readings.size(), tai.data()), 0);
  EXPECT_EQ(tai.back().time.time_since_epoch(), kOffset + 47s - 1ms);
  EXPECT_EQ(tai.back().status, Clock::Status::synced);
  EXPECT_EQ(typed.from_tai(tai.back().time).time, readings.back().time);
  EXPECT_EQ(typed.host_standing().synchronized, 1);
  ++readings[0].epoch;
  EXPECT_THROW(static_cast<void>(typed.to_tai(readings[0])), std::system_error);
}

TEST_F(Api, AReaderAlwaysFindsAWholeTranslationWhileTheDaemonWrites) {
  publish(rig.translations(), translation(HostTime{1s}));
  const std::jthread daemon([&](const std::stop_token& stop) {
    for (HostTime from{1s}; !stop.stop_requested(); from += 1ns)
      publish(rig.translations(), translation(from));
  });
  const cotime_reading reading = now(clock);
  for (int i = 0; i < 100'000; ++i) {
    ASSERT_EQ(cotime_to_utc(clock.get(), &reading, &result), 0);
    ASSERT_EQ(result.time_ns, (kOffset + 10s).count());
  }
}

}  // namespace
}  // namespace cotime::clock
