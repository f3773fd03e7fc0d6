// cotime mark: raises guests' disruption markers. It writes straight to the regions, so it needs no daemon.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/config/command_line.h"
#include "common/platform/held_folder.h"
#include "hypervisor/marking.h"
#include "tools/cli/commands.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct MarkArguments {
  std::string name;
  bool all = false;
  std::filesystem::path regions;
  bool json = false;
};

// The packaged daemon runs in the root folder. The regions' folder may have been deleted.
bool names_folder(const std::filesystem::path& setting, const std::filesystem::path& folder) {
  const std::filesystem::path whole = "/" / setting;
  std::error_code absent;
  return equivalent(whole, folder, absent) ||
         weakly_canonical(whole / "entry", absent).parent_path() == folder;
}

// The package makes the default folder at every boot, and regions stay in it when the daemon moves away.
void note_other_folder(const std::filesystem::path& folder, bool found_nobody, regions::Notified& told) {
  constexpr const char* kSettings = "/etc/cotime/host.toml";
  const auto served = config::path_in_settings(kSettings, "regions");
  if (!served.empty() && !names_folder(served, folder)) {
    told.fail(kExitBadInput, fmt::format("the daemon's settings put the regions in {}, where no guest was "
                                         "marked; name the folder with --regions",
                                         served.string()));
  } else if (found_nobody) {
    told.fail(kExitBadInput, folder.string() + " has no guests; name the daemon's folder with --regions");
  }
}

int mark(const Command& command, const MarkArguments& arguments) {
  if (arguments.all == !arguments.name.empty()) throw BadInput("give either a guest's name or --all");
  const auto folder = platform::honest_path(arguments.regions);
  auto [told, markers] =
      vm::mark_guests(folder, arguments.all ? std::nullopt : std::optional{arguments.name});
  if (arguments.all && markers.empty() && !is_directory(folder))
    told.fail(kExitBadInput, arguments.regions.string() + " is not a folder of regions");
  if (!command.given("--regions"))
    note_other_folder(folder, markers.empty() && told.exit_code == kExitFine, told);

  const int exit_code = told.report("cotime");
  if (arguments.json) {
    print_json({{"markers", markers}});
  } else {
    for (const auto& [guest, marks] : markers) fmt::print("{}: marker {}\n", guest, marks);
  }
  return exit_code;
}

}  // namespace

void add_mark_command(Command& tool) {
  auto command =
      tool.subcommand("mark", "On a host, before a guest resumes: say that its counter froze or jumped");
  auto& arguments = command.arguments<MarkArguments>();
  command.option("name", arguments.name, "The guest")
      .flag("--all", arguments.all, "Every guest")
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([command, &arguments] { return mark(command, arguments); });
}

}  // namespace cotime::cli
