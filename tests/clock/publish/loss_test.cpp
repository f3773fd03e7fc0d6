// The page or its region is deleted, replaced or cut short, under readers that can follow and that cannot.
#include <gtest/gtest.h>

#include <cstring>
#include <latch>
#include <map>
#include <ranges>
#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/epoch.h"
#include "clock/page/rig.h"
#include "common/base/errors.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

using Application = Helper<cotime_reading>;

// Fails if a reading is below an earlier one of its epoch, or leaves its bound.
class Witness {
 public:
  explicit Witness(const Rig& rig) : rig_(rig) {}

  cotime_reading operator()(const cotime_reading& reading) {
    EXPECT_NE(reading.status, COTIME_UNSYNCED);
    EXPECT_LE(std::abs(reading.time_ns - ns(rig_.truth())), reading.error_ns);
    std::int64_t& highest = highest_[reading.epoch];
    EXPECT_GE(reading.time_ns, highest) << "in epoch " << reading.epoch;
    highest = std::max(highest, reading.time_ns);
    return reading;
  }

  // Of every epoch.
  [[nodiscard]] std::int64_t highest() const { return std::ranges::max(highest_ | std::views::values); }

 private:
  const Rig& rig_;
  std::map<std::uint64_t, std::int64_t> highest_;
};

struct Loss : testing::Test {
  Loss() {
    rig.page = rig.folder / "run/clock";
    rig.start_agent();
    rig.set();
    rig.advance(4ms);
    clock = rig.open();
    before = seen(now(clock));
  }

  // A round with an exchange, and time for its slew.
  void recover() {
    for (int round = 0; round < 2; ++round, rig.advance(30ms)) {
      static_cast<void>(rig.writer->check());
      if (rig.writer->current().ceiling == Status::kUnsynced) rig.set(rig.truth());
      rig.resync();
    }
  }

  // The handle is on the page in force, and sees the markers of its region.
  void expect_followed() {
    recover();
    seen(now(clock));
    rig.advance(2 * kQuantum);  // It stands at the top of its last quantum.
    const cotime_reading after = seen(now(clock));
    EXPECT_EQ(after.status, COTIME_SYNCED);
    EXPECT_GT(after.disruptions, before.disruptions);
    EXPECT_NE(after.epoch, before.epoch);
    EXPECT_EQ(after.epoch % (std::uint64_t{1} << 32), before.epoch) << "it still names the timescale";
    EXPECT_EQ(seen(now(rig.open())).epoch, after.epoch);
    rig.freeze(2s);
    rig.mark();
    EXPECT_TRUE(distrusted(seen(now(clock))));
  }

  void expect_just_behind(const Application& stranded) {
    static_cast<void>(rig.writer->check());
    const Nanos behind{seen(now(rig.open())).time_ns - seen(stranded.ask()).time_ns};
    EXPECT_TRUE(behind >= 0ns && behind <= kQuantum) << behind.count();
    rig.advance(20ms);  // Until it tries to follow again.
  }

  [[nodiscard]] Application application(const std::function<bool()>& confine) const {
    return {confine, [this](char) { return now(clock); }};
  }

  Rig rig;
  Witness seen{rig};
  Handle clock{nullptr, cotime_close};
  cotime_reading before{};
};

struct Harm {
  const char* name;
  void (*deal)(Rig&);
};

void replace_by_a_copy(const fs::path& file) {
  fs::copy_file(file, file.string() + ".copy");
  fs::rename(file.string() + ".copy", file);
}

fs::path ceiling_of(const Rig& rig) { return beside(rig.page, kCeilingSuffix); }

