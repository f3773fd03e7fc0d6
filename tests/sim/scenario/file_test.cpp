#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <set>

#include "common/base/errors.h"
#include "common/config/toml_file.h"
#include "sim/scenario/random_faults.h"
#include "sim/scenario/sample_scenario.h"
#include "support/scratch_folder.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(ScenarioFile, EveryShippedScenarioLoads) {
  int count = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(COTIME_SCENARIOS)) {
    if (file.path().extension() != ".toml") continue;
    EXPECT_FALSE(load_scenario(file, 1).guests.empty()) << file;
    ++count;
  }
  EXPECT_GE(count, 3);
}

TEST(ScenarioFile, LaterGroupsOverrideKeyByKey) {
  const Scenario scenario = scenario_with(
      "[[group]]\nsync_hz = 64\nfloor_to_host_ns = 120\n[[group]]\nguests = '1 - 2, 4'\nsync_hz = 32.0", 5);
  std::vector<double> rates;
  for (const GuestSetup& guest : scenario.guests) {
    rates.push_back(guest.sync_hz);
    EXPECT_EQ(guest.floor_to_host, 120ns);
    EXPECT_EQ(guest.reads_per_s, 50'000);
  }
  EXPECT_THAT(rates, ElementsAre(64, 32, 32, 64, 32));
}

TEST(ScenarioFile, SaysWhatTheAgentIsToldAndWhatTheHostVouchesFor) {
  const Scenario scenario = scenario_with(
      "[[group]]\nguests = '1-3'\noscillator = 'shared'\nsync_hz = 'auto'\nmax_unchecked_s = 5\n"
      "[[group]]\nguests = '2'\nenvelope_step_ppm = 1\n[[group]]\nguests = '3'\npauses_are_marked = "
      "false\nsync_hz = 16",
      4);
  const auto each = [&](auto part) {
    std::vector<decltype(part(GuestSetup{}))> values;
    std::ranges::transform(scenario.guests, std::back_inserter(values), part);
    return values;
  };
  EXPECT_THAT(each([](const GuestSetup& guest) { return guest.trusts_shared(); }),
              ElementsAre(false, true, false, false));
  EXPECT_THAT(each([](const GuestSetup& guest) { return guest.agent_settings().auto_rate; }),
              ElementsAre(false, true, true, false));
  EXPECT_THAT(each([](const GuestSetup& guest) { return guest.launch().pauses_are_marked; }),
              ElementsAre(1, 1, 1, 0));
  EXPECT_THAT(each([](const GuestSetup& guest) { return guest.trusted_envelope().step_ppm; }),
              ElementsAre(0.25, 0, 1, 0.25));
  EXPECT_EQ(scenario.guests[1].agent_settings().max_unchecked, 5s);
  EXPECT_THAT([] { scenario_with("[[group]]\nsync_hz = 'Auto'"); },
              ThrowsMessage<BadInput>(HasSubstr("s.toml:4: sync_hz must be a number or \"auto\"")));
}

TEST(ScenarioFile, TakesAFileAsWindowsSavesIt) {
  const std::string text = "seconds = 4.0\nguests = 3.0\nseed = 7.0\n[[event]]\nkind = \"save\"\nat = 1\n";
  const Scenario scenario =
      parse_scenario("\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", "\r\n"), "s", {});
  EXPECT_EQ(scenario.length, 4s);
  EXPECT_EQ(scenario.guests.size(), 3);
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.events.at(0).line, 4);
}

TEST(ScenarioFile, TheSeedOptionOutranksTheFile) { EXPECT_EQ(scenario_with("seed = 9").seed, 1); }

