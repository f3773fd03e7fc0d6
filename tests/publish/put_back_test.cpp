// Files that are lost, and put back before an agent looks.
#include <gtest/gtest.h>

#include "clock/observer.h"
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

TEST_F(PutBack, AndOfOneThatWasMovedAside) {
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

TEST_F(PutBack, AndOfZerosThatTheDaemonHasMended) {
  const Handle clock = rig.open();
  rig.host_status().signal_word = 0;
  ASSERT_TRUE(distrusted(now(clock)));
  rig.host_status().serve(rig.timescale, records::HostStatus::kUnknownReference);
  known_bug("zeroed-region-is-audited-good", rig.writer->check() != Disruption::kNone || finds_a_loss());
}

TEST_F(PutBack, SoDoesAnObserver) {
  const Handle clock = open_as_observer(rig);
  rig.writer.reset();
  cut_during(rig.sources.region, [&] { EXPECT_TRUE(distrusted(now(clock))); });
  rig.start_agent();
  known_bug("file-that-is-put-back-is-audited-good", finds_a_loss());
}

}  // namespace
}  // namespace cotime::clock
