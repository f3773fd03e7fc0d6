// cotime provision: for a QEMU that libvirt does not manage. It makes the VM's regions, lets that QEMU open
// them, and prints its devices. Unlike `cotime launch` it vouches for nothing, and keeps a region that
// exists.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/platform/held_folder.h"
#include "common/platform/process_search.h"
#include "hypervisor/alias.h"
#include "hypervisor/definition.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/marking.h"
#include "hypervisor/plain_launch.h"
#include "hypervisor/region_files.h"
#include "hypervisor/watch.h"
#include "protocol/regions/inquiry.h"
#include "protocol/regions/mapping_scan.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/repair.h"
#include "protocol/regions/replacement.h"
#include "tools/cli/commands.h"
#include "tools/cli/region_paths.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;

struct ProvisionArguments {
  std::string name;
  std::string carrier = "ivshmem";
  std::string group;
  std::string ring_group;
  bool may_change_epoch = false;
  bool remove = false;
  fs::path regions;
  bool json = false;
};

// Returns the name by which QEMU opens the file.
fs::path share(const fs::path& file, std::optional<gid_t> qemu_group) {
  if (qemu_group) vm::grant_group(file, *qemu_group);
  const auto alias = regions::libvirt_alias(file);
  if (alias) vm::give_alias(regions::open_entry(file, platform::Access::kWrite), file, *alias);
  return alias.value_or(file);
}

// Applications keep only a mapping. So do the daemon and its standby, which let go by themselves.
std::vector<pid_t> readers_of(const std::string& name, const fs::path& region) {
  const regions::MappingScan scan({.folder = region.parent_path(), .guests = std::set{name}},
                                  region.parent_path());
  const auto inspect = [scan, file = platform::id_of(region)](pid_t process) {
    const bool maps = std::ranges::count(scan.mapped_by(process, {}), file, &regions::Candidate::id) != 0;
    return maps ? std::vector{process} : std::vector<pid_t>{};
  };
  auto readers =
      platform::search_processes<pid_t>(platform::processes_by_real_user(), SIZE_MAX, inspect).found;
  std::erase(readers, regions::daemon_of(region.parent_path()));
  std::erase(readers, regions::standby_of(region.parent_path()));
  return readers;
}

void require_unused(const std::string& name, const fs::path& region) {
  auto users = vm::users_of(region);
  if (users.empty()) users = readers_of(name, region);
  if (!users.empty()) {
    throw BadInput(fmt::format("{} is in use by process {}. Shut that guest down first", region.string(),
                               fmt::join(users, ", ")));
  }
  for (const auto& [uuid, launch] : vm::launches_by_uuid({})) {  // Its device may be unplugged just now.
    if (launch.inode != 0 && launch.file() == platform::id_of(region) && launch.ran)
      throw BadInput(fmt::format("{} is in use by the VM {}. Shut it down first", region.string(), uuid));
  }
  if (platform::sees_every_user_of(region.parent_path())) return;
  const std::optional<bool> in_use = regions::is_in_use(region.parent_path(), name, std::chrono::seconds{2});
  if (in_use == true) throw BadInput(region.string() + " is in use. Shut that guest down first");
  if (!in_use.has_value())
    throw BadInput("cannot tell whether " + region.string() +
                   " is in use. Run this as root, outside any container");
}

int remove_guest(const ProvisionArguments& arguments, const fs::path& region) {
  require_unused(arguments.name, region);
  // First, since it may be root's.
  if (const auto alias = regions::libvirt_alias(region)) vm::clear_alias(*alias);
  regions::remove_region(region);
  if (arguments.json) {
    print_json({{"removed", arguments.name}});
  } else {
    fmt::print("Removed {}\n", region.string());
  }
  return kExitFine;
}

