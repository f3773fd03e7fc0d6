#include "cli/diagnosis.h"

#include <gmock/gmock.h>

#include "cli/status_text.h"
#include "cli/text.h"
#include "monitor/describe.h"
#include "support/fake_agent.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

// A guest whose other links are sound, and that holds over for the reason that is in `report`.
json holding_guest(const records::GuestReport& report) {
  json guest = monitor::describe({monitor::State::kHoldover, report, true});
  guest.update({{"side", "guest"},
                {"daemon", {{"serving", true}, {"reference", "fine"}}},
                {"region", json::object()},
                {"reading", {{"status", "HOLDOVER"}, {"time_ns", 1}, {"error_ns", 30'000'000'000}}}});
  return guest;
}

Finding only_broken(const json& survey) {
  std::vector<Finding> findings = diagnose(survey);
  std::erase_if(findings, [](const Finding& finding) { return finding.health != Health::kBroken; });
  EXPECT_EQ(findings.size(), 1);
  return findings.at(0);
}

TEST(Diagnosis, SaysHowLongASlewWillTake) {
  records::GuestReport report = synced_report();
  report.sync.slew_left = 60s;
  EXPECT_THAT(only_broken(holding_guest(report)).detail, HasSubstr("another 60.0 s"));
  EXPECT_THAT(status_text(holding_guest(report)), HasSubstr("ends in 60.0 s"));
}

TEST(Diagnosis, NamesTheCommandThatStartsANewEpoch) {
  records::GuestReport report = synced_report();
  report.sync.needs_new_epoch = 1;
  EXPECT_THAT(only_broken(holding_guest(report)).fix, HasSubstr("cotime new-epoch"));
}

TEST(Diagnosis, BlamesTheReferenceForWhatFollowsFromIt) {
  for (const char* state : {"unreadable", "stepped", "oversteered"}) {
    json guest = holding_guest(synced_report());
    guest["daemon"]["reference"] = state;
    EXPECT_EQ(only_broken(guest).link, "reference") << state;
  }
}

TEST(Text, SpansHaveThreeDigitsAndTimesHaveAll) {
  EXPECT_EQ(span_text(-52), "-52 ns");
  EXPECT_EQ(span_text(1250), "1.25 us");
  EXPECT_EQ(span_text(333'400'000), "333 ms");
  EXPECT_EQ(span_text(INT64_MAX), "unbounded");
  EXPECT_EQ(seconds_text(-1), "-0.000000001");
  EXPECT_EQ(seconds_text(INT64_MIN), "-9223372036.854775808");
  EXPECT_EQ(utc_text(1'700'000'000'000'000'125), "2023-11-14T22:13:20.000000125Z");
}

}  // namespace
}  // namespace cotime::cli
