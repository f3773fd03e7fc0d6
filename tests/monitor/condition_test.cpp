#include "monitor/condition.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <sstream>

#include "daemon/metrics/metrics_families.h"
#include "monitor/describe.h"
#include "monitor/heartbeat.h"
#include "support/fake_agent.h"
#include "tools/cli/status_text.h"

namespace cotime::monitor {
namespace {

using namespace std::chrono_literals;
using records::GuestReport;
using testing::HasSubstr;
using testing::Not;

class ConditionTest : public testing::Test {
 protected:
  // A living agent writes in each pause of the look, so no verdict depends on the scheduler.
  Condition look() {
    pauses = 0;
    const auto pause = [&] {
      ++pauses;
      if (!living) return;
      ++living->rounds;
      region->report.write(*living);
    };
    return heartbeats.conditions({{"press", region.get()}}, [&](const auto&) { return now; }, pause)[0];
  }

  void start_agent(const GuestReport& report) {
    living = report;
    region->report.write(report);
  }

  void book(Nanos from_now) {
    now = HostTime{10s};
    region->host_status.host_time_ns = ns(*now);
    region->next_round_ns = ns(*now + from_now);
  }

  static std::string exposition(Condition condition) {
    condition.guest = "press";
    return host::metrics_text({}, {}, {condition});
  }

  std::unique_ptr<transport::GuestRegion> region = std::make_unique<transport::GuestRegion>();
  Heartbeats heartbeats;
  std::optional<HostTime> now;
  std::optional<GuestReport> living;
  int pauses = 0;  // In the last look. Each lasts a millisecond or more.
};

TEST_F(ConditionTest, AnUnusedRegionIsAbsent) { EXPECT_EQ(look().state, State::kAbsent); }

TEST_F(ConditionTest, AnAgentIsItsStatusOnlyWhileItWrites) {
  start_agent(synced_report());
  EXPECT_EQ(look().state, State::kSynced);
  living.reset();
  EXPECT_EQ(look().state, State::kStale);
  GuestReport successors = synced_report();
  ++successors.agent_id;  // As every agent has its own, none repeats the report that was seen to stand still.
  start_agent(successors);
  EXPECT_EQ(look().state, State::kSynced);
}

TEST_F(ConditionTest, StatusAndMetricsTellOfAHandleOnALostPageEvenIfTheAgentFallsSilent) {
  for (const bool in_use : {false, true}) {
    for (const bool is_alive : {true, false}) {
      GuestReport report = synced_report();
      report.agent_id += in_use ? 1 : 0;
      if (in_use) report.all_followed = HostTime::max();
      start_agent(report);
      if (!is_alive) living.reset();
      const Condition condition = look();
      EXPECT_THAT(exposition(condition),
                  HasSubstr(fmt::format("cotime_guest_old_page_in_use{{guest=\"press\"}} {:d}\n", in_use)));

      nlohmann::json guest = describe(condition);
      guest.update({{"side", "guest"}, {"name", "press"}, {"region", nlohmann::json::object()}});
      const nlohmann::json host{{"side", "host"},
                                {"daemon", {{"pid", 1}, {"serving", true}, {"reference", "fine"}}},
                                {"ring", nlohmann::json::object()},
                                {"guests", nlohmann::json::array({guest})}};
      EXPECT_EQ(testing::Value(cli::status_text(host), HasSubstr("WARNING application: [press] one may")),
                in_use);
      EXPECT_EQ(testing::Value(cli::status_text(guest), HasSubstr("WARNING application: one may")), in_use);
    }
  }
}

TEST(Metrics, TellOfAVmThatMayRunOnALostRegion) {
  for (const bool may : {false, true}) {
    EXPECT_THAT(host::metrics_text({}, {}, {}, {}, {}, may),
                HasSubstr(fmt::format("\ncotime_host_lost_vm {:d}\n", may)));
  }
}

TEST(Metrics, KeepEachFamilyTogetherUnderOneHeadingHoweverManyGuestsThereAre) {
  std::vector<Condition> guests(500, {.state = State::kSynced, .report = synced_report()});
  for (std::size_t i = 0; i < guests.size(); ++i) guests[i].guest = std::to_string(i);
  std::istringstream text(host::metrics_text({}, {}, guests));
  std::map<std::string, int> series;
  std::string family;
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with("# TYPE ")) {
      family = line.substr(7, line.rfind(' ') - 7);
      ASSERT_TRUE(series.emplace(family, 0).second) << line;
    } else if (!line.starts_with("# HELP ")) {
      ASSERT_EQ(line.substr(0, line.find_first_of("{ ")), family);
      ++series[family];
    }
  }
  EXPECT_EQ(series["cotime_host_info"], 1);
  EXPECT_EQ(series["cotime_guest_status"], 500);
  EXPECT_EQ(series["cotime_guest_residence_seconds_total"], 2000);
}

