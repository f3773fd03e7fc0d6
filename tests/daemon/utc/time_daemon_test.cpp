// What real time daemons leave in the kernel, and what the standing makes of it.
#include "daemon/utc/time_daemon.h"

#include <gtest/gtest.h>

#include "daemon/utc/source_chain.h"
#include "library/api/translator.h"

#include <random>

namespace cotime::utc {
namespace {

using namespace std::chrono_literals;

class TimeDaemonsWord : public testing::Test {
 protected:
  static constexpr long kNeverWritten = 16'000'000;

  void write(long maximum, long estimate, int status = 0) {
    kernel = {TIME_OK, {.maxerror = maximum, .esterror = estimate, .status = status}};
  }

  records::Standing after(std::chrono::seconds silence) {
    kernel.values.maxerror += 500 * silence.count();
    return said.standing(daemon.word(kernel, silence));
  }

  static bool states_no_error(const records::Standing& standing) {
    return standing.max_error == kUnbounded && standing.estimated_error == kUnbounded;
  }

  static bool follows_nothing(const records::Standing& standing) {
    return standing.synchronized == 0 && states_no_error(standing);
  }

  platform::SystemClock::Discipline kernel{};
  host::TimeDaemon daemon;
  host::SourceWord said;
};

TEST_F(TimeDaemonsWord, OfAnNtpClientLeavesNoEstimateToAPtp4lThatSteersOnlyItsCard) {
  const auto estimate_after = [&](long maximum, long estimate, int status) {
    write(maximum, estimate, status);
    EXPECT_EQ(after(0s).synchronized, 1);
    const host::PtpAnswer ptp4l{{.state = records::SourceState::kFollowing, .offset = 20ns}};
    return host::SourceJudge{true}.judge({daemon.word(kernel, 0s), {}, ptp4l}, 1s).quality.unproved_error_ns;
  };
  EXPECT_EQ(estimate_after(0, kNeverWritten, 0), 20) << "phc2sys";
  EXPECT_EQ(estimate_after(9'250, 400, 0), 0) << "a chronyd that is not asked";
  EXPECT_EQ(estimate_after(9'250, 400, STA_PLL), 0) << "ntpd";
  EXPECT_EQ(estimate_after(0, 0, STA_PLL), 0) << "systemd-timesyncd";
}

TEST_F(TimeDaemonsWord, StatesAnErrorOnlyIfTheClockFollowsSomething) {
  write(250, 3);
  const records::Standing standing = after(0s);
  EXPECT_EQ(standing.synchronized, 1);
  EXPECT_EQ(standing.max_error, 251us) << "the time daemon has rounded down";
  EXPECT_EQ(standing.estimated_error, 3us);
  for (const int state : {TIME_ERROR, -1}) {
    kernel.state = state;
    EXPECT_TRUE(follows_nothing(after(0s)));
  }
}

TEST_F(TimeDaemonsWord, OfLinuxptpHasNoErrorAndEndsSoonAfterItsGrandmaster) {
  // It leaves the estimate as it finds it.
  for (const long estimate : {kNeverWritten, 0L, 3L}) {
    write(0, estimate);
    for (int second = 1; second <= 8; ++second) {
      const records::Standing standing = after(1s);
      EXPECT_TRUE(standing.synchronized == 1 && states_no_error(standing)) << second;
    }
    for (int second = 9; second < 32'000; ++second) ASSERT_TRUE(follows_nothing(after(1s))) << second;
  }
}

TEST_F(TimeDaemonsWord, OfPhc2sysCountsOnlyWhilePtp4lHasAGrandmaster) {
  using enum records::SourceState;
  for (const auto state : {kUnknown, kFollowing, kLost, kUnreachable}) {
    write(0, 0);
    said.source = {state, records::SourceProgram::kPtp4l};
    EXPECT_EQ(follows_nothing(after(1s)), state == kLost || state == kUnreachable);
  }
}

TEST_F(TimeDaemonsWord, OfAChronydThatRoundsItsErrorToZeroLastsWhileItFollows) {
  said = {{records::SourceState::kFollowing}, {.flags = records::SourceQuality::kThroughChronyd}};
  write(0, 0);
  for (int second = 1; second <= 16; ++second) EXPECT_EQ(after(1s).synchronized, 1) << second;
  said.source.state = records::SourceState::kLost;
  EXPECT_TRUE(follows_nothing(after(1s)));
}

TEST_F(TimeDaemonsWord, StatesNoErrorFromBeforeASuspend) {
  write(27, 3);
  daemon.note_suspend();
  for (int second = 0; second < 5; ++second) EXPECT_TRUE(states_no_error(after(1s)));
  write(31, 3);
  EXPECT_EQ(after(0s).max_error, 32us);
}

TEST(SyncWatch, ASampleThatCameWhileNobodyAskedShowsNoMaster) {
  using enum records::SourceState;
  host::SyncWatch watch;
  const auto judge = [&](std::int64_t sync, Nanos now) {
    return watch.judge({.last_sync = sync, .sync_interval = 1s}, now);
  };
  EXPECT_EQ(judge(1, 1s), kUnknown);
  EXPECT_EQ(judge(2, 2s), kFollowing);
  EXPECT_EQ(judge(3, 30s), kUnknown);
  EXPECT_EQ(judge(3, 37s), kLost);
}

TEST(SyncWatch, NorDoesAFirstOneAfterNone) {
  using enum records::SourceState;
  host::SyncWatch watch;
  const auto judge = [&](std::int64_t sync, Nanos now) {
    return watch.judge({.last_sync = sync, .sync_interval = 1s}, now);
  };
  EXPECT_EQ(judge(0, 1s), kLost);
  EXPECT_EQ(judge(1, 2s), kUnknown);
  EXPECT_EQ(judge(2, 3s), kFollowing);
}

// How long a new watch says `lost`. The master announces itself, and sends a Sync every `gap` until `end`.
Nanos lost_for(Nanos start, Nanos gap, Nanos end) {
  host::SyncWatch watch;
  Nanos lost{};
  for (Nanos now = start; now < 60s; now += 500ms) {
    const host::PtpReport report{
        .source = {.id = 6}, .last_sync = 1 + std::min(now, end) / gap, .sync_interval = 1s};
    if (watch.judge(report, now) == records::SourceState::kLost) lost += 500ms;
  }
  return lost;
}

TEST(SyncWatch, ASlowMasterIsNotLostWhereverTheWatchBegins) {
  for (const Nanos gap : {8s, 16s}) {
    for (Nanos start{}; start < gap; start += 500ms) EXPECT_EQ(lost_for(start, gap, 60s), 0s);
  }
}

TEST(SyncWatch, OneThatSendsNoMoreTimeIs) {
  EXPECT_EQ(lost_for(0s, 1s, 2s), 60s - 8500ms);
  EXPECT_EQ(lost_for(0s, 1s, 0s), 60s - 17500ms);
}

TEST(Standing, GrowsWithItsAgeAndRunsOutOnceNoDaemonLooks) {
  const records::Translation last{.standing = {1, 27us, 3us}};
  EXPECT_EQ(clock::standing_at(last, HostTime{2s}).max_error_ns, 1'027'000);
  const cotime_standing old = clock::standing_at(last, HostTime{15s});
  EXPECT_EQ(old.synchronized, 0);
  EXPECT_EQ(old.max_error_ns, COTIME_UNBOUNDED);
  EXPECT_EQ(clock::standing_at({.standing = {.synchronized = 1}}, HostTime{2s}).max_error_ns,
            COTIME_UNBOUNDED);
}

TEST_F(TimeDaemonsWord, IsKnownToBeOldAtTheFirstLook) {
  write(55L * 500, kNeverWritten);
  EXPECT_TRUE(follows_nothing(after(0s)));
}

TEST_F(TimeDaemonsWord, OfTimesyncdHasNoErrorAndLastsFromPollToPoll) {
  write(0, 0, STA_PLL);
  const records::Standing standing = after(2048s);
  EXPECT_TRUE(standing.synchronized == 1 && states_no_error(standing));
  EXPECT_TRUE(follows_nothing(after(2h)));
}

TEST_F(TimeDaemonsWord, OfAnNtpdThatHasHeardNoServerIsNone) {
  write(16, 16, STA_PLL);
  EXPECT_TRUE(follows_nothing(after(0s)));
  EXPECT_TRUE(follows_nothing(after(100s)));
}

TEST_F(TimeDaemonsWord, OfChronydGrowsAndRunsOut) {
  write(1234, 20);
  EXPECT_EQ(after(1024s).max_error, 513'235us);
  EXPECT_TRUE(follows_nothing(after(2h)));
}

TEST_F(TimeDaemonsWord, KeepsAnErrorThatHappensToBeAMultipleOfTheGrowth) {
  write(12'345, 20);
  EXPECT_EQ(after(0s).synchronized, 1);
  write(12'000, 20);
  for (int second = 1; second <= 1024; ++second)
    ASSERT_EQ(after(1s).max_error, 12'001us + second * 500us) << second;
}

TEST_F(TimeDaemonsWord, OfZeroNeverBecomesAnErrorWhateverCameBeforeAndHoweverLateTheLooks) {
  std::mt19937 random(1);
  bool zero = false;
  write(250, 3);
  for (int take_sample = 0; take_sample < 100'000; ++take_sample) {
    if (random() % 4 == 0) {
      zero = random() % 2 == 0;
      write(zero ? 0 : static_cast<long>(random() % 100) * 250 + 250, 3);
    }
    kernel.state = random() % 10 == 0 ? -1 : TIME_OK;
    const records::Standing standing = after(std::chrono::seconds{random() % 20});
    ASSERT_TRUE(!zero || states_no_error(standing)) << take_sample;
  }
}

}  // namespace
}  // namespace cotime::utc
