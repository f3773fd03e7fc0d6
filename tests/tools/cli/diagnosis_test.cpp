#include "tools/cli/diagnosis.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <climits>
#include <set>

#include "monitor/describe.h"
#include "monitor/shortfalls.h"
#include "support/fake_agent.h"
#include "tools/cli/status_text.h"
#include "tools/cli/text.h"
#include "tools/cli/vm_listing.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// A guest whose other links are sound, and that holds over for the reason that is in `report`.
json holding_guest(const records::GuestReport& report) {
  json guest = monitor::describe({monitor::State::kHoldover, report});
  guest.update({{"side", "guest"},
                {"daemon", {{"serving", true}, {"reference", "fine"}}},
                {"region", json::object()},
                {"reading", {{"status", "HOLDOVER"}, {"time_ns", 1}, {"error_ns", 30'000'000'000}}}});
  return guest;
}

Finding only_broken(const json& survey) {
  std::vector<Finding> findings = diagnose(survey);
  std::erase_if(findings, [](const Finding& finding) { return finding.grade != Grade::kBroken; });
  EXPECT_EQ(findings.size(), 1);
  return findings.at(0);
}

TEST(Diagnosis, SaysHowLongASlewWillTake) {
  records::GuestReport report = synced_report();
  report.sync.slew_left = 60s;
  EXPECT_THAT(only_broken(holding_guest(report)).detail, HasSubstr("another 60.0 s"));
  EXPECT_THAT(status_text(holding_guest(report)), HasSubstr("ends in 60.0 s"));
}

TEST(Diagnosis, BlamesAWantOfCpuAndNotTheSlewThatItCauses) {
  records::GuestReport report = synced_report();
  report.sync.slew_left = 152s;
  for (const auto& [key, words] :
       {std::pair{"unserved_ns", "share one CPU"}, {"overdue_ns", "does not get a CPU"}}) {
    json guest = holding_guest(report);
    guest[key] = Nanos{500ms}.count();
    EXPECT_THAT(verdict_on(diagnose(guest)), AllOf(HasSubstr("BROKEN scheduling"), HasSubstr(words)));
    EXPECT_THAT(only_broken(guest).fix, AllOf(Not(HasSubstr("Wait")), Not(HasSubstr("restart"))));
    guest["synced"] = true;
    EXPECT_THAT(verdict_on(diagnose(guest)), HasSubstr("working, with a warning on scheduling"));
  }
  report.history.numbered(++report.dropouts).cause = records::Cause::kAgentHeldUp;
  EXPECT_EQ(only_broken(holding_guest(report)).link, "scheduling");
}

TEST(Diagnosis, NamesEachShortfallWithItsFix) {
  for (std::size_t i = 0; i < kShortfalls; ++i) {
    records::GuestReport report = synced_report();
    report.shortfalls = std::uint64_t{1} << i;
    const monitor::ShortfallText& text = monitor::kShortfallTexts[i];
    ASSERT_FALSE(text.fix.empty());
    EXPECT_THAT(findings_text(diagnose(holding_guest(report))),
                AllOf(HasSubstr(text.loss), HasSubstr(text.fix)));
  }
}

TEST(Diagnosis, DoesNotCallADaemonWithoutGuestsFreeOfShortfalls) {
  const std::vector<Finding> findings =
      diagnose({{"side", "host"},
                {"daemon", {{"pid", 1}, {"serving", true}, {"reference", "unknown"}}},
                {"ring", json::object()},
                {"guests", json::array()}});
  EXPECT_EQ(std::ranges::find(findings, "features", &Finding::link)->grade, Grade::kUnknown);
}

TEST(Diagnosis, NamesTheCommandThatStartsANewEpoch) {
  records::GuestReport report = synced_report();
  report.sync.needs_new_epoch = 1;
  EXPECT_THAT(only_broken(holding_guest(report)).fix, HasSubstr("cotime new-epoch"));
}

TEST(Diagnosis, GivesEachReasonForHoldoverItsOwnFix) {
  using Report = records::GuestReport;
  const auto discarding = [](ptp::Discard reason, Nanos silence) {
    return [=](Report& report) {
      report.main_discard = static_cast<std::uint64_t>(reason) + 1;
      report.since_last_sample = silence;
    };
  };
  const std::vector<std::pair<std::function<void(Report&)>, std::string>> cases{
      {discarding(ptp::Discard::kTimeout, 1s), "`cpu`"},
      {discarding(ptp::Discard::kWrongHost, 1s), "Two daemons"},
      {discarding(ptp::Discard::kMalformed, 1s), "what else writes"},
      {discarding(ptp::Discard::kImpossible, 0s), "floor"},
      {discarding(ptp::Discard::kDisrupted, 0s), "cotime events"},
      {[](Report& report) { report.round_trip = 4us; }, "transport"},
      {[](Report& report) { report.round_trip = 4us, report.paths.lane.exchanges = 1; }, "socket"},
      {[](Report& report) { report.sync.widened_step_ppm = 4; }, "frequency change"},
      {[](Report& report) { report.vouching.pauses = records::PauseVouching::kNoLaunch; },
       "pauses_are_marked"},
      {[](Report& report) { report.vouching.pauses = records::PauseVouching::kOtherKernel; },
       "pauses_are_marked"},
      {[](Report& report) { report.vouching.pauses = records::PauseVouching::kCounterUnsound; }, "dmesg"},
      {[](Report&) {}, "sync_hz"}};
  std::set<std::string> fixes;
  for (const auto& [change, word] : cases) {
    Report report = synced_report();
    change(report);
    const std::string fix = only_broken(holding_guest(report)).fix;
    EXPECT_THAT(fix, HasSubstr(word));
    EXPECT_TRUE(fixes.insert(fix).second) << fix;
  }
}

TEST(Diagnosis, NamesEachAssumptionThatWasSeenToFail) {
  records::GuestReport report = synced_report();
  report.sync.widened_max_ppm = 1200;
  report.sync.oscillator = records::Oscillator::kRefuted;
  report.sync.floors_dropped = 1;
  EXPECT_THAT(findings_text(diagnose(holding_guest(report))),
              AllOf(HasSubstr("envelope_max_ppm was seen to fail, and is widened to 1200"),
                    HasSubstr("fit no line"), HasSubstr("floors")));
}

TEST(Diagnosis, EachUnplannedCauseOfADropoutHasAFixOfItsOwn) {
  std::set<std::string> fixes;
  for (std::size_t cause = 1; cause < records::kCauseNames.size(); ++cause) {
    records::GuestReport report = synced_report();
    report.history.numbered(++report.dropouts).cause = static_cast<records::Cause>(cause);
    report.history.numbered(++report.dropouts).cause = records::Cause::kMarker;
    const std::vector<Finding> findings = diagnose(holding_guest(report));
    const Finding& finding = *std::ranges::find(findings, "dropouts", &Finding::link);
    EXPECT_THAT(finding.detail, HasSubstr(records::kCauseNames[cause]));
    EXPECT_TRUE(!finding.fix.empty() && fixes.insert(finding.fix).second) << finding.detail;
  }
}

TEST(Diagnosis, SaysHowTheHostsClockStands) {
  const auto text = [](const cotime_standing& standing) {
    json guest = holding_guest(synced_report());
    guest["host_clock"] = monitor::describe(standing);
    return findings_text(diagnose(guest));
  };
  EXPECT_THAT(text({}), HasSubstr("not synchronized, TAI offset unset, no steering_limit_ppm\nchrony"));
  EXPECT_THAT(text({.limit = COTIME_LIMIT_IN_FORCE}),
              AllOf(HasSubstr("follows nothing"), HasSubstr("TAI offset is unset")));
  EXPECT_THAT(text({.synchronized = 1,
                    .tai_offset_s = 37,
                    .leap = 1,
                    .limit = COTIME_LIMIT_SUSPENDED,
                    .steering_limit_ppm = 1}),
              AllOf(HasSubstr("broken steering_limit_ppm = 1"), HasSubstr("leap second is inserted"),
                    Not(HasSubstr("follows nothing"))));
}

TEST(Diagnosis, AFedSystemClockThatIsOffIsBroken) {
  const auto health = [](std::int64_t offset_ns) {
    json guest = holding_guest(synced_report());
    guest["chrony"] = {
        {"state", "feeding"}, {"socket", "s"}, {"detail", ""}, {"offset_ns", offset_ns}, {"bound_ns", 900}};
    return diagnose(guest).back().grade;
  };
  EXPECT_EQ(health(1500), Grade::kOk);
  EXPECT_EQ(health(-2'000'000'000), Grade::kBroken);
}

TEST(Diagnosis, AFedKernelWithAnotherTaiOffsetThanTheHostsIsAWarning) {
  const auto health = [](int own, int hosts) {
    json guest = holding_guest(synced_report());
    guest["host_clock"] = {
        {"limit", "none"}, {"synchronized", true}, {"max_error_ns", 1}, {"leap", 0}, {"tai_offset_s", hosts}};
    guest["chrony"] = {{"state", "feeding"}, {"socket", "s"},   {"detail", ""},
                       {"offset_ns", 0},     {"bound_ns", 900}, {"tai_offset_s", own}};
    return diagnose(guest).back().grade;
  };
  EXPECT_EQ(health(37, 37), Grade::kOk);
  EXPECT_EQ(health(0, 37), Grade::kWarning);
  EXPECT_EQ(health(37, 0), Grade::kOk);
}

TEST(Diagnosis, AVmThatIsOffIsListedAndOneWithoutItsRegionIsBroken) {
  const auto vm = [](const char* name, bool running, const char* regions, const json& trouble) {
    return json{
        {"name", name}, {"running", running}, {"regions", regions}, {"guest", nullptr}, {"trouble", trouble}};
  };
  json host{{"side", "host"},
            {"daemon", {{"pid", 1}, {"serving", true}, {"reference", "fine"}}},
            {"ring", json::object()},
            {"guests", json::array()}};
  add_vms(host["guests"],
          {vm("lathe", false, "/regions", nullptr), vm("other", true, "/elsewhere", nullptr),
           vm("press", true, "/regions/", "the hook did not see it start")},
          "/regions");
  EXPECT_EQ(summary(only_broken(host)), "[press] runs without a region: the hook did not see it start");
  EXPECT_THAT(status_text(host), AllOf(HasSubstr("0 of 2 guests"), HasSubstr("lathe  off")));
}

TEST(Diagnosis, AFolderOfRegionsThatAPlainUserCannotExamineIsNotTheirs) {
  constexpr uid_t kNobody = 65534;
  const uid_t self = ::geteuid();
  if (self == 0 && ::seteuid(kNobody) != 0) GTEST_SKIP() << "there is no other user";
  json guests = json::array();
  const std::string unusable = "/" + std::string(NAME_MAX + 1, 'x');
  EXPECT_NO_THROW(add_vms(guests, json::array({{{"name", "press"}, {"regions", unusable}}}), "/regions"));
  EXPECT_TRUE(guests.empty());
  ASSERT_EQ(::seteuid(self), 0);
}

TEST(Diagnosis, BlamesTheReferenceForWhatFollowsFromIt) {
  for (const char* state :
       {"unreadable", "stepped", "oversteered", "tsc_withdrawn", "source_changed", "suspended"}) {
    json guest = holding_guest(synced_report());
    guest["daemon"]["reference"] = state;
    EXPECT_EQ(only_broken(guest).link, "reference") << state;
  }
}

// Its daemon is dead, and its one guest holds over for a reason of its own.
json host_on_its_standby() {
  records::GuestReport report = synced_report();
  report.sync.needs_new_epoch = 1;
  json guest = holding_guest(report);
  guest.update({{"name", "press"}, {"served", true}});
  return {{"side", "host"},
          {"daemon", {{"pid", nullptr}, {"serving", false}, {"reference", "fine"}}},
          {"standby", {{"state", "ready"}, {"pid", 2}, {"guests", 1}}},
          {"served_by", "standby"},
          {"ring", json::object()},
          {"guests", {guest}}};
}

TEST(Diagnosis, BlamesAnAbsentDaemonOnlyForAGuestThatTheStandbyLacks) {
  json host = host_on_its_standby();
  EXPECT_THAT(status_text(host), AllOf(HasSubstr("BROKEN daemon: not running; the standby serves"),
                                       HasSubstr("BROKEN application: [press]")));
  host["guests"][0]["served"] = false;
  EXPECT_EQ(only_broken(host).link, "daemon");
  EXPECT_THAT(findings_text(diagnose(host)), HasSubstr("waits for the daemon"));
}

TEST(Diagnosis, SaysThatAFaultOfTheReferenceWaitsForADaemon) {
  json host = host_on_its_standby();
  host["served_by"] = nullptr;
  host["daemon"]["reference"] = "stepped";
  EXPECT_THAT(findings_text(diagnose(host)),
              AllOf(HasSubstr("the standby has stopped serving"), HasSubstr("mend the daemon first")));
}

TEST(Diagnosis, WarnsOfAStandbyThatIsNotReadyUnlessNoneIsUsed) {
  json host = host_on_its_standby();
  host["daemon"].update({{"pid", 1}, {"serving", true}});
  host["served_by"] = "daemon";
  for (const std::string state : {"ready", "unused", "absent", "silent", "incomplete", "unknown"}) {
    host["standby"]["state"] = state;
    const std::vector<Finding> findings = diagnose(host);
    EXPECT_EQ(std::ranges::find(findings, "standby", &Finding::link)->grade,
              state == "ready" || state == "unused" ? Grade::kOk : Grade::kWarning);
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