const std::array kHarms{
    Harm{"PageDeleted", [](Rig& rig) { fs::remove(rig.page); }},
    Harm{"FolderDeleted", [](Rig& rig) { fs::remove_all(rig.page.parent_path()); }},
    Harm{"PageCopied", [](Rig& rig) { replace_by_a_copy(rig.page); }},
    Harm{"PageEmptied", [](Rig& rig) { fs::resize_file(rig.page, 0); }},
    Harm{"PageCutBeforeItsEntries", [](Rig& rig) { fs::resize_file(rig.page, 4000); }},
    Harm{"CeilingDeleted", [](Rig& rig) { fs::remove(ceiling_of(rig)); }},
    Harm{"CeilingCopied", [](Rig& rig) { replace_by_a_copy(ceiling_of(rig)); }},
    Harm{"CeilingEmptied", [](Rig& rig) { fs::resize_file(ceiling_of(rig), 0); }},
    Harm{"CeilingWrittenOver", [](Rig& rig) { std::fstream(ceiling_of(rig)) << '\0' << '\0'; }},
    Harm{"RegionReplaced", [](Rig& rig) { rig.replace_region(); }},
    Harm{"RegionEmptied",
         [](Rig& rig) {
           fs::resize_file(rig.sources.region, 0);
           rig.replace_region();
         }},
    Harm{"RegionReplacedAndPageDeleted", [](Rig& rig) {
           rig.replace_region();
           fs::remove_all(rig.page.parent_path());
         }}};

struct AnyLoss : Loss, testing::WithParamInterface<Harm> {};

TEST_P(AnyLoss, UnderALivingAgentStartsAnEpochAndTimeGoesOn) {
  const Handle idle = rig.open();
  rig.steer(1ms, times(1.5));  // A model that no handle has read yet.
  rig.advance(1ms);
  seen(now(rig.open()));
  GetParam().deal(rig);
  for (const Handle* each : {&std::as_const(clock), &idle}) seen(now(*each));
  const std::int64_t highest = seen.highest();
  EXPECT_TRUE(rig.mend());
  EXPECT_FALSE(rig.mend());
  EXPECT_THROW(Publisher(rig.page, rig.sources, rig.hook), std::runtime_error);
  const cotime_reading first = seen(now(rig.open()));
  EXPECT_GE(first.time_ns, highest);
  rig.advance(20ms);
  EXPECT_NE(seen(now(clock)).status, COTIME_SYNCED) << "it made system calls";
  expect_followed();
}

TEST_P(AnyLoss, WhileNoAgentRunsEndsInAnotherEpoch) {
  rig.writer.reset();
  GetParam().deal(rig);
  seen(now(clock));
  rig.start_agent();
  if (open_result(rig.page) == 0) seen(now(rig.open()));  // Never UNSYNCED.
  seen(now(clock));
  rig.advance(1s);
  expect_followed();
}

// Or the host would show a guest as SYNCED whose applications are not.
TEST_P(AnyLoss, WhileNoAgentRunsIsFollowedAsSoonAsTheNextIsSynced) {
  rig.writer.reset();
  GetParam().deal(rig);
  rig.advance(1min);
  ASSERT_NE(seen(now(clock)).status, COTIME_SYNCED);
  rig.start_agent();
  seen(now(clock));  // It has just looked, and found nothing.
  expect_followed();
}

INSTANTIATE_TEST_SUITE_P(Of, AnyLoss, testing::ValuesIn(kHarms),
                         [](const auto& test) { return test.param.name; });

// The handle reads nothing between the two losses, so it never meets the second page.
TEST_P(AnyLoss, AfterAnotherLeavesNoHandleStandingForWantOfADaemon) {
  GetParam().deal(rig);
  rig.mend();
  recover();
  rig.writer.reset();
  fs::remove(rig.page);
  rig.start_agent();
  static_cast<void>(rig.writer->check());
  const auto read_after = [&](Nanos span) {
    rig.advance(span);
    const cotime_reading reading = seen(now(clock));
    EXPECT_TRUE(distrusted(reading));
    EXPECT_LE(reading.time_ns, ns(rig.truth() + kQuantum));
    return Nanos{reading.time_ns};
  };
  read_after(0ms);
  const Nanos first = read_after(50ms);
  EXPECT_EQ(read_after(1s) - first, 1s);
  expect_followed();
}