TEST_F(ConditionTest, AnAgentHasOnlyTheVersionThatItHasStatedItself) {
  GuestReport report = synced_report();
  const auto shows = [&](const std::string& in_json, const std::string& label) {
    ++report.rounds;
    start_agent(report);
    const Condition condition = look();
    EXPECT_EQ(describe(condition).at("version"), in_json);
    EXPECT_THAT(exposition(condition),
                HasSubstr("cotime_guest_info{guest=\"press\",version=\"" + label + "\"} 1"));
  };
  shows("<0.8.0", "<0.8.0");
  region->state_version(report.agent_id);
  shows(COTIME_VERSION, COTIME_VERSION);
  ++report.agent_id;  // An earlier release takes its place.
  shows("<0.8.0", "<0.8.0");
  // A guest that makes versions up gets no new series by it.
  region->agent_version.write({report.agent_id, {900, 1, 2}});
  shows("900.1.2", ">" COTIME_VERSION);
}

TEST_F(ConditionTest, AHealthyGuestsDiscardsDoNotReadAsAStatus) {
  GuestReport report = synced_report();
  report.discards[static_cast<std::size_t>(ptp::Discard::kStale)] = 13;
  report.discards[static_cast<std::size_t>(ptp::Discard::kStalled)] = 14;
  start_agent(report);
  nlohmann::json guest = describe(look());
  guest.update({{"side", "guest"}, {"name", "press"}, {"region", nlohmann::json::object()}});
  const nlohmann::json host{{"side", "host"},
                            {"daemon", {{"pid", 1}, {"serving", true}, {"reference", "fine"}}},
                            {"ring", nlohmann::json::object()},
                            {"guests", nlohmann::json::array({guest})}};
  EXPECT_THAT(cli::status_text(guest), HasSubstr("late reply 13, slow exchange 14"));
  EXPECT_THAT(cli::status_text(guest) + cli::status_text(host), Not(testing::ContainsRegex("stale|stalled")));
}

TEST_F(ConditionTest, AStaleGuestKeepsItsCountsButNoMeasurement) {
  GuestReport report = synced_report();
  report.dropouts = 3;
  report.time = HostTime::max();  // No date can vouch for it.
  region->report.write(report);
  const Condition condition = look();

  EXPECT_EQ(describe(condition).at("status"), "stale");
  EXPECT_EQ(describe(condition).at("dropouts"), 3);
  EXPECT_FALSE(describe(condition).contains("error_ns"));
  EXPECT_THAT(exposition(condition), HasSubstr("cotime_guest_status{guest=\"press\"} -1\n"));
  EXPECT_THAT(exposition(condition), HasSubstr("cotime_guest_dropouts_total{guest=\"press\"} 3\n"));
  EXPECT_THAT(exposition(condition), Not(HasSubstr("error_bound")));
}

TEST_F(ConditionTest, ASilentAgentsLastPromiseIsOnlyAnUpperLimit) {
  region->report.write(synced_report());
  const Condition silent = condition_of(*region, false, HostTime{20s});
  EXPECT_EQ(describe(silent).at("synced"), false);
  EXPECT_THAT(exposition(silent), HasSubstr("cotime_guest_holdover_margin_seconds{guest=\"press\"} 0\n"));
  EXPECT_THAT(exposition(silent), HasSubstr("cotime_guest_coasting_seconds{guest=\"press\"} 10\n"));
  EXPECT_FALSE(condition_of(*region, false, HostTime{30s}).may_be_synced());
  EXPECT_FALSE(condition_of(*region, false).may_be_synced());
}

