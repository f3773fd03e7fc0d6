#include <gtest/gtest.h>

#include "sim/scenario/fault_draws.h"
#include "sim/scenario/gap_draws.h"
#include "sim/scenario/sample_scenario.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

TEST(FaultDraws, DelaysRampAddUpAndKeepToTheirGuestPathAndSpan) {
  const std::string delay = "[[event]]\nkind = 'delay'\ndirection = 'to_host'\nwhere = 'hidden'\n";
  const Scenario scenario = scenario_with(delay + "ns = 100\n" + delay +
                                          "guests = '1'\npath = 'ring'\nat = 2\nuntil = 6\nns = [0, 4000]");
  std::vector<std::uint64_t> hits(2);
  FaultDraws draws(scenario, 1, 0, hits);
  const auto at = [&](Nanos time, Path path) {
    return draws.delay(time, Direction::kToHost, Where::kHidden, path);
  };
  EXPECT_EQ(at(1s, Path::kRing), 100ns);
  EXPECT_EQ(at(3s, Path::kRing), 1100ns);
  EXPECT_EQ(at(3s, Path::kLane), 100ns);
  EXPECT_EQ(at(6s, Path::kRing), 100ns);
  EXPECT_EQ(at(21s, Path::kRing), 100ns);
  EXPECT_EQ(draws.delay(3s, Direction::kToGuest, Where::kHidden, Path::kRing), 0ns);
  EXPECT_EQ(draws.delay(3s, Direction::kToHost, Where::kQueue, Path::kRing), 0ns);
  EXPECT_EQ(hits, (std::vector<std::uint64_t>{5, 1}));
  EXPECT_EQ(FaultDraws(scenario, 0, 0, hits).delay(3s, Direction::kToHost, Where::kHidden, Path::kRing),
            100ns);
}

TEST(FaultDraws, SharesAndJitterHaveTheStatedMeans) {
  const Scenario scenario = scenario_with(
      "[[event]]\nkind = 'stall'\nshare = 0.1\nms = [2, 8]\n[[event]]\nkind = 'messages'\nlose = 0.25\n"
      "[[event]]\nkind = 'delay'\ndirection = 'to_guest'\nwhere = 'queue'\njitter_ns = 500");
  std::vector<std::uint64_t> hits(3);
  FaultDraws draws(scenario, 0, 0, hits);
  constexpr int kDraws = 100'000;
  Nanos stalled{};
  Nanos delayed{};
  int lost = 0;
  for (int i = 0; i < kDraws; ++i) {
    stalled += draws.stall_in_guest(1s).value_or(DrawnStall{}).length;
    ASSERT_FALSE(draws.stall_in_host(1s));
    delayed += draws.delay(1s, Direction::kToGuest, Where::kQueue, Path::kLane);
    lost += draws.fate(1s).lost ? 1 : 0;
  }
  EXPECT_NEAR(hits[0], 10'000, 400);
  EXPECT_NEAR(in_seconds(stalled / hits[0]), 0.005, 0.0001);
  EXPECT_NEAR(lost, 25'000, 600);
  EXPECT_NEAR((delayed / kDraws).count(), 500, 10);
}

TEST(GapDraws, KeepToTheirLengthsShareAndOccurrences) {
  using namespace std::chrono_literals;
  const Scenario scenario = parse_scenario(
      "seconds = 2000\nguests = 2\n[[event]]\nkind = 'gaps'\nprocess = 'guest'\nguests = '1'\nshare = 0.4\n"
      "every = 200\nlasts = 100",
      "s", 1);
  const Event& event = scenario.events.front();
  EXPECT_TRUE(virtual_gaps(scenario, event, 0).empty());
  EXPECT_TRUE(virtual_gaps(scenario, event, std::nullopt).empty());
  Nanos total{};
  for (const Span& gap : virtual_gaps(scenario, event, 1)) {
    EXPECT_LE(gap.at % 200s + gap.length(), 100s);
    EXPECT_LE(gap.length(), 300ms);
    EXPECT_TRUE(gap.length() >= 10ms || gap.until % 200s == 100s);
    total += gap.length();
  }
  EXPECT_NEAR(in_seconds(total), 400, 20);
}

}  // namespace
}  // namespace cotime::sim