TEST_F(Loss, ARestartOfTheAgentAloneIsNone) {
  fs::remove(rig.page.string() + ".lock");
  fs::remove(rig.page.string() + ".markers");
  EXPECT_TRUE(rig.mend());
  rig.start_agent();
  EXPECT_FALSE(rig.mend());
  const cotime_reading after = now(clock);
  EXPECT_EQ(std::tuple(after.status, after.disruptions, after.epoch),
            std::tuple(before.status, before.disruptions, before.epoch));
}

// As a VM finds it after a restore: the same device, with a new launch's region in it.
TEST_F(Loss, NorIsARegionThatIsNewUnderTheSameMapping) {
  std::memset(static_cast<void*>(reinterpret_cast<std::byte*>(&rig.host_status()) - 128), 0, 128);
  rig.mark();
  EXPECT_FALSE(rig.mend());
  rig.start_agent();
  recover();
  EXPECT_EQ(seen(now(clock)).epoch, before.epoch);
  EXPECT_EQ(seen(now(rig.open())).status, COTIME_SYNCED);
}

TEST_F(Loss, ARegionOnAFreshFileSystemIsNotTakenForTheOldOneWithItsInode) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer allows no new thread after a fork";
#endif
  for (const bool agent_lives : {true, false}) {
    const int result = in_child([&] {
      fs::create_directory(rig.folder / "memory");
      if (!cover(rig.folder / "memory", "")) return kCannotIsolate;
      rig.writer.release();  // NOLINT(bugprone-unused-return-value): its thread is in the parent.
      rig.page = rig.folder / (agent_lives ? "one" : "other");
      rig.sources.region = rig.folder / "memory/region";
      rig.replace_region();
      rig.start_agent();
      rig.set(rig.truth());
      clock = rig.open();
      before = now(clock);
      ::mount("none", (rig.folder / "memory").c_str(), "tmpfs", 0, "");
      rig.replace_region();
      if (!agent_lives) rig.start_agent();
      rig.mend();
      expect_followed();
      return HasFailure() ? 1 : 0;
    });
    if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
    EXPECT_EQ(result, 0);
  }
}

TEST_F(Loss, AMarkerThatTheNextAgentCannotSeeLeavesNoHandleBehindAnother) {
  rig.freeze(30s);
  rig.mark();
  seen(now(clock));
  rig.replace_region();
  rig.start_agent();
  static_cast<void>(rig.writer->check());
  if (open_result(rig.page) == 0) seen(now(rig.open()));
  const std::int64_t highest = seen.highest();
  rig.advance(1ms);
  recover();
  EXPECT_GE(seen(now(rig.open())).time_ns, highest);
  expect_followed();
}

TEST_F(Loss, OldAndNewApplicationsShareNoEpochOnTwoPages) {
  rig.steer(10ms, times(2));
  rig.advance(10ms);
  rig.writer.reset();
  fs::remove(rig.page);
  rig.start_agent();
  rig.resync();
  rig.mark();
  const cotime_reading older = now(clock);
  const cotime_reading newer = now(rig.open());
  EXPECT_TRUE(newer.epoch != older.epoch || newer.time_ns >= older.time_ns);
  EXPECT_NE(newer.epoch, before.epoch);
}

TEST_F(Loss, TheNextAgentLeavesNoHandleStandingAtAMarkerForWantOfADaemon) {
  for (const bool ran_on : {false, true}) {
    rig.publish_host_time();
    rig.advance(1ms);
    rig.mark();
    if (ran_on) {
      static_cast<void>(rig.writer->check());
      rig.run_free();
    }
    rig.writer.reset();
    fs::remove(rig.page);
    rig.advance(1s);
    rig.publish_host_time();
    rig.advance(10s);
    std::int64_t last = seen(now(clock)).time_ns;
    rig.start_agent();
    static_cast<void>(rig.writer->check());
    rig.mend();
    for (int round = 0; round < 5; ++round) {
      rig.advance(300ms);
      const std::int64_t time = seen(now(clock)).time_ns;
      EXPECT_GT(time, std::exchange(last, time));
      EXPECT_TRUE(distrusted(seen(now(rig.open()))));
    }
    recover();
    rig.mend();
    seen(now(clock));
    EXPECT_EQ(seen(now(clock)).status, COTIME_SYNCED);
  }
}

