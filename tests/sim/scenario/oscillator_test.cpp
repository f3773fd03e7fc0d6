#include "sim/oscillator/oscillator.h"

#include <gmock/gmock.h>

#include "sim/scenario/sample_scenario.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kSteady = "[[group]]\nfrequency_ppm = 50\nsine_ppm = 0\nwalk_ppb = 0\n";

Oscillator steady_with(const std::string& event) {
  return Oscillator::of_guest(scenario_with(kSteady + ("[[event]]\n" + event)), 0);
}

TEST(Oscillator, CountsAsWorkedOutOnPaper) {
  const Oscillator stepped = steady_with("kind = 'frequency'\nat = 10\nstep_ppm = -20");
  EXPECT_NEAR((stepped.count_at(10s) - 10s).count(), 500'000, 1);
  EXPECT_NEAR((stepped.count_at(20s) - 20s).count(), 800'000, 1);
  EXPECT_NEAR(steady_with("kind = 'frequency'\nat = 2\nuntil = 6\nramp_ppm_per_s = 0.5").ppm_at(19s), 52,
              1e-9);
}

TEST(Oscillator, AFasterReferenceSlowsEveryCounter) {
  const Scenario scenario =
      scenario_with(kSteady + std::string("[[event]]\nkind = 'reference'\nat = 1\nstep_ppm = 7"));
  EXPECT_EQ(Oscillator::of_guest(scenario, 1).ppm_at(2s), 43);
  EXPECT_EQ(Oscillator::of_host(scenario).ppm_at(2s), -7);
  EXPECT_EQ(Oscillator::of_host(scenario).count_at(1s), 1s);
}

TEST(Oscillator, ASharedOneIsExactlyLinearInItsCounterFileToo) {
  constexpr int kShift = 22;
  const Oscillator oscillator = Oscillator::of_guest(scenario_with("[[group]]\noscillator = 'shared'"), 0);
  const auto segments = oscillator.counter_segments(static_cast<std::uint64_t>(0x1p56 / 2.6), kShift, -1s);
  ASSERT_GT(segments.size(), 10'000);
  for (std::size_t i = 0; i < segments.size(); ++i) {
    ASSERT_EQ(segments[i].scale, segments[0].scale);
    ASSERT_EQ(segments[i].start_ns - segments[0].start_ns,
              platform::ticks_to_ns(i << kShift, segments[0].scale));
  }
}

TEST(Oscillator, ItsCounterFileFollowsItAndNeverGoesBack) {
  constexpr int kShift = 22;
  constexpr auto kScale = static_cast<std::uint64_t>(0x1p56 / 2.6);
  const Oscillator oscillator = Oscillator::of_guest(scenario_with(""), 0);
  const auto segments = oscillator.counter_segments(kScale, kShift, -1s);
  ASSERT_GT(platform::ticks_to_ns((segments.size() - 1) << kShift, kScale), 21'000'000'000);
  for (std::size_t i = 1; i < segments.size(); ++i) {
    const Nanos time = Nanos{platform::ticks_to_ns(i << kShift, kScale)} - 1s;
    ASSERT_NEAR(segments[i].start_ns, oscillator.count_at(time).count(), 2);
    ASSERT_LE(segments[i - 1].start_ns + platform::ticks_to_ns(1U << kShift, segments[i - 1].scale),
              segments[i].start_ns);
  }
}

TEST(Oscillator, AStepMadeInTheFileLeadsWhereThePlannedOneDoes) {
  constexpr int kShift = 22;
  constexpr auto kScale = static_cast<std::uint64_t>(0x1p56 / 2.6);
  const Scenario scenario =
      scenario_with("[[event]]\nkind = 'pause'\ncounter = 'frozen'\nat = 3\nuntil = 4\nstep_ppm = -20");
  const auto planned = Oscillator::of_guest(scenario, 0).counter_segments(kScale, kShift, 0s);
  auto made = Oscillator::of_guest_unpaused(scenario, 0).counter_segments(kScale, kShift, 0s);
  const auto resume = static_cast<std::size_t>(4e9 * 2.6) >> kShift;
  step_frequency(std::span(made).subspan(resume), kScale, kShift, -20);
  for (std::size_t i = resume; i < made.size(); ++i)
    ASSERT_NEAR(made[i].start_ns - made[resume].start_ns, planned[i].start_ns - planned[resume].start_ns, 2);
}

TEST(Oscillator, FindsWhereItLeavesTheEnvelope) {
  const auto excursions = [](const std::string& event) { return steady_with(event).excursions({}, {}); };
  EXPECT_THAT(excursions("kind = 'frequency'\nat = 3\nstep_ppm = 0.24"), IsEmpty());
  EXPECT_THAT(excursions("kind = 'frequency'\nat = 3\nstep_ppm = 0.26"), ElementsAre(3s));
  EXPECT_THAT(excursions("kind = 'frequency'\nramp_ppm_per_s = -0.1"), IsEmpty());
  // 0.2 t passes 0.25 + 0.1 t at 2.5 s.
  EXPECT_NEAR(in_seconds(excursions("kind = 'frequency'\nramp_ppm_per_s = 0.2").at(0)), 2.5, 0.1);
  const Oscillator paused =
      steady_with("kind = 'pause'\ncounter = 'frozen'\nat = 3\nuntil = 4\nstep_ppm = 20");
  EXPECT_EQ(paused.excursions({}, {}).size(), 1);
  EXPECT_THAT(paused.excursions({}, {{3s, 4s}}), IsEmpty());
}

}  // namespace
}  // namespace cotime::sim
