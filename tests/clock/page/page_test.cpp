// Opening, taking over and publishing, on a counter that moves by hand.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <fstream>

#include "clock/page/page_model.h"
#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

using platform::Point;
using testing::HasSubstr;
using testing::ThrowsMessage;

PageHeader& header_of(const platform::Mapping& page) { return page.as<PageHeader>(); }

TEST(Page, IsUnsyncedUntilTheFirstSetting) {
  Rig rig;
  const Handle clock = rig.open();
  rig.mark();
  EXPECT_EQ(now(clock).status, COTIME_UNSYNCED);
  EXPECT_EQ(now(clock).time_ns, 0);
  EXPECT_EQ(now(clock).error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  EXPECT_EQ(now(clock).status, COTIME_UNSYNCED);
  rig.set(HostTime{42s});
  rig.advance(1ms);
  EXPECT_EQ(now(clock).time_ns, 42'001'000'000);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(now(clock).epoch, Rig::kEpoch);
}

TEST(Page, ADeadAgentBecomesHoldoverAndItsSlewEndsUnaided) {
  Rig rig;
  rig.set(HostTime{1s});
  rig.steer(400ns, ppm(400));
  rig.writer.reset();
  const Handle clock = rig.open();
  EXPECT_GE(now(clock).error_ns, 500);
  rig.advance(5s - kLead);
  EXPECT_EQ(now(clock).time_ns, 6'000'000'400);
  EXPECT_EQ(now(clock).status, COTIME_HOLDOVER);
  EXPECT_NEAR(now(clock).error_ns, 5100, 3);
  rig.advance(15h);
  EXPECT_EQ(now(clock).time_ns, 6'000'000'400 + Nanos{15h}.count());
  EXPECT_NEAR(now(clock).error_ns, 54'005'100, 100);
}

TEST(Page, AnOrdinaryReadIsSyncedUpToExactlyOneMicrosecond) {
  Rig rig;
  rig.set();
  const Line line = rig.writer->current().target;
  rig.publish({line, line, {980ns, {Rate::kOne / 1'000'000}, 0}, Status::kSynced, Rig::kEpoch});
  const Handle clock = rig.open();
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  for (int step = 0; step < 100; ++step, rig.advance(500us))
    EXPECT_EQ(now(clock).status, now(clock).error_ns <= 1000 ? COTIME_SYNCED : COTIME_HOLDOVER);
  EXPECT_EQ(now(clock).status, COTIME_HOLDOVER);
}

// With a flat bound this took four turns, as reads went by the shortcut or by the whole model.
TEST(Page, SyncedEndsOnceAndWhenItSaidItWould) {
  for (const Bound& bound : {Bound{300ns, {3000}, 0}, Bound{150ns, {Rate::kOne / 4'000'000}, 60'000'000}}) {
    for (const Nanos trusted : {Nanos{1s}, Nanos{1h}}) {
      Rig rig;
      rig.set();
      const Line line = rig.writer->current().target;
      rig.publish({line, line, bound, Status::kSynced, Rig::kEpoch, line.anchor + trusted, {1ms}});
      const Handle clock = rig.open();
      const std::int64_t until = cotime_synced_until(clock.get());
      ASSERT_GE(until - now(clock).time_ns, 999'999'999 - kLead.count());
      rig.advance(Nanos{until - now(clock).time_ns} - 1ms);
      for (int step = -1000; step <= 1000; ++step, rig.advance(1us)) {
        const cotime_reading reading = now(clock);
        ASSERT_EQ(reading.status, step <= 0 ? COTIME_SYNCED : COTIME_HOLDOVER) << step;
        ASSERT_EQ(converted(clock, cotime_stamp_now(clock.get())).status, reading.status);
        ASSERT_EQ(cotime_synced_until(clock.get()), step <= 0 ? until : 0);
      }
    }
  }
}

// A model takes over kLead after it is published. If the old one ends before that, there is a dropout.
TEST(Page, PromisesANewModelsMarginOnlyIfTheOldOneLastsUntilItTakesOver) {
  for (const Nanos left : {Nanos{0}, Nanos{60us}, kLead - 1ns, kLead, 2 * kLead}) {
    SCOPED_TRACE(left.count());
    Rig rig;
    rig.set();
    const Handle clock = rig.open();
    const ClockModel old = rig.writer->current();
    PageModel virtual_page;
    virtual_page.publish(old, {rig.counter()});

    rig.advance(synced_end(old) - left - rig.counter());
    ClockModel renewed = old;
    renewed.target = renewed.slew = {rig.counter(), rig.truth(), ppm(0)};
    rig.writer->publish(renewed);
    virtual_page.publish(renewed, {rig.counter()});
    EXPECT_EQ(cotime_synced_until(clock.get()), ns(synced_until(left < kLead ? old : renewed)));

    std::int64_t promised = 0;
    for (Nanos passed{}; passed < 2 * kLead; passed += 1us, rig.advance(1us)) {
      const cotime_reading reading = now(clock);
      const std::int64_t until = cotime_synced_until(clock.get());
      ASSERT_EQ(reading.status, left < passed && passed < kLead ? COTIME_HOLDOVER : COTIME_SYNCED);
      ASSERT_GE(reading.status == COTIME_SYNCED ? until : reading.time_ns, promised);
      ASSERT_EQ(ns(virtual_page.synced_until(virtual_page.read({rig.counter()}))), until);
      promised = std::max(promised, until);
    }
    EXPECT_EQ(promised, ns(synced_until(renewed)));
  }
}

TEST(Page, ABoundThatIsWithdrawnGoesAtOnce) {
  Rig rig;
  rig.set();
  const Handle clock = rig.open();
  rig.hook.action = [&](Point point) {
    EXPECT_EQ(now(clock).status, point < Point::kPublishFlipped ? COTIME_SYNCED : COTIME_HOLDOVER);
  };
  rig.run_free();
}

TEST(Page, ARestartedAgentContinuesUnderOpenHandles) {
  Rig rig;
  rig.set(HostTime{9s});
  const Handle clock = rig.open();
  rig.advance(100ms);
  rig.start_agent();
  EXPECT_EQ(rig.writer->check(), Disruption::kNone);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  rig.advance(2s - kLead);
  rig.steer();
  EXPECT_EQ(now(clock).time_ns, 11'100'000'000);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

TEST(Page, ANewEpochMaySetTheClockBackAndOldReadingsDoNotHoldIt) {
  Rig rig;
  rig.set(HostTime{1000h});
  const Handle clock = rig.open();
  const Handle idle = rig.open();
  rig.mark();
  EXPECT_EQ(now(clock).time_ns, now(idle).time_ns);
  rig.host_status().serve(++rig.timescale, records::HostStatus::kUnknownReference);
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  rig.set(HostTime{3s}, 8);
  EXPECT_EQ(now(clock).time_ns, 3'000'000'000);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(now(clock).epoch, 8);
  rig.mark();
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  EXPECT_EQ(now(idle).time_ns, ns(top_of(HostTime{3s})));
}

TEST(Page, ASecondAgentIsRefusedByNameButAReadersLockStopsNone) {
  Rig rig;
  EXPECT_THAT(
      [&] { Publisher second(rig.page, rig.sources, rig.hook); },
      ThrowsMessage<std::runtime_error>(HasSubstr("another agent, pid " + std::to_string(::getpid()))));
  rig.writer.reset();
  const auto file = platform::Descriptor::open(rig.page, O_RDONLY);
  struct flock whole{};
  whole.l_type = F_RDLCK;
  ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &whole), 0);
  EXPECT_NO_THROW(rig.start_agent());
}

TEST(Page, OneFromAnotherBootIsRefusedAndNotContinued) {
  Rig rig;
  rig.set();
  header_of({rig.page, platform::Access::kWrite}).boot[0] = '?';
  struct statfs disk{};
  ASSERT_EQ(::statfs(rig.page.c_str(), &disk), 0);
  EXPECT_EQ(open_result(rig.page), disk.f_type == TMPFS_MAGIC ? 0 : -ESTALE)
      << "no file in memory outlasts a boot";
  ++platform::Mapping(rig.sources.counter, platform::Access::kWrite).as<platform::CounterHeader>().boots;
  rig.start_agent();
  EXPECT_EQ(now(rig.open()).status, COTIME_UNSYNCED);
}

TEST(Page, AnotherVersionIsRefusedByName) {
  Rig rig;
  header_of({rig.page, platform::Access::kWrite}).version = 99;
  EXPECT_THAT([&] { rig.start_agent(); }, ThrowsMessage<BadInput>(HasSubstr("version 99")));
  EXPECT_EQ(open_result(rig.page), -EPROTO);
  EXPECT_THAT(cotime_strerror(-EPROTO), HasSubstr("version"));
}

TEST(Page, OtherFilesAreRefusedAndLeftAlone) {
  Rig rig;
  const auto notes = rig.folder / "notes";
  std::ofstream(notes) << "something that a person wrote";
  ASSERT_EQ(::mkfifo((rig.folder / "pipe").c_str(), 0600), 0);
  EXPECT_EQ(open_result(rig.folder / "missing"), -ENOENT);
  EXPECT_EQ(open_result(notes), -EINVAL);
  EXPECT_EQ(open_result(rig.folder / "pipe"), -EINVAL);
  EXPECT_EQ(open_result(rig.folder.path()), -EINVAL);
  EXPECT_THROW(Publisher(notes, rig.sources, rig.hook), BadInput);
  EXPECT_THROW(Publisher(rig.folder / "a", {.counter = notes}, rig.hook), BadInput);
  EXPECT_THROW(Publisher(rig.folder / "b", {.vmclock = notes}, rig.hook), BadInput);
  EXPECT_EQ(std::filesystem::file_size(notes), 29);
  rig.writer.reset();
  std::filesystem::resize_file(rig.page, 5000);
  EXPECT_EQ(open_result(rig.page), -EINVAL);
}

TEST(Page, TheRealCountersScaleIsNominalAndOutlastsTheAgent) {
  Rig rig;
  rig.sources.counter.clear();
  rig.start_agent();
  rig.set();
  const auto scale = [&] { return header_of({rig.page, platform::Access::kRead}).tick_scale; };
  const std::uint64_t first = scale();
  EXPECT_NEAR(static_cast<double>(platform::nominal_tick_scale()) / static_cast<double>(first), 1, 100e-6);
  rig.start_agent();
  EXPECT_EQ(scale(), first);
  EXPECT_NE(now(rig.open()).status, COTIME_UNSYNCED);
}

struct Died {};

struct Change {
  Nanos offset;
  Rate rate;
};

void expect_order(const Change& before, const Change& after, Point stop, bool dies) {
  Rig rig;
  rig.set();
  rig.steer(before.offset, before.rate);
  const std::array clocks{rig.open(), rig.open(), rig.open()};
  std::size_t turn = 0;
  std::int64_t last = 0;
  const auto read_for = [&](int milliseconds) {
    for (int step = 0; step < 2 * milliseconds + 2; ++step) {
      const cotime_reading reading = now(clocks[turn++ % clocks.size()]);
      ASSERT_GE(reading.time_ns, last) << "at point " << static_cast<int>(stop) << ", dies " << dies;
      ASSERT_EQ(reading.disruptions, 0);
      ASSERT_NE(reading.error_ns, COTIME_UNBOUNDED);
      last = reading.time_ns;
      if (step % 2 == 1 && milliseconds > 0) rig.advance(1ms);
    }
  };
  rig.hook.action = [&](Point point) {
    read_for(point == stop ? 8 : 0);
    if (point == stop && dies) throw Died{};
  };
  try {
    rig.steer(after.offset, after.rate);
  } catch (const Died&) {
    rig.hook.action = {};
    rig.start_agent();
  }
  read_for(0);
  read_for(2);
  EXPECT_EQ(rig.writer->check(), Disruption::kNone);
  EXPECT_EQ(ns(time_at(rig.writer->current(), rig.counter())), now(clocks[0]).time_ns);
}

TEST(Page, AStallBeforeTheFlipDoesNotTurnASlewIntoAStep) {
  for (const Point stop : {Point::kPublishBegin, Point::kPublishWritten}) {
    Rig rig;
    rig.set();
    const auto clock = rig.open();
    std::int64_t before_flip = 0;
    rig.hook.action = [&](Point point) {
      if (point != stop) return;
      rig.advance(8ms);
      before_flip = now(clock).time_ns;
    };
    rig.steer(30s, times(1000), Status::kHoldover);
    EXPECT_EQ(now(clock).time_ns, before_flip + kLead.count());
    rig.advance(1s);
    EXPECT_EQ(now(clock).time_ns, ns(rig.truth() + 30s)) << "it is offered again";
  }
}

// The writer stalls 8 ms, or dies, at each step of each change of slew. The counter does not move during a
// read, so a reader that waited for the writer or for the clock would never return.
TEST(Page, OrderHoldsThroughAStallOrDeathAtEachStep) {
  const std::array<Change, 6> changes{{{800ns, ppm(500)},
                                       {-800ns, ppm(-500)},
                                       {1s, ppm(500)},
                                       {-1s, ppm(-500)},
                                       {30s, times(1000)},
                                       {-30s, times(0.5)}}};
  for (const Change& before : changes) {
    for (const Change& after : changes) {
      for (const Point stop : kPublishPoints) {
        for (const bool dies : {false, true}) {
          expect_order(before, after, stop, dies);
        }
      }
    }
  }
}

}  // namespace
}  // namespace cotime::clock
