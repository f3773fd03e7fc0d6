// Files that are put back, written over or mistaken, and calls other than a read after a loss.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "clock/page/epoch.h"
#include "clock/page/rig.h"
#include "common/base/errors.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

std::string content_of(const fs::path& file) {
  return (std::ostringstream{} << std::ifstream(file, std::ios::binary).rdbuf()).str();
}

void write_over(const fs::path& file, std::string_view start) {
  std::fstream(file, std::ios::binary | std::ios::in | std::ios::out) << start;
}

struct Damage : testing::Test {
  Damage() {
    rig.set(HostTime{5000s}, Rig::kTimescale);
    rig.advance(4ms);
    clock = rig.open();
    before = now(clock);
  }

  // An entry from before this marker would stand at its date, a second below the clock.
  cotime_reading read_after_a_marker() {
    rig.mark();
    static_cast<void>(rig.writer->check());
    rig.resync();
    rig.advance(1s);
    rig.resync();
    return now(rig.open());
  }

  Rig rig;
  Handle clock{nullptr, cotime_close};
  cotime_reading before{};
};

TEST_F(Damage, AnOlderCopyThatIsWrittenOverThePageIsALoss) {
  const std::string older = content_of(rig.page);
  const cotime_reading last = read_after_a_marker();
  rig.writer.reset();
  write_over(rig.page, older);
  EXPECT_GE(now(clock).time_ns, last.time_ns);
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(open_result(rig.page), -ESTALE);
}

TEST_F(Damage, NoPublicationMakesSuchACopyLookWholeAgain) {
  for (const bool checks : {true, false}) {
    const std::string older = content_of(rig.page);
    const cotime_reading last = read_after_a_marker();
    write_over(rig.page, older);
    ASSERT_NE(now(clock).epoch, last.epoch);
    if (checks) static_cast<void>(rig.writer->check());
    rig.resync();
    rig.advance(30ms);
    now(clock);
    EXPECT_NE(now(clock).epoch, last.epoch);
    EXPECT_EQ(open_result(rig.page), -ESTALE);
    EXPECT_TRUE(rig.mend());
    rig.resync();
    now(clock);
    rig.advance(1ms);
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  }
}

TEST_F(Damage, NoHandleGoesOnInItsEpochUnderACeilingThatIsOutOfDate) {
  rig.writer.reset();
  fs::remove(beside(rig.page, kCeilingSuffix));
  rig.start_agent();
  rig.advance(kLead);
  const cotime_reading last = read_after_a_marker();
  EXPECT_NE(last.epoch, before.epoch);
  now(clock);
  fs::resize_file(rig.page, 0);
  EXPECT_GE(now(clock).time_ns, last.time_ns);
}

TEST_F(Damage, TheNextAgentStartsNoLowerThanTheCeilingBesideSuchACopy) {
  const std::string older = content_of(rig.page);
  const cotime_reading last = read_after_a_marker();
  rig.writer.reset();
  write_over(rig.page, older);
  rig.start_agent();
  EXPECT_GE(now(rig.open()).time_ns, last.time_ns);
}

// The policy would go by a clock that nobody reads, and by exchanges across markers that nobody looks for.
TEST_F(Damage, NoRoundIsMadeOnFilesThatAreLost) {
  fs::resize_file(rig.page, 0);
  static_cast<void>(rig.writer->check());
  EXPECT_FALSE(rig.writer->has_checked());
  EXPECT_TRUE(rig.writer->take_call_for_mending());
  rig.mend();
  EXPECT_TRUE(rig.writer->has_checked());
}

TEST_F(Damage, RubbishInTheCeilingPutsNoClockAhead) {
  for (const bool page_is_lost : {false, true}) {
    rig.writer.reset();
    const fs::path ceiling = beside(rig.page, kCeilingSuffix);
    write_over(ceiling, std::string{static_cast<char>(content_of(ceiling)[0] + 100)} + "ubbish!");
    if (page_is_lost) fs::remove(rig.page);
    rig.start_agent();
    EXPECT_LT(rig.writer->current().slew.time, rig.truth() + 1ms);
  }
}

