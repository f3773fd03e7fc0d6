// A file counts for what it is and whose it is, and not for the name that it has.
#include <gtest/gtest.h>

#include <future>

#include "clock/page/confinement.h"
#include "clock/page/loan.h"
#include "clock/page/rig.h"
#include "common/platform/machine_watch.h"
#include "common/platform/socket_address.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/replacement.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

struct Identity : testing::Test {
  Identity() {
    rig.set();
    rig.advance(4ms);
  }

  // Renames a copy of `file` over it, and maps that.
  [[nodiscard]] platform::Mapping replaced(const fs::path& file) const {
    fs::copy_file(file, rig.folder / "copy");
    fs::rename(rig.folder / "copy", file);
    return {file, platform::Access::kWrite};
  }

  // Two rounds with a reference that is at `truth`, on a counter file that is not the rig's.
  void recover_on(platform::CounterHeader& counter, HostTime truth) const {
    for (int round = 0; round < 2; ++round, truth += 30ms, counter.offset_ns += 30'000'000) {
      static_cast<void>(rig.writer->check());
      const RawTime from = rig.writer->next_switch();
      const ClockModel& current = rig.writer->current();
      const HostTime time = time_at(current, from);
      rig.writer->publish({{from, truth, ppm(0)},
                           {from, time, times(time < truth ? 2 : 0.5)},
                           {100ns},
                           Status::kSynced,
                           current.epoch});
    }
  }

  Rig rig;
  Handle clock = rig.open();
};

TEST_F(Identity, AReplacedCounterFileIsReadOnlyWithAModelThatWasMadeForIt) {
  HostTime truth = rig.truth();
  for (const Nanos jump : {Nanos{1h}, Nanos{-5s}}) {
    const cotime_reading before = now(clock);
    const platform::Mapping file = replaced(rig.sources.counter);
    auto& counter = file.as<platform::CounterHeader>();
    counter.offset_ns += jump.count();
    EXPECT_EQ(open_result(rig.page), -ESTALE);
    ASSERT_TRUE(rig.writer->mend(rig.sources.region));
    for (const cotime_reading& each : {now(clock), now(rig.open())}) {
      EXPECT_TRUE(distrusted(each));
      EXPECT_EQ(each.time_ns, ns(top_of(host_time(before.time_ns))));
    }
    recover_on(counter, truth);
    truth += 60ms;
    EXPECT_FALSE(rig.writer->take_retracted());
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_EQ(now(clock).time_ns, ns(truth));
  }
}