void print_devices(const ProvisionArguments& arguments, const fs::path& region, const vm::Devices& devices) {
  const bool for_libvirt = devices.carrier == regions::Carrier::kIvshmem && devices.region != region;
  if (arguments.json) {
    nlohmann::json result{{"name", arguments.name},
                          {"region", region},
                          {"qemu", qemu_arguments(devices)},
                          {"libvirt", nullptr}};
    if (for_libvirt) result["libvirt"] = vm::shmem_xml(devices);
    return print_json(result);
  }
  fmt::print("{} is ready.{}\n\n", region.string(),
             arguments.group.empty() ? " If QEMU runs as another user, run this again with --group." : "");
  fmt::print("A libvirt VM needs only `cotime attach`, and not this command.\n\n");
  if (devices.carrier != regions::Carrier::kIvshmem) {
    fmt::print("QEMU's -m needs a maxmem that leaves {}M for the device{}.\n\n",
               regions::kPmemFileSize >> 20U,
               devices.carrier == regions::Carrier::kNvdimm ? ", and a slot" : "");
  } else if (for_libvirt) {
    fmt::print("To plug the devices into one that is running:\n\n{}\n", vm::shmem_xml(devices));
  }
  fmt::print("For QEMU:\n\n{}", vm::as_shell_lines(qemu_arguments(devices)));
}

// The consent of a launch is the launcher's to give, and stays.
void note_consent(const fs::path& region, bool may_change_epoch) {
  const auto is_its = [&](const auto& launch) { return launch.second.region == region; };
  if (!may_change_epoch && std::ranges::any_of(vm::launches_by_uuid({}), is_its)) return;
  const auto note = [may_change_epoch](transport::GuestRegion& guest) {
    auto launch = guest.launch.read().value_or(records::Launch{});
    if ((launch.may_change_epoch == 1) == may_change_epoch) return;
    launch.may_change_epoch = may_change_epoch ? 1 : 0;
    guest.launch.write(launch);
  };
  regions::change_region(regions::open_entry(region, platform::Access::kWrite), region, note);
}

int provision(const ProvisionArguments& arguments) {
  const fs::path folder = platform::honest_path(arguments.regions);
  if (arguments.remove) return remove_guest(arguments, existing_region(folder, arguments.name));
  const fs::path region = regions::guest_path(folder, arguments.name);

  vm::Devices devices{.carrier = vm::carrier_named(arguments.carrier)};
  const auto group = vm::group_named(arguments.group);
  const auto ring_group = arguments.ring_group.empty() ? group : vm::group_named(arguments.ring_group);
  vm::end_unused_launch(region, {});
  vm::make_region(region, devices.carrier);
  const int result = regions::void_predecessors(vm::sought_guests(folder, arguments.name)).report("cotime");
  note_consent(region, arguments.may_change_epoch);
  devices.region = share(region, group);
  if (devices.carrier == regions::Carrier::kIvshmem) {
    const fs::path ring = regions::ring_path(region.parent_path());
    vm::make_ring(ring);
    devices.ring = share(ring, ring_group);
  }
  if (devices.carrier == regions::Carrier::kNvdimm) {
    vm::start_watcher(vm::watch_of(region, devices, {.may_change_epoch = arguments.may_change_epoch}, {}));
    if (group) vm::give_socket(devices, static_cast<uid_t>(-1), *group);
  }
  print_devices(arguments, region, devices);
  return result;
}

}  // namespace

void add_provision_command(Command& tool) {
  auto command = tool.subcommand("provision",
                                 "On a host without libvirt: make a VM's region, and print its QEMU devices");
  auto& arguments = command.arguments<ProvisionArguments>();
  command.option("name", arguments.name, "The guest")
      .required()
      .option("--carrier", arguments.carrier,
              "ivshmem; or pmem or nvdimm, which are cached and survive a restore")
      .flag("--may-change-epoch", arguments.may_change_epoch,
            "Let its clock be set back when it is resumed on another host, or after this one's reboot")
      .option("--group", arguments.group, "A group of the user that QEMU runs as")
      .option("--ring-group", arguments.ring_group, "The group for the ring, if it is not --group")
      .flag("--remove", arguments.remove, "Delete the guest's region instead")
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([&arguments] { return provision(arguments); });
}

}  // namespace cotime::cli
