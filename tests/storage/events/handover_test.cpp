#include "storage/events/handover.h"

#include <gtest/gtest.h>

#include <fstream>

#include "storage/events/ledger.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;

class HandoverTest : public testing::Test {
 protected:
  ScratchFolder regions;
  Writer writer{{[](const auto& /*guest*/, const auto& /*facts*/) {}}};
};

TEST_F(HandoverTest, TheRollOutlastsADaemonThatIsKilledBeforeItsFirstLook) {
  Handover(regions.path()).keep({{"press", Watch(Watch::LastSynced{{7, true, 1}})}}, writer);
  std::filesystem::last_write_time(regions / "last-seen", std::filesystem::file_time_type::clock::now() - 1h);

  for (int start = 0; start < 3; ++start) {
    const auto last = Handover(regions.path()).take_over(writer).at("press").last_synced().value();
    EXPECT_EQ(last.next, (Incident::Key{7, true, 1}));
    EXPECT_EQ((utc_now() - last.utc) / 1h, 1);
  }
}

TEST_F(HandoverTest, TheLastTimescaleOutlastsARestartAndAStepOfTheSystemClockButNoBoot) {
  Timescales timescales;
  timescales.note({1010s, HostTime{50s}, 7, {.id = 1, .utc = 1000s}});
  Handover(regions.path()).keep({}, writer, timescales);

  EXPECT_TRUE(Handover(regions.path()).take_over(writer).empty());
  timescales = Handover(regions.path()).last_timescales();
  EXPECT_EQ(timescales.time_on(7, {.utc = 520s, .boot = {.id = 1, .utc = 500s}}), HostTime{60s});
  EXPECT_FALSE(timescales.time_on(8, {.utc = 520s, .boot = {.id = 1, .utc = 500s}}));
  EXPECT_FALSE(timescales.time_on(7, {.utc = 520s, .boot = {.id = 2, .utc = 500s}}));
}

TEST_F(HandoverTest, WhatTheDaemonOfTheLastReleaseLeftIsTakenOver) {
  std::ofstream(regions / "last-seen") << R"({"press":[7,2]})";
  std::ofstream(regions / "unlogged")
      << R"({"press":[{"kind":0,"logged_utc_ns":9,"incident":)"
         R"({"began_utc_ns":5,"boot":7,"cause":"marker","length_ns":3,"number":1}}]})";

  EXPECT_EQ(Handover(regions.path()).take_over(writer).at("press").last_synced().value().next.number, 2);
  const Fact fact = fact_in(nlohmann::json::parse(writer.unwritten().at("press").at(0))).value();
  EXPECT_EQ(lines_for({&fact, 1}, {}).at(0).length, 3ns);
}

}  // namespace
}  // namespace cotime::events
