// A reader stands alone: whatever its process lacks, the library does it no harm.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/rig.h"
#include "common/base/errors.h"
#include "common/platform/socket_address.h"

namespace cotime::clock {
namespace {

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
    return errno == EDOM && after >= before && after < before + 2 * kQuantum.count() ? 0 : 1;
  });
  EXPECT_EQ(result, 0);
  EXPECT_NEAR(now(clock).time_ns, 5001'000'000'000, 2 * kQuantum.count());
}

TEST_F(Alone, AHandleThatOpensBeforeTheClockIsSetHasTheFiles) {
  Rig unset;
  const Handle clock = unset.open();
  EXPECT_EQ(now(clock).status, COTIME_UNSYNCED);
  unset.set();
  fs::remove(unset.sources.region);
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
}

bool is_synced_in_each_way(const Handle& clock) {
  return now(clock).status == COTIME_SYNCED && cotime_synced_until(clock.get()) != 0 &&
         converted(clock, cotime_stamp_now(clock.get())).status == COTIME_SYNCED;
}

std::atomic<int> looks = 0;
std::function<void()> during_a_look = [] {};

// From now on each newfstatat() is counted, and carried out by the older stat(), which libc never calls.
void count_looks() {
  struct sigaction trap{};
  trap.sa_flags = SA_SIGINFO;
  trap.sa_sigaction = [](int, siginfo_t*, void* context) {
    greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    ++looks;
    during_a_look();
    registers[REG_RAX] = ::syscall(SYS_stat, registers[REG_RSI], registers[REG_RDX]) == 0 ? 0 : -errno;
  };
  ::sigaction(SIGSYS, &trap, nullptr);
  filter_calls({SYS_newfstatat}, SECCOMP_RET_TRAP, SECCOMP_RET_ALLOW);
  struct stat facts{};
  ::stat("/", &facts);  // So that the handler takes its own page faults now.
  looks = 0;
}

// One look at a time, 250 ms apart, and none once the daemon is back.
bool is_allowed(int made, Nanos outage, Nanos& may_look_from) {
  return made == 0 || (made == 1 && outage <= 20s && outage >= std::exchange(may_look_from, outage + 250ms));
}

// Whether the daemon is away too, for the first 20 s. A handle may then ask whether its files are still
// there.
struct InAnOutage : Alone, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Alone, InAnOutage, testing::Bool());

