// cotime launch: what libvirt's hook does, for a QEMU that libvirt does not manage. It prints QEMU's
// arguments and nothing else, so that a shell can substitute them.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/platform/held_folder.h"
#include "hypervisor/attachment.h"
#include "hypervisor/plain_launch.h"
#include "hypervisor/region_files.h"
#include "tools/cli/commands.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct LaunchArguments {
  vm::PlainLaunch launch;
  std::string carrier = "pmem";
  std::string group;
  vm::Places places;
  bool json = false;
};

int launch_vm(const LaunchArguments& arguments) {
  vm::PlainLaunch asked = arguments.launch;
  vm::require_plausible_tsc_hz(asked.tsc_hz);
  asked.regions = platform::honest_path(asked.regions);
  asked.carrier = vm::carrier_named(arguments.carrier);
  asked.group = vm::group_named(arguments.group);
  const auto [record, for_qemu] = vm::launch(asked, {absolute(arguments.places.root)});
  if (!record.vouched) fmt::print(stderr, "cotime: {} is not vouched for: {}\n", asked.name, record.trouble);
  if (arguments.json) {
    print_json({{"name", asked.name},
                {"guest", record.guest},
                {"region", record.region},
                {"vouched", record.vouched},
                {"qemu", for_qemu}});
  } else {
    fmt::print("{}", vm::as_shell_lines(for_qemu, " "));
  }
  return kExitFine;
}

}  // namespace

void add_launch_command(Command& tool) {
  auto command = tool.subcommand(
      "launch", "Before each start of a QEMU without libvirt: mark and vouch, and print its arguments");
  auto& arguments = command.arguments<LaunchArguments>();
  command.option("name", arguments.launch.name, "The guest")
      .required()
      .option("--carrier", arguments.carrier, "pmem; nvdimm for a QEMU that lacks it; or ivshmem")
      .flag("--may-change-epoch", arguments.launch.may_change_epoch,
            "Let its clock be set back when it is resumed on another host, or after this one's reboot")
      .option("--tsc-hz", arguments.launch.tsc_hz, "Its TSC frequency; by default this host's")
      .option("--group", arguments.group, "A group of the user that QEMU runs as, unless that is root")
      .option("--root", arguments.places.root, "Where the folders dev/, run/ and var/ are")
      .regions(arguments.launch.regions)
      .json(arguments.json)
      .runs([&arguments] { return launch_vm(arguments); });
}

}  // namespace cotime::cli
