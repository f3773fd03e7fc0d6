#include <gmock/gmock.h>

#include "tools/cli/cell_checks.h"
#include "tools/cli/cell_survey.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

json sound_cell() {
  return {{"daemon", {{"may_change_epoch", true}}},
          {"host_clock",
           {{"limit", "in_force"},
            {"steering_limit_ppm", 10},
            {"synchronized", true},
            {"tai_offset_s", 37},
            {"source", {{"state", "following"}, {"program", "chronyd"}, {"offset_ns", -100'000}}},
            {"quality", {{"unproved_error_ns", 20'000'000}}},
            {"steps", 2},
            {"breaches", 1}}},
          {"chronyds", json::array({steering_of_chronyd("makestep 0.0001 30\nmaxslewrate 2\n")})},
          {"translation_error_ns", 1000},
          {"runs", {{{"pid", 7}, {"on_reference", false}}}}};
}

std::vector<std::string> lacks_after(const json& change) {
  json survey = sound_cell();
  survey.merge_patch(change);
  std::vector<std::string> lacks;
  for (const Finding& finding : check_cell(survey)) {
    if (finding.grade != Grade::kBroken) continue;
    EXPECT_FALSE(finding.fix.empty());
    EXPECT_THAT(mention_cell(check_cell(survey)).detail, HasSubstr(finding.detail));
    lacks.push_back(finding.detail);
  }
  return lacks;
}

TEST(Cell, LacksNothingOnceTheTimeDaemonsFirstStepsAreOver) {
  EXPECT_THAT(lacks_after(json::object()), IsEmpty());
}

TEST(Cell, EachThingThatIsMissingIsNamedAlone) {
  const auto chronyd = [](const json& steering) { return json{{"chronyds", json::array({steering})}}; };
  const auto clock = [](const char* part, const json& change) {
    return json{{"host_clock", {{part, change}}}};
  };
  const std::vector<std::pair<json, std::string>> cases{
      {{{"host_clock", {{"limit", "none"}, {"steering_limit_ppm", 0}}}}, "steering_limit_ppm"},
      {{{"host_clock", {{"limit", "suspended"}}}}, "beyond the limit"},
      {{{"host_clock", {{"synchronized", false}}}}, "no time daemon"},
      {chronyd(steering_of_chronyd("rtcsync\n")), "maxslewrate of 83333"},
      {chronyd(steering_of_chronyd("maxslewrate 2\nMaxSlewRate 5\n")), "maxslewrate of 5"},
      {chronyd(steering_of_chronyd("maxslewrate 2\nmakestep 1 -1\n")), "makestep"},
      {chronyd({{"unread", true}}), "cannot be read"},
      {{{"translation_error_ns", 1001}}, "TAI is not SYNCED"},
      {clock("source", {{"state", "unreachable"}}), "chronyd does not run"},
      {clock("source", {{"state", "lost"}}), "follows no source"},
      {clock("source", {{"state", "unknown"}}), "not known to follow"},
      {clock("source", {{"offset_ns", -100'001}}), "from its source"},
      {clock("quality", {{"grandmaster", "a"}, {"unproved_error_ns", 100'001}}), "from its source"},
      {clock("quality", {{"grandmaster", "a"}, {"unproved_error_ns", INT64_MAX}}), "no time daemon"},
      {{{"host_clock", {{"tai_offset_s", 0}}}}, "TAI offset"},
      {{{"daemon", {{"may_change_epoch", false}}}}, "may_change_epoch"},
      {{{"runs", {{{"pid", 9}, {"on_reference", true}}}}}, "(process 9) has no --timescale"}};
  for (const auto& [change, words] : cases) EXPECT_THAT(lacks_after(change), ElementsAre(HasSubstr(words)));
}

TEST(Cell, ABreachIsMetWithSlowerPollsToo) {
  json survey = sound_cell();
  survey["host_clock"]["limit"] = "suspended";
  EXPECT_THAT(check_cell(survey),
              testing::Contains(testing::Field(&Finding::fix, HasSubstr("minpoll and maxpoll to 2"))));
}

TEST(Cell, AHostWhoseSettingsCannotBeSeenDoesNotPass) {
  EXPECT_THAT(lacks_after({{"host_clock", nullptr}}), ElementsAre(HasSubstr("serves a guest")));
  EXPECT_THAT(lacks_after({{"host_clock", {{"age_ns", 5'000'000'000}}}}),
              ElementsAre(HasSubstr("serves a guest")));
}

}  // namespace
}  // namespace cotime::cli
