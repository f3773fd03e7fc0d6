// When the steering limit comes into force on a host that has just booted, and what the kernel's rates show.
#include <gtest/gtest.h>

#include "daemon/utc/source_chain.h"
#include "daemon/utc/stated_rates.h"
#include "support/known_bug.h"

namespace cotime::utc::boot {
namespace {

using namespace std::chrono_literals;
using records::SourceProgram;
using records::SourceState;

class FirstSteps : public testing::Test {
 protected:
  bool awaits_after(Nanos span, const host::Links& links) {
    for (const Nanos end = now + span; now < end; now += 500ms) {
      host::SourceAnswer answer = judge.judge(links, now);
      answer.number = 1;
      answer.found_nobody = !links.chronyd && !links.ptp4l;
      answer.source.heard = HostTime{now};
      word = word.after(answer, HostTime{now});
    }
    return word.awaits_first_steps();
  }

  static host::Links chronyd(SourceState state, Nanos offset = {}, std::uint8_t has_history = 0) {
    return {.chronyd = {{.source = {state, SourceProgram::kChronyd, 1, 2, offset},
                         .has_history = has_history,
                         .root_distance = 300us}}};
  }

  Nanos now = 5s;
  host::SourceJudge judge{false};
  host::SourceWord word = host::SourceWord::at_boot();
};

TEST_F(FirstSteps, AreAwaitedFromWhenATimeDaemonAppearsUntilItHasAHistoryAndIsNearItsServer) {
  EXPECT_FALSE(awaits_after(5s, {}));
  EXPECT_TRUE(awaits_after(1h, chronyd(SourceState::kUnreachable)));
  EXPECT_TRUE(awaits_after(1h, chronyd(SourceState::kLost)));
  EXPECT_TRUE(awaits_after(30s, chronyd(SourceState::kFollowing)));
  EXPECT_TRUE(awaits_after(1h, chronyd(SourceState::kFollowing, -200ms, 1)));
  EXPECT_FALSE(awaits_after(1s, chronyd(SourceState::kFollowing, 250us, 1)));
}

TEST_F(FirstSteps, AreOverInTheEndThoughChronydKeepsFewSamples) {
  EXPECT_TRUE(awaits_after(150s, chronyd(SourceState::kFollowing)));
  EXPECT_FALSE(awaits_after(20s, chronyd(SourceState::kFollowing)));
}

TEST_F(FirstSteps, AreNotAwaitedAgainOnceTheSourceIsLostOrTheDaemonRestarts) {
  EXPECT_FALSE(awaits_after(1s, chronyd(SourceState::kFollowing, 0us, 1)));
  EXPECT_FALSE(awaits_after(1h, chronyd(SourceState::kLost)));
  judge = host::SourceJudge{false};
  now += 1min;
  word = word.after({.source = {.program = SourceProgram::kChronyd}}, HostTime{now});
  EXPECT_FALSE(word.awaits_first_steps());
  EXPECT_FALSE(awaits_after(1s, chronyd(SourceState::kFollowing, 300ms)));
}

TEST_F(FirstSteps, OfLinuxptpEndOnlyOnceTheSystemClockFollowsTheCard) {
  host::Links links{.ptp4l = {{{SourceState::kFollowing, SourceProgram::kPtp4l, 0xABC, 6, 20ns}}}};
  EXPECT_TRUE(awaits_after(1h, links));
  links.kernel = {{.synchronized = 1}};
  EXPECT_FALSE(awaits_after(1s, links));
}

TEST_F(FirstSteps, OfAnNtpClientThatCannotBeAskedEndWithItsWordToTheKernel) {
  EXPECT_FALSE(awaits_after(1s, {.kernel = {.standing = {.synchronized = 1}, .is_ntp_clients = true},
                                 .ptp4l = {{{SourceState::kLost, SourceProgram::kPtp4l}}}}));
}

TEST_F(FirstSteps, OfAChronydThatCannotBeAskedEndOnceItHasKeptTheClockForLongEnough) {
  host::Links links = chronyd(SourceState::kUnreachable);
  links.kernel = {.standing = {.synchronized = 1}, .is_ntp_clients = true};
  EXPECT_TRUE(awaits_after(150s, links));
  EXPECT_FALSE(awaits_after(20s, links));
}

class CopiedCard : public FirstSteps {
 protected:
  // chronyd polls the card every 4 s by default, and finds the clock on time.
  static host::Links card(SourceState ptp4l, std::uint32_t sample_age_s, std::int8_t poll = 2) {
    return {.chronyd = {{.source = {SourceState::kFollowing, SourceProgram::kChronyd, 0x50484330},
                         .is_reference_clock = true,
                         .poll = poll,
                         .sample_age_s = sample_age_s}},
            .ptp4l = {{{ptp4l, SourceProgram::kPtp4l, 0xABC, 6}}}};
  }

