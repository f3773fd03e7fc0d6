// cotime mark: raises guests' disruption markers. It writes straight to the regions, so it needs no daemon.
#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/region_paths.h"
#include "cli/sought_guests.h"
#include "cli/text.h"
#include "records/claim.h"
#include "transport/marking.h"
#include "transport/regions.h"
#include "transport/regrowth.h"
#include "transport/telling.h"

namespace cotime::cli {
namespace {

struct MarkArguments {
  std::string name;
  bool all = false;
  std::filesystem::path regions;
  bool json = false;
};

// No daemon has had a time to give it, and no agent has used it, so a date would tell nobody anything.
bool is_unused(const transport::GuestRegion& region) {
  const auto* const claim = reinterpret_cast<const records::Claim*>(
      reinterpret_cast<const std::byte*>(&region) + records::kClaimOffset);
  return region.host_status.timescale == 0 && claim->page == 0;
}

std::string why_undated(const records::HostStatus& host_status) {
  if (host_status.signal().held()) return "the host is being suspended, or its clock is not to be trusted";
  if (host_status.timescale == 0) return "no daemon has served this region. Start the daemon, and mark again";
  return "the host's reference cannot be read, or the region is being written over";
}

// Only root sees a VM's QEMU, but anybody may read its launch's record.
void note_hidden_vms(const SoughtGuests& guests, transport::Told& told) {
  for (const vm::LaunchRecord& launch : guests.launches()) {
    if (::geteuid() != 0 && launch.has_lost_region() && !told.earlier_files.contains(launch.file()))
      told.fail(kExitCheckFailed,
                launch.guest + ": its VM's region has been deleted, and only root can reach it");
  }
}

int mark(const MarkArguments& arguments) {
  if (arguments.all == !arguments.name.empty()) throw BadInput("give either a guest's name or --all");
  const auto folder = canonical_folder(arguments.regions);
  const SoughtGuests guests(folder, arguments.all ? std::nullopt : std::optional{arguments.name});
  std::map<std::string, std::uint64_t> markers;
  const auto raise = [&](const std::string& guest, transport::GuestRegion& region) -> std::string {
    transport::inherit_reference(region.host_status, region.host_status, folder);
    const transport::Raised raised = transport::raise_marker(region.host_status);
    markers[guest] = raised.marks;
    if (raised.dated || is_unused(region)) return "";
    return "the marker has no date, so a jump of the counter will show: " + why_undated(region.host_status);
  };
  transport::Told told = transport::tell_guests(guests.sought(), raise);
  note_hidden_vms(guests, told);
  if (arguments.all && markers.empty() && !is_directory(folder))
    told.fail(kExitBadInput, arguments.regions.string() + " is not a folder of regions");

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
      .runs([&arguments] { return mark(arguments); });
}

}  // namespace cotime::cli
