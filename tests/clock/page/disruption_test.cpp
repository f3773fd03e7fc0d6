// Pauses and jumps of the counter, seen by readers before and after the agent runs.
#include <gtest/gtest.h>

#include <cstring>

#include <csignal>
#include <functional>

#include "clock/page/reader.h"
#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

// The most that a marker adds to its date.
constexpr std::int64_t kAboveDate = (kQuantum + kSyncedLimit).count();

struct Disrupted : testing::Test {
  Disrupted() {
    rig.set();
    rig.advance(4ms);
    before = now(clock);
  }

  // A new handle remembers nothing, as one in another process would not.
  [[nodiscard]] cotime_reading elsewhere() const { return now(rig.open()); }

  // The reader has noticed by itself, and the agent then finds the same and recovers.
  void expect_noticed(Disruption cause) {
    const cotime_reading first = now(clock);
    EXPECT_TRUE(distrusted(first));
    EXPECT_EQ(cotime_synced_until(clock.get()), 0);
    EXPECT_GE(elsewhere().time_ns, before.time_ns);
    EXPECT_EQ(first.disruptions, before.disruptions + 1);
    EXPECT_EQ(rig.writer->check(), cause);
    EXPECT_EQ(rig.writer->check(), Disruption::kNone);
    EXPECT_EQ(rig.writer->current().bound.initial, kUnbounded);
    EXPECT_TRUE(distrusted(now(clock)));
    EXPECT_EQ(elsewhere().time_ns, first.time_ns);
    expect_recovery();
    EXPECT_EQ(now(clock).disruptions, first.disruptions);
  }

  void expect_recovery() {
    rig.resync();
    rig.advance(10ms);
    rig.resync();
    rig.advance(1ms);
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
  }

  Rig rig;
  Handle clock = rig.open();
  cotime_reading before{};
};

TEST_F(Disrupted, ByTheRegionsMarker) {
  rig.mark();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, ByVmclocksMarker) {
  rig.freeze(30s);
  rig.mark_by_vmclock();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, ByTheDaemonsAlarm) {
  rig.host_status().raise_alarm();
  expect_noticed(Disruption::kAlarm);
}

TEST_F(Disrupted, ByAPauseThatOnlyTheHostsTimeShows) {
  rig.host_status().host_time_ns = before.time_ns + before.error_ns;
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  rig.freeze(5ms);
  rig.publish_host_time();
  EXPECT_NEAR(now(clock).time_ns, ns(rig.truth() - kQuantum), kQuantum.count());
  expect_noticed(Disruption::kHostAhead);
}

// The counter is still above the model's start, which on a shared oscillator is up to 125 ms ago.
TEST_F(Disrupted, ByAnUnmarkedJumpBackThatOnlyTheHostsTimeShows) {
  rig.advance(100ms);
  before = now(clock);
  rig.freeze(50ms);
  rig.jump(-50ms);
  rig.publish_host_time();
  expect_noticed(Disruption::kHostAhead);
}

TEST_F(Disrupted, AMarkerIsDatedAfterAnEarlierDisruptionWithoutTheDaemon) {
  rig.freeze(50ms);
  rig.publish_host_time();
  ASSERT_EQ(rig.writer->check(), Disruption::kHostAhead);
  for (int round = 0; round < 10; ++round, rig.advance(8ms)) rig.run_free();
  before = now(clock);
  rig.jump(5s);
  rig.mark();
  EXPECT_NEAR(now(clock).time_ns, ns(rig.truth()), kAboveDate);
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, AStaleHostsTimeGivesAnUnboundedClockNoLeap) {
  rig.publish_host_time();
  rig.run_free();
  rig.advance(10ms);
  rig.publish_host_time();
  rig.advance(850ms);
  rig.run_free();
  before = now(clock);
  rig.mark();
  EXPECT_GE(elsewhere().time_ns, before.time_ns);
  EXPECT_LE(elsewhere().time_ns, ns(rig.truth()) + kAboveDate);
}

