// `cotime sim`: runs a scenario, and checks every promise.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <optional>

#include "common/base/errors.h"
#include "common/config/command_line.h"
#include "sim/live/janitor.h"
#include "sim/live/live_run.h"
#include "sim/report/report.h"
#include "sim/virtual/fleet.h"

namespace cotime::sim {
namespace {

struct Arguments {
  std::filesystem::path scenario;
  std::optional<std::uint64_t> seed;
  LiveOptions live{.out = "cotime-sim-out"};
  bool is_virtual = false;
  bool print_scenario = false;
  FleetOptions fleet;
};

// CLI11's own conversion would take -1 as a large number, and 010 as octal.
std::uint64_t seed_from(const std::string& text) {
  std::uint64_t seed = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seed);
  if (error != std::errc{} || end != text.data() + text.size())
    throw BadInput("--seed must be a whole number from 0 to 2^64 - 1, not \"" + text + "\"");
  return seed;
}

void declare(CLI::App& app, Arguments& arguments) {
  app.add_option("scenario", arguments.scenario, "A scenario file")->required()->type_name("FILE");
  app.add_option("--out", arguments.live.out, "The folder for report.json, report.html and the logs")
      ->type_name("DIR")
      ->capture_default_str();
  app.add_option_function<std::string>(
         "--seed", [&](const std::string& text) { arguments.seed = seed_from(text); },
         "Overrides the file's seed; with neither, a fresh one is drawn")
      ->type_name("N");
  auto* const own_app = app.add_option("--app", arguments.live.app,
                                       "Runs in every guest, with sh -c, beside one built-in reader")
                            ->type_name("COMMAND");
  app.add_flag("--json", arguments.live.as_json, "Prints the report as JSON instead of a table");
  auto* const is_virtual =
      app.add_flag("--virtual", arguments.is_virtual, "Runs in seeded virtual time instead of real processes")
          ->excludes(own_app);
  app.add_option("--hosts", arguments.fleet.hosts, "Runs this many hosts; host n has seed + n")
      ->transform(config::decimal())
      ->check(CLI::Range(std::size_t{1}, kMaxHosts))
      ->needs(is_virtual);
  app.add_flag("--random-faults", arguments.fleet.random_faults, "Adds faults drawn from each host's seed");
  app.add_flag("--random-paths", arguments.fleet.random_paths,
               "Adds a path, a rate and a few interruptions drawn from each host's seed");
  app.add_flag("--print-scenario", arguments.print_scenario,
               "Prints the scenario with the drawn faults, and stops");
}

// Before the run, so that a mistake here does not cost its results.
void require_writable(const std::filesystem::path& out) {
  std::error_code error;
  std::filesystem::create_directories(out, error);
  if (!error && ::access(out.c_str(), W_OK | X_OK) != 0) error = {errno, std::generic_category()};
  if (error) throw BadInput("cannot write to --out \"" + out.string() + "\": " + error.message());
}

int run(int argc, const char* const* argv) {
  CLI::App app("Runs a scenario on a simulated host, and checks every promise.", "cotime sim");
  Arguments arguments;
  declare(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitFine : kExitBadInput;
  }

  const LiveOptions& live = arguments.live;
  const Scenario base = load_scenario(arguments.scenario, arguments.seed);
  const Scenario scenario = scenario_for(base, arguments.fleet, 0);
  if (arguments.print_scenario)
    return std::fputs(scenario.text.c_str(), stdout) < 0 ? kExitCannotRun : kExitFine;
  require_writable(live.out);
  if (arguments.is_virtual) {
    arguments.fleet.out = live.out;
    arguments.fleet.as_json = live.as_json;
    return run_virtual(base, arguments.fleet);
  }
  return run_with_janitor([&](const std::filesystem::path& workspace) {
    return conclude(scenario, run_live(scenario, live, workspace), live.out, live.as_json);
  });
}

}  // namespace
}  // namespace cotime::sim

int main(int argc, char** argv) {
  return cotime::exit_code_of("cotime sim", [&] { return cotime::sim::run(argc, argv); });
}