TEST_F(ConditionTest, AScrapeSaysHowLongAgoTroubleEnded) {
  records::GuestReport report = synced_report();
  report.time = HostTime{20s};
  report.dropouts = 3;
  report.history.numbered(1) = {records::Cause::kAgentDown, HostTime{1s}, 1s};
  report.history.numbered(2) = {records::Cause::kAgentDown, HostTime{5s}, 3s};
  report.history.numbered(3) = {records::Cause::kDaemonSilent, HostTime{9s}, kUnbounded};
  report.wrong = {1, HostTime{4s}, HostTime{5s}};
  region->report.write(report);
  const std::string text = exposition(condition_of(*region, true, HostTime{20s}));
  EXPECT_THAT(text, HasSubstr("since_dropout_seconds{guest=\"press\",cause=\"agent_down\"} 12\n"));
  EXPECT_THAT(text, HasSubstr("since_dropout_seconds{guest=\"press\",cause=\"daemon_silent\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("since_wrong_stretch_seconds{guest=\"press\"} 15\n"));
}

TEST_F(ConditionTest, AMarkerOrAlarmThatTheAgentHasNotSeenOutranksItsReport) {
  region->report.write(synced_report());
  for (auto* raised : {&region->host_status.marker, &region->host_status.alarm}) {
    *raised = 1;
    const Condition condition = condition_of(*region, true, HostTime{1s});
    EXPECT_EQ(describe(condition).at("status"), "HOLDOVER");
    EXPECT_EQ(describe(condition).at("error_ns"), INT64_MAX);
    EXPECT_THAT(exposition(condition),
                HasSubstr("cotime_guest_holdover_margin_seconds{guest=\"press\"} 0\n"));
    *raised = 0;
  }
}

TEST_F(ConditionTest, AForgedPeriodCannotHoldUpALook) {
  GuestReport report = synced_report();
  report.period = Nanos::max();
  region->report.write(report);
  look();
  EXPECT_LT(pauses, 2000);
}

TEST_F(ConditionTest, AWriterThatIsKnownToBeSilentIsNotWaitedFor) {
  region->report.write(synced_report());
  const auto start = std::chrono::steady_clock::now();
  look();
  EXPECT_GE(std::chrono::steady_clock::now() - start, kRiddenOut);
  look();
  EXPECT_EQ(pauses, 1);
}

TEST_F(ConditionTest, OnlyABookingThatIsNearAndNotYetDueSpeaksForAnAgent) {
  region->report.write(synced_report());
  for (const auto& [from_now, state] :
       {std::pair{5ms, State::kSynced}, {-1ms, State::kStale}, {1000ms, State::kStale}}) {
    book(from_now);
    EXPECT_EQ(look().state, state) << from_now.count();
  }
  book(5ms);
  region->host_status.host_time_ns = 0;
  EXPECT_EQ(look().state, State::kStale);
}

TEST_F(ConditionTest, TheWaitsForACpuAreMetrics) {
  start_agent(synced_report());
  book(-2s);
  region->unserved_since_ns = ns(*now - 3s);
  const auto start = std::chrono::steady_clock::now();
  Condition condition = look();
  EXPECT_GE(condition.overdue, 2s);
  EXPECT_LE(condition.overdue,
            2s + (std::chrono::steady_clock::now() - start));  // The look's own wait counts.
  condition.overdue = 2500ms;
  EXPECT_THAT(exposition(condition), HasSubstr("cotime_guest_overdue_seconds{guest=\"press\"} 2.5\n"));
  EXPECT_THAT(exposition(look()), HasSubstr("cotime_guest_unserved_seconds{guest=\"press\"} 3\n"));
}

TEST_F(ConditionTest, SyncedWithAWideBoundIsGarbled) {
  GuestReport report = synced_report();
  report.error = 1001ns;
  start_agent(report);
  EXPECT_EQ(look().state, State::kGarbled);
}

TEST_F(ConditionTest, ARefutedOscillatorIsSettledByDeclaringItOwn) {
  GuestReport report = synced_report();
  report.sync.oscillator = records::Oscillator::kRefuted;
  for (const auto& [vouching, shown, value] :
       {std::tuple{records::OscillatorVouching::kLaunch, "refuted", "2\n"},
        {records::OscillatorVouching::kDeclaredOwn, "own", "0\n"}}) {
    report.vouching.oscillator = vouching;
    region->report.write(report);
    const Condition condition = condition_of(*region, true);
    EXPECT_EQ(describe(condition).at("oscillator"), shown);
    EXPECT_THAT(exposition(condition),
                HasSubstr(std::string("cotime_guest_oscillator{guest=\"press\"} ") + value));
  }
}

TEST_F(ConditionTest, AnUnboundedErrorIsInfinite) {
  GuestReport report = synced_report();
  report.status = 1;
  report.error = kUnbounded;
  region->report.write(report);
  EXPECT_THAT(exposition(condition_of(*region, true)),
              HasSubstr("cotime_guest_error_bound_seconds{guest=\"press\"} +Inf"));
}

// Random words almost never pass as plausible, so the few fields that are checked are put right.
TEST_F(ConditionTest, AnyWellChecksummedRubbishCanBeShown) {
  using Words = transport::Snapshot<GuestReport>::Words;
  const auto word = rc::gen::oneOf(rc::gen::resize(100, rc::gen::arbitrary<std::uint64_t>()),
                                   rc::gen::element<std::uint64_t>(0, 1, ~0ULL, 1ULL << 63, ~0ULL >> 1));
  EXPECT_TRUE(rc::check([&] {
    auto report = std::bit_cast<GuestReport>(*rc::gen::container<Words>(word));
    report.status = 1;
    report.error = report.period = report.outside_synced = 1ns;
    report.contested = 0;
    report.sync.calibration.frequency_ppb = *rc::gen::element(0.0, 9e8, -9e8);
    region->report.write(report);
    const Condition condition = condition_of(*region, true);

    nlohmann::json guest = nlohmann::json::parse(describe(condition).dump());
    guest.update({{"name", "press"}, {"region", nlohmann::json::object()}});
    nlohmann::json survey{{"side", "host"},
                          {"daemon", {{"pid", 1}, {"serving", true}, {"reference", "fine"}}},
                          {"ring", nlohmann::json::object()},
                          {"guests", nlohmann::json::array({guest})}};
    RC_ASSERT(cli::status_text(survey).find("press  HOLDOVER") != std::string::npos);
    RC_ASSERT(exposition(condition).find("cotime_guest_status{guest=\"press\"} 1\n") != std::string::npos);
  }));
}

}  // namespace
}  // namespace cotime::monitor
