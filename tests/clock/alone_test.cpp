// A reader stands alone: whatever its process lacks, and whatever becomes of the files.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/errors.h"
#include "clock/page_file.h"
#include "clock/rig.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

constexpr int kCannotIsolate = 77;

// The exit code of a child that runs `body`, or the negated signal that killed it.
int in_child(const std::function<int()>& body) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(body());
  int status = 0;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

// Gives this process mounts of its own, and covers `folder` with an empty file system.
bool cover(const fs::path& folder, const char* options) {
  const std::string user = "0 " + std::to_string(::geteuid()) + " 1";
  const std::string group = "0 " + std::to_string(::getegid()) + " 1";
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user;
  std::ofstream("/proc/self/gid_map") << group;
  return ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         ::mount("none", folder.c_str(), "tmpfs", 0, options) == 0;
}

void use_up_descriptors(int spare = 0) {
  const rlimit few{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &few);
  while (::dup(STDERR_FILENO) >= 0) {
  }
  for (int i = 1; i <= spare; ++i) ::close(64 - i);
}

std::ptrdiff_t count_in(const fs::path& folder) { return std::distance(fs::directory_iterator(folder), {}); }

struct Alone : testing::Test {
  Alone() { rig.set(); }

  // As under PrivateDevices=yes: the agent sees the files, and the child does not.
  int with_hidden_markers(const std::function<int()>& body) {
    return in_child([&] { return cover(rig.folder / "dev", "") ? body() : kCannotIsolate; });
  }

  void move_markers_to_dev() {
    fs::create_directory(rig.folder / "dev");
    for (fs::path* path : {&rig.sources.vmclock, &rig.sources.region}) {
      const fs::path moved = rig.folder / "dev" / path->filename();
      fs::rename(std::exchange(*path, moved), moved);
    }
    rig.start_agent();
  }

  Rig rig;
};

