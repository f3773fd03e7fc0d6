// The faults of virtual time really happen, and the judge really sees the clock.
#include "sim/virtual/host_run.h"

#include <gmock/gmock.h>

#include "sim/judge/trial.h"
#include "sim/report/report.h"
#include "sim/scenario/random_faults.h"

namespace cotime::sim {
namespace {

Verdict verdict_on(const std::string& events) {
  const Scenario scenario = scenario_with(events, 1);
  return judge(scenario, run_host(scenario));
}

TEST(VirtualHost, ReplaysFromItsSeed) {
  const auto plots = [](std::uint64_t seed) {
    const Scenario scenario = with_random_faults(parse_scenario("seconds = 5\nguests = 2", "s", seed));
    const Evidence evidence = run_host(scenario);
    return plots_of(scenario, evidence, judge(scenario, evidence));
  };
  EXPECT_TRUE(plots(1) == plots(1));
  EXPECT_FALSE(plots(1) == plots(2));
}

TEST(VirtualHost, AFalseFloorBreaksAPromise) {
  const Verdict verdict =
      verdict_on("[[group]]\nfloor_to_host_ns = 1200\n" +
                 event("delay", 0, 20, "direction = 'to_guest'\nwhere = 'hidden'\nns = 1200"));
  EXPECT_THAT(verdict.breaches, testing::Contains(testing::Field(&Breach::promise, Promise::kSynced)));
}

TEST(VirtualHost, AFrozenCounterWithNoMarkerAndNoDaemonFailsTheRun) {
  const Verdict verdict =
      verdict_on(outage(4, 8) + event("pause", 4.1, 5.1, "counter = 'frozen'\nmarker = false"));
  ASSERT_FALSE(verdict.held());
  EXPECT_EQ(verdict.breaches.at(0).assumption, "disruption with no marker");
  EXPECT_NEAR(in_seconds(verdict.guests[0].assumptions.at(0).wrong_for), 2.9,
              0.05);  // Until the daemon is back.
  EXPECT_NEAR(in_seconds(verdict.guests[0].assumptions.at(0).worst_excess), 1, 0.001);
}

TEST(VirtualHost, AMarkerOrARunningDaemonRevealsIt) {
  EXPECT_TRUE(verdict_on(outage(4, 8) + event("pause", 4.1, 5.1, "counter = 'frozen'")).held());
  const Verdict verdict = verdict_on(event("pause", 4.1, 5.1, "counter = 'frozen'\nmarker = false"));
  EXPECT_EQ(verdict.guests[0].assumptions.at(0).wrong_readings, 0);
}

TEST(VirtualHost, AFrozenPauseFreezesTheAgentsSleepAndARunningOneDoesNot) {
  const auto rounds_around_pause = [](const std::string& counter) {
    const Scenario scenario = scenario_with(
        "[[group]]\nsync_hz = 4\n" + event("pause", 10.1, 12.1, "counter = '" + counter + "'"), 1);
    const std::vector<Nanos> starts = run_host(scenario).guests[0].round_starts;
    const auto next = std::ranges::lower_bound(starts, 12100ms);
    return Span{*std::prev(next), *next};
  };
  const Span frozen = rounds_around_pause("frozen");
  ASSERT_GT(frozen.at, 10100ms - 240ms) << "too little of the sleep was left to tell";
  EXPECT_NEAR(in_seconds(frozen.length()), 2.25, 0.001);
  EXPECT_LT(rounds_around_pause("running").until, 12101ms);
}

TEST(VirtualHost, ReadersAgeTheBoundWhileTheAgentOrDaemonIsAway) {
  for (const char* kind : {"kill", "hang"}) {
    const Verdict no_agent = verdict_on(event(kind, 5, 10, "process = 'agent'"));
    const Verdict no_daemon = verdict_on(event(kind, 5, 10, "process = 'host'"));
    EXPECT_TRUE(no_agent.held() && no_daemon.held());
    EXPECT_EQ(no_agent.guests[0].dropouts.size(), 1);
    EXPECT_EQ(no_daemon.guests[0].dropouts.size(), 1);
    EXPECT_GT(no_daemon.guests[0].outside_synced, 3s);
  }
}

TEST(VirtualHost, AResumeOnAWidePathCostsNoDropoutUpToTheLimit) {
  for (const auto& [hidden_ns, seed] : {std::pair{550, 1175}, {600, 1056}, {1500, 31}, {1600, 31}}) {
    const Scenario scenario = parse_scenario(
        "seconds = 15\nguests = 8\n" +
            event("delay", 2, 15,
                  "direction = 'to_host'\nwhere = 'hidden'\nns = " + std::to_string(hidden_ns)) +
            event("stall", 0, 15, "share = 0.001\nms = [2, 8]") + event("pause", 7, 8, "counter = 'frozen'"),
        "s", seed);
    const Evidence evidence = run_host(scenario);
    EXPECT_TRUE(judge(scenario, evidence).held()) << hidden_ns;
    // Counted here, since the judge excuses the widest.
    for (const GuestEvidence& guest : evidence.guests) {
      const auto gaps = guest.readers.at(0).gaps.view();
      ASSERT_EQ(gaps.size(), 2) << hidden_ns;  // The boot and the pause.
      EXPECT_LT(gaps.back().span.until, 8s + 3s) << hidden_ns;
    }
  }
}

TEST(VirtualHost, RoundsThatAreAllLateInOneDirectionCauseNoOvershoot) {
  for (const char* keys : {"ns = 1\njitter_ns = 1200", "ns = 650\nshare = 0.9"}) {
    const Scenario scenario =
        scenario_with(event("delay", 2, 20, std::string("direction = 'to_host'\nwhere = 'hidden'\n") + keys) +
                          event("pause", 3, 19, "counter = 'frozen'\nevery = 1.5\nlasts = 0.2"),
                      48);
    EXPECT_THAT(judge(scenario, run_host(scenario)).breaches, testing::IsEmpty()) << keys;
  }
}

TEST(VirtualHost, TheSlowestRateStillRecoversInTime) {
  const Scenario scenario =
      scenario_with("[[group]]\nsync_hz = 1\n" + event("pause", 6, 8, "counter = 'frozen'"), 48);
  EXPECT_THAT(judge(scenario, run_host(scenario)).breaches, testing::IsEmpty());
}

TEST(VirtualHost, AGuestLearnsToWaitOutALongQueue) {
  const Verdict verdict =
      verdict_on(event("delay", 5, 20, "direction = 'to_host'\nwhere = 'queue'\nns = 300000"));
  EXPECT_TRUE(verdict.held());
  EXPECT_TRUE(verdict.guests[0].dropouts.empty());
}

TEST(VirtualHost, NeighboursShowAsResidenceAndNotAsError) {
  const Scenario scenario = scenario_with("transport = 'ring'\n" + event("neighbours", 5, 20, "ns = 4000"));
  const Evidence evidence = run_host(scenario);
  const Json report = report_of(scenario, evidence, judge(scenario, evidence));
  EXPECT_NEAR(report["faults"][0]["ring_residence_ns"]["p50"].get<double>(), 4000, 200);
  EXPECT_LT(report["worst"]["error_worst_ns"]["value"], 250);
  EXPECT_EQ(report["worst"]["dropouts"]["value"], 0);
}

}  // namespace
}  // namespace cotime::sim