TEST(ScenarioFile, RefusalsNameTheLineAndTheCause) {
  const std::string kill = "[[event]]\nkind = 'kill'\nprocess = 'agent'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"trasnport = 'ring'", R"(s.toml:3: unknown key "trasnport"; did you mean "transport"?)"},
      {"transport = 'rign'", R"(s.toml:3: transport cannot be "rign"; did you mean "ring"?)"},
      {"[[group]]\nSync-Hz = 1", R"(s.toml:4: unknown key "Sync-Hz"; did you mean "sync_hz"?)"},
      {"[[group]]\nsync_hz = '64'", "s.toml:4: sync_hz must be a number, without quotes"},
      {"[[group]]\nsync_hz = nan", "s.toml:4: sync_hz must be from 1 to 1024, not nan"},
      {"[[group]]\nguests = '0-2'", "s.toml:4: guests selects guest 2, but they are numbered 0 to 1"},
      {"[[group]]\nguests = '1-0'", "s.toml:4: guests must be a selection"},
      {"[[group]]\nguests = '0 1'", "s.toml:4: guests must be a selection"},
      {"[[group]]\nguests = ''", "s.toml:4: guests must be a selection"},
      {"[[group]]\nfrequency_ppm = [5, -5]", "s.toml:4: frequency_ppm must have its lower end first"},
      {"[group]\nsync_hz = 1", "s.toml:3: group must be written [[group]]"},
      {"seed = 1.5", "s.toml:3: seed must be a whole number"},
      {"seed = = 1", "s.toml:3: "},
      {"[[event]]\nknid = 'save'", R"(s.toml:4: unknown key "knid"; did you mean "kind"?)"},
      {"[[event]]\nkind = 'stal'", R"(s.toml:4: kind cannot be "stal"; did you mean "stall"?)"},
      {"[[event]]\nkind = 'stall'\nshare = 0.1", "s.toml:3: ms is missing"},
      {"[[event]]\nkind = 'stall'\nms = 1\nshare = 2", "s.toml:6: share must be from 0 to 1, not 2"},
      {"[[event]]\nkind = 'hang'\nprocess = 'guest'", R"(s.toml:5: process cannot be "guest")"},
      {"[[event]]\nkind = 'kill'\nprocess = 'host'\nguests = '0'", "s.toml:6: guests does not go with"},
      {"[[event]]\nkind = 'kill'\nprocess = 'standby'", "s.toml:5: process needs standby = true"},
      {"standby = true\n[[event]]\nkind = 'hang'\nprocess = 'standby'\nguests = '0'",
       "s.toml:7: guests does not go with"},
      {"standby = true\n[[event]]\nkind = 'gaps'\nprocess = 'standby'",
       R"(s.toml:6: process cannot be "standby")"},
      {"reference = 'tai'", "s.toml:3: reference needs steering_limit_ppm"},
      {"reference = 'tai'\nsteering_limit_ppm = 1\n[[event]]\nkind = 'system_clock'\nstep_ns = 1",
       "s.toml:6: kind cannot change TAI"},
      {kill + "region = 'kept'", "s.toml:6: region goes with"},
      {kill + "at = 20", "s.toml:6: at must be before the scenario's end"},
      {kill + "at = 5\nuntil = 4", "s.toml:7: until must be later than at"},
      {kill + "every = 2", "s.toml:3: lasts is missing"},
      {kill + "every = 2\nlasts = 3", "s.toml:7: lasts must not be longer than every"},
      {"[[event]]\nkind = 'save'\nevery = 0.0001", "s.toml:5: every takes the events past the limit"},
      {boost::replace_all_copy(std::string(400'000, 'a'), "a", "a.") + "b = 1",
       "s.toml:3: more than the limit"},
      {std::string("\0s", 2), "save the file as UTF-8"},
  };
  for (const auto& [rest, message] : cases)
    EXPECT_THAT([&rest] { scenario_with(rest); }, ThrowsMessage<BadInput>(HasSubstr(message)))
        << rest.substr(0, 80);
  EXPECT_THAT([] { scenario_with("", 1025); },
              ThrowsMessage<BadInput>(HasSubstr("s.toml:2: guests must be")));
}

TEST(ScenarioFile, RefusesWhatIsMissingAFolderOrTooLarge) {
  const ScratchFolder folder;
  std::ofstream(folder / "large") << std::string(config::kMaxFileBytes + 1, '#');
  const auto loading = [](const std::filesystem::path& file) {
    return [file] { return load_scenario(file, 1); };
  };
  EXPECT_THAT(loading(folder / "none"), ThrowsMessage<BadInput>(HasSubstr("No such file")));
  EXPECT_THAT(loading(folder.path()), ThrowsMessage<BadInput>(HasSubstr("Is a directory")));
  EXPECT_THAT(loading(folder / "large"), ThrowsMessage<BadInput>(HasSubstr("limit of 1 MiB")));
}

TEST(Event, RepeatsBetweenAtAndUntil) {
  const Event event =
      scenario_with("[[event]]\nkind = 'hang'\nprocess = 'host'\nat = 1\nuntil = 6\nevery = 2\nlasts = 1.5")
          .events.at(0);
  EXPECT_THAT(event.occurrences(), ElementsAre(Span{1s, 2500ms}, Span{3s, 4500ms}, Span{5s, 6s}));
  EXPECT_EQ(event.occurrence_from(0s), (Span{1s, 2500ms}));
  EXPECT_EQ(event.occurrence_from(2s), (Span{1s, 2500ms}));
  EXPECT_EQ(event.occurrence_from(2500ms), (Span{3s, 4500ms}));
  EXPECT_EQ(event.occurrence_from(6s), std::nullopt);
}

TEST(RandomFaults, ReplayFromTheirTextAndCoverTheKinds) {
  std::set<std::string> kinds;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const Scenario base = parse_scenario("seconds = 120\nguests = 5", "s", seed);
    const Scenario drawn = with_random_faults(base);
    EXPECT_EQ(drawn.text, with_random_faults(base).text);
    EXPECT_EQ(parse_scenario(drawn.text, "s", seed).events.size(), drawn.events.size());
    for (const Event& event : drawn.events) kinds.emplace(event.kind());
  }
  // A `reference` step leaves the envelope, and a `system_clock` event reaches no guest's clock. A `load`
  // or a `quota` would make it another host, so `gaps` stand for them.
  EXPECT_EQ(kinds.size(), std::variant_size_v<Action> - 4);
}

TEST(RandomFaults, KillAndHangAStandby) {
  std::set<std::string> labels;
  for (const Event& event :
       with_random_faults(parse_scenario("seconds = 120\nguests = 5\nstandby = true", "s", 1)).events)
    labels.insert(event.label());
  EXPECT_THAT(labels, testing::IsSupersetOf({"kill standby", "hang standby"}));
}

}  // namespace
}  // namespace cotime::sim
