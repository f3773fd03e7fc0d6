// Applications with seccomp filters, small stacks and other users' company, and what the agent lends them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <latch>
#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/loan.h"
#include "clock/page/rig.h"
#include "common/platform/lost_pages.h"
#include "common/platform/socket_address.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

void kill_for_sockets() { filter_calls({SYS_socket}, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW); }

struct Sandbox : testing::Test {
  Sandbox() { rig.set(); }

  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizer has threads, stacks and handlers of its own";
#endif
  }

  // The new page's region can then be had only from the agent.
  void hand_over_and_hide_the_region() {
    fs::remove(rig.page);
    rig.mend();
    fs::remove(rig.sources.region);
  }

  // How a child ends that has read on one more time after `prepare`, and the handover.
  void expect_survival(const std::function<bool()>& prepare, const std::function<cotime_reading()>& read) {
    const Helper<cotime_reading> application(prepare, [&](char) { return read(); });
    if (!application.ready()) GTEST_SKIP() << "this system allows no user namespace";
    hand_over_and_hide_the_region();
    EXPECT_TRUE(distrusted(application.ask()));
  }

  // 1 if what an agent with these limits lends can be opened again for writing.
  int reopening_under(const std::function<bool()>& limits) {
    rig.writer.reset();
    const Helper<int> agent([&] { return limits() && (rig.start_agent(), true); }, [](char) { return 0; });
    if (!agent.ready()) return kCannotIsolate;
    const Loan loan = borrow(beside(rig.page, kLenderSuffix).c_str(), 10s);
    EXPECT_EQ(loan.failure, 0);
    for (const platform::Descriptor& file : std::span(loan.files).first(kCeiling))
      EXPECT_EQ(::fcntl(file.get(), F_GETFL) & O_ACCMODE, O_RDONLY);
    const auto reopened = [](const platform::Descriptor& file, int access) {
      return platform::Descriptor{::open(platform::path_of_descriptor(file.get()).data(), access)};
    };
    EXPECT_EQ(platform::id_of(platform::facts_of(reopened(loan.files[0], O_RDONLY))),
              platform::id_of(rig.sources.vmclock));
    EXPECT_EQ(platform::id_of(platform::facts_of(reopened(loan.files[1], O_RDONLY))),
              platform::id_of(rig.sources.region));
    return static_cast<int>(std::ranges::any_of(
        std::span(loan.files).first(kCeiling),
        [&](const platform::Descriptor& file) { return reopened(file, O_RDWR).get() >= 0; }));
  }

  Rig rig;
  Handle clock{nullptr, cotime_close};
};

TEST_F(Sandbox, AReadThatCannotCountItsFiltersOpensNoSocket) {
  expect_survival(
      [&] {
        clock = rig.open();
        return cover("/proc", "") && (kill_for_sockets(), true);
      },
      [&] { return now(clock); });
}

TEST_F(Sandbox, NorDoesOneWhoseThreadHasAnotherFilterThanTheOpeners) {
  expect_survival(
      [&] {
        // The opening has to borrow, and lives.
        fs::rename(rig.sources.region, rig.folder / "away");
        std::jthread([&] {
          filter_calls({SYS_execve}, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW);
          clock = rig.open();
        }).join();
        fs::rename(rig.folder / "away", rig.sources.region);
        kill_for_sockets();
        return true;
      },
      [&] { return now(clock); });
}

TEST_F(Sandbox, AReadThatBorrowsANewPagesRegionTakesUnderFourKibibytesOfStack) {
  constexpr char kUnused = 'u';
  struct Job {
    const Handle& clock;
    const char* top;
  } job{clock = rig.open(), nullptr};
  const cotime_reading before = now(clock);
  hand_over_and_hide_the_region();
  std::vector<char> stack(1 << 20, kUnused);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstack(&attributes, stack.data(), stack.size());
  const auto read = [](void* given) -> void* {
    Job& own = *static_cast<Job*>(given);
    own.top = static_cast<const char*>(__builtin_frame_address(0));
    now(own.clock);
    return nullptr;
  };
  pthread_t thread{};
  ASSERT_EQ(::pthread_create(&thread, &attributes, read, &job), 0);
  ::pthread_join(thread, nullptr);
  EXPECT_NE(now(clock).epoch, before.epoch);
  EXPECT_LT(job.top - &*std::ranges::find_if(stack, [](char each) { return each != kUnused; }), 4096);
}

