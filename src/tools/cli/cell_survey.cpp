#include "tools/cli/cell_survey.h"

#include <cotime.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cstddef>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <sstream>

#include "common/platform/mapping.h"
#include "common/platform/procfs.h"
#include "common/platform/program.h"
#include "library/run/ledger.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// chronyd itself follows its includes and drop-ins. With -p it starts nothing.
std::optional<std::string> settings_of_chronyd() {
  std::vector<std::string> command{"chronyd", "-p"};
  if (constexpr const char* kOfTimemaster = "/run/timemaster/chrony.conf"; ::access(kOfTimemaster, F_OK) == 0)
    command.insert(command.end(), {"-f", kOfTimemaster});
  const char* const path = std::getenv("PATH");
  const std::string searched = (path == nullptr ? "" : std::string(path) + ":") + "/usr/sbin";
  const platform::Descriptor output(::memfd_create("chronyd", MFD_CLOEXEC));
  const pid_t child = platform::start_program(command, [&] {
    ::setenv("PATH", searched.c_str(), 1);
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(output.get(), STDERR_FILENO);
  });
  if (int status = 0; ::waitpid(child, &status, 0) != child || status != 0) return std::nullopt;
  std::ostringstream text;
  text << std::ifstream("/proc/self/fd/" + std::to_string(output.get())).rdbuf();
  return text.str();
}

// It reads only the start of the ledger, which every release has.
std::optional<run::Schedule> schedule_on(const fs::path& clock, const platform::OpenFile& file) try {
  if (!file.name.string().starts_with("/memfd:cotime-run-")) return std::nullopt;
  const platform::Mapping mapping(file.link, platform::Access::kRead,
                                  offsetof(run::Ledger, commands_namespace));
  const auto& ledger = mapping.as<run::Ledger>();
  const std::string page(ledger.clock_page.begin(), std::ranges::find(ledger.clock_page, '\0'));
  return fs::equivalent(page, clock) ? std::optional{ledger.schedule} : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;  // That run has ended, or its clock is gone.
}

json runs_on(const fs::path& clock) {
  json runs = json::array();
  for (const pid_t process : platform::all_processes()) {
    if (platform::name_of_program(process) != "cotime") continue;
    for (const platform::OpenFile& file : platform::files_open_in(process)) {
      const auto schedule = schedule_on(clock, file);
      if (!schedule) continue;
      runs.push_back({{"pid", process}, {"on_reference", schedule->timescale == COTIME_REFERENCE}});
      break;
    }
  }
  return runs;
}

}  // namespace

json steering_of_chronyd(const std::string& settings) {
  constexpr double kChronydsDefaultPpm = 83333.333;
  double maxslewrate_ppm = kChronydsDefaultPpm;
  int updates_that_may_step = 0;  // A negative number means all.
  std::istringstream lines(settings);
  for (std::string line, directive; std::getline(lines, line);) {
    std::istringstream words(line);
    if (!(words >> directive)) continue;
    if (boost::iequals(directive, "maxslewrate")) words >> maxslewrate_ppm;
    if (double threshold_s = 0; boost::iequals(directive, "makestep"))
      words >> threshold_s >> updates_that_may_step;
  }
  return {{"maxslewrate_ppm", maxslewrate_ppm}, {"steps", updates_that_may_step < 0}};
}

void add_cell_facts(json& survey) {
  if (survey.at("side") == "guest") {
    survey["runs"] = runs_on(survey.at("clock").get<std::string>());
  } else if (survey.value("/host_clock/source/program"_json_pointer, "") == "chronyd") {
    if (const auto settings = settings_of_chronyd()) survey["chronyd"] = steering_of_chronyd(*settings);
  }
}

}  // namespace cotime::cli
