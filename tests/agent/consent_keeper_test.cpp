// A consent through the real files, with the agent's life cut short at each step.
#include "agent/consent_keeper.h"

#include <gtest/gtest.h>

#include <fstream>
#include <memory>
#include <optional>

#include "clock/page/epoch.h"
#include "clock/page/rig.h"

namespace cotime::guest {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using clock::Consent;

class KeptConsents : public testing::Test {
 protected:
  static constexpr std::uint64_t kTimescale = 7;

  KeptConsents() {
    region->host_status.serve(kTimescale, 0);
    rig.set();
    restart();
  }

  void restart() {
    rig.start_agent();
    synchronizer = std::make_unique<sync::Synchronizer>(sync::Settings{});
    keeper.emplace(*synchronizer);
  }

  [[nodiscard]] const clock::EpochNote& note() const { return rig.writer->note(); }

  void consent_on_host() {
    region->consent.write({random_word(), note().boot, note().epoch});
    region->host_status.consented_timescale = kTimescale;
  }
  [[nodiscard]] bool host_is_answered() const { return region->host_status.consented_timescale == 0; }

  Consent begin_round() {
    const Consent standing = keeper->begin_round(note(), region.get());
    EXPECT_TRUE(rig.writer->permit(standing));
    if (standing.clock) synchronizer->start_new_epoch();
    return standing;
  }

  // Whether a whole round with no exchange finds that a consent stands.
  bool stands() {
    const bool found = begin_round().stands();
    keeper->end_round(note(), region.get());
    return found;
  }

  void take_effect() {
    rig.set(HostTime{4000s}, clock::drawn_epoch(note().epoch, 1));
    synchronizer->end_consent();
  }

  [[nodiscard]] static std::string contents(const fs::path& file) {
    return {std::istreambuf_iterator<char>(std::ifstream(file).rdbuf()), {}};
  }

  clock::Rig rig;
  const fs::path ceiling = clock::beside(rig.page, clock::kCeilingSuffix);
  const fs::path token = clock::beside(rig.page, ".consent");
  std::unique_ptr<transport::GuestRegion> region = std::make_unique<transport::GuestRegion>();
  std::unique_ptr<sync::Synchronizer> synchronizer;
  std::optional<ConsentKeeper> keeper;
};

TEST_F(KeptConsents, OneOutlastsARestartAndTheLossOfEitherFileWithTheRegion) {
  ASSERT_TRUE(rig.writer->permit({.clock = true}));
  restart();
  EXPECT_TRUE(stands());
  for (const fs::path& lost : {rig.page, ceiling}) {
    for (const bool agent_runs : {false, true}) {
      const std::uint64_t epoch = note().epoch;
      fs::remove(lost);
      rig.replace_region();
      agent_runs ? static_cast<void>(rig.mend()) : restart();
      ASSERT_NE(note().epoch, epoch);
      EXPECT_TRUE(stands()) << lost << agent_runs;
    }
  }
}

TEST_F(KeptConsents, OneOutlastsADeathThatTearsThePagesNote) {
  ASSERT_TRUE(rig.writer->permit({.clock = true}));
  rig.writer.reset();
  const platform::Mapping page(rig.page, platform::Access::kWrite);
  clock::AgentArea::of(page.as<clock::Page>()).note.take_line();
  restart();
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, OneThatWasUsedNeverStandsAgain) {
  for (unsigned lost = 0; lost < 8; ++lost) {
    rig.set(HostTime{9000s}, clock::drawn_epoch(clock::Rig::kEpoch, lost));
    consent_on_host();
    ASSERT_TRUE(rig.writer->permit(begin_round() | Consent{.handles = true}));
    take_effect();
    if ((lost & 1U) != 0) fs::remove(rig.page);
    if ((lost & 2U) != 0) fs::remove(ceiling);
    if ((lost & 4U) != 0) rig.replace_region();
    restart();
    EXPECT_FALSE(stands()) << lost;
    if (note().epoch == 0) rig.set();
    EXPECT_FALSE(stands()) << lost;
    EXPECT_TRUE(host_is_answered());
  }
}

TEST_F(KeptConsents, ADeathAtAnyStepLeavesItEitherUsedOrStanding) {
  struct Death {};
  for (const platform::Point fatal : clock::kPublishPoints) {
    rig.set(HostTime{9000s}, clock::drawn_epoch(note().epoch, 2));
    const std::uint64_t epoch = note().epoch;
    consent_on_host();
    ASSERT_TRUE(begin_round().clock);
    rig.hook.action = [&](platform::Point point) {
      if (point == fatal) throw Death{};
    };
    EXPECT_THROW(take_effect(), Death);
    rig.hook.action = {};
    restart();
    EXPECT_EQ(stands(), note().epoch == epoch) << static_cast<int>(fatal);
  }
}

TEST_F(KeptConsents, TheHostsOutlastsALossBeforeAnyAgentHasReadIt) {
  consent_on_host();
  fs::remove(rig.page);
  restart();
  EXPECT_TRUE(stands());
  EXPECT_FALSE(note().consent.handles) << "if it proves needless, it must begin no epoch";
}

// The page and the ceiling are lost with no agent, and the host's time is an hour behind.
class ConsentsAndHandles : public KeptConsents {
 protected:
  ConsentsAndHandles() {
    consent_on_host();
    rig.host_consent() = region->consent;
    rig.host_status().consented_timescale = kTimescale;
  }

