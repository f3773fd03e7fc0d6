// Pauses and jumps of the counter, seen by readers before and after the agent runs.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>
#include <vector>

#include "clock/rig.h"

namespace cotime::clock {
namespace {

struct Disrupted : testing::Test {
  Disrupted() {
    rig.set();
    rig.advance(4ms);
    before = now(clock);
  }

  // The reader has noticed by itself, and the agent then finds the same and recovers.
  void expect_noticed(Disruption cause) {
    const cotime_reading first = now(clock);
    EXPECT_TRUE(distrusted(first));
    EXPECT_GE(first.time_ns, before.time_ns);
    EXPECT_EQ(first.disruptions, before.disruptions + 1);
    EXPECT_EQ(rig.writer->check(), cause);
    EXPECT_EQ(rig.writer->check(), Disruption::kNone);
    EXPECT_EQ(rig.writer->current().bound.initial, kUnbounded);
    EXPECT_TRUE(distrusted(now(clock)));
    EXPECT_EQ(now(clock).time_ns, first.time_ns);
    rig.notice().host_time_ns = 0;
    rig.steer();
    rig.advance(1ms);
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_EQ(now(clock).time_ns, first.time_ns + 1'000'000);
    EXPECT_EQ(now(clock).disruptions, first.disruptions);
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
  rig.mark_by_vmclock();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, ByTheDaemonsAlarm) {
  ++rig.notice().alarm;
  expect_noticed(Disruption::kAlarm);
}

TEST_F(Disrupted, ByAPauseThatOnlyTheHostsTimeShows) {
  rig.notice().host_time_ns = before.time_ns + before.error_ns;
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  rig.notice().host_time_ns = before.time_ns + 5'000'000;
  expect_noticed(Disruption::kHostAhead);
}

TEST_F(Disrupted, ByAnUnmarkedJumpBelowTheAnchor) {
  rig.advance(-2000s);
  expect_noticed(Disruption::kWentBack);
}

TEST_F(Disrupted, ByALeapAhead) {
  rig.advance(30s);
  rig.mark();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, WhileNoAgentRuns) {
  rig.writer.reset();
  rig.advance(-1s);
  rig.mark();
  rig.start_agent();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, BetweenTheAgentsCheckAndItsPublishing) {
  for (const platform::Point stop : kPublishPoints) {
    rig.hook.action = [&](platform::Point point) {
      if (point != stop) return;
      rig.hook.action = {};
      rig.advance(3ms);
      before = now(clock);
      rig.advance(-1s);
      rig.mark();
    };
    rig.steer(-1us, ppm(-500));
    expect_noticed(Disruption::kMarker);
  }
}

TEST_F(Disrupted, EachMarkerCountsWithoutAnAgentAndTheCountNeverFalls) {
  for (std::uint32_t count = 1; count <= 3; ++count) {
    rig.mark();
    EXPECT_EQ(now(clock).disruptions, count);
    EXPECT_EQ(now(clock).disruptions, count);
  }
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.steer();
  EXPECT_EQ(now(clock).disruptions, 3);
  rig.mark();
  EXPECT_EQ(now(clock).disruptions, 4);
}

TEST_F(Disrupted, DoubtOutlastsItsEvidence) {
  rig.notice().host_time_ns = before.time_ns + 1'000'000;
  EXPECT_TRUE(distrusted(now(clock)));
  rig.advance(2ms);
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(rig.writer->check(), Disruption::kNone);
  rig.steer();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(now(clock).disruptions, 1);
}

TEST_F(Disrupted, AThreadNoticesEvenAnUnmarkedJumpOfOneNanosecond) {
  rig.advance(-1ns);
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(now(clock).time_ns, before.time_ns);
}

TEST_F(Disrupted, AJumpBackHoldsAtWhatAnyThreadOrProcessSaw) {
  rig.writer.reset();
  const std::array<std::function<void()>, 3> readers{[&] { std::thread([&] { now(clock); }).join(); },
                                                     [&] { now(rig.open()); },
                                                     [&] {
                                                       const pid_t child = ::fork();
                                                       if (child == 0) ::_exit(now(clock).status);
                                                       ::waitpid(child, nullptr, 0);
                                                     }};
  std::int64_t highest = before.time_ns;
  for (const Nanos jump : {1ns, Nanos{1ms}, Nanos{30min}, Nanos{100h}}) {
    for (const auto& reader : readers) {
      rig.advance(1h);
      highest += Nanos{1h}.count();
      reader();
      rig.advance(-jump);
      rig.mark();
      EXPECT_EQ(now(clock).time_ns, highest);
      EXPECT_EQ(now(rig.open()).time_ns, highest);
      rig.advance(jump);
    }
  }
}

TEST_F(Disrupted, ManyThreadsAndHandlesExhaustNothing) {
  constexpr int kThreads = 3 * MarkFile::kMarks;
  std::latch all_read(kThreads);
  std::vector<std::thread> threads;
  threads.reserve(kThreads);
  for (int i = 0; i < kThreads; ++i) {
    threads.emplace_back([&] {
      rig.advance(1us);
      now(clock);
      all_read.arrive_and_wait();
    });
  }
  for (std::thread& thread : threads) thread.join();
  for (int i = 0; i < 500; ++i) now(rig.open());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(MarkFolder(rig.page).path()), {}), 2);
  rig.advance(-1s);
  rig.mark();
  EXPECT_EQ(now(clock).time_ns, before.time_ns + kThreads * 1000);
}

TEST_F(Disrupted, RubbishAmongTheMarksHarmsNobody) {
  const auto marks = MarkFolder(rig.page).path();
  std::ofstream(marks / "short") << "12345678";
  std::filesystem::create_directory(marks / "folder");
  std::filesystem::create_symlink(rig.page, marks / "link");
  ASSERT_EQ(::mkfifo((marks / "pipe").c_str(), 0644), 0);
  rig.mark();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, AnotherUsersFalseMarkAddsAQuarterSecondAtMost) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file to another user";
  const auto lie = MarkFolder(rig.page).path() / "65534.0";
  std::ofstream(lie) << std::string(4096, '\x7f');
  ASSERT_EQ(::chown(lie.c_str(), 65534, 65534), 0);
  rig.steer();
  EXPECT_EQ(now(clock).time_ns, before.time_ns);
  rig.mark();
  EXPECT_EQ(now(clock).time_ns, before.time_ns + 250'000'000);
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, AReaderThatCannotLookAtTheMarksErrsForward) {
  rig.advance(1ms);
  const std::int64_t elsewhere = now(rig.open()).time_ns;
  rig.advance(-1s);
  rig.mark();
  std::filesystem::rename(MarkFolder(rig.page).path(), rig.folder / "hidden");
  errno = EDOM;
  EXPECT_GE(now(clock).time_ns, elsewhere);
  EXPECT_EQ(errno, EDOM);
}