TEST_F(Identity, NorIsOneWithTheSameInodeOnAnotherMount) {
  rig.writer.reset();
  const fs::path original = std::exchange(rig.sources.counter, rig.folder / "device/counter");
  fs::create_directory(rig.folder / "device");
  const int result = in_child([&] {
    const auto mount_anew = [&] {
      return ::mount("none", (rig.folder / "device").c_str(), "tmpfs", 0, "") == 0 &&
             fs::copy_file(original, rig.sources.counter);
    };
    if (!get_own_mounts() || !mount_anew()) return kCannotIsolate;
    rig.start_agent();
    rig.set();
    if (open_result(rig.page) != 0 || !mount_anew() || open_result(rig.page) != -ESTALE) return 1;
    return rig.mend() && distrusted(now(rig.open())) ? 0 : 2;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

TEST_F(Identity, ANewContainerUnderAnOldNameOwesNothingToTheOldClock) {
  clock.reset();
  const platform::Mapping region(rig.sources.region, platform::Access::kWrite, records::kHostStatusOffset);
  for (const auto& [is_new, is_free, has_moved] :
       {std::tuple{true, true, false}, {false, true, true}, {true, false, true}, {true, true, true}}) {
    rig.mend();
    rig.writer.reset();
    rig.mark();
    for (const char* const suffix : {"", kCeilingSuffix, ".lock"}) fs::remove(beside(rig.page, suffix));
    if (is_new) ++region.as<records::Claim>(records::kClaimOffset).container;
    rig.sources.region_was_free = is_free;
    if (has_moved) rig.host_status().serve(++rig.timescale, records::HostStatus::kUnknownReference);
    rig.start_agent();
    EXPECT_EQ(rig.writer->current().ceiling == Status::kUnsynced, is_new && is_free && has_moved);
  }
  rig.set();
  EXPECT_NE(rig.writer->current().epoch, Rig::kEpoch);
}

TEST_F(Identity, OnlyAClaimOfThisContainerInAnEarlierBootShowsAReboot) {
  rig.mend();
  const platform::Mapping region(rig.sources.region, platform::Access::kWrite, records::kHostStatusOffset);
  auto& claim = region.as<records::Claim>(records::kClaimOffset);
  ASSERT_NE(claim.bare_boot, 0);
  EXPECT_FALSE(has_rebooted_since(claim, rig.sources.counter));

  ++platform::Mapping(rig.sources.counter, platform::Access::kWrite).as<platform::CounterHeader>().boots;
  EXPECT_TRUE(has_rebooted_since(claim, rig.sources.counter));

  ++claim.container;
  EXPECT_FALSE(has_rebooted_since(claim, rig.sources.counter)) << "each container may have its own boot id";
}

TEST_F(Identity, AReplacedVmclockIsFollowed) {
  const platform::Mapping file = replaced(rig.sources.vmclock);
  ASSERT_TRUE(rig.mend());
  now(clock);
  rig.advance(1ms);
  EXPECT_TRUE(distrusted(now(clock))) << "a marker may have been missed";
  rig.resync();
  rig.advance(10ms);
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  ++file.as<records::VmclockPage>().disruption_marker;
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Identity, AClockThatMovesToAnotherPathGoesOnNoLowerInANewEpoch) {
  rig.jump(100s);
  rig.run_free();
  const cotime_reading last = now(clock);
  rig.page = rig.folder / "elsewhere/clock";
  for (int start = 0; start < 2; ++start) {
    rig.start_agent();
    const cotime_reading first = now(rig.open());
    EXPECT_GE(first.time_ns, last.time_ns);
    EXPECT_NE(first.epoch, last.epoch);
    EXPECT_TRUE(distrusted(now(clock)));
    EXPECT_TRUE(rig.writer->has_stragglers());
  }
}

TEST_F(Identity, OneThatMovesBackDoesNotGoOnFromItsOldPage) {
  clock.reset();
  const fs::path first = std::exchange(rig.page, rig.folder / "elsewhere/clock");
  rig.start_agent();
  clock = rig.open();
  rig.jump(100s);
  rig.run_free();
  const cotime_reading last = now(clock);
  rig.page = first;
  rig.start_agent();
  rig.mend();
  EXPECT_GE(now(rig.open()).time_ns, last.time_ns);
  EXPECT_TRUE(rig.writer->has_stragglers());
}

TEST_F(Identity, AnotherSpellingOfThePathForgetsNoLostPage) {
  fs::remove(rig.page);
  ASSERT_TRUE(rig.mend());
  fs::create_directory_symlink(".", rig.folder / "link");
  rig.page = rig.folder / "link/clock";
  for (int start = 0; start < 2; ++start) {
    rig.start_agent();
    EXPECT_TRUE(rig.writer->has_stragglers());
  }
  clock.reset();
  rig.mend();
  EXPECT_FALSE(rig.writer->has_stragglers());
}

TEST_F(Identity, ABlankInTheClaimIsNoNameOfThisBoot) {
  rig.writer.reset();
  platform::Mapping(rig.sources.region, platform::Access::kWrite)
      .as<records::Claim>(records::kClaimOffset)
      .boot = 0;
  rig.start_agent();
  EXPECT_EQ(rig.writer->former_boot(), rig.writer->boot());
}

TEST(FirstTime, IsKnownToTheNextAgentHoweverSoonThisOneDies) {
  Rig rig;
  const Handle idle = rig.open();
  const Line line{rig.next_switch(), HostTime{5000s}, ppm(0)};
  ASSERT_TRUE(rig.writer->publish({line, line, {100ns}, Status::kSynced, Rig::kEpoch}));
  rig.writer.reset();
  for (const char* const suffix : {"", kCeilingSuffix}) fs::remove(beside(rig.page, suffix));
  rig.sources.follows_an_agent = true;
  rig.start_agent();
  EXPECT_TRUE(rig.writer->has_stragglers());
}

TEST_F(Identity, AnOldMarkerInACopyOfTheRegionIsNoNewOne) {
  for (const bool marked_again : {false, true}) {
    rig.mark();
    ASSERT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.resync();
    rig.writer.reset();
    const platform::Mapping copy = replaced(rig.sources.region);
    if (marked_again) transport::raise_marker(copy.as<records::HostStatus>(records::kHostStatusOffset));
    rig.start_agent();
    EXPECT_EQ(rig.writer->check() == Disruption::kMarker, marked_again);
    rig.replace_region();
    rig.mend();
    rig.resync();
  }
}

TEST_F(Identity, AChangeOfTheCounterLosesNoNote) {
  rig.sources.counter.clear();
  rig.start_agent();
  EXPECT_TRUE(rig.writer->had_earlier_page());
  EXPECT_FALSE(rig.writer->has_lost_its_notes());
}

TEST_F(Identity, FilesThatCannotBeReplacedAreNotEnded) {
  rig.writer.reset();
  for (const char* const suffix : {"", kCeilingSuffix}) {
    const int status = in_child([&]() -> int {
      if (!get_own_mounts()) return kCannotIsolate;
      rig.start_agent();
      if (::mount(rig.folder.write("empty", "").c_str(), beside(rig.page, suffix).c_str(), nullptr, MS_BIND,
                  nullptr) != 0)
        return kCannotIsolate;
      try {
        rig.mend();
        return COTIME_UNSYNCED;
      } catch (const std::system_error&) {
        return now(clock).status;
      }
    });
    if (status == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
    EXPECT_EQ(status, COTIME_SYNCED);
  }
}

TEST_F(Identity, ANewHandleOpensUnderSuchAMountToo) {
  rig.writer.reset();
  for (const char* const suffix : {"", kCeilingSuffix}) {
    const int failure = in_child([&]() -> int {
      if (!get_own_mounts()) return kCannotIsolate;
      rig.start_agent();
      const fs::path file = beside(rig.page, suffix);
      if (::mount(rig.folder.write("empty", "").c_str(), file.c_str(), nullptr, MS_BIND, nullptr) != 0)
        return kCannotIsolate;
      EXPECT_THROW(rig.mend(), std::system_error);
      rig.writer.reset();
      if (const int result = open_result(rig.page)) return -result;
      EXPECT_EQ(now(rig.open()).status, COTIME_SYNCED);
      EXPECT_EQ(now(rig.open()).epoch, now(clock).epoch);
      ::umount2(file.c_str(), MNT_DETACH);
      rig.start_agent();
      EXPECT_FALSE(rig.mend());
      EXPECT_EQ(fs::hard_link_count(rig.page) + fs::hard_link_count(beside(rig.page, kCeilingSuffix)), 2);
      return HasFailure() ? 1 : 0;
    });
    if (failure == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
    EXPECT_EQ(failure, 0) << suffix;
  }
}

TEST_F(Identity, AlsoIfNoAgentHasSeenThatMount) {
  rig.writer.reset();
  const fs::path empty = rig.folder.write("empty", "");
  const int failure = in_child([&] {
    const bool mounted =
        get_own_mounts() && ::mount(empty.c_str(), rig.page.c_str(), nullptr, MS_BIND, nullptr) == 0;
    return mounted ? -open_result(rig.page) : kCannotIsolate;
  });
  if (failure == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  ASSERT_TRUE(failure == 0 || failure == EINVAL) << failure;
  known_bug("mount-over-a-file-ends-the-clock", failure == 0);
}

TEST_F(Identity, APageInMemoryOutlastsANewBootIdOfItsAgent) {
  rig.writer.reset();
  rig.page = rig.folder / "run/clock";
  fs::create_directory(rig.page.parent_path());
  const int result = in_child([&] {
    const auto start_with = [&](char id) {
      const fs::path file = rig.folder.write({id}, std::string(36, id) + '\n');
      return ::mount(file.c_str(), "/proc/sys/kernel/random/boot_id", nullptr, MS_BIND, nullptr) == 0 &&
             (rig.start_agent(), true);
    };
    if (!cover(rig.page.parent_path(), "") || !start_with('a')) return kCannotIsolate;
    rig.set();
    const Handle handle = rig.open();
    if (!start_with('b') || now(rig.open()).status != COTIME_SYNCED) return 1;
    fs::remove(rig.page);
    if (!start_with('c') || now(rig.open()).time_ns < ns(rig.truth())) return 2;
    fs::remove(rig.page);
    fs::remove(beside(rig.page, kCeilingSuffix));
    if (!start_with('d')) return 2;
    rig.set(rig.truth() + 1s, Rig::kEpoch + 1);
    rig.advance(600ms);
    return now(handle).epoch == Rig::kEpoch + 1 ? 0 : 3;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

TEST_F(Identity, AnotherGuestsLineInASharedStateFolderIsNoTrace) {
  const auto finds_a_trace = [&](const char* name) {
    rig.writer.reset();
    rig.page = rig.folder / "run/clock";
    fs::remove_all(rig.page.parent_path());
    rig.replace_region();
    rig.sources.name = name;
    rig.start_agent();
    rig.set();
    return now(rig.open()).epoch != Rig::kEpoch;
  };
  EXPECT_FALSE(finds_a_trace("press"));
  EXPECT_FALSE(finds_a_trace("lathe"));
  EXPECT_TRUE(finds_a_trace("press"));
}

// A pipe with no writer stands in for the disk.
TEST_F(Identity, ACleanBootBesideALateDiskGetsTheTimescalesEpoch) {
  const auto is_clean = [&](bool in_vm, Nanos since_launch) {
    rig.writer.reset();
    rig.page = rig.folder / "run/clock";
    fs::remove_all(rig.page.parent_path());
    rig.replace_region();
    rig.mark();
    rig.freeze(since_launch);
    rig.publish_host_time();
    rig.sources.in_vm = in_vm;
    const ScratchFolder state;
    rig.sources.state = state.path();
    EXPECT_EQ(::mkfifo((state / "last-page").c_str(), 0600), 0);
    rig.start_agent();
    static_cast<void>(platform::Descriptor::open(state / "last-page", O_RDWR));
    return !rig.writer->had_earlier_page();
  };
  EXPECT_TRUE(is_clean(true, Rig::kStart + 1s));
  ASSERT_FALSE(is_clean(true, 1s)) << "it may have been restored";
  ASSERT_FALSE(is_clean(false, 1s)) << "an earlier region may have been deleted";
}

struct LateDisk : Identity {
  LateDisk() {
    rig.writer.reset();
    rig.page = rig.folder / "run/clock";
    rig.sources.state = state.path();
    rig.sources.region = regions::guest_path(shared.path(), "press");
  }
  ~LateDisk() override { answer(); }

  // As an agent that is a process does, where every file of an earlier one is gone.
  void boot() {
    answer();
    rig.writer.reset();
    fs::remove_all(rig.page.parent_path());
    regions::remove_region(rig.sources.region);
    regions::AllowList list(shared.path());
    list.create<transport::GuestRegion>(rig.sources.region);
    list.accept<transport::GuestRegion>({rig.sources.region, platform::Access::kWrite});
    fs::remove(note);
    ASSERT_EQ(::mkfifo(note.c_str(), 0600), 0);
    rig.start_agent();
  }

  void answer() const {
    const platform::Descriptor writer{::open(note.c_str(), O_RDWR)};
    fs::remove(note);
  }

  [[nodiscard]] std::uint64_t first_epoch() const {
    const Line line{rig.next_switch(), rig.truth(), ppm(0)};
    rig.writer->publish({line, line, {100ns}, Status::kSynced, Rig::kTimescale});
    return rig.writer->current().epoch;
  }

  ScratchFolder state;
  ScratchFolder shared;
  fs::path note = state / "last-page";
};

TEST_F(LateDisk, ItsAnswerCountsUntilTheClockIsSet) {
  boot();
  rig.mend();
  ASSERT_EQ(open_result(rig.page), -ENOENT);
  answer();
  for (int poll = 0; poll < 6000 && !fs::exists(rig.page); ++poll, ::usleep(10'000)) rig.mend();
  EXPECT_EQ(now(rig.open()).status, COTIME_UNSYNCED);
  EXPECT_EQ(first_epoch(), Rig::kTimescale);
}

TEST_F(LateDisk, IsNotNeededForANameThatTheHostHasNeverHad) {
  regions::AllowList(shared.path()).note_complete();
  boot();
  EXPECT_EQ(first_epoch(), Rig::kTimescale);
  boot();
  EXPECT_NE(first_epoch(), Rig::kTimescale);
  fs::remove(regions::daemon_lock_path(shared.path()));
  boot();
  EXPECT_NE(first_epoch(), Rig::kTimescale);
}

TEST_F(Identity, AStrangersFilesInAnOpenFolderAreNotBelieved) {
  if (::geteuid() != 0) GTEST_SKIP() << "it takes root to give a file away";
  const auto plant = [&](const fs::path& file) { ASSERT_EQ(::chown(file.c_str(), 60'003, 60'003), 0); };
  fs::permissions(rig.folder.path(), fs::perms::all | fs::perms::sticky_bit);
  const fs::path notice = rig.folder.write("clock.suspending", "");
  plant(notice);
  platform::MachineWatch watch(notice, platform::MachineWatch::Cpus::kIgnored);
  EXPECT_FALSE(watch.poll(true).suspending);
  platform::announce_suspend(notice);
  EXPECT_TRUE(watch.poll(true).suspending);

  rig.writer.reset();
  const fs::path ceiling = beside(rig.page, kCeilingSuffix);
  platform::Mapping(ceiling, platform::Access::kWrite).as<Ceiling>() += std::uint64_t{1} << 40U;
  plant(ceiling);
  plant(rig.page);
  rig.start_agent();
  EXPECT_LE(now(rig.open()).time_ns, ns(rig.truth() + 1ms));

  rig.writer.reset();
  fs::remove(rig.page);
  fs::remove(ceiling);
  rig.replace_region();
  plant(rig.folder.write("clock.consent", ""));
  rig.start_agent();
  EXPECT_FALSE(rig.writer->note().consent.stands());
}

// The listeners of a process share a thread, so one that waits in its turn keeps the lender's queue full.
TEST_F(Identity, ABorrowerWaitsForAPlaceInAShortQueue) {
  std::promise<void> entered;
  std::promise<void> may_go_on;
  const platform::Listener obstacle(rig.folder / "obstacle", 0600, 1,
                                    [&](const platform::Listener& listener) {
                                      if (listener.accept()) {
                                        entered.set_value();
                                        may_go_on.get_future().wait();
                                      }
                                      return std::nullopt;
                                    });
  const auto knock = [](const fs::path& socket) {
    const auto address = platform::SocketAddress::of(socket.native());
    const platform::Descriptor caller{::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0)};
    return address && ::connect(caller.get(), address->get(), address->size()) == 0;
  };
  ASSERT_TRUE(knock(rig.folder / "obstacle"));
  entered.get_future().wait();
  const fs::path lender = beside(rig.page, kLenderSuffix);
  int ahead = 0;
  while (knock(lender)) ++ahead;
  EXPECT_LT(ahead, 100) << "a read waits only 2 ms";
  ::prctl(PR_SET_TIMERSLACK, 50'000'000);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(borrow(lender.c_str(), 500ms, platform::Counter{platform::nominal_tick_scale()}).failure,
            ETIMEDOUT);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 2s) << "though each sleep lasts longer than it asks";
  ::prctl(PR_SET_TIMERSLACK, 0);
  auto loan = std::async(std::launch::async, [&] { return borrow(lender.c_str(), 60s); });
  EXPECT_EQ(loan.wait_for(50ms), std::future_status::timeout);
  may_go_on.set_value();
  EXPECT_GE(loan.get().files[kCeiling].get(), 0);
}

}  // namespace
}  // namespace cotime::clock
