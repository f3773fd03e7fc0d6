// Programs that may not write the ceiling. tests/clock/histories has their order under every fault.
#include "clock/page/observer.h"

#include <gtest/gtest.h>

#include <cotime.hpp>

#include "clock/page/confinement.h"
#include "clock/page/epoch.h"

namespace cotime::clock {
namespace {

struct Observer : testing::Test {
  Observer() {
    rig.set();
    rig.advance(4ms);
  }

  [[nodiscard]] std::uint64_t ceiling() const {
    return platform::Mapping(beside(rig.page, kCeilingSuffix), platform::Access::kRead).as<Ceiling>();
  }

  Rig rig;
  Handle member = rig.open();
  Handle observer = open_as_observer(rig);
};

TEST_F(Observer, KnowsWhatItIsAndReadsAsAMemberDoes) {
  EXPECT_EQ(cotime_is_member(member.get()), 1);
  EXPECT_EQ(cotime_is_member(observer.get()), 0);
  EXPECT_TRUE(Clock(rig.page.c_str()).is_member());
  for (int round = 0; round < 100; ++round) {
    if (round % 10 == 0) rig.steer(round % 20 == 0 ? 300ns : -300ns, ppm(round % 20 == 0 ? 200 : -200));
    rig.advance(50us);
    const cotime_reading seen = now(observer);
    const cotime_reading expected = now(member);
    ASSERT_EQ(seen.status, COTIME_SYNCED);
    ASSERT_EQ(std::tie(seen.time_ns, seen.error_ns, seen.epoch, seen.disruptions),
              std::tie(expected.time_ns, expected.error_ns, expected.epoch, expected.disruptions));
  }
}

TEST_F(Observer, LeavesTheCeilingAloneWhichAMemberRaises) {
  const std::uint64_t before = ceiling();
  rig.advance(1ms);
  const HostTime time = host_time(now(observer).time_ns);
  EXPECT_EQ(ceiling(), before);
  now(member);
  EXPECT_EQ(Cover{ceiling()}.top(), top_of(time));
}

TEST_F(Observer, ByChoiceWritesNothingOfTheMembersAndStaysOneOnANewPage) {
  const Clock chosen = Clock::observer(rig.page.c_str());
  for (const bool new_page : {false, true}) {
    if (new_page) {
      std::filesystem::remove(rig.page);
      ASSERT_TRUE(rig.mend());
      for (int round = 0; round < 3; ++round, rig.advance(2ms)) rig.resync();
      static_cast<void>(chosen.now());  // The read that follows to the new page is never SYNCED.
    }
    const platform::Mapping file(beside(rig.page, kCeilingSuffix), platform::Access::kRead);
    const auto words = [&] {
      return std::pair(file.as<CeilingFile>().word.load(), file.as<CeilingFile>().latest.load());
    };
    const auto before = words();
    rig.advance(1ms);
    const Clock::Reading seen = chosen.now();
    EXPECT_EQ(words(), before);
    EXPECT_FALSE(chosen.is_member());
    EXPECT_EQ(seen.status, Clock::Status::synced);
    EXPECT_EQ(ns(rig.truth()), seen.time.time_since_epoch().count());
    EXPECT_EQ(now(member).epoch, seen.epoch);
    EXPECT_NE(words(), before);
  }
}

TEST_F(Observer, ByChoiceFailsToOpenAsAnyHandleDoes) {
  cotime_clock* opened = member.get();
  EXPECT_EQ(cotime_open_observer((rig.folder / "missing").c_str(), &opened), -ENOENT);
  EXPECT_EQ(opened, nullptr);
  EXPECT_EQ(cotime_open_observer(rig.page.c_str(), nullptr), -EINVAL);
}

TEST_F(Observer, IsInAPrivateEpochFromAJumpUntilAnExchange) {
  const cotime_reading before = now(observer);
  rig.jump(-1s);
  rig.mark_undated();
  EXPECT_GE(now(observer).time_ns, before.time_ns);
  EXPECT_TRUE(is_private(now(observer).epoch));
  EXPECT_EQ(now(member).epoch, before.epoch);
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.run_free();
  rig.advance(10ms);
  const cotime_reading alone = now(observer);
  EXPECT_TRUE(is_private(alone.epoch));
  rig.resync();
  for (int read = 0; read < 2; ++read) EXPECT_EQ(now(observer).disruptions, alone.disruptions + 1);
  EXPECT_EQ(now(observer).status, COTIME_SYNCED);
  EXPECT_EQ(now(observer).epoch, before.epoch);
}

TEST_F(Observer, SharesNoPrivateEpochWithItsForkedChild) {
  rig.mark_undated();
  const Helper<cotime_reading> child([] { return true; }, [&](char) { return now(observer); });
  EXPECT_TRUE(is_private(child.ask().epoch));
  EXPECT_NE(child.ask().epoch, now(observer).epoch);
}

TEST_F(Observer, HasNobodyReadBelowItsSyncedReadingAfterADatedMarker) {
  rig.jump(90ns);
  const cotime_reading before = now(observer);
  ASSERT_EQ(before.status, COTIME_SYNCED);
  rig.jump(-1h);
  rig.mark();
  EXPECT_GE(now(open_as_observer(rig)).time_ns, before.time_ns);
  EXPECT_GE(now(member).time_ns, before.time_ns);
}

TEST_F(Observer, NorBetweenAMarkerAndItsDate) {
  const cotime_reading before = now(observer);
  transport::raise_marker(rig.host_status(), [&] {
    EXPECT_GE(now(open_as_observer(rig)).time_ns, before.time_ns);
    EXPECT_GE(now(member).time_ns, before.time_ns);
    return records::Dated{rig.timescale, rig.truth()};
  });
}

TEST_F(Observer, StandsAloneAfterALeapThatOnlyItHasReadUntilConsent) {
  rig.jump(100s);
  const cotime_reading leapt = now(observer);
  rig.jump(-100s);
  rig.mark();
  for (int round = 0; round < 2; ++round, rig.advance(30ms)) {
    static_cast<void>(rig.writer->check());
    rig.resync();
  }
  EXPECT_EQ(now(member).status, COTIME_SYNCED);
  const cotime_reading held = now(observer);
  EXPECT_GE(held.time_ns, leapt.time_ns);
  EXPECT_TRUE(distrusted(held) && is_private(held.epoch));
  rig.set(rig.truth(), drawn_epoch(Rig::kEpoch, 1));
  EXPECT_EQ(now(observer).status, COTIME_SYNCED);
  EXPECT_EQ(now(observer).epoch, now(member).epoch);
}

}  // namespace
}  // namespace cotime::clock
