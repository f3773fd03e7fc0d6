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
#include "library/api/scales.h"
#include "library/run/ledger.h"
#include "protocol/regions/regions.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// What a running chronyd was told on its command line.
struct Chronyd {
  std::vector<std::string> settings;  // The arguments that name them.
  bool steers = true;
};

Chronyd chronyd_of(pid_t process) {
  constexpr std::string_view kTakeValue = "fFlLPtu";
  std::ifstream arguments{platform::proc_folder(process) / "cmdline"};
  Chronyd chronyd;
  std::string word;
  chronyd.steers = static_cast<bool>(std::getline(arguments, word, '\0'));  // One that has ended has no name.
  while (std::getline(arguments, word, '\0')) {
    if (!word.starts_with('-')) {
      chronyd.settings.push_back(word);
      continue;
    }
    const std::size_t last = word.find_first_of(kTakeValue);
    if (word.find_first_of("xpqQ") < last) chronyd.steers = false;
    if (last == std::string::npos) continue;
    std::string value = word.substr(last + 1);
    if (value.empty()) std::getline(arguments, value, '\0');
    if (word[last] == 'f') chronyd.settings.insert(chronyd.settings.end(), {"-f", value});
  }
  return chronyd;
}

// The daemon can ask only one in its own network namespace. A plain user is not told of namespaces.
std::vector<Chronyd> chronyds_beside(pid_t daemon) {
  const auto network_of = [](pid_t process) {
    std::error_code untold;
    return fs::read_symlink(platform::proc_folder(process) / "ns/net", untold);
  };
  const fs::path own = network_of(daemon);
  std::vector<Chronyd> found;
  for (const pid_t process : platform::all_processes()) {
    if (platform::name_of_program(process) != "chronyd") continue;
    if (const fs::path network = network_of(process); network == own || network.empty() || own.empty())
      found.push_back(chronyd_of(process));
  }
  return found;
}

// chronyd itself follows its includes and drop-ins. With -p it starts nothing.
std::optional<std::string> settings_of(const Chronyd& chronyd) {
  std::vector<std::string> command{"chronyd", "-p"};
  command.insert(command.end(), chronyd.settings.begin(), chronyd.settings.end());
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

// One that steers nothing counts only if the daemon has asked it, for want of another.
void add_chronyd(json& survey) {
  const json daemon = survey.value("/daemon/pid"_json_pointer, json());
  if (!daemon.is_number()) return;
  std::vector<Chronyd> running = chronyds_beside(daemon.get<pid_t>());
  const json source = survey.value("/host_clock/source"_json_pointer, json::object());
  const bool is_asked =
      source.value("program", "") == "chronyd" && source.value("state", "") != "unreachable";
  if (!is_asked || std::ranges::any_of(running, &Chronyd::steers))
    std::erase_if(running, [](const Chronyd& each) { return !each.steers; });
  if (is_asked && running.empty()) survey["chronyds"].push_back({{"unread", true}});
  for (const Chronyd& each : running) {
    const auto settings = settings_of(each);
    survey["chronyds"].push_back(settings ? steering_of_chronyd(*settings) : json{{"unread", true}});
  }
}

// The bound of the widest translation that a SYNCED guest gets between two looks of the daemon's.
void add_widest_translation(json& survey) {
  double widest = 0;
  for (const json& guest : survey.at("guests")) {
    if (guest.at("synced") != true) continue;
    try {
      const auto mapping = regions::map_region<transport::GuestRegion>(
          guest.at("region").at("path").get<std::string>(), platform::Access::kRead);
      if (const auto latest = mapping.as<transport::GuestRegion>().translations.latest()) {
        const records::Segment& segment = latest->segment;
        widest =
            std::max(widest, clock::line_error(segment, true, segment.until, guest.value("error_ns", 0.0)));
      }
    } catch (const std::runtime_error&) {
      continue;  // That guest has just ended.
    }
  }
  survey["translation_error_ns"] = clock::bounded({}, 0, widest).error_ns;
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
    const json reading = survey.value("reading", json::object());
    if (reading.contains("utc_error_ns"))
      survey["translation_error_ns"] = reading.value("tai_error_ns", reading.at("utc_error_ns"));
  } else {
    add_chronyd(survey);
    add_widest_translation(survey);
  }
}

}  // namespace cotime::cli
