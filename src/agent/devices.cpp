#include "agent/devices.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "common/platform/descriptor.h"
#include "common/platform/machine.h"
#include "common/platform/mapping.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"
#include "protocol/transport/device.h"

namespace cotime::guest {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kIvshmem = "0x1110";
constexpr std::string_view kVirtioPmem = "0x105b";

std::vector<fs::path> qemu_devices(const fs::path& root, std::string_view kind) {
  auto devices = platform::entries_of(root / "sys/bus/pci/devices");
  std::erase_if(devices, [kind](const fs::path& device) {
    return platform::first_word_of(device / "vendor") != "0x1af4" ||
           platform::first_word_of(device / "device") != kind;
  });
  return devices;
}

std::uint64_t magic_of(const fs::path& memory) {
  const platform::Mapping head{memory, platform::Access::kRead, sizeof(transport::RegionHeader)};
  return head.as<const transport::RegionHeader>().magic.load(std::memory_order_acquire);
}

// A /dev/dax can be opened just before its driver is ready, and mapping that descriptor crashes the kernel.
// Once it opens, the driver is ready or holds the device's lock. A write of the power setting takes that
// lock.
void await_driver(const fs::path& node, const fs::path& device) {
  static_cast<void>(platform::Descriptor::open(node, O_RDONLY));
  const fs::path setting = device / "power/control";
  if (const std::string value = platform::first_word_of(setting); !value.empty())
    std::ofstream{setting} << value;
}

struct Search {
  std::vector<fs::path> found;
  std::string obstacle;  // Why a device could not be examined.

  void examine(const fs::path& memory, std::uint64_t magic, std::string_view hint,
               const fs::path& dax_device = {}) try {
    if (!dax_device.empty()) await_driver(memory, dax_device);
    if (magic_of(memory) == magic) found.push_back(memory);
  } catch (const std::system_error& error) {
    obstacle = fmt::format("{}. {}", error.what(), hint);
  }
};

// The memory of an ivshmem device is its third PCI resource. Size comes first: see
// protocol/transport/device.h.
Search search_ivshmem(const fs::path& root, std::size_t size, std::uint64_t magic) {
  Search search;
  for (const fs::path& device : qemu_devices(root, kIvshmem)) {
    std::error_code unplugged;
    if (fs::file_size(device / "resource2", unplugged) != size) continue;
    // No driver switches on a device that was plugged in after boot. Where the agent's unit forbids this
    // write, the package's udev rule has already made it.
    if (platform::first_word_of(device / "enable") == "0") std::ofstream{device / "enable"} << 1;
    search.examine(device / "resource2", magic,
                   "The agent must be root, and a kernel in lockdown, as under Secure Boot, needs the pmem "
                   "carrier: on the host, run `cotime attach NAME`");
  }
  return search;
}

// A kernel without /dev/dax has a file instead, which is empty until mount-region has done its work.
std::vector<fs::path> our_pmem_devices(const fs::path& root) {
  std::error_code absent;
  if (const fs::path file = root / "dev/cotime-region"; !fs::is_empty(file, absent) && !absent) return {file};
  std::vector<fs::path> nodes;
  for (const fs::path& device : platform::entries_of(root / "sys/bus/dax/devices")) {
    if (platform::first_word_of(device / "../uuid") == transport::kNamespaceUuid) {
      nodes.push_back(root / "dev" / device.filename());
    }
  }
  return nodes;
}

// ACPI's root device for NVDIMMs.
bool takes_nvdimms(const fs::path& root) { return fs::exists(root / "sys/bus/acpi/devices/ACPI0012:00"); }

fs::path find_region(const fs::path& root) {
  Search search = search_ivshmem(root, transport::kPrivateDeviceSize, transport::GuestRegion::kMagic);
  const auto pmem = our_pmem_devices(root);
  for (const fs::path& node : pmem) {
    search.examine(node, transport::GuestRegion::kMagic, "The agent must be root, and device_dax loaded",
                   root / "sys/bus/dax/devices" / node.filename());
  }
  if (search.found.size() == 1) return search.found.front();
  if (!search.found.empty()) {
    throw std::runtime_error(
        fmt::format("{} devices hold a private region of cotime's, and only one may. On the "
                    "host, run `cotime attach NAME`",
                    search.found.size()));
  }
  if (!search.obstacle.empty()) throw std::runtime_error(search.obstacle);
  if (pmem.empty() && (takes_nvdimms(root) || !qemu_devices(root, kVirtioPmem).empty())) {
    throw std::runtime_error(
        "this VM has a virtio-pmem device or an NVDIMM, but neither a /dev/dax of cotime's nor "
        "/dev/cotime-region. Either "
        "the VM has no region: see `cotime vms` on the host. Or the kernel lacks a module: it needs "
        "virtio_pmem or nfit, nd_pmem, and dax_pmem with device_dax or else ext4. See `journalctl -u "
        "cotime-region`");
  }
  throw std::runtime_error(
      "no device of this VM holds a cotime region. On the host, `cotime vms` says why if the VM is attached; "
      "if not, run `cotime attach NAME`, then shut the VM down and start it. An agent that runs on the host "
      "itself needs --regions and --name");
}

// A neighbour may have written over its header, but the daemon soon mends that.
fs::path find_ring(const fs::path& root) {
  const auto rings = search_ivshmem(root, transport::kRingDeviceSize, transport::RingRegion::kMagic).found;
  return rings.size() == 1 ? rings.front() : fs::path{};
}

// Once they have made a plain disk of a pmem device, only mount-region can show its region.
bool drivers_are_to_come(const fs::path& root) {
  auto devices = qemu_devices(root, kVirtioPmem);
  if (takes_nvdimms(root)) devices.emplace_back("ACPI0012:00");
  for (const fs::path& disk : platform::entries_of(root / "sys/block")) {
    std::error_code gone;
    const fs::path place = fs::read_symlink(disk, gone);
    std::erase_if(devices,
                  [&](const fs::path& device) { return std::ranges::count(place, device.filename()) != 0; });
  }
  return !devices.empty();
}

void let_all_read(const fs::path& file) {
  using fs::perms;
  fs::permissions(file, perms::owner_read | perms::owner_write | perms::group_read | perms::others_read);
}

}  // namespace

DevicePaths claim_devices(const fs::path& root) {
  DevicePaths devices{.region = find_region(root)};
  devices.ring = find_ring(root);
  let_all_read(devices.region);
  if (const fs::path vmclock = root / "dev/vmclock0"; fs::exists(vmclock)) {
    let_all_read(vmclock);
    devices.vmclock = vmclock;
  }
  return devices;
}

DevicePaths await_devices(const fs::path& root) {
  // udev loads four modules in turn, and nothing orders a service after that.
  constexpr auto kPatience = 5s;
  constexpr auto kStep = 50ms;
  for (auto waited = 0ms;; waited += kStep) {
    try {
      return claim_devices(root);
    } catch (const std::runtime_error&) {
      if (waited >= kPatience || !drivers_are_to_come(root)) throw;
    }
    platform::sleep_for(kStep);
  }
}

bool devices_changed(const DevicePaths& devices, const fs::path& root) {
  // The pmem carrier has no ring, and is spared the search.
  return devices.ring.empty() && devices.region.filename() == "resource2" && !find_ring(root).empty();
}

}  // namespace cotime::guest
