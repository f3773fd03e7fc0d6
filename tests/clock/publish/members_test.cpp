// Who may write the ceiling, by the file's rights or by a loan.
#include <grp.h>
#include <gtest/gtest.h>
#include <sys/shm.h>

#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/loan.h"
#include "clock/page/rig.h"
#include "clock/page/socket_permit.h"
#include "clock/page/unbounded_reading.h"
#include "common/base/shortfalls.h"
#include "library/api/api.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

constexpr uid_t kUser = 60'001;
constexpr uid_t kAgentsUser = 60'002;
constexpr gid_t kAdmitted = 60'100;
constexpr gid_t kOther = 60'101;

bool become(uid_t user, gid_t supplementary) {
  return ::setgroups(1, &supplementary) == 0 && ::setgid(user) == 0 && ::setuid(user) == 0;
}

struct Membership : testing::Test {
  enum Kind : std::uint8_t { kObserver, kMember, kNotSynced };

  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "it takes root to be other users";
    fs::permissions(rig.folder.path(), fs::perms::all);
    rig.page = rig.folder / "run/clock";
    rig.sources.members = {kAdmitted};
    rig.start_agent();
    rig.set();
  }

  [[nodiscard]] int kind_after(const std::function<bool()>& confine) const {
    return in_child([&]() -> int {
      if (!confine()) return kCannotIsolate;
      const Handle clock = rig.open();
      return now(clock).status == COTIME_SYNCED ? cotime_is_member(clock.get()) : int{kNotSynced};
    });
  }
  [[nodiscard]] int kind_in(gid_t group) const {
    return kind_after([=] { return become(kUser, group); });
  }

  Rig rig;
};

TEST_F(Membership, IsRootsAndTheGroups) {
  EXPECT_EQ(kind_after([] { return true; }), kMember);
  EXPECT_EQ(kind_in(kAdmitted), kMember);
  EXPECT_EQ(kind_in(kOther), kObserver);
  fs::remove(rig.page);
  ASSERT_TRUE(rig.mend());
  rig.resync();
  EXPECT_EQ(kind_in(kAdmitted), kMember) << "on new files";
  EXPECT_EQ(kind_in(kOther), kObserver);
}

TEST_F(Membership, FollowsTheSettingAtTheNextStart) {
  rig.sources.members = {kOther};
  rig.start_agent();
  EXPECT_EQ(kind_in(kAdmitted), kObserver);
  EXPECT_EQ(kind_in(kOther), kMember);
  rig.sources.members = {};
  rig.start_agent();
  EXPECT_EQ(kind_in(kOther), kObserver);
}

// As the packaged agent, which has no capabilities.
TEST_F(Membership, IsGivenByAnAgentThatIsNotInTheGroup) {
  rig.writer.reset();
  rig.page = rig.folder / "other";
  fs::permissions(rig.sources.region, fs::perms::all);
  const Helper<int> agent(
      [&] { return become(kAgentsUser, kOther) && (rig.start_agent(), rig.set(), true); },
      [](char) { return shortfall_errors[static_cast<int>(Shortfall::kMembers)].load(); });
  ASSERT_TRUE(agent.ready());
  if (agent.ask() == ENOTSUP) GTEST_SKIP() << "this file system has no access control lists";
  EXPECT_EQ(kind_in(kAdmitted), kMember);
  EXPECT_EQ(kind_in(kOther), kObserver);
}

