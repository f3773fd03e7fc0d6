// Plays the histories of journal/bugs/lost-marker-is-found-wrong.md against a host that keeps a note of its
// last marker, and raises that again in the next region. Copy this file to tests/publish, and run
// publish_test.
#include <gtest/gtest.h>

#include <iostream>

#include "clock/rig.h"

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

enum class History : std::uint8_t {
  kMarkedJump,
  kUnmarkedJump,
  kUnmarkedJumpAfterAnOldMarker,
  kMarkedTooLate
};
enum class Replay : std::uint8_t { kNone, kNewMarker, kSameMarker };

bool is_found_wrong_after(History history, Replay replay, bool agent_sees_the_cut) {
  Rig rig;
  rig.set(HostTime{5000s}, Rig::kTimescale);
  if (history == History::kUnmarkedJumpAfterAnOldMarker) {
    rig.mark();
    static_cast<void>(rig.writer->check());
    rig.advance(1ms);
    rig.resync();
    rig.advance(4ms);
    rig.resync();
  }
  rig.advance(4ms);
  if (history == History::kMarkedJump) rig.mark();
  rig.jump(-1ms);
  if (history == History::kMarkedTooLate) rig.mark();
  const std::uint64_t noted = rig.host_status().signal().marker();
  std::filesystem::resize_file(rig.sources.region, 0);
  if (agent_sees_the_cut) static_cast<void>(rig.writer->check());
  rig.replace_region();
  if (noted != 0 && replay != Replay::kNone) rig.mark();
  if (noted != 0 && replay == Replay::kSameMarker) {
    rig.host_status().signal_word = records::Signal::kFresh | noted;
    rig.host_status().dated_marker = noted;
  }
  EXPECT_TRUE(rig.mend());
  rig.resync();
  return rig.writer->take_retracted().has_value();
}

TEST(LostMarker, Replayed) {
  for (const Replay replay : {Replay::kNone, Replay::kNewMarker, Replay::kSameMarker}) {
    for (const bool sees_the_cut : {false, true}) {
      std::cout << "replay " << static_cast<int>(replay) << ", sees the cut " << sees_the_cut << ":";
      for (int history = 0; history < 4; ++history)
        std::cout << ' ' << is_found_wrong_after(static_cast<History>(history), replay, sees_the_cut);
      std::cout << '\n';
    }
  }
}

}  // namespace
}  // namespace cotime::clock