  [[nodiscard]] bool has_estimate() const { return word.quality.unproved_error_ns != 0; }
};

TEST_F(CopiedCard, ShowsNothingUntilChronydHasReadItSincePtp4lLocked) {
  EXPECT_TRUE(awaits_after(1min, card(SourceState::kLost, 2)));
  EXPECT_TRUE(awaits_after(6s, card(SourceState::kFollowing, 2)));
  EXPECT_FALSE(has_estimate());
  EXPECT_FALSE(awaits_after(13s, card(SourceState::kFollowing, 2)));
  EXPECT_TRUE(has_estimate());
}

TEST_F(CopiedCard, MayHaveBeenSteppedJustBeforeTheDaemonsStart) {
  EXPECT_TRUE(awaits_after(6s, card(SourceState::kFollowing, 2)));
  EXPECT_FALSE(awaits_after(4s, card(SourceState::kFollowing, 2)));
}

TEST_F(CopiedCard, SettlesThoughChronydSkipsPollsForWantOfReadings) {
  for (std::uint32_t second = 0; second < 40; ++second) {
    static_cast<void>(awaits_after(1s, card(SourceState::kFollowing, 3 + second % 9)));
    EXPECT_TRUE(has_estimate()) << second;
  }
  EXPECT_FALSE(word.awaits_first_steps());
}

TEST_F(CopiedCard, GivesNoEstimateOnceChronydsSampleIsOverdue) {
  static_cast<void>(awaits_after(1min, card(SourceState::kFollowing, 12)));
  EXPECT_TRUE(has_estimate());
  static_cast<void>(awaits_after(1s, card(SourceState::kFollowing, 13)));
  EXPECT_FALSE(has_estimate());
}

TEST_F(CopiedCard, GivesNoEstimate10sAfterItsLastReadingWhateverThePoll) {
  // A sample is dated at the middle of its poll.
  static_cast<void>(awaits_after(1min, card(SourceState::kFollowing, 8 + 11, 4)));
  known_bug("slow-poll-keeps-a-stale-estimate", !has_estimate());
  static_cast<void>(awaits_after(1s, card(SourceState::kFollowing, 33, 4)));
  EXPECT_FALSE(has_estimate());
}

// Its clock is never steered, whatever the kernel is made to state.
class SteadyClock : public testing::Test {
 protected:
  records::SteeringLimit limit_after(Nanos span, const host::KernelReport& kernel = {}) {
    for (const HostTime end = now + span; now < end; now += 10ms)
      static_cast<void>(model.add({now, now + 50ns, now.time_since_epoch() + 1000h, 37s}, kernel, 1));
    return model.translation().limit;
  }

  HostTime now{1s};
  host::SystemClockModel model{10};
};

TEST_F(SteadyClock, HasNoLimitInForceBeforeItsFirstStepsAreOver) {
  EXPECT_EQ(limit_after(1min, {.awaits_first_steps = true}), records::SteeringLimit::kSuspended);
  EXPECT_GT(model.translation().segment.error, 1us);
  EXPECT_EQ(limit_after(10ms), records::SteeringLimit::kInForce);
  EXPECT_EQ(model.translation().breaches, 0);
}

TEST_F(SteadyClock, LosesItsLimitFor10sByTheKernelsWordAlone) {
  EXPECT_EQ(limit_after(1s), records::SteeringLimit::kInForce);
  EXPECT_EQ(limit_after(250ms, {.broke_limit = true}), records::SteeringLimit::kSuspended);
  EXPECT_EQ(model.translation().breaches, 1);
  EXPECT_EQ(limit_after(9900ms), records::SteeringLimit::kSuspended);
  EXPECT_EQ(limit_after(200ms), records::SteeringLimit::kInForce);
}

// The first look at which a rate that rises so fast is found to break a limit of 10 ppm.
std::optional<Nanos> first_breach(double ppm_each_second) {
  host::StatedRates rates(10);
  for (Nanos now{}; now < 5min; now += 250ms) {
    const double ppm = ppm_each_second * real(now) / 1e9;
    const long ticks = std::lround(ppm / 100);
    const timex values{.freq = std::lround((ppm - 100 * static_cast<double>(ticks)) * 65536),
                       .tick = 10'000 + ticks};
    if (rates.breaks_limit({TIME_OK, values}, now)) return now;
  }
  return std::nullopt;
}

TEST(StatedRates, ShowAGradualBreachAtTheFirstLookAfterIt) {
  EXPECT_EQ(first_breach(1.7), 6s);
  EXPECT_EQ(first_breach(-1.1), 9250ms);
  EXPECT_EQ(first_breach(0.99), std::nullopt);
}

}  // namespace
}  // namespace cotime::utc::boot
