// cotime mark: raises guests' disruption markers. It writes straight to the regions, so it needs no daemon.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/predecessors.h"
#include "cli/region_paths.h"
#include "cli/text.h"
#include "transport/marking.h"
#include "transport/regions.h"
#include "transport/regrowth.h"

namespace cotime::cli {
namespace {

struct MarkArguments {
  std::string name;
  bool all = false;
  std::filesystem::path regions;
  bool json = false;
};

// Returns the number of marks so far.
std::uint64_t raise_marker(const std::filesystem::path& folder, const std::string& name) {
  const auto path = existing_region(folder, name);
  transport::regrow_region(path, folder);
  const auto region = transport::map_region<transport::GuestRegion>(path, platform::Access::kWrite);
  return transport::raise_marker(region.as<transport::GuestRegion>().host_status);
}

int mark(const MarkArguments& arguments) {
  if (arguments.all == !arguments.name.empty()) throw BadInput("give either a guest's name or --all");
  const auto folder = canonical_folder(arguments.regions);
  auto markers = nlohmann::json::object();
  int worst = kExitFine;
  std::vector<std::filesystem::path> regions;
  for (const auto& name :
       arguments.all ? transport::guest_names(arguments.regions) : std::vector{arguments.name}) {
    // One guest that has ruined its own region must not leave the others unmarked.
    worst = std::max(worst, exit_code_of("cotime", [&] {
                       regions.push_back(transport::guest_path(folder, name));
                       const std::uint64_t marker = raise_marker(folder, name);
                       markers[name] = marker;
                       if (!arguments.json) fmt::print("{}: marker {}\n", name, marker);
                       return kExitFine;
                     }));
  }
  // Voiding takes the bound away, but only a marker keeps order across a jump of the counter.
  bool marked_earlier = false;
  worst = std::max(worst, void_earlier_regions(regions, [&](transport::GuestRegion& earlier) {
                     transport::raise_marker(earlier.host_status);
                     marked_earlier = true;
                   }));
  // A reader may go from an earlier region's marker to the present one's, whose date must then be no earlier.
  for (const auto& [name, marker] : markers.items()) {
    if (marked_earlier) marker = raise_marker(folder, name);
  }
  if (arguments.json) print_json({{"markers", markers}});
  return worst;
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
      .runs([&arguments] { return mark(arguments); });
}

}  // namespace cotime::cli