TEST_F(Disrupted, AnUnvouchedClockKeepsOrderAtAMarkerAfterAnUnmarkedLeap) {
  rig.run_free();
  rig.jump(5s);
  const RawTime from = rig.next_switch();
  const Line slew{from, time_at(rig.writer->current(), from), times(0.5)};
  ClockModel sampled{{from, rig.truth(), ppm(0)}, slew, {100ns}, Status::kHoldover, Rig::kEpoch};
  sampled.checked_at = from;
  rig.publish(unvouched(sampled));
  rig.advance(100ms);
  before = now(clock);
  rig.mark();
  EXPECT_GE(elsewhere().time_ns, before.time_ns);
}

TEST_F(Disrupted, ARunningAgentLetsTheClockRunOnAfterAMarkerWithoutTheDaemon) {
  rig.publish_host_time();
  rig.freeze(30s);
  rig.mark();
  ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 100; ++round) {
    rig.run_free();
    const std::int64_t last = elsewhere().time_ns;
    rig.advance(8ms);
    ASSERT_NEAR(elsewhere().time_ns, last + 8'000'000, 100);
    ASSERT_TRUE(distrusted(now(clock)));
    ASSERT_EQ(rig.writer->check(), Disruption::kNone);
  }
  before = now(clock);
  rig.jump(-1h);
  rig.mark();
  EXPECT_LE(now(clock).time_ns, before.time_ns + kAboveDate);
  EXPECT_GE(elsewhere().time_ns, before.time_ns);
}

TEST_F(Disrupted, ByAnUnmarkedJumpBelowTheAnchor) {
  rig.jump(-2000s);
  rig.publish_host_time();
  expect_noticed(Disruption::kWentBack);
}

TEST_F(Disrupted, ByAMarkedJumpOfAnySizeWithoutTheDaemon) {
  for (const Nanos jump : {1ns, Nanos{1ms}, Nanos{5s}, Nanos{24h * 365}}) {
    for (const int sign : {1, -1}) {
      before = now(clock);
      rig.jump(sign * jump);
      rig.mark();
      EXPECT_LE(now(clock).time_ns, ns(rig.truth()) + kAboveDate);
      expect_noticed(Disruption::kMarker);
    }
  }
}

TEST_F(Disrupted, WhileNoAgentRunsByJumpsBothWays) {
  rig.writer.reset();
  rig.advance(10s);
  std::int64_t last = elsewhere().time_ns;
  for (const Nanos jump : {2s, -2s, -2s, 2s}) {
    rig.jump(jump);
    rig.mark();
    for (int step = 0; step < 3; ++step, rig.advance(1s), rig.publish_host_time()) {
      EXPECT_GE(elsewhere().time_ns, last);
      last = elsewhere().time_ns;
      EXPECT_NEAR(last, ns(rig.truth()), 2 * kQuantum.count());
    }
  }
  before = elsewhere();
  before.disruptions = 0;
  rig.start_agent();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, AClockThatWasAheadStandsWhereItCanHaveBeen) {
  rig.set(rig.truth() + 1s, 8);
  rig.freeze(-1s);
  rig.resync();
  rig.writer.reset();
  rig.advance(1s);
  before = elsewhere();
  ASSERT_EQ(before.time_ns, ns(rig.truth() + 500ms));
  rig.jump(-1h);
  rig.mark();
  EXPECT_GE(elsewhere().time_ns, before.time_ns);
  EXPECT_LE(elsewhere().time_ns, before.time_ns + kAboveDate);
}

TEST_F(Disrupted, AMarkerAfterALongSaveLeadsByAQuantumAtMost) {
  rig.freeze(24h * 30);
  rig.mark();
  EXPECT_NEAR(now(clock).time_ns, ns(rig.truth()), kAboveDate);
}

