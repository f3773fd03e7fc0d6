// Files that are lost, and put back before an agent looks.
#include <gtest/gtest.h>

#include <cstring>

#include "clock/page/observer.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

struct PutBack : testing::Test {
  PutBack() {
    rig.page = memory / "clock";
    rig.start_agent();
    rig.set();
  }

  void cut_during(const fs::path& file, const std::function<void()>& meanwhile) const {
    fs::copy_file(file, rig.folder / "copy", fs::copy_options::overwrite_existing);
    fs::resize_file(file, 0);
    meanwhile();
    fs::copy_file(rig.folder / "copy", file, fs::copy_options::overwrite_existing);
  }

  bool finds_a_loss() {
    static_cast<void>(rig.writer->check());
    rig.mend();
    return rig.writer->take_handover();
  }

  ScratchFolder memory{"/dev/shm"};
  Rig rig;
};

TEST_F(PutBack, ACutPageOrCeilingShowsThoughNobodyHasRead) {
  rig.start_agent();
  EXPECT_FALSE(finds_a_loss());
  for (const char* const suffix : {"", kCeilingSuffix}) {
    for (const bool agent_lives : {false, true}) {
      if (!agent_lives) rig.writer.reset();
      cut_during(beside(rig.page, suffix), [] {});
      if (!agent_lives) rig.start_agent();
      EXPECT_TRUE(finds_a_loss()) << suffix << agent_lives;
    }
  }
}

TEST_F(PutBack, AMemberTellsOfACutRegion) {
  const Handle clock = rig.open();
  const std::uint64_t epoch = now(clock).epoch;
  rig.writer.reset();
  cut_during(rig.sources.region, [&] { EXPECT_TRUE(distrusted(now(clock))); });
  rig.start_agent();
  EXPECT_TRUE(finds_a_loss());
  EXPECT_NE(now(rig.open()).epoch, epoch);
}

TEST_F(PutBack, AMemberTellsOfARegionThatWasMovedAside) {
  const Handle clock = rig.open();
  rig.writer.reset();
  fs::rename(rig.sources.region, rig.folder / "aside");
  rig.advance(600ms);
  EXPECT_TRUE(distrusted(now(clock)));
  fs::rename(rig.folder / "aside", rig.sources.region);
  rig.start_agent();
  EXPECT_TRUE(finds_a_loss());
  EXPECT_FALSE(finds_a_loss());
}

TEST_F(PutBack, ZerosThatTheDaemonHasMendedAreALossAtTheNextRound) {
  const Handle clock = open_as_observer(rig);
  const platform::Mapping region(rig.sources.region, platform::Access::kWrite);
  std::memset(&region.as<std::byte>(), 0, region.size());
  ASSERT_TRUE(distrusted(now(clock)));
  regions::note_damage(region.as<records::Claim>(records::kClaimOffset), rig.host_status());
  rig.host_status().serve(rig.timescale, records::HostStatus::kUnknownReference);
  EXPECT_TRUE(distrusted(now(clock))) << "a marker may have gone with the zeros";
  static_cast<void>(rig.writer->check());
  EXPECT_TRUE(rig.writer->take_call_for_mending());
  EXPECT_TRUE(finds_a_loss());
  EXPECT_FALSE(finds_a_loss());
}

TEST_F(PutBack, ACutRegionInMemoryShowsThoughOnlyAnObserverHasRead) {
  rig.sources.region = memory / "region";
  rig.writer.reset();
  rig.replace_region();
  rig.start_agent();
  rig.mend();
  rig.resync();
  rig.start_agent();
  ASSERT_FALSE(finds_a_loss());
  const Handle clock = open_as_observer(rig);
  rig.writer.reset();
  cut_during(rig.sources.region, [&] { EXPECT_TRUE(distrusted(now(clock))); });
  rig.start_agent();
  EXPECT_TRUE(finds_a_loss());
  rig.start_agent();
  EXPECT_FALSE(finds_a_loss());
}

TEST_F(PutBack, AnObserverTellsOfARegionThatWasMovedAside) {
  const Handle clock = open_as_observer(rig);
  rig.writer.reset();
  fs::rename(rig.sources.region, rig.folder / "aside");
  rig.advance(600ms);
  EXPECT_TRUE(distrusted(now(clock)));
  fs::rename(rig.folder / "aside", rig.sources.region);
  rig.start_agent();
  known_bug("file-that-is-put-back-is-audited-good", finds_a_loss());
  rig.resync();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED) << "the observer's dropout ends with the agent's return";
  EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
}

}  // namespace
}  // namespace cotime::clock
