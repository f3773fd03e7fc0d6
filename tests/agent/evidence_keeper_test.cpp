#include "agent/evidence_keeper.h"

#include <gtest/gtest.h>

#include <array>
#include <fstream>

namespace cotime::guest {
namespace {

sync::Evidence beginning_at(std::int64_t time) {
  sync::Evidence evidence;
  evidence.add({.t1 = host_time(time + 100),
                .t2 = raw_time(time + 200),
                .t3 = raw_time(time),
                .t4 = host_time(time + 100)});
  return evidence;
}

std::int64_t recalled_beginning(EvidenceKeeper::Area area) {
  const auto evidence = EvidenceKeeper().recall(area);
  return evidence ? ns(evidence->since()) - 200 : -1;
}

TEST(EvidenceKeeper, AnAgentKilledAtAnyByteLeavesTheNewestOrTheOneBefore) {
  using Bytes = std::array<std::byte, EvidenceKeeper::Area::extent>;
  alignas(128) Bytes area{};
  EXPECT_EQ(recalled_beginning(area), -1);
  EvidenceKeeper().keep(area, beginning_at(0));
  for (std::int64_t round = 1; round <= 3; ++round) {
    EvidenceKeeper successor;
    ASSERT_TRUE(successor.recall(area));
    alignas(128) Bytes torn = area;
    successor.keep(area, beginning_at(round));
    for (std::size_t i = 0; i < area.size(); ++i) {
      if (torn[i] == area[i]) continue;
      ASSERT_EQ(recalled_beginning(torn), round - 1);
      torn[i] = area[i];
    }
    EXPECT_EQ(recalled_beginning(area), round);
  }
}

// The fixture is the area of a 0.3.0 agent, after 20 s on a shared oscillator that is 50 ppm fast.
TEST(EvidenceKeeper, EvidenceCarriesOverFromRelease030AndBack) {
  using Bytes = std::array<std::byte, EvidenceKeeper::Area::extent>;
  alignas(128) Bytes left{};
  ASSERT_TRUE(
      std::ifstream(FIXTURES "/evidence-0.3.0").read(reinterpret_cast<char*>(left.data()), left.size()));
  const sync::Evidence evidence = EvidenceKeeper().recall(left).value_or(sync::Evidence());
  ASSERT_TRUE(evidence.shared());
  const sync::Proved& proved = evidence.latest();
  EXPECT_NEAR(real(proved.at - evidence.since()), 20e9, 0.2e9);
  EXPECT_NEAR(sync::reciprocal_error(proved.frequency.middle()), 50e-6, 0.01e-6);
  EXPECT_NEAR(evidence.line_at(proved.at).value_or(sync::StateEstimate{}).offset, proved.offset.middle(),
              100);

  alignas(128) Bytes again{};
  EvidenceKeeper keeper;
  keeper.keep(again, evidence);
  keeper.keep(again, evidence);
  EXPECT_EQ(again, left);
}

}  // namespace
}  // namespace cotime::guest