TEST_F(Damage, APageWhoseStartIsWrittenOverIsMadeAgain) {
  write_over(rig.page, "hello");
  EXPECT_GE(now(clock).time_ns, before.time_ns);
  EXPECT_TRUE(rig.mend());
  rig.resync();
  EXPECT_EQ(now(rig.open()).status, COTIME_SYNCED);
}

TEST_F(Damage, AnotherFileThatBeginsWithZerosIsKept) {
  rig.page = rig.folder / "image";
  for (const std::string& image : {std::string(1024, '\0') + "data", std::string(sizeof(Page) + 1, '\0')}) {
    std::ofstream(rig.page, std::ios::binary) << image;
    EXPECT_THROW(rig.start_agent(), BadInput);
    EXPECT_TRUE(content_of(rig.page) == image);
  }
}

TEST_F(Damage, AHandleThatOnlyConvertsFollowsANewPage) {
  fs::remove(rig.page);
  rig.mend();
  rig.resync();
  const cotime_stamp stamp = cotime_stamp_now(rig.open().get());
  const HostTime taken = rig.truth();
  rig.advance(200ms);
  EXPECT_EQ(converted(clock, stamp).time_ns, ns(taken));
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
}

// The next agent cannot flag the entries of a page that it cannot find.
TEST_F(Damage, AHandleThatOnlyConvertsTakesNoBoundFromAPageThatWasLostWithNoAgent) {
  const Handle stranded = rig.open();
  rig.writer.reset();
  rig.jump(1ms);
  const cotime_stamp stamp = cotime_stamp_now(rig.open().get());
  fs::remove(rig.page);
  rig.advance(1s);
  rig.start_agent();
  static_cast<void>(rig.writer->check());
  rig.set(rig.truth(), Rig::kTimescale);
  rig.advance(2ms);
  rig.resync();
  rig.mend();
  ASSERT_TRUE(distrusted(converted(rig.open(), stamp)));
  EXPECT_TRUE(distrusted(converted(clock, stamp)));
  fs::remove(rig.page);
  EXPECT_TRUE(distrusted(converted(stranded, stamp))) << "it cannot follow";
  EXPECT_TRUE(is_private(now(stranded).epoch));
}

TEST_F(Damage, TheNextAgentEndsALostPageThroughItsCeiling) {
  rig.writer.reset();
  rig.jump(1ms);
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  fs::remove(rig.page);
  rig.start_agent();
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_TRUE(distrusted(converted(clock, stamp)));
}

TEST_F(Damage, AHandleTakesNoBoundFromLostFilesOnceTheNextAgentHasStarted) {
  const Handle converter = rig.open();
  rig.writer.reset();
  rig.jump(1ms);
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  fs::remove(rig.page);
  fs::remove(beside(rig.page, kCeilingSuffix));
  rig.start_agent();
  ASSERT_TRUE(distrusted(converted(rig.open(), stamp)));
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_TRUE(distrusted(converted(converter, stamp)));
}

TEST_F(Damage, AHandleThatCannotFollowPutsNoLaterStampInItsOldEpoch) {
  fs::remove(rig.page);
  rig.mend();
  rig.resync();
  const Handle sampler = rig.open();
  const cotime_stamp stamp = cotime_stamp_now(sampler.get());
  ASSERT_EQ(converted(sampler, stamp).status, COTIME_SYNCED);
  fs::remove(rig.page);
  const cotime_reading reading = converted(clock, stamp);
  EXPECT_EQ(reading.time_ns, converted(sampler, stamp).time_ns);
  EXPECT_TRUE(distrusted(reading));
  EXPECT_NE(reading.epoch, before.epoch);
}

