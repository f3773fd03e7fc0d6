// What `cotime top` makes of metrics, and how it lays them out.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "common/base/errors.h"
#include "daemon/metrics/metrics_families.h"
#include "monitor/describe.h"
#include "support/fake_agent.h"
#include "tools/cli/top/exposition.h"
#include "tools/cli/top/page.h"

namespace cotime::top {
namespace {

using namespace std::chrono_literals;
using monitor::State;
using testing::ElementsAre;
using testing::MatchesRegex;

monitor::Condition condition_with(const std::string& name, State state) {
  return {.state = state,
          .report = synced_report(),
          .release = records::kThisRelease,
          .reported_margin = state == State::kSynced ? 30s : 0s,
          .guest = name};
}

Host healthy_host(const std::string& name, int guests = 2) {
  Host host{.name = name, .version = "0.8.0"};
  for (int i = 0; i < guests; ++i)
    host.guests.push_back({.name = fmt::format("cell-{}", i),
                           .status = "SYNCED",
                           .version = "0.8.0",
                           .margin = 30s,
                           .dropouts = 0});
  return host;
}

std::vector<std::string> rows_of(const Page& page) {
  std::vector<std::string> rows;
  rows.reserve(page.rows.size());
  for (const Line& line : page.rows) rows.push_back(line.text);
  return rows;
}

TEST(Top, GivesTheSameReasonFromTheDaemonsMetricsAsFromASurvey) {
  std::vector<monitor::Condition> guests;
  std::vector<std::string> reasons;
  const auto add = [&](State state, const std::string& reason) -> monitor::Condition& {
    reasons.push_back(reason);
    auto& added = guests.emplace_back(condition_with(fmt::format("guest-{:02}", guests.size()), state));
    added.report->vouching.pauses = records::PauseVouching::kLaunch;
    return added;
  };
  add(State::kSynced, "");
  add(State::kSynced, "a lost page is in use").report->all_followed = HostTime::max();
  add(State::kStale, "agent is silent").reported_margin = 12s;
  add(State::kStale, "paused or moved").marked = true;
  add(State::kAbsent, "no agent has run").report.reset();
  add(State::kGarbled, "report cannot be true").report.reset();
  add(State::kUnsynced, "not yet within 1 us");
  add(State::kHoldover, "needs new-epoch").report->sync.needs_new_epoch = 1;
  add(State::kHoldover, "pauses are not marked").report->vouching.pauses = records::PauseVouching::kNoLaunch;
  add(State::kHoldover, "daemon does not answer").unserved = 2s;
  add(State::kHoldover, "agent lacks CPU").overdue = 2s;
  records::GuestReport& report = *add(State::kHoldover, "no_clean_sample").report;
  report.time = HostTime{100s};
  report.dropouts = 2;
  report.history.numbered(1) = {records::Cause::kAgentDown, HostTime{10s}, 1s};
  report.history.numbered(2) = {records::Cause::kNoCleanSample, HostTime{90s}};

  nlohmann::json survey{{"side", "host"}};
  for (const monitor::Condition& guest : guests) {
    survey["guests"].push_back(monitor::describe(guest));
    survey["guests"].back()["name"] = guest.guest;
  }
  const Host scraped = host_of_metrics(host::metrics_text({}, {}, guests));
  EXPECT_EQ(scraped.version, COTIME_VERSION);
  ASSERT_EQ(scraped.guests.size(), reasons.size());
  for (std::size_t i = 0; i < reasons.size(); ++i) EXPECT_EQ(why(scraped, scraped.guests[i]), reasons[i]);
  EXPECT_EQ(describe({scraped})["hosts"][0]["guests"],
            describe({host_of_survey(survey)})["hosts"][0]["guests"]);
}

TEST(Top, TellsFromTheMetricsWhoServesAndWhetherAStandbyIsReady) {
  using enum monitor::StandbyState;
  const auto scraped = [](const monitor::Standby& standby) {
    return host_of_metrics(
        host::metrics_text({}, {}, {condition_with("press", State::kUnsynced)}, {}, {}, false, standby));
  };
  EXPECT_EQ(warning_of(scraped({.state = kReady})), "");
  EXPECT_EQ(warning_of(scraped({.state = kUnused})), "");
  EXPECT_EQ(warning_of(scraped({.state = kSilent})), "standby is silent");
  EXPECT_EQ(describe({scraped({.state = kAbsent})})["hosts"][0]["served_by"], "daemon");
  const Host covered = scraped({.state = kReady, .in_charge = true});
  EXPECT_EQ(warning_of(covered), "only standby serves");
  EXPECT_EQ(describe({covered})["hosts"][0]["served_by"], "standby");
  EXPECT_EQ(why(covered, covered.guests[0]), "not yet within 1 us");
}

TEST(Top, PutsTheWorstFirstAndFoldsEachHostsSyncedGuests) {
  std::vector<Host> hosts{healthy_host("a"),
                          healthy_host("b"),
                          healthy_host("c"),
                          healthy_host("d", 3),
                          {.name = "e", .problem = "hung up"}};
  hosts[1].guests[0].dropouts = 4;
  hosts[1].guests[1].margin = 2s;
  hosts[1].guests[1].version = "<0.8.0";
  hosts[2].source_state = "lost";
  hosts[3].guests[1] = {.name = "press", .status = "stale", .coasting = 12s, .dropouts = 1};
  const Page page = page_of(hosts, {.width = 80});
  EXPECT_EQ(page.summary[0].text, "4 of 5 hosts answer, 8 of 9 guests SYNCED, 5 dropouts");
  EXPECT_EQ(page.summary[1].text, "daemons 0.8.0 (4)   agents 0.8.0 (7), <0.8.0 (1)");
  EXPECT_EQ(page.heading, "HOST GUEST    STATUS   MARGIN DROPS AGENT WHY");
  EXPECT_THAT(rows_of(page), ElementsAre("e    -        unknown       -     - -     hung up",
                                         "d    press    stale   <12.0 s     1 -     agent is silent",
                                         "c    all 2    SYNCED   30.0 s     0 0.8.0 time source is lost",
                                         "b    all 2    SYNCED   2.00 s     4 mixed",
                                         "a    all 2    SYNCED   30.0 s     0 0.8.0",
                                         "d    2 others SYNCED   30.0 s     0 0.8.0"));
  EXPECT_EQ(page_of(hosts, {.every_guest = true}).rows.size(), 11);
  EXPECT_THAT(page_of(hosts, {.by_name = true}).rows[0].text, testing::StartsWith("a "));
}

TEST(Top, SortsNumbersInNamesByTheirValue) {
  const std::vector<std::string> rows = rows_of(page_of({healthy_host("a", 11)}, {}));
  EXPECT_THAT(rows[2], testing::StartsWith("cell-2 "));
  EXPECT_THAT(rows[10], testing::StartsWith("cell-10 "));
}

TEST(Top, ExitsZeroOnlyIfEveryGuestThatRunsIsKnownToBeSynced) {
  std::vector<Host> hosts{healthy_host("a"), healthy_host("b")};
  hosts[0].guests[0].status = "off";
  EXPECT_EQ(exit_code_for(hosts), 0);
  hosts[0].may_have_lost_vm = true;
  EXPECT_EQ(exit_code_for(hosts), 1);
  hosts[0] = healthy_host("a");
  hosts[0].guests[0].status = "stale";
  EXPECT_EQ(exit_code_for(hosts), 1);
  hosts[1].problem = "hung up";
  EXPECT_EQ(exit_code_for(hosts), 3);
}

TEST(Top, LongNamesKeepBothEndsAndLeaveRoomForTheReason) {
  std::vector<Host> hosts{healthy_host("north-" + std::string(60, 'x') + ":9788"), healthy_host("south")};
  hosts[0].guests[0] = {.name = "line-" + std::string(55, 'y') + "-17", .status = "HOLDOVER", .unserved = 1s};
  const std::string row = page_of(hosts, {.width = 80}).rows[0].text;
  EXPECT_THAT(row, MatchesRegex("north-.*~.*:9788 line-.*~.*-17 HOLDOVER .* daemon does not answer"));
  EXPECT_LE(row.size(), 80);
}

TEST(Top, AnyTextStaysPrintableAndWithinTheWidth) {
  EXPECT_TRUE(rc::check([](const std::string& text, std::uint8_t width) {
    std::vector<Host> hosts{healthy_host(text), {.name = text, .problem = text}};
    hosts[0].version = text;
    hosts[0].guests[0] = {.name = text, .status = "HOLDOVER", .version = text, .cause = text};
    const Page page = page_of(hosts, {.width = width});
    for (const auto& lines : {page.summary, page.rows}) {
      for (const Line& line : lines) {
        RC_ASSERT(line.text.size() <= width);
        RC_ASSERT(std::ranges::all_of(line.text, [](char letter) { return letter >= ' ' && letter <= '~'; }));
      }
    }
  }));
}

TEST(Top, ReadsEscapedLabelsDatesAndValuesThatNoDaemonWouldSend) {
  const Host host = host_of_metrics(
      "# a comment\nother_metric 1\n"
      "cotime_guest_status{guest=\"a\\\"} 2\\\\\\n\",} 1 1700000000\n"
      "cotime_guest_status{guest=\"b\"} 2.5\n"
      "cotime_guest_holdover_margin_seconds{guest=\"b\"} +Inf\n"
      "cotime_guest_dropouts_total{guest=\"b\"} NaN\n"
      "cotime_guest_coasting_seconds{guest=\"c\"} -1e300");
  ASSERT_EQ(host.guests.size(), 3);
  EXPECT_EQ(host.guests[0].name, "a\"} 2\\\n");
  EXPECT_EQ(host.guests[0].status, "HOLDOVER");
  EXPECT_EQ(host.guests[1].status, "garbled");
  EXPECT_EQ(host.guests[2].status, "garbled") << "it has no status";
  EXPECT_EQ(host.guests[2].coasting, 0s);
}

TEST(Top, RefusesASeriesWithLabelsWithoutEnd) {
  std::string text = "cotime_guest_status{";
  for (int label = 0; label < 1000; ++label) text += "a=\"\",";
  EXPECT_THROW(static_cast<void>(host_of_metrics(text + "} 2")), BadInput);
}

TEST(Top, RefusesWhatIsNotCotimesMetrics) {
  for (const std::string& text :
       std::vector<std::string>{"", "<html>2</html>", "node_load1 2\n", "cotime_guest_status{guest=\"a",
                                "cotime_guest_status{guest=\"a\\", "cotime_guest_status{guest=\"a\"}",
                                "cotime_guest_status{guest=\"a\"} 2x", "cotime_guest_status{guest} 2",
                                "cotime_guest_status{guest=\"" + std::string(2000, 'a') + "\"} 2"})
    EXPECT_THROW(static_cast<void>(host_of_metrics(text)), BadInput) << text;
}

}  // namespace
}  // namespace cotime::top
