// Faults of the counter that no reader can see. journal/unseen-counters.md shows why.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "sync/rig.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;

TEST(Unseen, AJumpWithNoMarkerEndsSyncedAtOnce) {
  Rig rig(1);
  rig.run(3);
  rig.freeze(0, 1ms, false);
  known_bug("unannounced-jump-is-synced-and-wrong", rig.reading().status != clock::Status::kSynced);
}

TEST(Unseen, AJumpBackWithNoDateKeepsOrder) {
  Rig rig(1);
  rig.run(3);
  rig.run_without_agent(1);
  const HostTime before = rig.reading().time;
  rig.dates_markers = false;
  rig.freeze(0, -500ms);
  EXPECT_EQ(rig.reading().error, kUnbounded);
  known_bug("jump-back-without-a-date", rig.reading().time >= before);
}

TEST(Unseen, TheHostsTimeLeavesNoDipAfterAJumpBack) {
  const clock::Line line{RawTime{1s}, HostTime{5s}, {clock::Rate::kOne}};
  const clock::Terms terms{.model = {line, line, {500ns}, clock::Status::kSynced, 1}, .timescale = 1};
  const records::Dated host{1, HostTime{6s}};
  const Nanos dip = judge(terms, {RawTime{2s}, {}, host}).reading.time -
                    judge(terms, {RawTime{1500ms}, {}, host}).reading.time;
  EXPECT_LE(dip, 1010ns);
  known_bug("jump-back-without-a-date", dip <= 0ns);
}

}  // namespace
}  // namespace cotime::sync::rig