TEST_F(Alone, WithNoDescriptorToSpareItReadsAsOthersDo) {
  const Handle clock = rig.open();
  const int result = in_child([&] {
    const rlimit none{};
    ::setrlimit(RLIMIT_NOFILE, &none);
    rig.advance(1s);
    const std::int64_t before = now(clock).time_ns;
    rig.jump(-2s);
    rig.mark();
    errno = EDOM;
    const std::int64_t after = now(clock).time_ns;
    return errno == EDOM && after >= before && after < before + 2000 ? 0 : 1;
  });
  EXPECT_EQ(result, 0);
  EXPECT_NEAR(now(clock).time_ns, 5001'000'000'000, 2000);
}

struct ShortOfDescriptors : Alone {
  ShortOfDescriptors() { move_markers_to_dev(); }

  // 0 if a handle that has only `spare` descriptors left stands at the marker of a replaced region.
  int follows_a_new_region(int spare, bool sandboxed) {
    const Handle clock = rig.open();
    rig.replace_region();
    EXPECT_EQ(rig.follow_region(), Disruption::kNone);
    const auto body = [&] {
      use_up_descriptors(spare);
      // On a busy machine, the agent's answer may miss a read's patience.
      for (int i = 0; sandboxed && i < 20 && distrusted(now(clock)); ++i) rig.advance(kSilence);
      const cotime_reading before = now(clock);
      if (!sandboxed && before.status != COTIME_SYNCED) return 1;
      rig.jump(5s);
      rig.mark();
      if (now(clock).time_ns - before.time_ns > 1'000'000) return 2;
      return ::waitpid(-1, nullptr, __WALL | WNOHANG) == -1 && ::fcntl(STDERR_FILENO, F_GETFD) >= 0 ? 0 : 3;
    };
    return sandboxed ? with_hidden_markers(body) : in_child(body);
  }
};

TEST_F(ShortOfDescriptors, WithNoneItStillFollowsANewRegion) { EXPECT_EQ(follows_a_new_region(0, false), 0); }

TEST_F(ShortOfDescriptors, SoItDoesInASandboxWithRoomForTheAgentsSocketAlone) {
  const int result = follows_a_new_region(1, true);
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, OneThatCannotReachANewRegionIsDisruptedUntilItCan) {
  const Handle clock = rig.open();
  const cotime_reading before = now(clock);
  rig.replace_region();
  ASSERT_EQ(rig.follow_region(), Disruption::kNone);
  fs::rename(rig.sources.region, rig.folder / "hidden");
  fs::remove(rig.page.string() + kLenderSuffix);
  const cotime_reading blind = now(clock);
  EXPECT_TRUE(distrusted(blind));
  EXPECT_EQ(blind.time_ns, ns(rig.truth()));
  EXPECT_GT(blind.disruptions, before.disruptions);

  fs::rename(rig.folder / "hidden", rig.sources.region);
  rig.steer();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(now(clock).disruptions, blind.disruptions);
}

TEST_F(Alone, ASandboxedOneThatMissesTheAgentAsksAgainWithinMilliseconds) {
  move_markers_to_dev();
  const Handle clock = rig.open();
  rig.replace_region();
  ASSERT_EQ(rig.follow_region(), Disruption::kNone);
  const fs::path lender = rig.page.string() + kLenderSuffix;
  const int result = with_hidden_markers([&] {
    fs::rename(lender, rig.folder / "away");
    if (!distrusted(now(clock))) return 1;
    fs::rename(rig.folder / "away", lender);
    rig.mark();
    const std::int64_t marked = now(clock).time_ns;
    // Only a reader that has the new region stands at its marker.
    for (int i = 0; i < 200; ++i) {
      rig.advance(1ms);
      now(clock);
    }
    return now(clock).time_ns < marked + 100'000'000 ? 0 : 2;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, OneThatLacksANewRegionReadsAsTheOthersDoAfterAPause) {
  const Handle sighted = rig.open();
  const Handle blind = rig.open();
  rig.freeze(4s);
  rig.replace_region();
  rig.mark();
  rig.publish_host_time();
  ASSERT_EQ(rig.follow_region(), Disruption::kMarker);
  const std::int64_t first = now(sighted).time_ns;
  fs::remove(rig.sources.region);
  fs::remove(rig.page.string() + kLenderSuffix);
  EXPECT_EQ(now(blind).time_ns, first);
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(rig.writer->check(), Disruption::kNone);
    rig.run_free();
    EXPECT_EQ(now(sighted).time_ns, ns(rig.truth()));
    rig.freeze(10ms);
    rig.publish_host_time();
    EXPECT_EQ(now(sighted).time_ns, now(blind).time_ns);
  }
}

TEST_F(Alone, WithNoDescriptorToSpareItFindsTheNextAgentsPage) {
  const Handle clock = rig.open();
  rig.writer.reset();
  fs::remove(rig.page);
  rig.start_agent();
  rig.advance(10s);
  rig.set(rig.truth());
  const int result = in_child([&] {
    use_up_descriptors();
    return now(clock).status == COTIME_SYNCED ? 0 : 1;
  });
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, AHandleThatOpensBeforeTheAgentsFirstEntryHasTheFiles) {
  rig.writer.reset();
  fs::remove(rig.page);
  static_cast<void>(take_page(rig.page, rig.sources));
  const Handle clock = rig.open();
  EXPECT_EQ(now(clock).status, COTIME_UNSYNCED);
  rig.start_agent();
  rig.set();
  fs::remove(rig.sources.region);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

TEST_F(Alone, HandlesLeaveNothingBehind) {
  const auto mappings = [] {
    std::ifstream maps("/proc/self/maps");
    int count = 0;
    for (std::string line; std::getline(maps, line);) count += line.find("rw-p") == std::string::npos ? 1 : 0;
    return count;
  };
  now(rig.open());
  const auto before = std::tuple{count_in(rig.folder.path()), count_in("/proc/self/fd"), mappings()};
  const Handle kept = rig.open();
  EXPECT_EQ(count_in("/proc/self/fd"), std::get<1>(before)) << "an open handle holds no descriptor";
  for (int i = 0; i < 4000; ++i) ASSERT_EQ(now(rig.open()).status, COTIME_SYNCED);
  EXPECT_EQ(count_in(rig.folder.path()), std::get<0>(before));
  EXPECT_EQ(count_in("/proc/self/fd"), std::get<1>(before));
  EXPECT_LT(mappings(), std::get<2>(before) + 20);
}

TEST_F(Alone, InASandboxItBorrowsTheHiddenFilesAndSeesTheirMarkers) {
  move_markers_to_dev();
  const int result = with_hidden_markers([&] {
    const Handle clock = rig.open();
    if (fs::exists(rig.sources.vmclock) || now(clock).status != COTIME_SYNCED) return 1;
    rig.mark_by_vmclock();
    return distrusted(now(clock)) ? 0 : 2;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

// As under ProcSubset=pid.
TEST_F(Alone, APageInMemoryOpensWithoutTheBootId) {
  fs::create_directory(rig.folder / "run");
  rig.page = rig.folder / "run/clock";
  rig.writer.reset();
  const int result = in_child([&] {
    if (!cover(rig.folder / "run", "")) return kCannotIsolate;
    rig.start_agent();
    rig.set();
    if (::mount("none", "/proc/sys", "tmpfs", 0, "") != 0) return kCannotIsolate;
    return open_result(rig.page);
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, WithNobodyToLendThemOpeningFailsWithTheCause) {
  move_markers_to_dev();
  rig.writer.reset();
  fs::rename(rig.folder / "dev", rig.folder / "hidden");
  EXPECT_EQ(open_result(rig.page), -ENODEV);
  EXPECT_THAT(cotime_strerror(-ENODEV), testing::HasSubstr("hidden"));
}

// As the region of a guest that is a process is.
TEST_F(Alone, AFileThatOnlyTheAgentMayReadIsLentReadOnly) {
  fs::permissions(rig.sources.region, fs::perms::owner_read | fs::perms::owner_write);
  const Loan loan = borrow((rig.page.string() + kLenderSuffix).c_str(), 10s);
  for (const platform::Descriptor& file : loan.files)
    EXPECT_EQ(::fcntl(file.get(), F_GETFL) & O_ACCMODE, O_RDONLY);
}

TEST_F(Alone, OneThatOpensAfterTheRegionIsDeletedStillSeesItsMarker) {
  fs::remove(rig.sources.region);
  std::ofstream(rig.sources.region) << "another file, which is not lent";
  const Handle clock = rig.open();
  const cotime_reading before = now(clock);
  EXPECT_EQ(before.status, COTIME_SYNCED);
  rig.jump(5s);
  rig.mark();
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_NEAR(now(clock).time_ns, before.time_ns, 2000);
  rig.writer.reset();
  EXPECT_EQ(open_result(rig.page), -ENODEV);
}

TEST_F(Alone, ADeviceIsKnownByItsNumber) {
  struct stat facts{};
  ASSERT_EQ(::stat("/dev/zero", &facts), 0);
  EXPECT_EQ(file_identity("/dev/zero"), facts.st_rdev | kDeviceIdentity);
  rig.writer->region_replaced(RegionName::of({"/dev/zero", platform::Access::kRead, 4096}));
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  EXPECT_TRUE(distrusted(now(rig.open())));
}

TEST_F(Alone, AFullFileSystemRefusesTheAgentAndKillsNobody) {
  const fs::path folder = rig.folder / "small";
  fs::create_directory(folder);
  rig.writer.reset();
  const int result = in_child([&] {
    if (!cover(folder, "size=16k")) return kCannotIsolate;
    try {
      const Writer writer(folder / "clock", rig.sources, rig.hook);
      return 1;
    } catch (const std::system_error& error) {
      if (error.code().value() != ENOSPC) return 2;
    }
    // A page with holes, as a copy may have.
    const platform::Mapping page(rig.page, platform::Access::kRead);
    std::ofstream(folder / "sparse").write(&page.as<const char>(), 4096);
    fs::resize_file(folder / "sparse", sizeof(Page));
    return open_result(folder / "sparse") == -ENOSPC ? 0 : 3;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(result, 0);
}

struct Deleted : Alone {
  Deleted() {
    rig.page = rig.folder / "run/clock";
    rig.start_agent();
    rig.set();
    rig.mark();
    static_cast<void>(rig.writer->check());
    rig.set();
    clock = rig.open();
    stamp = cotime_stamp_now(clock.get());
    before = now(clock);
    rig.writer->agent_area()[100] = std::byte{42};
    fs::remove_all(rig.folder / "run");
  }

  Handle clock{nullptr, cotime_close};
  cotime_stamp stamp{};
  cotime_reading before{};
};

TEST_F(Deleted, TheAgentMendsItsFolderAndTakesItsReadersAlong) {
  EXPECT_TRUE(rig.writer->mend());
  EXPECT_FALSE(rig.writer->mend());
  EXPECT_THROW(Writer(rig.page, rig.sources, rig.hook), std::runtime_error);
  for (int life = 0; life < 2; ++life, rig.start_agent()) {
    rig.advance(5s);
    rig.resync();
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_EQ(now(clock).disruptions, before.disruptions);
    EXPECT_EQ(now(rig.open()).time_ns, now(clock).time_ns);
    EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
    EXPECT_EQ(rig.writer->agent_area()[100], std::byte{42});
  }
}

TEST_F(Deleted, AReaderThatCannotReachTheNewPageIsServedInTheOld) {
  EXPECT_TRUE(rig.writer->mend());
  fs::remove(rig.page);
  rig.advance(5s);
  rig.resync();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

TEST_F(Deleted, ReadersFindTheNextAgentsPageOnceItsClockIsSet) {
  const Handle stamping = std::exchange(clock, nullptr);
  rig.start_agent();
  rig.advance(5s);
  EXPECT_EQ(now(stamping).status, COTIME_HOLDOVER) << "never UNSYNCED again";
  rig.advance(250ms);
  rig.set(rig.truth());
  const cotime_stamp fresh = cotime_stamp_now(stamping.get());
  EXPECT_EQ(converted(stamping, fresh).status, COTIME_SYNCED);
  EXPECT_EQ(now(stamping).status, COTIME_SYNCED);
  EXPECT_GT(now(stamping).disruptions, before.disruptions);
  EXPECT_TRUE(distrusted(converted(stamping, stamp)));
}

TEST_F(Deleted, AnotherProgramsFileInItsPlaceIsLeftAlone) {
  fs::create_directory(rig.folder / "run");
  std::ofstream(rig.page) << "something that a person wrote";
  EXPECT_THROW(rig.writer->mend(), BadInput);
  EXPECT_EQ(fs::file_size(rig.page), 29);
  rig.advance(5s);
  rig.resync();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

}  // namespace
}  // namespace cotime::clock