TEST_F(Disrupted, TheClockFollowsTheHostInStairsUntilThereIsEvidence) {
  rig.mark();
  const std::int64_t stood = now(clock).time_ns;
  rig.advance(1s);
  EXPECT_EQ(now(clock).time_ns, stood);
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.run_free();
  rig.publish_host_time();
  const std::int64_t climbed = now(clock).time_ns;
  EXPECT_NEAR(climbed, ns(rig.truth() - 2 * kQuantum), kQuantum.count());
  EXPECT_EQ(rig.writer->check(), Disruption::kNone) << "a stair is no disruption";
  rig.host_status().raise_alarm();
  EXPECT_GE(elsewhere().time_ns, climbed) << "an alarm takes no stair back";
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  expect_recovery();
}

TEST_F(Disrupted, TheTimesOfAnotherTimescaleDoNotLiftTheClock) {
  rig.host_status().serve(99, records::HostStatus::kUnknownReference);
  transport::raise_marker(rig.host_status(), [&] { return records::Dated{99, rig.truth() + 1000h}; });
  rig.host_status().host_time_ns = ns(rig.truth() + 1000h);
  EXPECT_EQ(now(clock).time_ns, ns(top_of(host_time(before.time_ns))));
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  for (int round = 0; round < 3; ++round) {
    rig.run_free();
    rig.advance(1s);
    EXPECT_TRUE(distrusted(now(clock)));
    EXPECT_NEAR(now(clock).time_ns, ns(rig.truth()), kAboveDate);
  }
}

TEST_F(Disrupted, WithVmclockAloneTheClockStandsJustBelowTheDaemonsTime) {
  rig.writer.reset();
  rig.advance(10s);
  before = elsewhere();
  rig.freeze(20ms);
  rig.publish_host_time();
  rig.jump(-2s);
  rig.mark_by_vmclock();
  EXPECT_NEAR(elsewhere().time_ns, ns(rig.truth() - kQuantum), kQuantum.count());
}

TEST_F(Disrupted, AMarkerThatIsNeverDatedHoldsUpNoRead) {
  rig.host_status().signal_word += records::Signal::kMarking + 1;
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, ADateThatIsHeldUpUntilReadersRunOnIsReadAgain) {
  bool held_up = false;
  transport::raise_marker(rig.host_status(), [&] {
    const records::Dated date{Rig::kTimescale, rig.truth()};
    if (!std::exchange(held_up, true)) {
      rig.advance(60ms);
      before = elsewhere();
    }
    return date;
  });
  EXPECT_GE(elsewhere().time_ns, before.time_ns);
}

TEST_F(Disrupted, WhileADateIsOverdueTheOneBeforeItHolds) {
  rig.advance(5ms);
  rig.jump(-1s);
  rig.mark();
  const std::int64_t stood = elsewhere().time_ns;
  static_cast<void>(rig.host_status().begin_marker([] { return records::Dated{}; }));
  EXPECT_EQ(elsewhere().time_ns, stood);
}

// The VM is paused just before the swap that puts an offer in force, and an application reads before the
// agent.
TEST_F(Disrupted, AnOfferThatComesAfterTheMarkerDoesNotLowerTheClock) {
  rig.advance(10s);
  rig.hook.action = [&](platform::Point point) {
    if (point != platform::Point::kPublishWritten) return;
    rig.freeze(1s);
    rig.mark();
    before.time_ns = elsewhere().time_ns;
  };
  rig.steer();
  rig.hook.action = nullptr;
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, BetweenTheAgentsCheckAndItsPublishing) {
  for (const Nanos jump : {-1s, 5s}) {
    for (const platform::Point stop : kPublishPoints) {
      rig.hook.action = [&, done = false](platform::Point point) mutable {
        if (point != stop || std::exchange(done, true)) return;
        rig.advance(3ms);
        before = now(clock);
        rig.jump(jump);
        rig.mark();
      };
      rig.steer(-50ns, ppm(-500));
      expect_noticed(Disruption::kMarker);
    }
  }
}

TEST_F(Disrupted, EachMarkerThatAHandleMeetsCountsOnceThoughTheAgentCountsThemAsOne) {
  for (std::uint32_t marker = 1; marker <= 3; ++marker) {
    marker == 2 ? rig.mark_by_vmclock() : rig.mark();
    EXPECT_EQ(now(clock).disruptions, marker);
    EXPECT_EQ(now(clock).disruptions, marker);
  }
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.steer();
  EXPECT_EQ(now(clock).disruptions, 3);
  rig.host_status().raise_alarm();
  EXPECT_EQ(now(clock).disruptions, 4);
  rig.mark();
  EXPECT_EQ(now(clock).disruptions, 5);
  rig.mark();
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.steer();
  EXPECT_EQ(now(clock).disruptions, 6);
}

