#include "tools/cli/fitness.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "monitor/describe.h"
#include "support/fake_agent.h"
#include "tools/qualify/guest_watch.h"
#include "tools/qualify/stated_rate.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A KVM guest as a whole run sees it: 20 s at eight rounds a second, a pause of 2 s, and 3 s more.
class FitnessTest : public testing::Test {
 protected:
  json look_at(Nanos time) {
    const double seconds = std::chrono::duration<double>(time).count();
    const double gain_ns =
        41'000 * seconds + 1000 * wander_ppm * 40 / (2 * M_PI) * std::sin(2 * M_PI * seconds / 40);
    records::GuestReport report = synced_report();
    report.round_trip = report.paths.lane.round_trip = 400ns;
    report.time = HostTime{time};
    report.period = 125ms;
    report.rounds = static_cast<std::uint64_t>((time - (time > 10s ? hang : 0s)) / report.period);
    report.paths.lane.exchanges = static_cast<std::uint64_t>(time / 1ms);
    report.paired_host = HostTime{time} + Nanos{std::uniform_int_distribution<int>(-190, 190)(random)};
    report.paired_counter = RawTime{time + Nanos{std::llround(gain_ns)} + (time > 21s ? shift : 0s)};
    return monitor::describe({.state = monitor::State::kSynced, .report = report, .reported_margin = 1500ms});
  }

  json measure() {
    qualify::GuestWatch watched;
    for (Nanos time = 1s; time <= 21s; time += 125ms + (time == 10s ? unseen : 0s))
      watched.add(look_at(time));
    for (Nanos time = 23s; time < 26s; time += 125ms) watched.add_pairing(look_at(time));
    json survey = look_at(21s);
    survey["side"] = "guest";
    return {{"side", "host"},
            {"clock_sources", {{"current", "tsc"}, {"tsc_withdrawn", false}}},
            {"cpus", {{"compared", 0}, {"disagreeing", json::array()}, {"busy", json::array()}}},
            {"reference_read_ns", 28},
            {"guest", watched.results()},
            {"survey", survey},
            {"pause", watched.pause_results(2s)},
            {"vm", {{"kvm", true}}}};
  }

  static std::vector<std::string> broken(const json& measured) {
    std::vector<std::string> links;
    for (const Finding& finding : judge_fitness(measured)) {
      if (finding.grade != Grade::kBroken) continue;
      links.push_back(finding.link);
      EXPECT_THAT(finding.fix, testing::Not(IsEmpty()));
    }
    return links;
  }

  std::minstd_rand random{1};
  double wander_ppm = 0;
  Nanos shift{};
  Nanos unseen{};  // This and the agent's hang begin after 10 s.
  Nanos hang{};
};

TEST_F(FitnessTest, ACounterOnTheHostsCrystalEarnsThePassButOnlyUnderKvm) {
  json measured = measure();
  EXPECT_THAT(broken(measured), IsEmpty());
  EXPECT_NEAR(measured["guest"]["line"]["least_ppm"].get<double>(), 41, 0.02);
  EXPECT_EQ(judge_shared_oscillator(measured), Pass::kEarned);
  measured["vm"]["kvm"] = false;
  EXPECT_EQ(judge_shared_oscillator(measured), Pass::kNoEvidence);
}