// The bound lasts for 25 s, and the last 5 s are in HOLDOVER.
TEST_P(InAnOutage, ReadsAndStampsMakeNoOtherSystemCallAndNoPageFault) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer makes both";
#endif
  const Line line = rig.writer->current().target;
  rig.publish({line, line, {100ns, {Rate::kOne / 28'000'000}, 0}, Status::kSynced, Rig::kEpoch});
  rig.writer.reset();
  const int result = in_child([&]() -> int {
    const Handle clock = rig.open();
    const bool locked = ::mlockall(MCL_CURRENT | MCL_FUTURE) == 0;  // Most users may not lock this much.
    // Locking does not make the test's own shared pages writable.
    rig.advance(0ns);
    rig.publish_host_time();
    std::vector<unsigned> allowed{SYS_exit_group, SYS_getrusage};
    if (GetParam()) {
      count_looks();
      allowed.insert(allowed.end(), {SYS_newfstatat, SYS_stat, SYS_rt_sigreturn});
    }
    filter_calls(allowed, SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS);
    const auto faults = [] {
      rusage usage{};
      ::getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_minflt + usage.ru_majflt;
    };
    const long before = faults();
    Nanos may_look_from = 500ms;
    for (Nanos outage{}; outage < 30s; outage += 1ms, rig.advance(1ms)) {
      const int looks_before = looks;
      if (!GetParam() || outage > 20s) rig.publish_host_time();
      const bool synced = is_synced_in_each_way(clock);
      if (synced != (outage < 25s) && std::chrono::abs(outage - 25s) > 500ms) ::_exit(1);
      if (!is_allowed(looks - looks_before, outage, may_look_from)) ::_exit(3);
    }
    if (GetParam() && looks == 0) ::_exit(4);
    ::_exit(faults() == before || !locked ? 0 : 2);
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no filter";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, NorDoTheyMakeASystemCallWhileOnlyTheDaemonIsAway) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer makes some";
#endif
  const Handle clock = rig.open();
  const Helper<bool> application(
      [] { return filter_calls({SYS_read, SYS_write}, SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS), true; },
      [&](char) { return is_synced_in_each_way(clock); });
  if (!application.ready()) GTEST_SKIP() << "this system allows no filter";
  for (Nanos outage{}; outage < 5s; outage += 10ms, rig.advance(10ms)) {
    if (outage % 400ms == 0ms) rig.steer();
    ASSERT_TRUE(application.ask()) << outage;
  }
}

// Or a wait would be on time by a reading that is long past. This look outlasts the span between two.
TEST_F(Alone, ASyncedReadThatLooksForLostFilesGivesTheTimeAfterItsLook) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer has handlers of its own";
#endif
  const Handle clock = rig.open();
  rig.writer.reset();
  rig.advance(500ms);
  const int result = in_child([&] {
    count_looks();
    during_a_look = [&] { rig.advance(260ms); };
    const cotime_reading reading = now(clock);
    if (looks != 1 || reading.status != COTIME_SYNCED) return 1;
    return std::abs(reading.time_ns - ns(rig.truth())) <= reading.error_ns ? 0 : 2;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no filter";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, AThreadMayBeCancelledAtAnyMomentOfOpening) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer allows no new thread after a fork";
#endif
  const int result = in_child([&] {
    // AddressSanitizer does not see a cancellation unwind this frame, and would leave it poisoned.
    const auto open_for_ever = [](void* path) __attribute__((no_sanitize("address"))) -> void* {
      for (cotime_clock* clock = nullptr; cotime_open(static_cast<const char*>(path), &clock) == 0;) {
        cotime_close(clock);
        ::pthread_testcancel();
      }
      return nullptr;
    };
    for (int trial = 0; trial < 300; ++trial) {
      pthread_t thread{};
      void* end = nullptr;
      ::pthread_create(&thread, nullptr, open_for_ever, const_cast<char*>(rig.page.c_str()));
      std::this_thread::sleep_for(trial * 3us);
      if (::pthread_cancel(thread) != 0 || ::pthread_join(thread, &end) != 0 || end != PTHREAD_CANCELED)
        return 1;
    }
    return 0;
  });
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, OpeningNamesTheLimitOnLockedMemory) {
  const int result = in_child([&] {
    Handle first{nullptr, cotime_close};
    if (!reach_the_limit_on_locked_memory([&] { first = rig.open(); })) return kCannotIsolate;
    return std::string_view(cotime_strerror(open_result(rig.page))).find("locked memory") ==
                   std::string_view::npos
               ? 1
               : 0;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system cannot be brought to that limit";
  EXPECT_EQ(result, 0);
}

TEST_F(Alone, TheApplicationsOwnBusErrorsAreStillItsOwn) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer has a handler of its own";
#endif
  const Handle clock = rig.open();
  const int result = in_child([&] {
    std::ofstream(rig.folder / "own") << "a file of the application's";
    const platform::Mapping own(rig.folder / "own", platform::Access::kRead);
    fs::resize_file(rig.folder / "own", 0);
    return int{own.as<volatile char>()};
  });
  EXPECT_EQ(result, -SIGBUS);
}

// The kernel counts descriptors that wait in a socket against the sender's limit on open files.
TEST_F(Alone, IdleConnectionsKeepNobodyFromBorrowing) {
  move_markers_to_dev();
  rig.writer.reset();
  const Helper<int> agent(
      [&] {
        const rlimit usual{1024, 1024};
        // In a namespace of its own, even root has that limit.
        if (!cover("/proc/sys/fs", "") || ::setrlimit(RLIMIT_NOFILE, &usual) != 0) return false;
        rig.start_agent();
        return true;
      },
      [](char) { return 0; });
  const Helper<int> idler(
      [&] {
        const rlimit many{2048, 2048};
        const auto address = platform::SocketAddress::of(rig.page.string() + kLenderSuffix);
        bool done = ::setrlimit(RLIMIT_NOFILE, &many) == 0;
        for (int i = 0; done && i < 1100; ++i)
          done = ::connect(::socket(AF_UNIX, SOCK_STREAM, 0), address->get(), address->size()) == 0;
        return done;
      },
      [](char) { return 0; });
  if (!agent.ready() || !idler.ready())
    GTEST_SKIP() << "this system allows no user namespace, or too few files";
  EXPECT_EQ(with_hidden_markers([&] { return -open_result(rig.page); }), 0);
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
  for (const LentFile each : {kVmclock, kRegion})
    EXPECT_EQ(::fcntl(loan.files[each].get(), F_GETFL) & O_ACCMODE, O_RDONLY);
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
  EXPECT_NEAR(now(clock).time_ns, before.time_ns, 2 * kQuantum.count());
  rig.writer.reset();
  EXPECT_EQ(open_result(rig.page), -ENODEV);
}

TEST_F(Alone, ADeviceIsKnownByItsNumber) {
  struct stat facts{};
  ASSERT_EQ(::stat("/dev/zero", &facts), 0);
  EXPECT_EQ(platform::file_number(facts), facts.st_rdev | std::uint64_t{1} << 63);
  rig.sources.region = "/dev/zero";
  EXPECT_EQ(rig.follow_region(), Disruption::kAlarm);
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
      const Publisher writer(folder / "clock", rig.sources, rig.hook);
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

}  // namespace
}  // namespace cotime::clock