// A signal handler stands in for another thread, which meets the marker while this one is held up in a read.
TEST_F(Disrupted, AReadingFromBeforeAMarkerNeverCarriesItsCount) {
  static std::function<void()> interruption;
  static std::atomic<bool> interrupted;
  Reader reader(rig.page);
  interruption = [&] {
    const int interrupted_errno = errno;
    rig.mark();
    errno = interrupted_errno;
    static_cast<void>(reader.now());
    interrupted = true;
  };
  const auto usual = std::signal(SIGALRM, [](int) { interruption(); });
  int miscounted = 0;
  for (int round = 0; round < 1000; ++round) {
    const std::uint32_t count = reader.now().disruptions;
    interrupted = false;
    ::ualarm(100, 0);
    while (!interrupted) {
      const cotime_reading reading = reader.outlook().reading;
      miscounted += !distrusted(reading) && reading.disruptions != count ? 1 : 0;
    }
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.advance(1ms);
    rig.resync();
    rig.advance(1ms);
  }
  static_cast<void>(std::signal(SIGALRM, usual));
  EXPECT_EQ(miscounted, 0);
}

TEST_F(Disrupted, DoubtOutlastsItsEvidence) {
  rig.host_status().host_time_ns = before.time_ns + 1'000'000;
  EXPECT_TRUE(distrusted(now(clock)));
  rig.advance(2ms);
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(rig.writer->check(), Disruption::kWentBack);
  rig.host_status().host_time_ns = 0;
  expect_recovery();
  EXPECT_EQ(now(clock).disruptions, 1);
}

TEST_F(Disrupted, WhereNobodyMarksAHandleNoticesEvenAJumpOfOneNanosecond) {
  rig.run_free();
  rig.advance(1ms);
  before = now(clock);
  rig.jump(-1ns);
  EXPECT_GE(now(clock).time_ns, before.time_ns);
  EXPECT_GT(now(clock).disruptions, before.disruptions);
}

TEST_F(Disrupted, NothingHasABoundWhileAnAlarmIsHeld) {
  rig.host_status().hold_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  EXPECT_TRUE(distrusted(now(clock)));
  rig.host_status().clear_alarm();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  expect_recovery();
}

TEST_F(Disrupted, AVoidedRegionGivesNoBoundUntilItsSuccessorDoes) {
  rig.host_status().make_void();
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  EXPECT_TRUE(distrusted(now(clock)));
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kNone);
  EXPECT_TRUE(distrusted(now(clock)));
  expect_recovery();
}

TEST_F(Disrupted, AnAbsentDeviceIsNeverNoNews) {
  for (const int fill : {0x00, 0xFF}) {
    std::memset(static_cast<void*>(&rig.host_status()), fill, sizeof(records::HostStatus));
    EXPECT_TRUE(distrusted(now(clock)));
    EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
    EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
    rig.resync();
    EXPECT_TRUE(distrusted(now(clock)));
    rig.replace_region();
    rig.mark();
    EXPECT_EQ(rig.follow_region(), Disruption::kMarker);
    EXPECT_TRUE(distrusted(now(clock)));
    expect_recovery();
  }
}

TEST_F(Disrupted, AMarkerInTheOldRegionIsNotLost) {
  rig.mark();
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kMarker);
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Disrupted, ARegionThatIsGoneAgainIsWaitedFor) {
  rig.replace_region();
  std::filesystem::remove(rig.sources.region);
  EXPECT_EQ(rig.follow_region(), Disruption::kNone);
  rig.replace_region();
  EXPECT_EQ(rig.follow_region(), Disruption::kNone);
  now(clock);
  expect_recovery();
}

}  // namespace
}  // namespace cotime::clock