TEST_F(Membership, HoldsInAContainerThatHasOnlyTheFolderReadOnly) {
  const auto contained = [&](gid_t group) {
    const fs::path folder = rig.page.parent_path();
    return ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           ::mount(folder.c_str(), folder.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
           ::mount(nullptr, folder.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr) == 0 &&
           ::mount("/dev/null", rig.sources.region.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
           become(kUser, group);
  };
  const int admitted = kind_after([&] { return contained(kAdmitted); });
  if (admitted == kCannotIsolate) GTEST_SKIP() << "this system allows no mounts";
  EXPECT_EQ(admitted, kMember);
  EXPECT_EQ(kind_after([&] { return contained(kOther); }), kObserver);
}

TEST_F(Membership, AnObserverGetsNothingThatItCouldWrite) {
  const int writable = in_child([&] {
    if (!become(kUser, kOther)) return kCannotIsolate;
    int count = 0;
    const auto try_to_write = [&](const char* path) { count += ::open(path, O_WRONLY) >= 0 ? 1 : 0; };
    for (const auto& entry : fs::directory_iterator(rig.page.parent_path()))
      try_to_write(entry.path().c_str());
    const Loan loan = borrow(beside(rig.page, kLenderSuffix).c_str(), 10s);
    if (loan.files[kRegion].get() < 0 || loan.files[kCeiling].get() >= 0) return 100;
    for (const LentFile each : {kVmclock, kRegion})
      count += (::fcntl(loan.files[each].get(), F_GETFL) & O_ACCMODE) != O_RDONLY ? 1 : 0;
    return count;
  });
  EXPECT_EQ(writable, 0);
}

// As under Landlock or AppArmor, which refuse the opening and leave the mount writable.
TEST_F(Membership, IsLentWhateverKeepsAMemberFromTheCeiling) {
  fs::permissions(beside(rig.page, kCeilingSuffix), fs::perms::group_write, fs::perm_options::remove);
  EXPECT_EQ(kind_in(kAdmitted), kMember);
  EXPECT_EQ(kind_in(kOther), kObserver);
}

TEST_F(Membership, AUserWhoLacksOnlyTheAgentIsToldSo) {
  fs::permissions(rig.sources.region, fs::perms::owner_all);
  const auto result = [&] {
    return in_child([&] { return become(kUser, kOther) ? -open_result(rig.page) : 1; });
  };
  EXPECT_EQ(result(), 0);
  rig.writer.reset();
  rig.advance(2s);
  const int failure = result();
  known_bug("plain-user-needs-a-running-agent", failure == 0);
  EXPECT_EQ(failure, ENODEV);
  rig.start_agent();
  EXPECT_EQ(result(), 0) << "it lasts only until an agent is back";
}

TEST_F(Membership, SuchAUserOpensTheClockWhileTheAgentRestarts) {
  fs::permissions(rig.sources.region, fs::perms::owner_all);
  rig.writer.reset();
  const pid_t user = quiet_fork();
  if (user == 0) try {
      if (!become(kUser, kOther)) ::_exit(2);
      const cotime_clock clock(rig.page.c_str(), 60s);  // However slowly this machine starts the agent.
      ::_exit(0);
    } catch (const std::system_error&) {
      ::_exit(1);
    }
  std::this_thread::sleep_for(200ms);
  rig.start_agent();
  int status = -1;
  ::waitpid(user, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(Membership, SuchAUsersCommandStillGetsTheTimeWithNoBound) {
  fs::permissions(rig.sources.region, fs::perms::owner_all);
  rig.writer.reset();
  const Helper<cotime_reading> user(
      [] { return become(kUser, kOther); },
      [&](char) { return read_without_region(rig.page).value_or(cotime_reading{}); });
  ASSERT_TRUE(user.ready());
  rig.advance(100ms);
  EXPECT_TRUE(distrusted(user.ask()));
  EXPECT_EQ(user.ask().time_ns, ns(rig.truth()));
  rig.mark();
  rig.jump(1h);
  EXPECT_LE(user.ask().time_ns, ns(rig.truth() + 1s));
}

// The agent has no privilege, and each observer is a process of its own user.
struct UsersTrails : Membership {
  struct Read {
    cotime_reading reading;
    long faults;
  };

  void SetUp() override {
    Membership::SetUp();
    if (!SocketPermit::has_no_filter()) GTEST_SKIP() << "a handle under a seccomp filter has no trail";
    if (IsSkipped() || ::unshare(CLONE_NEWIPC) != 0) GTEST_SKIP() << "it takes an IPC namespace";
    rig.writer.reset();
    rig.page = rig.folder / "other";
    fs::permissions(rig.sources.region, fs::perms::all);
    start_agent();
  }

  void start_agent() {
    const bool is_first = !fs::exists(rig.page);
    agent.emplace(
        [&] {
          if (!become(kAgentsUser, kOther)) return false;
          rig.start_agent();
          if (is_first) rig.set();
          return true;
        },
        [](char) { return 0; });
  }

  [[nodiscard]] Helper<Read> observer_of(uid_t user) {
    return {[&] { return become(user, kOther) && (clock = rig.open()); },
            [&](char) {
              rusage start{};
              rusage end{};
              ::getrusage(RUSAGE_THREAD, &start);
              const cotime_reading reading = now(clock);
              ::getrusage(RUSAGE_THREAD, &end);
              return Read{reading, end.ru_minflt - start.ru_minflt};
            }};
  }

  // Whether a read takes a page fault each time that another user has freed every page that it can.
  [[nodiscard]] bool can_be_stalled(const Helper<Read>& observer) {
    const auto free_pages = [&] {
      if (!become(kUser - 1, kOther)) return 1;
      const Handle granted = rig.open();
      const platform::Mapping file(rig.page, platform::Access::kRead);
      const auto name = file.as<Page>().trails.read().value();
      const void* const roster = ::shmat(static_cast<int>(name.segment), nullptr, SHM_RDONLY);
      for (const int segment : static_cast<const Roster*>(roster)->segments) {
        for (const int flags : {0, SHM_RDONLY}) ::madvise(::shmat(segment, nullptr, flags), 1, MADV_REMOVE);
      }
      return 0;
    };
    for (int read = 0; read < 10; ++read) {
      EXPECT_EQ(in_child(free_pages), 0);
      rig.advance(1ms);
      if (observer.ask().faults == 0) return false;
    }
    return true;
  }

  void use_up_the_trails() {
    for (uid_t user = kUser + 10; user < kUser + 10 + Roster::kTrails; ++user) observer_of(user).ask();
  }

  std::optional<Helper<int>> agent;
  Handle clock{nullptr, cotime_close};
};

TEST_F(UsersTrails, CannotBeFreedByAnotherUser) {
  const Helper<Read> observer = observer_of(kUser);
  EXPECT_FALSE(can_be_stalled(observer));
  start_agent();
  use_up_the_trails();
  EXPECT_FALSE(can_be_stalled(observer_of(kUser))) << "under the next agent";
  rig.mark();
  EXPECT_FALSE(can_be_stalled(observer));
}

TEST_F(UsersTrails, KeepOrderForAnyNumberOfUsersThoughTheyAndTheAgentHaveLeft) {
  const Handle member = rig.open();
  for (uid_t user = kUser + 10; user <= kUser + 10 + Roster::kTrails; ++user) {
    rig.advance(10ms);
    const cotime_reading observed = observer_of(user).ask().reading;
    ASSERT_EQ(observed.status, COTIME_SYNCED);
    const platform::Mapping file(rig.page, platform::Access::kRead);
    const Trails trails(file.as<Page>().trails.read().value(), platform::Access::kRead);
    EXPECT_EQ(trails.highest({.generation = file.as<Page>().head}).top(),
              top_of(host_time(observed.time_ns)));
  }
  rig.advance(10ms);
  const cotime_reading observed = observer_of(kUser + 12).ask().reading;
  agent.reset();
  rig.mark_by_vmclock();
  EXPECT_GE(now(member).time_ns, observed.time_ns);
}

TEST_F(UsersTrails, StallNobodyAtAMarkerWithNoDate) {
  const Helper<Read> observer = observer_of(kUser);
  rig.mark_by_vmclock();
  known_bug("any-user-stalls-an-observer", !can_be_stalled(observer));
  EXPECT_TRUE(distrusted(observer.ask().reading)) << "only a read with no bound can be stalled";
}

TEST_F(UsersTrails, NorAUserWhoCameWhenAllWereTaken) {
  const Helper<Read> early = observer_of(kUser + 10);
  use_up_the_trails();
  const Helper<Read> late = observer_of(kUser);
  known_bug("any-user-stalls-an-observer", !can_be_stalled(late));
  const cotime_reading reading = late.ask().reading;
  EXPECT_LE(std::abs(reading.time_ns - ns(rig.truth())), reading.error_ns);
  EXPECT_FALSE(can_be_stalled(early)) << "the first eight users are safe";
}

}  // namespace
}  // namespace cotime::clock
