// Prints the report of each virtual host on a line of its own, for compare.py.
//
//   each_host SCENARIO FIRST_SEED HOSTS [paths|faults]
#include <fmt/format.h>

#include <span>
#include <string>

#include "base/errors.h"
#include "sim/report/report.h"
#include "sim/virtual/fleet.h"
#include "sim/virtual/host_run.h"

namespace cotime::sim {
namespace {

int run(std::span<char*> words) {
  if (words.size() < 4) throw BadInput("usage: each_host SCENARIO FIRST_SEED HOSTS [paths|faults]");
  const Scenario base = load_scenario(words[1], std::stoull(words[2]));
  const std::string drawn = words.size() > 4 ? words[4] : "";
  const FleetOptions options{
      .hosts = std::stoul(words[3]), .random_faults = drawn == "faults", .random_paths = drawn == "paths"};
  for (std::size_t host = 0; host < options.hosts; ++host) {
    const Scenario scenario = scenario_for(base, options, host);
    const Evidence evidence = run_host(scenario);
    fmt::print("{}\n", report_of(scenario, evidence, judge(scenario, evidence)).dump());
  }
  return kExitFine;
}

}  // namespace
}  // namespace cotime::sim

int main(int argc, char** argv) {
  return cotime::exit_code_of("each_host",
                              [&] { return cotime::sim::run({argv, static_cast<std::size_t>(argc)}); });
}
