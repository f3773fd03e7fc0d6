// How the agent puts the host's statements together.
#include <gtest/gtest.h>

#include "agent/vouching.h"

namespace cotime::guest {
namespace {

using records::StatedRate;

// A tick lasts 0.25 ns, which the guest takes to be 100 ppm more.
constexpr records::HostInfo kStatingHost{
    .timescale = 1, .boot_id = 77, .reference_on_tsc = 1, .tick = {.shift = 24, .multiplier = 1U << 22}};
constexpr auto kScaleOfGuest = static_cast<std::uint64_t>(0x1p54 * 1.0001);
constexpr records::Launch kStatingLaunch{.shared_oscillator = 1,
                                         .rate = {.ratio = StatedRate::kUnscaled, .host_boot = 77}};

sync::Interval stated(const records::Launch& launch, const records::HostInfo& host, std::uint64_t boot = 0) {
  return vouch({.boot_id = boot, .tick_scale = kScaleOfGuest}, launch, host).assurances.stated_frequency;
}

TEST(StatedFrequency, AProcessOnTheHostsTscNeedsNoLaunch) {
  const sync::Interval frequency = stated({}, kStatingHost, 77);
  EXPECT_NEAR(frequency.low, 1 / 1.0001 - 1, 1e-14);
  EXPECT_EQ(frequency.width(), 0);
  EXPECT_EQ(stated({}, kStatingHost, 78), sync::kAnyFrequency);
}

TEST(StatedFrequency, CountsTheHypervisorsRatioAndItsRounding) {
  records::Launch launch = kStatingLaunch;
  launch.rate.ratio *= 2;
  launch.rate.rounding = launch.rate.ratio / 1'000'000;
  const sync::Interval frequency = stated(launch, kStatingHost);
  EXPECT_NEAR(frequency.low, 1 / (2 * 1.0001 * 1.000001) - 1, 1e-14);
  EXPECT_NEAR(frequency.high, 1 / (2 * 1.0001 * 0.999999) - 1, 1e-14);
}

TEST(StatedFrequency, NeedsTheDaemonAndTheLaunchOfOneQualifiedHost) {
  const auto with = [](auto change) {
    records::Launch launch = kStatingLaunch;
    records::HostInfo host = kStatingHost;
    change(launch, host);
    return stated(launch, host);
  };
  EXPECT_NE(with([](auto&, auto&) {}), sync::kAnyFrequency);
  EXPECT_EQ(with([](auto& launch, auto&) { launch.rate = {}; }), sync::kAnyFrequency);
  EXPECT_EQ(with([](auto& launch, auto&) { launch.shared_oscillator = 0; }), sync::kAnyFrequency);
  EXPECT_EQ(with([](auto&, auto& host) { host.boot_id = 78; }), sync::kAnyFrequency);
  EXPECT_EQ(with([](auto&, auto& host) { host.tick = {}; }), sync::kAnyFrequency);
  EXPECT_EQ(with([](auto&, auto& host) { host.reference_on_tsc = 0; }), sync::kAnyFrequency);
}

}  // namespace
}  // namespace cotime::guest
