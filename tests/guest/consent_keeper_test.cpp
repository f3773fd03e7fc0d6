// An agent's life as far as consent goes, cut short at each step.
#include "guest/consent_keeper.h"

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <set>

namespace cotime::guest {
namespace {

class KeptConsents : public testing::Test {
 protected:
  static constexpr std::uint64_t kTimescale = 7;

  KeptConsents() {
    region->host_status.serve(kTimescale, 0);
    restart();
  }

  [[nodiscard]] ConsentKeeper::Places places() { return {page, last, region.get()}; }

  void restart(std::uint64_t boot = 1, bool page_is_new = false) {
    synchronizer = std::make_unique<sync::Synchronizer>(sync::Settings{});
    keeper.emplace(*synchronizer, boot);
    keeper->recall(places(), named, page_is_new, [this](std::uint64_t id) { return on_disk.contains(id); });
  }

  void consent_on_host(bool sealed = true) {
    if (sealed) region->consent_seal = ~kTimescale;
    region->host_status.consented_timescale = kTimescale;
  }

  // Whether a whole round finds that a consent stands.
  bool stands() {
    keeper->begin_round(places(), named);
    const bool found = synchronizer->has_consent();
    keeper->end_round(places(), named);
    return found;
  }

  void take_effect() { named = named.next(1); }