TEST_F(Damage, EarlierStampsKeepTheirBoundThroughALostPage) {
  for (const bool cut : {false, true}) {
    const cotime_stamp stamp = cotime_stamp_now(clock.get());
    const HostTime taken = rig.truth();
    rig.advance(100ms);
    rig.resync();
    cut ? fs::resize_file(rig.page, 0) : static_cast<void>(fs::remove(rig.page));
    rig.mend();
    rig.resync();
    EXPECT_EQ(converted(clock, stamp).time_ns, ns(taken)) << cut;
    EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED) << cut;
  }
}

TEST_F(Damage, AFreezeThatAHandoverFindsTakesTheBoundFromEarlierStamps) {
  rig.freeze(100us);
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  fs::remove(rig.page);
  rig.freeze(50ms);
  rig.publish_host_time();
  rig.mend();
  EXPECT_TRUE(distrusted(converted(clock, stamp)));
  EXPECT_TRUE(rig.writer->take_retracted());
}

TEST(Handover, ThatIsHeldUpBeforeItLooksAtAMarkedRegionLeavesNoLead) {
  const View at_end{.counter = RawTime{10s}};
  const Entry lost = adrift_entry(1, at_end, HostTime{50s}, Rig::kEpoch, Rig::kTimescale);
  const View later{.counter = RawTime{10s + 15ms},
                   .markers{records::Signal{records::Signal::kFresh + 1}},
                   .host{Rig::kTimescale, HostTime{50s + 15ms}}};
  const Entry first = succeeded({lost, cover_under(lost.terms, {}), at_end}, Rig::kEpoch + 1, later).entry;
  EXPECT_LE(time_at(first.terms.next.model, later.counter) - later.host.time, 67us);
}

TEST(CutRegion, GetsAJumpFoundWrongOnlyIfNobodyHadMarkedIt) {
  const auto is_found_wrong = [](bool marked) {
    Rig rig;
    rig.set(HostTime{5000s}, Rig::kTimescale);
    rig.advance(4ms);
    const Handle clock = rig.open();
    if (marked) rig.mark();
    rig.jump(-1ms);
    if (!marked) {
      EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    }
    fs::resize_file(rig.sources.region, 0);
    rig.replace_region();
    EXPECT_TRUE(rig.mend());
    rig.resync();
    for (int read = 0; read < 2; ++read) {
      const cotime_reading reading = now(clock);
      EXPECT_LE(std::abs(reading.time_ns - ns(rig.truth())), reading.error_ns) << "only the log may be wrong";
    }
    return rig.writer->take_retracted().has_value();
  };
  EXPECT_TRUE(is_found_wrong(false));
  known_bug("lost-marker-is-found-wrong", !is_found_wrong(true));
}

TEST(LostRegion, AnotherTimescaleCountsOnlyAgainstAReferenceThatCanStep) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    Rig rig;
    rig.host_status().reference = reference;
    rig.set(HostTime{5000s}, Rig::kTimescale);
    rig.advance(4ms);
    rig.writer.reset();
    ++rig.timescale;
    rig.replace_region();
    rig.start_agent();
    rig.resync();
    EXPECT_EQ(rig.writer->take_retracted().has_value(), reference == CLOCK_TAI);
  }
}

TEST_F(Damage, AHandleThatWasIdleThroughAConsentIsNotHeldAfterItsRegionIsLostWithNoAgent) {
  rig.jump(24h);
  rig.mark_undated();
  static_cast<void>(rig.writer->check());
  now(clock);
  rig.set(rig.truth(), drawn_epoch(before.epoch, 1));
  rig.writer.reset();
  rig.replace_region();
  rig.start_agent();
  rig.set(rig.truth(), Rig::kTimescale);
  now(clock);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

TEST_F(Damage, AHandleOutlivesItsCounterFile) {
  rig.writer.reset();
  fs::resize_file(rig.sources.counter, 0);
  EXPECT_GE(now(clock).time_ns, before.time_ns);
  EXPECT_TRUE(distrusted(now(clock)));
}

}  // namespace
}  // namespace cotime::clock
