#include "monitor/coverage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <functional>

#include "monitor/event_files.h"
#include "support/scratch_folder.h"

namespace cotime::monitor {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class CoverageTest : public testing::Test {
 protected:
  // A look at that time, after one more round unless the agent is `silent`.
  std::optional<Period> look(Nanos time, bool synced = true, bool silent = false) {
    if (!silent) ++report.rounds;
    const auto stretch = coverage.look({time + step, time}, report, synced);
    return stretch ? std::optional{stretch->period} : std::nullopt;
  }

  void log_line(Nanos at) const {
    append_events(folder.path(), {nlohmann::json{{"logged_utc_ns", at.count()}}.dump()}, 1 << 20);
  }

  Coverage coverage;
  records::GuestReport report;
  Nanos step{};
  ScratchFolder folder;
  std::filesystem::path file = coverage_file(folder.path());
};

TEST_F(CoverageTest, AStretchRunsFromSyncedToTheLastLookThatALaterReportConfirms) {
  EXPECT_FALSE(look(1s, false));
  EXPECT_FALSE(look(2s));
  EXPECT_EQ(look(3s), (Period{2s, 2s}));
  EXPECT_EQ(look(4s, false), (Period{2s, 3s}));
  EXPECT_FALSE(look(5s, true, true));
  EXPECT_EQ(look(6s), (Period{2s, 4s}));
}

TEST_F(CoverageTest, AStretchEndsAtANewAgentARevertAStepOrALongSilence) {
  Nanos now = 100s;
  const std::vector<std::function<void()>> breaks{[&] { ++report.agent_id; }, [&] { report.rounds -= 2; },
                                                  [&] { step += 2s; }, [&] { step -= 1s; },
                                                  [&] {
                                                    for (int i = 0; i < 10; ++i) look(now += 1s, true, true);
                                                  }};
  look(now);
  look(now += 1s);
  for (const auto& happen : breaks) {
    happen();
    EXPECT_FALSE(look(now += 1s));
    const auto next = look(now += 1s);
    EXPECT_EQ(next, (Period{now + step - 1s, now + step - 1s}));
  }
}

TEST_F(CoverageTest, TheGapsAreWhatNoStretchCoversAndTheHoles) {
  record_stretches(file, {{{10s, 11s}}, {{10s, 20s}}, {{30s, 40s}}});
  EXPECT_EQ(read_stretches(file).size(), 2);
  EXPECT_THAT(unwatched(file, {10s, 20s}, {}), IsEmpty());
  EXPECT_THAT(unwatched(file, {5s, 45s}, {{33s, 34s}}),
              ElementsAre(Period{5s, 10s - 1ns}, Period{20s + 1ns, 30s - 1ns}, Period{33s, 34s},
                          Period{40s + 1ns, 45s}));
}

TEST_F(CoverageTest, AStretchDoesNotVouchForALogThatLacksItsLastLine) {
  record_stretches(file, {{{10s, 20s}, 15s, true}});
  EXPECT_THAT(unwatched(file, {10s, 20s}, {}), ElementsAre(Period{10s, 15s}));
  log_line(12s);
  EXPECT_THAT(unwatched(file, {10s, 20s}, {}), ElementsAre(Period{12s, 15s}));
  record_stretches(file, {{{10s, 20s}, 15s, false}});
  EXPECT_THAT(unwatched(file, {10s, 20s}, {}), ElementsAre(Period{12s, 20s}));
  log_line(15s);
  log_line(25s);
  EXPECT_THAT(unwatched(file, {10s, 20s}, {}), IsEmpty());
}

TEST_F(CoverageTest, NoChangedByteOrCutMakesTheRecordSayMore) {
  record_stretches(file, {{{10s, 20s}}});
  std::string whole;
  std::getline(std::ifstream(file), whole, '\0');
  for (std::size_t place = 0; place < whole.size(); ++place) {
    for (const std::string& text : {whole.substr(0, place), std::string(whole).replace(place, 1, "7")}) {
      std::ofstream(file) << text;
      record_stretches(file, {{{30s, 40s}}});
      EXPECT_THAT(unwatched(file, {30s, 40s}, {}), IsEmpty());
      for (const Period& never : {Period{0s, 9s}, Period{21s, 29s}, Period{41s, 99s}})
        EXPECT_THAT(unwatched(file, never, {}), ElementsAre(never));
    }
  }
}

TEST_F(CoverageTest, TheRecordKeepsItsNewestStretches) {
  std::vector<Stretch> stretches;
  for (Nanos since = 1s; since <= 5000s; since += 1s) stretches.push_back({{since, since + 1ms}});
  record_stretches(file, stretches);
  const std::vector<Stretch> kept = read_stretches(file);
  EXPECT_THAT(kept.size(), testing::AllOf(testing::Ge(2048), testing::Le(4096)));
  EXPECT_EQ(kept.back().period, stretches.back().period);
}

}  // namespace
}  // namespace cotime::monitor