TEST_F(Sandbox, APathThatIsTooLongForASocketsAddressStillLends) {
  rig.page = rig.folder / std::string(120, 'x') / "clock";
  rig.start_agent();
  rig.set();
  fs::remove(rig.sources.region);
  EXPECT_EQ(open_result(rig.page), 0);
}

TEST_F(Sandbox, OneUsersIdleProcessesKeepNoOtherUserFromBorrowing) {
  if (::geteuid() != 0) GTEST_SKIP() << "it takes root to be two users";
  fs::permissions(rig.folder.path(), fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
  rig.writer.reset();
  const Helper<int> agent(
      [&] {
        const rlimit few{256, 256};
        // In a namespace of its own, even root has that limit on descriptors in flight.
        return cover("/proc/sys/fs", "") && ::setrlimit(RLIMIT_NOFILE, &few) == 0 &&
               (rig.start_agent(), true);
      },
      [](char) { return 0; });
  if (!agent.ready()) GTEST_SKIP() << "this system allows no user namespace";
  const fs::path lender = beside(rig.page, kLenderSuffix);
  const auto address = platform::SocketAddress::of(lender.filename().native());
  std::vector<platform::Descriptor> idle;
  while (idle.size() < 300) {
    const int socket = idle.emplace_back(::socket(AF_UNIX, SOCK_STREAM, 0)).get();
    const auto connect_as_nobody = [&] {
      fs::current_path(rig.folder.path());
      return ::setuid(65534) == 0 ? ::connect(socket, address->get(), address->size()) : 1;
    };
    ASSERT_EQ(in_child(connect_as_nobody), 0);
  }
  fs::remove(rig.sources.region);
  EXPECT_EQ(open_result(rig.page), 0);
}

TEST_F(Sandbox, WhatIsLentCannotBeOpenedAgainForWriting) {
  if (in_child([] { return ::unshare(CLONE_NEWUSER); }) != 0)
    GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(reopening_under([] { return true; }), 0);
  // As root with no capability, which is how the packaged agent runs.
  const auto drop_capabilities = [] {
    std::array<std::uint32_t, 2> header{0x2008'0522, 0};
    const std::array<std::uint32_t, 6> none{};
    return ::syscall(SYS_capset, header.data(), none.data()) == 0;
  };
  EXPECT_EQ(reopening_under(drop_capabilities), 0);
  const auto forbid = [](const std::vector<unsigned>& calls) {
    filter_calls(calls, SECCOMP_RET_ERRNO | ENOSYS, SECCOMP_RET_ALLOW);
    return true;
  };
  // As on a kernel before 5.12: with no capability, and with all of them but no further user namespace.
  EXPECT_EQ(reopening_under([&] { return drop_capabilities() && forbid({SYS_mount_setattr}); }), 0);
  const auto forbid_user_namespaces = [] {
    return get_own_mounts() && std::ofstream("/proc/sys/user/max_user_namespaces") << 0 << std::flush;
  };
  EXPECT_THAT(reopening_under([&] { return forbid_user_namespaces() && forbid({SYS_open_tree}); }),
              testing::AnyOf(0, kCannotIsolate));
  const int with_no_mount = reopening_under([&] { return forbid({SYS_open_tree, SYS_mount}); });
  known_bug("lent-region-can-be-reopened", with_no_mount == 0);
  EXPECT_EQ(with_no_mount, 1) << "such an agent still starts and lends";
}

// More threads than there are slots come and go first, each with a thread pointer of its own.
TEST_F(Sandbox, EachOfManyThreadsRecoversFromACutByItself) {
  clock = rig.open();
  const int result = in_child([&] {
    const auto all_read = [&](std::ptrdiff_t count, const std::function<void()>& before, int status) {
      std::atomic<int> wrong = 0;
      std::latch started(count + 1);
      std::latch may_read(1);
      std::vector<std::jthread> threads;
      while (std::ssize(threads) < count) {
        threads.emplace_back([&] {
          filter_calls({SYS_mmap}, SECCOMP_RET_ERRNO | EPERM, SECCOMP_RET_ALLOW);
          started.count_down();
          may_read.wait();
          for (int i = 0; i < 20; ++i) wrong += now(clock).status != status ? 1 : 0;
        });
      }
      started.arrive_and_wait();
      before();
      may_read.count_down();
      threads.clear();
      return wrong == 0;
    };
    if (!all_read(std::ssize(platform::recovery_slots) + 100, [] {}, COTIME_SYNCED)) return 1;
    return all_read(64, [&] { fs::resize_file(rig.page, 0); }, COTIME_HOLDOVER) ? 0 : 2;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no filter";
  EXPECT_EQ(result, 0);
}

// The filter's trap sends the signal at the worst moment: while the library is mending the cut.
TEST_F(Sandbox, ASignalHandlerThatReadsDuringTheRecoveryFromACutLives) {
  static const Handle* shared = nullptr;
  static std::atomic<int> unbounded_reads = 0;
  const int result = in_child([&] {
    shared = &(clock = rig.open());
    struct sigaction action{};
    action.sa_handler = [](int) { unbounded_reads += distrusted(now(*shared)) ? 1 : 0; };
    ::sigaction(SIGUSR1, &action, nullptr);
    action.sa_flags = SA_SIGINFO;
    ::sigaddset(&action.sa_mask, SIGUSR1);
    action.sa_sigaction = [](int, siginfo_t*, void* context) {
      static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] = -EPERM;
      if (static bool sent = false; !std::exchange(sent, true)) static_cast<void>(::raise(SIGUSR1));
    };
    ::sigaction(SIGSYS, &action, nullptr);
    filter_calls({SYS_mmap}, SECCOMP_RET_TRAP, SECCOMP_RET_ALLOW);
    fs::resize_file(rig.page, 0);
    return distrusted(now(clock)) && unbounded_reads == 1 ? 0 : 1;
  });
  if (result == kCannotIsolate) GTEST_SKIP() << "this system allows no filter";
  EXPECT_EQ(result, 0);
}

TEST_F(Sandbox, ACutPageKillsNoApplication) {
  const auto ends_with = [&](const std::function<void()>& limit) {
    rig.mend();
    return in_child([&] {
      clock = rig.open();
      limit();
      fs::resize_file(rig.page, 0);
      return distrusted(now(clock)) ? 0 : 1;
    });
  };
  const auto block_the_signal = [] {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  };
  EXPECT_EQ(ends_with([] {}), 0);
  const int blocked = ends_with(block_the_signal);
  known_bug("cut-page-kills-some-applications", blocked == 0);
  EXPECT_EQ(blocked, -SIGBUS) << "it gets no wrong reading first";
}

TEST_F(Sandbox, NoCallDiesOfACutUnderAFilterThatFailsMmap) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer needs mmap";
#endif
  const int result = in_child([&] {
    clock = rig.open();
    cotime_cycle* cycle = nullptr;
    if (cotime_cycle_open(clock.get(), 1'000'000, 0, 1000, 1000, &cycle) != 0) return 1;
    const cotime_stamp early = cotime_stamp_now(clock.get());
    const cotime_reading before = now(clock);
    filter_calls({SYS_mmap}, SECCOMP_RET_ERRNO | EPERM, SECCOMP_RET_ALLOW);
    fs::resize_file(rig.page, 0);
    fs::resize_file(rig.sources.region, 0);
    for (const cotime_reading& each :
         {now(clock), converted(clock, early), converted(clock, cotime_stamp_now(clock.get()))}) {
      if (!distrusted(each) || top_of(host_time(each.time_ns)) != top_of(host_time(before.time_ns)) ||
          each.time_ns < before.time_ns)
        return 2;
    }
    cotime_reading reading{};
    cotime_standing standing{};
    cotime_tick tick{};
    const bool says_so =
        cotime_synced_until(clock.get()) == 0 && cotime_to_utc(clock.get(), &before, &reading) == -ENODATA &&
        cotime_from_utc(clock.get(), 1, &reading) == -ENODATA &&
        cotime_host_standing(clock.get(), &standing) == -ENODATA &&
        cotime_wait_until(clock.get(), before.time_ns + 1, 1000, 1000, &reading) == COTIME_UNTRUSTED &&
        cotime_cycle_wait(cycle, &tick) == COTIME_UNTRUSTED;
    return says_so ? 0 : 3;
  });
  EXPECT_EQ(result, 0);
}

}  // namespace
}  // namespace cotime::clock