  void lose_both_files() {
    rig.writer.reset();
    last = clock::now(handle);
    fs::remove(rig.page);
    fs::remove(ceiling);
    rig.freeze(-1h);
  }

  bool handle_goes_back() {
    restart();
    if (note().epoch == 0) rig.set(rig.truth());
    clock::ClockModel next = rig.writer->current();
    const Consent standing = begin_round();
    synchronizer->end_consent();
    static_cast<void>(keeper->apply(standing, rig.writer->current(), next));
    rig.publish(next);
    rig.advance(2s);
    clock::now(handle);
    const cotime_reading reading = clock::now(handle);
    EXPECT_NE(reading.epoch, last.epoch);
    return reading.time_ns < last.time_ns;
  }

  const clock::Handle handle = rig.open();
  cotime_reading last{};
};

TEST_F(ConsentsAndHandles, OneThatNoAgentHasReadReleasesThem) {
  lose_both_files();
  EXPECT_TRUE(handle_goes_back());
  lose_both_files();
  EXPECT_FALSE(handle_goes_back()) << "but only once";
}

TEST_F(ConsentsAndHandles, SoItDoesIfAMarkerCameWhileTheDaemonWasDown) {
  lose_both_files();
  rig.host_status().consented_timescale = rig.timescale;
  rig.mark();
  EXPECT_TRUE(handle_goes_back());
}

TEST_F(ConsentsAndHandles, OrIfOneCameOnTheTimescaleBefore) {
  rig.mark();
  lose_both_files();
  EXPECT_TRUE(handle_goes_back());
}

TEST_F(ConsentsAndHandles, OrIfItComesWithANewRegion) {
  lose_both_files();
  rig.replace_region();
  rig.host_consent() = region->consent;
  EXPECT_TRUE(handle_goes_back());
}

TEST_F(ConsentsAndHandles, AnAgentThatNeverHadATimeLeavesItStanding) {
  lose_both_files();
  restart();
  static_cast<void>(stands());
  EXPECT_FALSE(host_is_answered());
}

TEST_F(ConsentsAndHandles, OneThatWasUsedDoesNotThoughAnOldCopyOfTheRegionHasIt) {
  const std::string old_region = contents(rig.sources.region);
  ASSERT_TRUE(stands());
  take_effect();
  lose_both_files();
  std::fstream(rig.sources.region) << old_region;
  EXPECT_FALSE(handle_goes_back());
}

TEST_F(ConsentsAndHandles, NorDoesOneThatWasNeedless) {
  const std::string old_region = contents(rig.sources.region);
  ASSERT_TRUE(stands());
  ASSERT_TRUE(rig.writer->permit({.heard = note().consent.heard}));
  lose_both_files();
  std::fstream(rig.sources.region) << old_region;
  EXPECT_FALSE(handle_goes_back());
}

TEST_F(ConsentsAndHandles, NorOneThatAnotherHasFollowed) {
  const std::string old_region = contents(rig.sources.region);
  for (int round = 0; round < 2; ++round) rig.resync();
  ASSERT_TRUE(rig.writer->permit({.heard = random_word()}));
  lose_both_files();
  std::fstream(rig.sources.region) << old_region;
  EXPECT_FALSE(handle_goes_back());
}

TEST_F(KeptConsents, TheHostsIsAnsweredOnlyWhenItEnds) {
  consent_on_host();
  EXPECT_TRUE(stands());
  EXPECT_FALSE(host_is_answered());

  const Consent standing = begin_round();
  synchronizer->end_consent();  // An exchange has shown it to be needless.
  clock::ClockModel next = rig.writer->current();
  ASSERT_TRUE(rig.writer->permit(keeper->apply(standing, rig.writer->current(), next)));
  keeper->end_round(note(), region.get());
  EXPECT_TRUE(host_is_answered());
  restart();
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, TheHostsThatComesDuringARoundIsNotAnsweredByIt) {
  static_cast<void>(begin_round());
  consent_on_host();
  keeper->end_round(note(), region.get());
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, TheHostsSecondDoesNotEndWithItsFirst) {
  for (const bool dies : {false, true}) {
    consent_on_host();
    ASSERT_TRUE(begin_round().clock);
    take_effect();
    consent_on_host();
    dies ? restart() : keeper->end_round(note(), region.get());
    EXPECT_TRUE(stands());
    EXPECT_FALSE(host_is_answered());
    take_effect();
    EXPECT_FALSE(stands());
    EXPECT_TRUE(host_is_answered());
  }
}

TEST_F(KeptConsents, AnOldCopyOfTheRegionBringsNoneBack) {
  const std::uint64_t epoch = note().epoch;
  take_effect();
  consent_on_host();
  region->consent.write({random_word(), note().boot, epoch});
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, NorOneThatWasNeedlessOrOfAnotherBoot) {
  consent_on_host();
  const auto given = region->consent.load();
  ASSERT_TRUE(stands());
  ASSERT_TRUE(rig.writer->permit({.heard = note().consent.heard}));
  restart();
  EXPECT_FALSE(stands());
  region->consent.store(given);
  EXPECT_FALSE(stands());
  region->consent.write({random_word(), note().boot + 1, note().epoch});
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, OneOutlastsBothFilesAndThenReleasesTheHandles) {
  ASSERT_TRUE(rig.writer->permit({.clock = true}));
  fs::remove(rig.page);
  fs::remove(ceiling);
  for (int starts = 0; starts < 2; ++starts) {
    restart();
    EXPECT_TRUE(begin_round().handles);
  }
}

TEST_F(KeptConsents, ARunningAgentMakesItsTokenAgain) {
  ASSERT_TRUE(rig.writer->permit({.clock = true}));
  ASSERT_TRUE(fs::remove(token));
  rig.mend();
  restart();
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, NorDoOldCopiesOfEveryFile) {
  ASSERT_TRUE(rig.writer->permit({.clock = true}));
  const std::string old_page = contents(rig.page);
  const std::string old_ceiling = contents(ceiling);
  const auto made = fs::last_write_time(token);
  take_effect();
  rig.writer.reset();
  fs::remove_all(rig.sources.state);
  // A file's times go in ticks, and no person is as quick as this test.
  while (!fs::exists(token) || fs::last_write_time(token) == made) std::ofstream{token} << std::flush;
  std::fstream(rig.page) << old_page;
  std::fstream(ceiling) << old_ceiling;
  restart();
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, NoneOutlastsABoot) {
  ASSERT_TRUE(rig.writer->permit({.clock = true, .handles = true}));
  rig.writer.reset();
  fs::copy_file(rig.sources.counter, rig.folder / "next");
  ++platform::Mapping(rig.folder / "next", platform::Access::kWrite).as<platform::CounterHeader>().boots;
  fs::rename(rig.folder / "next", rig.sources.counter);
  restart();
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, RubbishIsNone) {
  region->host_status.consented_timescale = 12345;
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, HandlesWaitForTheClockAndAreThenReleasedInANewEpoch) {
  const clock::ClockModel current = rig.writer->current();
  clock::ClockModel next = current;
  synchronizer->start_new_epoch();
  EXPECT_EQ(keeper->apply({true, true}, current, next), (Consent{true, true}));
  EXPECT_EQ(next.epoch, current.epoch);

  synchronizer->end_consent();
  ASSERT_TRUE(rig.writer->permit(keeper->apply({true, true}, current, next)));
  EXPECT_TRUE(next.by_consent != 0 && next.epoch != current.epoch);
  rig.writer->publish(next);
  EXPECT_FALSE(stands());
}

}  // namespace
}  // namespace cotime::guest