TEST_F(Loss, NorDoesOneThatFindsOnlyTheRegion) {
  rig.writer.reset();
  rig.mark();
  const std::int64_t stood = seen(now(clock)).time_ns;
  fs::remove_all(rig.page.parent_path());
  rig.start_agent();
  rig.advance(1s);
  EXPECT_NEAR(seen(now(clock)).time_ns, stood + 1'000'000'000, 2 * kQuantum.count());
}

TEST_F(Loss, ACopyOfThePageShowsThatThereWasOneThoughEveryOtherRecordIsLost) {
  rig.writer.reset();
  replace_by_a_copy(rig.page);
  rig.replace_region();
  fs::remove_all(rig.sources.state);
  rig.start_agent();
  rig.advance(1s);
  expect_followed();
}

TEST_F(Loss, AHandleThatCannotLeaveAnUnsetPageIsGivenATimeNoLaterThanTheOthers) {
  Rig early;
  clock = early.open();
  const Application stranded = application([] {
    use_up_descriptors();
    return true;
  });
  fs::remove(early.page);
  early.mend();
  const cotime_reading unset = stranded.ask();
  EXPECT_EQ(unset.status, COTIME_UNSYNCED);
  cotime_reading first{};
  early.hook.action = [&](platform::Point point) {
    if (point == platform::Point::kPublishFlipped) first = stranded.ask();
  };
  early.set();
  EXPECT_TRUE(distrusted(first) && is_private(first.epoch));
  EXPECT_GT(first.disruptions, unset.disruptions);
  EXPECT_LE(first.time_ns, ns(early.truth()));
  EXPECT_GT(first.time_ns, ns(early.truth() - 1ms));
  EXPECT_EQ(now(early.open()).status, COTIME_SYNCED);
}

TEST_F(Loss, ALiftInTheMiddleOfACatchUpDoesNotCarryTheClockPastItsAim) {
  rig.freeze(100ms);
  rig.steer(100ms, times(5), Status::kHoldover);
  rig.advance(10ms);
  rig.replace_region();
  rig.mark();
  rig.mend();
  rig.advance(50ms);
  const Nanos behind = rig.truth() - host_time(seen(now(clock)).time_ns);
  EXPECT_TRUE(behind >= 0ns && behind < 2 * kQuantum) << behind.count();
}

TEST_F(Loss, AJumpThatOnlyTheNewRegionMarksIsNotTakenBack) {
  rig.replace_region();
  rig.jump(5s);
  rig.mark();
  const std::int64_t leapt = now(clock).time_ns;
  EXPECT_EQ(rig.follow_region(), Disruption::kMarker);
  EXPECT_GE(now(clock).time_ns, leapt);
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Loss, AMarkerReachesARegionThatWasCutShortWhetherOrNotAReaderHasMetTheCut) {
  for (const bool agent_lives : {true, false}) {
    const Handle idle = rig.open();
    if (!agent_lives) rig.writer.reset();
    fs::resize_file(rig.sources.region, 0);
    rig.advance(1ms);
    const std::int64_t last = seen(now(clock)).time_ns;
    rig.freeze(300ms);
    rig.jump(-20ms);
    rig.repair_region();
    rig.mark();
    for (const Handle* each : {&idle, &std::as_const(clock)}) EXPECT_GE(seen(now(*each)).time_ns, last);
    EXPECT_EQ(now(clock).time_ns, now(idle).time_ns);
    const std::int64_t highest = seen.highest();
    if (!agent_lives) rig.start_agent();
    static_cast<void>(rig.writer->check());
    rig.mend();
    EXPECT_GE(seen(now(rig.open())).time_ns, agent_lives ? highest : last);
    rig.advance(1s);
    before.epoch = Rig::kEpoch;
    expect_followed();
    recover();
  }
}

// The cut takes the marker with it, so a handle that had not read since cannot know where the others stand.
TEST_F(Loss, HandlesWhoseRegionIsCutShortShareNoEpoch) {
  const Handle idle = rig.open();
  rig.writer.reset();
  rig.freeze(2s);
  rig.mark();
  const cotime_reading stood = seen(now(clock));
  fs::resize_file(rig.sources.region, 0);
  const cotime_reading parted = seen(now(clock));
  EXPECT_GE(parted.time_ns, stood.time_ns);
  EXPECT_NE(seen(now(idle)).epoch, stood.epoch);
  EXPECT_EQ(converted(clock, cotime_stamp_now(clock.get())).epoch, parted.epoch);
}

TEST_F(Loss, ACutThatErasesAMarkerDoesNotBringItsJumpBack) {
  rig.writer.reset();
  rig.jump(1h);
  rig.mark();
  const std::int64_t stood = seen(now(clock)).time_ns;
  fs::resize_file(rig.sources.region, 0);
  rig.advance(1ms);
  EXPECT_EQ(seen(now(clock)).time_ns, stood);
}

TEST_F(Loss, AHandleThatCannotFollowTheNextAgentKeepsUpAndTakesNoJump) {
  rig.writer.reset();
  const Application stranded = application([] {
    use_up_descriptors();
    return true;
  });
  fs::resize_file(rig.sources.region, 0);
  seen(stranded.ask());
  rig.replace_region();
  rig.start_agent();
  for (const Nanos jump : {0s, 3600s, -1s}) {
    rig.jump(jump);
    rig.mark();
    recover();
    rig.mend();
    expect_just_behind(stranded);
    EXPECT_TRUE(is_private(stranded.ask().epoch));
  }
}

TEST_F(Loss, NorDoesAHandleStandForWantOfADaemonIfItsMarkerWasLostWithTheRegion) {
  rig.writer.reset();
  rig.freeze(2s);
  rig.mark();
  std::int64_t last = seen(now(clock)).time_ns;
  rig.replace_region();
  rig.start_agent();
  EXPECT_EQ(seen(now(clock)).time_ns, last);
  for (int round = 0; round < 5; ++round) {
    rig.advance(300ms);
    const cotime_reading reading = seen(now(clock));
    EXPECT_NEAR(reading.time_ns - std::exchange(last, reading.time_ns), 300'000'000, 2 * kQuantum.count());
    EXPECT_NE(reading.epoch, before.epoch);
  }
  expect_followed();
}

TEST_F(Loss, APublicationThatACutInterruptsLeavesAHandleInAnEpochOfItsOwn) {
  rig.hook.action = [&](platform::Point point) {
    if (point == platform::Point::kPublishFlipped) fs::resize_file(rig.page, 0);
  };
  rig.steer(1ms, times(2), Status::kHoldover);
  rig.advance(1ms);
  const cotime_reading reading = seen(now(clock));
  EXPECT_GE(reading.time_ns, before.time_ns);
  EXPECT_TRUE(distrusted(reading) && is_private(reading.epoch));
}

TEST_F(Loss, ThreadsThatFollowAtOnceCountNoMoreThanOneWould) {
  for (int loss = 0; loss < 200 && !HasFailure(); ++loss) {
    const std::uint32_t counted = now(clock).disruptions;
    fs::remove(rig.page);
    rig.mend();
    {
      std::latch start{3};
      std::array<std::jthread, 3> threads;
      for (auto& thread : threads) {
        thread = std::jthread([&] {
          start.arrive_and_wait();
          now(clock);
        });
      }
    }
    EXPECT_EQ(now(clock).disruptions, counted + 2);  // The loss, and the end of its private epoch.
  }
}

TEST_F(Loss, APageThatStartsAtAMarkerCountsIt) {
  rig.mark();
  rig.writer.reset();
  fs::remove(rig.page);
  rig.start_agent();
  static_cast<void>(rig.writer->check());
  rig.mend();
  EXPECT_GT(now(rig.open()).disruptions, 0U);
}

TEST_F(Loss, AnAgentWhosePageIsCutShortAsItStartsMakesAnother) {
  for (Nanos delay{}; delay < 1ms && !HasFailure(); delay += 2us) {
    rig.writer.reset();
    {
      const platform::Descriptor page = platform::Descriptor::open(rig.page, O_RDWR);
      const std::jthread cutter([&, then = std::chrono::steady_clock::now() + delay] {
        while (std::chrono::steady_clock::now() < then) {
        }
        EXPECT_EQ(::ftruncate(page.get(), 0), 0);
      });
      rig.start_agent();
    }
    rig.mend();
    recover();
    rig.mend();
    ASSERT_EQ(seen(now(rig.open())).status, COTIME_SYNCED) << delay.count();
    EXPECT_NE(now(rig.open()).epoch, before.epoch);
  }
}

TEST_F(Loss, AHandleAtTheLimitOnLockedMemoryFollows) {
  rig.writer.reset();  // Or the child would hold its lock.
  const Application locked =
      application([&] { return reach_the_limit_on_locked_memory([&] { clock = rig.open(); }); });
  if (!locked.ready()) GTEST_SKIP() << "this system cannot be brought to that limit";
  for (int loss = 0; loss < 3; ++loss) {
    rig.writer.reset();
    fs::remove(rig.page);
    rig.start_agent();
    rig.advance(1s);
    recover();
    seen(locked.ask());
    EXPECT_EQ(seen(locked.ask()).status, COTIME_SYNCED);
  }
}

TEST_F(Loss, AnotherProgramsFileInThePagesPlaceIsLeftAlone) {
  fs::remove(rig.page);
  std::ofstream(rig.page) << "something that a person wrote";
  EXPECT_THROW(rig.mend(), BadInput);
  EXPECT_EQ(fs::file_size(rig.page), 29);
  rig.advance(5s);
  rig.resync();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

TEST_F(Loss, AStampOfTheOldPageKeepsItsBoundAndItsEpoch) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  fs::remove(rig.page);
  rig.mend();
  EXPECT_TRUE(distrusted(converted(clock, cotime_stamp_now(clock.get())))) << "it made system calls";
  EXPECT_EQ(converted(clock, cotime_stamp_now(clock.get())).status, COTIME_SYNCED);
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
  EXPECT_EQ(converted(clock, stamp).epoch, before.epoch);
}

struct Confined : Loss {
  Confined() {
    fs::create_directory(rig.folder / "dev");
    rig.sources.region = rig.folder / "dev/region";
    rig.replace_region();
    rig.page = rig.folder / "run/confined";
    rig.start_agent();
    rig.set(rig.truth());
    clock = rig.open();
  }

  // The region is replaced, and the counter then makes marked jumps, which `confined` cannot see.
  void expect_order_beside(const Application& confined) {
    seen(confined.ask());
    rig.replace_region();
    rig.mend();
    std::int64_t last = 0;
    for (const Nanos jump : {1s, -1s, 3600s}) {
      rig.jump(jump);
      rig.mark();
      const cotime_reading stranded = seen(confined.ask());
      EXPECT_TRUE(distrusted(stranded));
      EXPECT_GT(stranded.disruptions, before.disruptions);
      EXPECT_GE(stranded.time_ns, std::exchange(last, stranded.time_ns));
      EXPECT_GE(seen(now(clock)).time_ns, stranded.time_ns);
      rig.advance(1ms);
      recover();
      expect_just_behind(confined);
    }
  }
};

TEST_F(Confined, AChrootedReaderKeepsOrder) {
  const Application confined = application(
      [&] { return cover(rig.folder / "dev", "") && ::chroot((rig.folder / "dev").c_str()) == 0; });
  if (!confined.ready()) GTEST_SKIP() << "this system allows no user namespace";
  expect_order_beside(confined);
}

TEST_F(Confined, OneThatMayNotConnectOrCloneLives) {
  const Application confined = application([&] {
    if (!cover(rig.folder / "dev", "")) return false;
    filter_calls({SYS_socket, SYS_connect, SYS_clone, SYS_clone3}, SECCOMP_RET_KILL_PROCESS,
                 SECCOMP_RET_ALLOW);
    return true;
  });
  if (!confined.ready()) GTEST_SKIP() << "this system allows no user namespace";
  expect_order_beside(confined);
}

TEST_F(Confined, SuchAOneFollowsWhileItsRegionStaysAndSeesEveryMarker) {
  const Application confined = application([&] {
    if (!cover(rig.folder / "dev", "")) return false;
    filter_calls({SYS_socket}, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW);
    return true;
  });
  if (!confined.ready()) GTEST_SKIP() << "this system allows no user namespace";
  for (const bool by_vmclock : {false, true}) {
    fs::remove(rig.page);
    rig.mend();
    seen(confined.ask());
    recover();
    EXPECT_EQ(seen(confined.ask()).status, COTIME_SYNCED);
    rig.jump(1h);
    by_vmclock ? rig.mark_by_vmclock() : rig.mark();
    EXPECT_TRUE(distrusted(seen(confined.ask())));
    recover();
  }
  ASSERT_EQ(seen(confined.ask()).status, COTIME_SYNCED);
  fs::resize_file(rig.sources.region, 0);
  EXPECT_TRUE(distrusted(seen(confined.ask())));
  rig.replace_region();
  rig.mend();
  for (int round = 0; round < 2; ++round, recover()) confined.ask();
  ASSERT_EQ(now(rig.open()).status, COTIME_SYNCED);
  known_bug("handle-that-dropped-root-never-follows", confined.ask().status == COTIME_SYNCED);
  EXPECT_TRUE(distrusted(seen(confined.ask()))) << "it lives on, in order and with no bound";
}

TEST_F(Confined, OneWithNoDescriptorKeepsOrderAndFollowsOnceItHasOne) {
  const Application confined(
      [] {
        use_up_descriptors();
        return true;
      },
      [&](char frees_one) {
        if (frees_one != 0) ::close(63);
        return now(clock);
      });
  expect_order_beside(confined);
  const std::int64_t highest = seen.highest();
  EXPECT_GE(seen(confined.ask(1)).time_ns, highest);
  EXPECT_EQ(seen(confined.ask()).status, COTIME_SYNCED);
}

TEST_F(Confined, ASandboxedOneBorrowsTheNewRegion) {
  const Application confined = application([&] { return cover(rig.folder / "dev", ""); });
  if (!confined.ready()) GTEST_SKIP() << "this system allows no user namespace";
  rig.replace_region();
  rig.mend();
  // On a busy machine, the agent's answer may miss a read's patience.
  for (int round = 0; round < 100 && seen(confined.ask()).status != COTIME_SYNCED; ++round) recover();
  EXPECT_EQ(confined.ask().status, COTIME_SYNCED);
  rig.mark();
  EXPECT_TRUE(distrusted(seen(confined.ask())));
}

TEST(SavedState, OutlastsARestartAndThenThePageUnlessAnEarlierReleaseHasGoneOnWithoutIt) {
  for (const bool went_back : {false, true}) {
    Rig rig;
    rig.set();
    rig.advance(1ms);
    ASSERT_EQ(rig.writer->check(), Disruption::kNone);
    ASSERT_TRUE(rig.writer->publish(rig.writer->current(), {7}));
    rig.start_agent();
    const platform::Mapping ceiling(beside(rig.page, kCeilingSuffix), platform::Access::kWrite);
    auto& kept = CeilingArea::of(ceiling.as<CeilingFile>()).kept;
    if (const CeilingArea::Kept last = kept.read().value(); went_back) {
      rig.advance(1ms);
      rig.resync();
      kept.write(last);
    }
    rig.writer.reset();
    std::filesystem::remove(rig.page);
    rig.start_agent();
    EXPECT_EQ(rig.writer->inherited_state(), went_back ? SavedState{} : SavedState{7});
  }
}

}  // namespace
}  // namespace cotime::clock
