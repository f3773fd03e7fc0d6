#include "sim/scenario/random_paths.h"

#include <gtest/gtest.h>

#include <set>

namespace cotime::sim {
namespace {

Scenario drawn(const std::string& text, std::uint64_t seed) {
  return with_random_path(parse_scenario(text, "drawn.toml", seed));
}

TEST(RandomPaths, ASeedGivesTheSamePathAndAnotherSeedAnother) {
  const std::string base = "seconds = 25\nguests = 2\n";
  EXPECT_EQ(drawn(base, 1).text, drawn(base, 1).text);
  EXPECT_NE(drawn(base, 1).events.at(0).as<Delay>()->ns.from,
            drawn(base, 2).events.at(0).as<Delay>()->ns.from);
}

TEST(RandomPaths, CoverEveryTransportSlowAndFastRatesAndInterruptions) {
  std::set<std::pair<bool, bool>> transports;
  std::set<double> rates;
  std::set<std::string_view> kinds;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Scenario scenario = drawn("seconds = 25\nguests = 2\n", seed);
    transports.emplace(scenario.paths_in_use().ring, scenario.paths_in_use().lane);
    rates.insert(scenario.guests[0].sync_hz);
    for (const Event& event : scenario.events) kinds.insert(event.kind());
  }
  EXPECT_EQ(transports.size(), 3U);
  EXPECT_LT(*rates.begin(), 6);
  EXPECT_GT(*rates.rbegin(), 700);
  EXPECT_EQ(kinds, (std::set<std::string_view>{"delay", "hang", "kill", "pause", "stall"}));
}

TEST(RandomPaths, KeepTheFilesOwnRateAndTransportEvenInTheShortestRun) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Scenario scenario =
        drawn("seconds = 0.1\nguests = 1\ntransport = \"ring\"\n[[group]]\nsync_hz = 20\n", seed);
    EXPECT_EQ(scenario.guests[0].sync_hz, 20);
    EXPECT_FALSE(scenario.paths_in_use().lane);
  }
}

}  // namespace
}  // namespace cotime::sim
