#include "hypervisor/tsc_rate.h"

#include <gmock/gmock.h>

#include <random>

#include "common/base/time.h"
#include "protocol/records/launch.h"

namespace cotime::vm {
namespace {

using records::StatedRate;

constexpr KvmTsc kScalingHost{.khz = 2'095'078, .can_scale = true, .tolerance_ppm = 250};

TscRate rate_at(std::int64_t khz, const KvmTsc& kvm = kScalingHost) { return tsc_rate(khz * 1000, kvm); }

// 250 ppm of that host's frequency are 523.8 kHz, and KVM rounds both ends down.
TEST(TscRate, IsExactlyTheHostsUpToBothEndsOfKvmsTolerance) {
  for (const std::int64_t khz : {2'094'554, 2'095'078, 2'095'601}) {
    EXPECT_EQ(rate_at(khz).ratio, StatedRate::kUnscaled) << khz;
    EXPECT_EQ(rate_at(khz).rounding, 0U);
  }
  EXPECT_LT(rate_at(2'094'553).ratio, StatedRate::kUnscaled);
  EXPECT_GT(rate_at(2'095'602).ratio, StatedRate::kUnscaled);
  EXPECT_GT(rate_at(2'095'079, {.khz = 2'095'078, .can_scale = true, .tolerance_ppm = 0}).ratio,
            StatedRate::kUnscaled);
}

TEST(TscRate, CoversTheMultiplierOfIntelAndOfAmdWithinAQuarterOfAPpb) {
  std::minstd_rand random{1};
  for (int trial = 0; trial < 1000; ++trial) {
    const std::uint64_t khz = 2'100'000 + random() % 3'000'000;
    const TscRate rate = tsc_rate(static_cast<std::int64_t>(khz * 1000 + random() % 1000), kScalingHost);
    EXPECT_LT(rate.rounding, StatedRate::kUnscaled / 4'000'000'000);
    for (const int bits : {32, 48}) {
      const auto applied = static_cast<std::uint64_t>((Uint128{khz} << bits) / kScalingHost.khz)
                           << (StatedRate::kShift - bits);
      EXPECT_THAT(applied, testing::AllOf(testing::Ge(rate.ratio - rate.rounding),
                                          testing::Le(rate.ratio + rate.rounding)));
    }
  }
}

TEST(TscRate, IsUnknownWhereverAFactIsMissing) {
  for (const TscRate& rate :
       {tsc_rate(0, kScalingHost), tsc_rate(999, kScalingHost), rate_at(2'095'078, {.khz = -1}),
        rate_at(2'095'079, {.khz = 2'095'078, .can_scale = true}), rate_at(256 * kScalingHost.khz),
        tsc_rate(2'095'078'000, Places{"/nonexistent"})}) {
    EXPECT_EQ(rate.ratio, 0U);
    EXPECT_NE(rate.doubt, "");
    EXPECT_FALSE(rate.catches_up);
  }
}

TEST(TscRate, CatchesUpIfItIsFasterThanAHostThatCannotScale) {
  constexpr KvmTsc kOldHost{.khz = 2'000'000, .tolerance_ppm = 10};
  EXPECT_EQ(rate_at(2'000'020, kOldHost).ratio, StatedRate::kUnscaled);
  EXPECT_EQ(rate_at(2'000'021, kOldHost).ratio, 0U);
  EXPECT_TRUE(rate_at(2'000'021, kOldHost).catches_up);
  EXPECT_EQ(rate_at(1'999'979, kOldHost).ratio, 0U);
  EXPECT_FALSE(rate_at(1'999'979, kOldHost).catches_up);
}

}  // namespace
}  // namespace cotime::vm
