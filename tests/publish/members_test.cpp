// Who may write the ceiling, by the file's rights or by a loan.
#include <grp.h>
#include <gtest/gtest.h>

#include "base/shortfalls.h"
#include "clock/confinement.h"
#include "clock/glance.h"
#include "clock/loan.h"
#include "clock/rig.h"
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
  const int failure = result();
  known_bug("plain-user-needs-a-running-agent", failure == 0);
  EXPECT_TRUE(failure == 0 || failure == ENODEV) << failure;
}

TEST_F(Membership, SuchAUsersCommandStillGetsTheTimeWithNoBound) {
  fs::permissions(rig.sources.region, fs::perms::owner_all);
  rig.writer.reset();
  const Helper<cotime_reading> user([] { return become(kUser, kOther); },
                                    [&](char) { return glance_at(rig.page).value_or(cotime_reading{}); });
  ASSERT_TRUE(user.ready());
  rig.advance(100ms);
  EXPECT_TRUE(distrusted(user.ask()));
  EXPECT_EQ(user.ask().time_ns, ns(rig.truth()));
  rig.mark();
  rig.jump(1h);
  EXPECT_LE(user.ask().time_ns, ns(rig.truth() + 1s));
}

}  // namespace
}  // namespace cotime::clock
