#include "agent/vouching.h"

#include <gtest/gtest.h>

namespace cotime::guest {
namespace {

using records::OscillatorVouching;
using records::PauseVouching;
using sync::OscillatorSetting;

constexpr records::HostInfo kHost{.timescale = 5, .boot_id = 77, .reference_on_tsc = 1};
constexpr OwnCounter kProcess{.boot_id = 77};
constexpr OwnCounter kVm{};
constexpr records::Launch kQualified{.pauses_are_marked = 1, .shared_oscillator = 1};

TEST(Vouching, AProcessOnTheHostsTscNeedsNoSetting) {
  const Vouched vouched = vouch(kProcess, {}, kHost);
  EXPECT_TRUE(vouched.assurances.pauses_are_marked);
  EXPECT_TRUE(vouched.assurances.shared_oscillator);
  EXPECT_FALSE(vouched.assurances.may_change_epoch);
}

TEST(Vouching, NothingIsAssumedOfAGuestThatNobodyLaunched) {
  for (const auto& [own, cause] : {std::pair{kVm, PauseVouching::kNoLaunch},
                                   std::pair{OwnCounter{.boot_id = 78}, PauseVouching::kOtherKernel}}) {
    const Vouched vouched = vouch(own, {}, kHost);
    EXPECT_FALSE(vouched.assurances.pauses_are_marked);
    EXPECT_FALSE(vouched.assurances.shared_oscillator);
    EXPECT_EQ(vouched.causes.pauses, cause);
  }
}

TEST(Vouching, TwoUnknownBootsAreNotTheSameBoot) {
  EXPECT_EQ(vouch(kVm, {}, {}).causes, records::Vouching{});
  EXPECT_FALSE(vouch(kVm, {}, {.timescale = 5}).assurances.pauses_are_marked);
}

TEST(Vouching, ALaunchVouchesForWhatItSaysAndNoMore) {
  const Vouched marked = vouch(kVm, {.pauses_are_marked = 1}, kHost);
  EXPECT_TRUE(marked.assurances.pauses_are_marked);
  EXPECT_EQ(marked.causes.oscillator, OscillatorVouching::kNotQualified);
  EXPECT_TRUE(vouch(kVm, kQualified, kHost).assurances.shared_oscillator);
  EXPECT_TRUE(vouch(kVm, {.may_change_epoch = 1}, kHost).assurances.may_change_epoch);
}

TEST(Vouching, AHostMayConsentForGuestsThatNobodyLaunched) {
  const Vouched vouched = vouch(kVm, {}, {.timescale = 5, .may_change_epoch = 1});
  EXPECT_TRUE(vouched.assurances.may_change_epoch);
  EXPECT_FALSE(vouched.assurances.pauses_are_marked);
}

TEST(Vouching, TheOperatorMayDeclareEither) {
  const Vouched vouched =
      vouch({.pauses_are_marked = true, .oscillator = OscillatorSetting::kShared}, {}, kHost);
  EXPECT_EQ(vouched.causes, (records::Vouching{PauseVouching::kOperator, OscillatorVouching::kOperator}));
  EXPECT_FALSE(
      vouch({.oscillator = OscillatorSetting::kOwn}, kQualified, kHost).assurances.shared_oscillator);
}

TEST(Vouching, AnOscillatorIsSharedOnlyWithTheRawReferenceOnTheTsc) {
  records::HostInfo host = kHost;
  host.reference_on_tsc = 0;
  EXPECT_EQ(vouch(kProcess, kQualified, host).causes.oscillator, OscillatorVouching::kReferenceOffTsc);
  host.steering_limit_ppm = 1;
  EXPECT_EQ(vouch({.oscillator = OscillatorSetting::kShared}, kQualified, host).causes.oscillator,
            OscillatorVouching::kReferenceSteered);
}

TEST(Vouching, NobodyCanVouchForATscThatTheKernelHasWithdrawn) {
  const Vouched vouched = vouch({.pauses_are_marked = true, .boot_id = 77, .unsound = 1}, kQualified, kHost);
  EXPECT_FALSE(vouched.assurances.pauses_are_marked);
  EXPECT_EQ(vouched.causes.pauses, PauseVouching::kCounterUnsound);
}

TEST(Vouching, NobodyCanVouchForVcpusWhoseTscsMayDiffer) {
  EXPECT_EQ(vouch({.pauses_are_marked = true, .vcpu_hot_plugged = 1}, kQualified, kHost).causes.pauses,
            PauseVouching::kVcpuHotPlugged);
  EXPECT_EQ(vouch({.pauses_are_marked = true, .registers_written = 1}, kQualified, kHost).causes.pauses,
            PauseVouching::kRegistersWritten);
}

}  // namespace
}  // namespace cotime::guest
