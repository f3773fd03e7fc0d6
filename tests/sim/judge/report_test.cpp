#include <gmock/gmock.h>

#include "sim/judge/trial.h"
#include "sim/report/fleet_report.h"

namespace cotime::sim {
namespace {

using testing::HasSubstr;

Json report_on(const Trial& trial) { return report_of(trial.scenario, trial.evidence, trial.verdict()); }

Json biased_report(std::uint64_t seed, Nanos bias) {
  Trial trial(outage(5, 5.1), 2);
  trial.scenario.seed = seed;
  trial.read([=](Nanos, Observation& seen) { seen.reading.time += bias; });
  std::swap(trial.evidence.guests[0], trial.evidence.guests[1]);
  return report_on(trial.lapse({}));
}

TEST(Report, GivesTheWorstGuestAndNeverAPool) {
  const Json report = biased_report(1, 200ns);
  EXPECT_EQ(report["worst"]["error_p50_ns"], (Json{{"value", 220}, {"guest", 1}}));
  EXPECT_EQ(report["faults"][0]["landed"], 1);
  EXPECT_THAT(table_of(report), HasSubstr("Every promise held."));
}

TEST(Report, NamesABreach) {
  const Json report = biased_report(1, 1200ns);
  EXPECT_EQ(report["held"], false);
  EXPECT_EQ(report["promises"]["synced_within_1us"]["breaches"], 20'000);
  EXPECT_THAT(table_of(report), HasSubstr("guest 1: a SYNCED reading missed its bound"));
}

TEST(Report, AKnownMissFailsTheRunByItsName) {
  Trial trial(event("pause", 4, 5, "counter = 'running'\njump_ns = 2e9\nmarker = false"));
  const Json report = report_on(trial.lapse({{5s, 9s}}));
  EXPECT_EQ(report["held"], false);
  EXPECT_EQ(report["known_bugs"], Json::array({"undated-leap-takes-twice-its-length"}));
  EXPECT_EQ(report["promises"]["recovery_3s"]["held"], false);
  EXPECT_EQ(report["promises"]["recovery_3s"]["known_misses"], 1);
  EXPECT_THAT(table_of(report), HasSubstr("FAILED: a known bug"));

  FleetReport fleet;
  fleet.add(biased_report(trial.scenario.seed + 1, 0ns), [] { return Json(); });
  fleet.add(report, [] { return Json(); });
  EXPECT_EQ(fleet.report()["held"], false);
  EXPECT_EQ(fleet.report()["known_bugs"], report["known_bugs"]);
}

TEST(Report, ShowsABreachOfEachPromiseBehindAFloodOfOthers) {
  const Trial trial;
  Verdict verdict = trial.verdict();
  verdict.breaches.assign(512, {.promise = Promise::kRecovery, .what = "late"});
  verdict.breaches.push_back({.promise = Promise::kSlewing, .at = 2s, .what = "a step"});
  EXPECT_THAT(table_of(report_of(trial.scenario, trial.evidence, verdict)), HasSubstr("a step"));
}

TEST(Report, SaysHowLongAPauseReallyLasted) {
  Trial trial(event("pause", 5, 5.0002, "counter = 'frozen'"));
  trial.evidence.faults[0].span.until += 3ms;
  EXPECT_EQ(report_on(trial)["faults"][0]["lasted_ns"]["longest"], 3'200'000);
  EXPECT_THAT(table_of(report_on(trial)), HasSubstr("3.2 ms where 200.0 us was asked"));
}

TEST(Report, ClaimsNothingWithoutReadingsAndFailsOnACrash) {
  Trial trial;
  EXPECT_THAT(table_of(report_on(trial)), HasSubstr("No reading was checked"));
  trial.evidence.failures = {"the daemon crashed"};
  EXPECT_EQ(report_on(trial)["held"], false);
}

TEST(FleetReport, OneBadHostFailsTheFleetInAnyOrder) {
  const auto fleet_of = [](std::initializer_list<int> seeds) {
    FleetReport fleet;
    for (const int seed : seeds)
      fleet.add(biased_report(seed, seed == 2 ? 1200ns : 0ns), [=] { return Json(seed); });
    EXPECT_EQ(fleet.plots(), 2);
    return fleet.report();
  };
  const Json report = fleet_of({1, 2, 3});
  EXPECT_EQ(report, fleet_of({3, 1, 2}));
  EXPECT_EQ(report["held"], false);
  EXPECT_EQ(report["promises"]["synced_within_1us"]["checked"], 120'000);
  EXPECT_EQ(report["faults"][0]["landed"], 3);
  EXPECT_THAT(table_of(report), HasSubstr("seed 2, guest 1"));
}

}  // namespace
}  // namespace cotime::sim
