#include "guest/devices.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "platform/machine.h"
#include "platform/mapping.h"
#include "transport/device.h"

namespace cotime::guest {
namespace {

namespace fs = std::filesystem;

// The memory of each ivshmem device is its third PCI resource.
std::vector<fs::path> shared_memories(const fs::path& pci_devices) {
  std::vector<fs::path> memories;
  std::error_code no_pci_bus;
  for (const auto& entry : fs::directory_iterator{pci_devices, no_pci_bus}) {
    const fs::path& device = entry.path();
    if (platform::first_word_of(device / "vendor") == "0x1af4" &&
        platform::first_word_of(device / "device") == "0x1110") {
      // No driver switches on a device that was plugged in after boot. Where the agent's unit forbids this
      // write, the package's udev rule has already made it.
      if (platform::first_word_of(device / "enable") == "0") std::ofstream{device / "enable"} << 1;
      memories.push_back(device / "resource2");
    }
  }
  std::ranges::sort(memories);
  return memories;
}

std::uint64_t magic_of(const fs::path& memory) try {
  const platform::Mapping head{memory, platform::Access::kRead, sizeof(transport::RegionHeader)};
  return head.as<const transport::RegionHeader>().magic.load(std::memory_order_acquire);
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format(
      "{}. The agent must be root, and the kernel must not be in lockdown, which Secure Boot turns on",
      error.what()));
}

fs::path the_only(const std::vector<fs::path>& found, std::string_view what, std::size_t devices) {
  if (found.size() == 1) return found.front();
  throw std::runtime_error(fmt::format(
      "{} of this VM's {} ivshmem-plain devices hold cotime's {}, and exactly one must. On the host, run "
      "`cotime provision NAME` before the VM starts, and give the VM the two devices that it prints. An "
      "agent that runs on the host itself needs --regions and --name",
      found.size(), devices, what));
}

void let_all_read(const fs::path& file) {
  using fs::perms;
  fs::permissions(file, perms::owner_read | perms::owner_write | perms::group_read | perms::others_read);
}

}  // namespace

Devices claim_devices(const fs::path& root) {
  const auto memories = shared_memories(root / "sys/bus/pci/devices");
  std::vector<fs::path> rings;
  std::vector<fs::path> regions;
  for (const fs::path& memory : memories) {
    const auto size = fs::file_size(memory);
    if (size == transport::kRingDeviceSize) rings.push_back(memory);
    if (size == transport::kPrivateDeviceSize && magic_of(memory) == transport::GuestRegion::kMagic) {
      regions.push_back(memory);
    }
  }
  // A neighbour may have scribbled over the ring's magic, so it is consulted only to settle a tie.
  if (rings.size() > 1) {
    std::erase_if(rings,
                  [](const fs::path& ring) { return magic_of(ring) != transport::RingRegion::kMagic; });
  }
  Devices devices{.ring = the_only(rings, "ring", memories.size()),
                  .region = the_only(regions, "private region", memories.size())};
  let_all_read(devices.region);
  if (const fs::path vmclock = root / "dev/vmclock0"; fs::exists(vmclock)) {
    let_all_read(vmclock);
    devices.vmclock = vmclock;
  }
  return devices;
}

}  // namespace cotime::guest