  alignas(128) std::array<std::byte, ConsentKeeper::Area::extent> page{};
  alignas(128) std::array<std::byte, ConsentKeeper::Area::extent> last{};
  std::unique_ptr<transport::GuestRegion> region = std::make_unique<transport::GuestRegion>();
  clock::Consent named;
  std::set<std::uint64_t> on_disk;
  std::unique_ptr<sync::Synchronizer> synchronizer;
  std::optional<ConsentKeeper> keeper;
};

TEST_F(KeptConsents, OneOutlastsARestartAndTheLossOfEitherFile) {
  keeper->give(places(), {.clock = true});
  page = {};
  restart();
  EXPECT_TRUE(stands());
  region = std::make_unique<transport::GuestRegion>();
  restart();
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, OneOutlastsAHandoverAndThenTheLossOfBoth) {
  keeper->give(places(), {.clock = true});
  last = {};
  ASSERT_TRUE(stands());
  page = {};
  region = std::make_unique<transport::GuestRegion>();
  restart(1, true);
  EXPECT_TRUE(stands());
}

// A new page starts with what is left of the old one's area, and names no consent.
TEST_F(KeptConsents, OneThatWasUsedNeverStandsOnANewPage) {
  for (const bool round_ends : {false, true}) {
    for (unsigned lost = 0; lost < 8; ++lost) {
      keeper->give(places(), {.clock = true, .handles = true});
      keeper->stake(places());
      take_effect();
      if (round_ends) keeper->end_round(places(), named);
      if ((lost & 1U) != 0) page = {};
      if ((lost & 2U) != 0) last = {};
      if ((lost & 4U) != 0) region = std::make_unique<transport::GuestRegion>();
      named = {};
      restart(1, true);
      EXPECT_FALSE(stands()) << lost;
      restart();
      EXPECT_FALSE(keeper->stands()) << lost;
    }
  }
}

TEST_F(KeptConsents, AnEarlierReleasesIsKeptOnlyWhileItsGuestStillWaits) {
  const auto is_kept = [&](std::uint64_t needs_new_epoch, std::uint64_t pages_epoch) {
    region->report.write(
        {.epoch = kTimescale, .since_last_sample = {}, .sync = {.needs_new_epoch = needs_new_epoch}});
    consent_on_host(false);
    restart();
    keeper->forget(places(), pages_epoch);
    return stands();
  };
  EXPECT_TRUE(is_kept(1, kTimescale));
  EXPECT_TRUE(is_kept(1, kTimescale)) << "though this release had taken an earlier one";
  EXPECT_FALSE(is_kept(0, kTimescale));
  EXPECT_FALSE(is_kept(1, kTimescale + clock::kNextSetting)) << "it died between the step and its report";
}

TEST_F(KeptConsents, NoneOutlastsABoot) {
  keeper->give(places(), {.clock = true, .handles = true});
  restart(2);
  EXPECT_FALSE(stands());
  EXPECT_FALSE(keeper->releases_handles(named));
}

TEST_F(KeptConsents, TheHostsIsSpentThoughTheAgentDiesAsItPublishes) {
  for (int each = 0; each < 2; ++each) {
    consent_on_host();
    keeper->begin_round(places(), named);
    ASSERT_TRUE(synchronizer->has_consent());
    take_effect();
    restart();
    EXPECT_FALSE(stands());
    EXPECT_EQ(region->host_status.consented_timescale, 0U);
  }
}

TEST_F(KeptConsents, NorDoesItStandAgainIfThePageIsLostToo) {
  consent_on_host();
  keeper->begin_round(places(), named);
  keeper->give(places(), {.handles = true});
  keeper->stake(places());
  page = {};
  restart();
  EXPECT_FALSE(stands());
  EXPECT_FALSE(keeper->releases_handles(named));
  EXPECT_EQ(region->host_status.consented_timescale, 0U);
}

TEST_F(KeptConsents, OneThatThePageDidNotTakeStillStands) {
  keeper->give(places(), {.clock = true});
  keeper->stake(places());
  restart();
  ASSERT_TRUE(stands());
  keeper->stake(places());
  keeper->end_round(places(), named);
  page = {};
  restart();
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, TheHostsSecondDoesNotEndWithItsFirst) {
  for (const bool dies : {false, true}) {
    consent_on_host();
    keeper->begin_round(places(), named);
    take_effect();
    consent_on_host();
    dies ? restart() : keeper->end_round(places(), named);
    EXPECT_TRUE(stands());
    take_effect();
    EXPECT_FALSE(stands());
    EXPECT_EQ(region->host_status.consented_timescale, 0U);
  }
}

TEST_F(KeptConsents, TheHostsIsAnsweredOnlyWhenItEnds) {
  consent_on_host(false);
  ASSERT_TRUE(stands());
  restart();
  region->host_status.serve(kTimescale + 2, 0);
  EXPECT_TRUE(stands());
  EXPECT_EQ(region->host_status.consented_timescale, kTimescale);
  synchronizer->end_consent();
  EXPECT_FALSE(stands());
  EXPECT_EQ(region->host_status.consented_timescale, 0U);
}

TEST_F(KeptConsents, AnOldCopyOfThePageBringsNoneBack) {
  keeper->give(places(), {.clock = true});
  const auto old = page;
  synchronizer->end_consent();
  ASSERT_FALSE(stands());
  page = old;
  restart();
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, NorDoOldCopiesOfEveryFile) {
  keeper->give(places(), {.clock = true, .handles = true});
  const auto old = page;
  keeper->stake(places());
  take_effect();
  restart();  // Before the disk has heard of it.
  on_disk.insert(keeper->ended());
  for (const bool page_is_new : {false, true}) {
    page = last = old;
    region = std::make_unique<transport::GuestRegion>();
    named = {};
    restart(1, page_is_new);
    EXPECT_FALSE(keeper->stands());
  }
  keeper->give(places(), {.clock = true});
  restart();
  EXPECT_TRUE(stands()) << "the next is another";
}

TEST_F(KeptConsents, NorDoesAnOldCopyOfTheRegionWithTheHostsWord) {
  consent_on_host();
  ASSERT_TRUE(stands());
  const auto old = region->kept_consent.load();
  take_effect();
  ASSERT_FALSE(stands());
  region->kept_consent.store(old);
  consent_on_host(false);
  EXPECT_FALSE(stands());
  EXPECT_EQ(region->host_status.consented_timescale, 0U);
}

TEST_F(KeptConsents, AnUnsealedOneHoldsIfItNamesTheTimescaleThatTheAgentLastSaw) {
  region->host_status.followed_timescale = kTimescale;
  consent_on_host(false);
  region->host_status.serve(kTimescale + 2, 0);
  EXPECT_TRUE(stands());
}

TEST_F(KeptConsents, RubbishIsNone) {
  region->host_status.consented_timescale = 12345;
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, NorIsWhatAnEarlierReleaseLeftLying) {
  keeper->give(places(), {.clock = true});
  consent_on_host();
  region->host_status.serve(kTimescale + 2, 0);
  restart();
  keeper->forget(places(), 0);
  EXPECT_FALSE(stands());
}

TEST_F(KeptConsents, HandlesWaitForTheClockAndAreReleasedOnce) {
  keeper->give(places(), {.clock = true, .handles = true});
  EXPECT_FALSE(keeper->releases_handles(named));
  restart();
  synchronizer->end_consent();
  EXPECT_TRUE(keeper->releases_handles(named));
  take_effect();
  restart();
  EXPECT_FALSE(stands());
  EXPECT_FALSE(keeper->releases_handles(named));
}

}  // namespace
}  // namespace cotime::guest
