// cotime provision: makes a VM's private region, lets its QEMU open that and the ring, and prints the VM's
// devices. Running it again changes nothing, so a hook can call it before each start of the VM.
#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/text.h"
#include "cli/vm_snippets.h"
#include "transport/device.h"
#include "transport/regions.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::string name;
  std::string group;
  std::string ring_group;
  bool remove = false;
  fs::path regions;
  bool json = false;
};

std::optional<gid_t> group_named(const std::string& name) {
  if (name.empty()) return std::nullopt;
  const group* entry = ::getgrnam(name.c_str());
  if (entry == nullptr) throw BadInput(fmt::format("there is no group named {:?}", name));
  return entry->gr_gid;
}

struct stat facts_of(const fs::path& path) {
  struct stat facts{};
  if (::lstat(path.c_str(), &facts) != 0) throw_errno("cannot examine " + path.string());
  return facts;
}

// A file has one group, so giving the ring to a second would shut out the VMs of the first.
void require_same_ring_group(const fs::path& ring, std::optional<gid_t> wanted) {
  if (!wanted || !fs::exists(ring)) return;
  if (const auto facts = facts_of(ring); (facts.st_mode & S_IWGRP) != 0 && facts.st_gid != *wanted) {
    throw BadInput(fmt::format(
        "{} is already shared with group number {}. Give --ring-group one group that every QEMU is in",
        ring.string(), facts.st_gid));
  }
}

// Root makes them as the folder's owner, who is the daemon's user and opens them the moment they appear.
void create_regions(const fs::path& ring, const fs::path& region) {
  transport::create_folder(ring.parent_path());
  const int before = ::setfsuid(facts_of(ring.parent_path()).st_uid);  // Has no effect for other users.
  transport::create_region<transport::RingRegion>(ring);
  transport::create_region<transport::GuestRegion>(region);
  ::setfsuid(static_cast<uid_t>(before));
}

void set_size_and_group(const fs::path& file, std::size_t size, std::optional<gid_t> qemu_group) {
  // We may be root, in a folder that another user can write.
  const auto opened = platform::Descriptor::open(file, O_RDWR | O_NOFOLLOW);
  if (fs::file_size(file) < size && ::ftruncate(opened.get(), static_cast<off_t>(size)) != 0)
    throw_errno("cannot extend " + file.string());
  if (qemu_group && (::fchown(opened.get(), static_cast<uid_t>(-1), *qemu_group) != 0 ||
                     ::fchmod(opened.get(), 0660) != 0)) {
    throw_errno("cannot set the group of " + file.string());
  }
}

// Returns the name by which QEMU opens the region.
fs::path share(const fs::path& file, std::size_t size, std::optional<gid_t> qemu_group) {
  set_size_and_group(file, size, qemu_group);
  const auto alias = libvirt_alias(file);
  if (!alias) return file;
  // A hard link, so that QEMU needs no way into the folder. Anything else by that name is left over: from
  // an earlier region, or from a QEMU that started too soon and made an empty file.
  const auto is_linked = [&] {
    return fs::is_regular_file(fs::symlink_status(*alias)) && fs::equivalent(file, *alias);
  };
  if (!is_linked()) {
    fs::remove(*alias);
    if (::link(file.c_str(), alias->c_str()) != 0 && !(errno == EEXIST && is_linked())) {
      throw_errno("cannot link " + alias->string());
    }
  }
  return *alias;
}

int remove_guest(const Arguments& arguments, const fs::path& region) {
  if (!fs::remove(region)) {
    throw BadInput(fmt::format("{} has no guest named {}", region.parent_path().string(), arguments.name));
  }
  if (const auto alias = libvirt_alias(region)) fs::remove(*alias);
  if (arguments.json) {
    print_json({{"removed", arguments.name}});
  } else {
    fmt::print("Removed {}\n", region.string());
  }
  return kExitFine;
}

int provision(const Arguments& arguments) {
  const fs::path region = fs::weakly_canonical(fs::absolute(arguments.regions)) /
                          transport::guest_path(arguments.regions, arguments.name).filename();
  if (arguments.remove) return remove_guest(arguments, region);

  const fs::path ring = transport::ring_path(region.parent_path());
  const auto group = group_named(arguments.group);
  const auto ring_group = arguments.ring_group.empty() ? group : group_named(arguments.ring_group);
  require_same_ring_group(ring, ring_group);
  create_regions(ring, region);
  // The ring's header is not checked, since a neighbour that scribbles must not keep this VM from starting.
  static_cast<void>(transport::map_region<transport::GuestRegion>(region, platform::Access::kRead));
  const VmFiles files{.ring = share(ring, transport::kRingDeviceSize, ring_group),
                      .region = share(region, transport::kPrivateDeviceSize, group)};
  const bool for_libvirt = files.region != region;

  if (arguments.json) {
    nlohmann::json result{
        {"name", arguments.name}, {"region", region}, {"qemu", qemu_arguments(files)}, {"libvirt", nullptr}};
    if (for_libvirt) result["libvirt"] = libvirt_devices(files);
    print_json(result);
    return kExitFine;
  }
  fmt::print("{} is ready.{}\n\n", region.string(),
             group ? "" : " If QEMU runs as another user, run this again with --group.");
  if (for_libvirt) {
    fmt::print("For libvirt, inside <devices>:\n\n{}\n", libvirt_devices(files));
  } else {
    fmt::print("libvirt can use it only from a plainly named folder directly in /dev/shm.\n\n");
  }
  fmt::print("For QEMU:\n\n{}", as_shell_lines(qemu_arguments(files)));
  return kExitFine;
}

}  // namespace

void add_provision_command(Command& tool) {
  auto command =
      tool.subcommand("provision", "On a host: make a VM's region, and print its libvirt and QEMU devices");
  auto& arguments = command.arguments<Arguments>();
  command.required("name", arguments.name, "The guest")
      .option("--group", arguments.group, "A group of the user that QEMU runs as, such as libvirt-qemu")
      .option("--ring-group", arguments.ring_group, "A group that every QEMU is in, if --group is not one")
      .flag("--remove", arguments.remove, "Delete the guest's region instead")
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([&arguments] { return provision(arguments); });
}

}  // namespace cotime::cli