// The host's tick lasts 0.5 ns. The guest's TSC is scaled by 1.25, and it takes its tick to be 41 ppm long.
TEST_F(FitnessTest, AStatedRateCountsOnlyIfItIsOnTheLineAndNeverCostsThePass) {
  const auto stating = [this](double off_ppm) {
    const auto ratio = static_cast<std::uint64_t>(std::ldexp(1.25 * (1 + off_ppm * 1e-6), 48));
    const auto stated = qualify::stated_frequencies(
        {.ratio = ratio, .rounding = 1 << 16}, {.shift = 24, .multiplier = 1 << 23},
        static_cast<std::uint64_t>(std::ldexp(0.4 * 1.000041, 56)));
    json measured = measure();
    measured["stated_rate"] = {{"least_ppm", stated.least_ppm}, {"most_ppm", stated.most_ppm}};
    return measured;
  };
  EXPECT_EQ(judge_stated_rate(stating(0)), Pass::kEarned);
  for (const double off_ppm : {-250.0, -0.05, 0.05, 250.0}) {
    EXPECT_EQ(judge_stated_rate(stating(off_ppm)), Pass::kRefuted) << off_ppm;
    EXPECT_THAT(findings_text(judge_fitness(stating(off_ppm))), HasSubstr("off that line"));
    EXPECT_EQ(judge_shared_oscillator(stating(off_ppm)), Pass::kEarned);
  }
  EXPECT_EQ(judge_stated_rate(measure()), Pass::kNoEvidence);
  wander_ppm = 0.2;
  EXPECT_EQ(judge_stated_rate(stating(0)), Pass::kNoEvidence);
}

TEST_F(FitnessTest, ACpuThatWasNotComparedKeepsThePassAway) {
  for (const char* cause : {"busy", "forbidden"}) {
    json measured = measure();
    measured["cpus"]["first"] = 0;
    measured["cpus"][cause] = {7};
    EXPECT_THAT(findings_text(judge_fitness(measured)), HasSubstr("CPUs [7]"));
    EXPECT_EQ(judge_shared_oscillator(measured), Pass::kNoEvidence);
  }
}

TEST_F(FitnessTest, ACounterThatWandersLikeACrystalOfItsOwnIsRefuted) {
  wander_ppm = 0.2;
  EXPECT_THAT(broken(measure()), ElementsAre("line"));
  EXPECT_EQ(judge_shared_oscillator(measure()), Pass::kRefuted);
}

TEST_F(FitnessTest, ACounterThatFreezesOrSlipsInAPauseIsRefuted) {
  for (const auto& [by, word] : {std::pair{Nanos{-2s}, "froze"}, std::pair{Nanos{2us}, "jumped"}}) {
    shift = by;
    json measured = measure();
    EXPECT_THAT(broken(measured), ElementsAre("pause"));
    EXPECT_THAT(findings_text(judge_fitness(measured)), HasSubstr(word));
    measured["pause"]["declared_marked"] = true;
    EXPECT_THAT(broken(measured), IsEmpty());
    EXPECT_EQ(judge_shared_oscillator(measured), Pass::kRefuted);
  }
}

TEST_F(FitnessTest, ALookThatWaitedFailsOnlyIfTheAgentMissedItsRoundsMeanwhile) {
  unseen = 2s;
  EXPECT_THAT(broken(measure()), IsEmpty());
  hang = 2s;
  EXPECT_THAT(broken(measure()), ElementsAre("clock"));
}

TEST_F(FitnessTest, EachUnfitMeasurementFailsItsOwnCheckAndEarnsNoPass) {
  const std::vector<std::pair<std::string, json>> cases{
      {"tsc", {{"clock_sources", {{"tsc_withdrawn", true}}}}},
      {"cpus", {{"cpus", {{"first", 0}, {"disagreeing", {8, 9}}, {"proved_difference_ns", 900}}}}},
      {"reference", {{"reference_read_ns", 1400}}},
      {"mapping", {{"mapping", {{"load_ns", 110}, {"ordinary_load_ns", 0.5}}}}},
      {"ptp_kvm", {{"ptp_kvm", {{"offset_ns", -4000}, {"resolution_ns", 600}, {"bound_ns", 900}}}}},
      {"clock", {{"pause", {{"recovered", false}}}}},
      {"clock", {{"pause", {{"recovered_from_short", false}}}}},
      {"clock", {{"trial_failure", "no such CPU"}}}};
  for (const auto& [link, change] : cases) {
    json measured = measure();
    measured.merge_patch(change);
    EXPECT_THAT(broken(measured), ElementsAre(link));
    EXPECT_NE(judge_shared_oscillator(measured), Pass::kEarned) << link;
  }
}

}  // namespace
}  // namespace cotime::cli
