// What a real VM's agent maps: two of QEMU's ivshmem-plain devices, and Linux's vmclock if there is one.
#pragma once

#include <filesystem>

namespace cotime::guest {

struct Devices {
  std::filesystem::path ring;     // Both can be given to transport::map_region.
  std::filesystem::path region;   // The private one.
  std::filesystem::path vmclock;  // Empty if there is none.
};

// Tells the regions from each other, and from other programs' ivshmem devices, by size and magic. Lets every
// user read the private region and vmclock, since each read of the clock checks them, and only the agent
// write. Needs root. Throws std::runtime_error, with the remedy, unless there is exactly one of each region.
[[nodiscard]] Devices claim_devices(const std::filesystem::path& root = "/");

}  // namespace cotime::guest