TEST_F(Disrupted, AReplacedRegionCostsNothingAndItsMarkerIsWatched) {
  rig.mark();
  expect_noticed(Disruption::kMarker);
  before = now(clock);
  rig.replace_region();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  rig.writer->region_replaced();
  EXPECT_EQ(rig.writer->check(), Disruption::kNone);
  rig.steer();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  rig.mark();
  expect_noticed(Disruption::kMarker);
}

TEST_F(Disrupted, AMarkerInTheOldRegionIsNotLost) {
  rig.mark();
  rig.replace_region();
  rig.writer->region_replaced();
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
}

TEST_F(Disrupted, AHandleThatCannotSeeTheRegionYetTrustsNothing) {
  rig.replace_region();
  const Handle late = rig.open();
  EXPECT_TRUE(distrusted(now(late)));
  EXPECT_EQ(now(late).disruptions, 0);
  rig.start_agent();
  rig.steer();
  EXPECT_EQ(now(late).status, COTIME_SYNCED);
}

cotime_reading converted(const Handle& clock, const cotime_stamp& stamp) {
  cotime_reading reading{};
  cotime_convert(clock.get(), &stamp, 1, &reading);
  return reading;
}

TEST_F(Disrupted, StampsBecomeTheReadingsOfTheirMomentsAcrossPauses) {
  std::vector<cotime_stamp> stamps;
  std::vector<cotime_reading> expected;
  const auto take = [&] {
    stamps.push_back(cotime_stamp_now(clock.get()));
    expected.push_back(now(clock));
  };
  for (int round = 0; round < 600; ++round) {
    rig.advance(8ms);
    take();
    if (round == 200) rig.mark();
    if (round == 300) rig.notice().host_time_ns = now(clock).time_ns + 5'000'000;
    if (round == 400) rig.replace_region();
    take();
    if (round == 400) rig.writer->region_replaced();
    static_cast<void>(rig.writer->check());
    rig.steer(round % 2 == 0 ? 300ns : -300ns, ppm(round % 2 == 0 ? 20 : -20));
    rig.notice().host_time_ns = 0;
  }
  std::vector<cotime_reading> readings(stamps.size());
  cotime_convert(clock.get(), stamps.data(), stamps.size(), readings.data());
  EXPECT_EQ(std::ranges::count_if(readings, distrusted), 2);
  for (std::size_t i = 0; i < stamps.size(); ++i) {
    EXPECT_EQ(readings[i].time_ns, expected[i].time_ns) << "stamp " << i;
    // cotime_now rounds its error up; a conversion works it out exactly.
    EXPECT_LE(readings[i].error_ns, expected[i].error_ns) << "stamp " << i;
    EXPECT_GE(readings[i].error_ns, expected[i].error_ns - 5) << "stamp " << i;
    EXPECT_EQ(readings[i].epoch, expected[i].epoch) << "stamp " << i;
    EXPECT_EQ(readings[i].status, expected[i].status) << "stamp " << i;
    EXPECT_EQ(readings[i].disruptions, expected[i].disruptions) << "stamp " << i;
  }
}

TEST_F(Disrupted, AStampOlderThanThePagesHistoryIsUnbounded) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  for (std::size_t round = 0; round < Page::kEntries; ++round) rig.steer();
  EXPECT_TRUE(distrusted(converted(clock, stamp)));
  EXPECT_EQ(converted(clock, stamp).time_ns, before.time_ns);
}

TEST_F(Disrupted, AStampTakenInDoubtStaysUnboundedWhenTheEvidenceFades) {
  const cotime_stamp early = cotime_stamp_now(clock.get());
  rig.notice().host_time_ns = before.time_ns + 1'000'000;
  EXPECT_TRUE(distrusted(now(clock)));
  rig.advance(2ms);
  const cotime_stamp late = cotime_stamp_now(clock.get());
  EXPECT_EQ(converted(clock, early).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(clock, late)));
}

}  // namespace
}  // namespace cotime::clock
