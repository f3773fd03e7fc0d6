// Finds the devices that a VM's agent maps: its private region, and the ring and Linux's vmclock if it has
// them.
#pragma once

#include <filesystem>

namespace cotime::guest {

struct DevicePaths {
  std::filesystem::path ring;     // Empty if there is none. Both can be given to regions::map_region.
  std::filesystem::path region;   // A /dev/dax device, /dev/cotime-region, or an ivshmem device's memory.
  std::filesystem::path vmclock;  // Empty if there is none.
};

// Takes only devices that hold cotime's own header, and writes to none. Lets every user read the private
// region and vmclock, since each read of the clock checks them, and only the agent write. Needs root. Throws
// std::runtime_error, with the remedy, unless there is exactly one private region.
[[nodiscard]] DevicePaths claim_devices(const std::filesystem::path& root = "/");

// Like claim_devices(), for the agent's start. While the guest boots, it first waits for a pmem device's
// drivers.
[[nodiscard]] DevicePaths await_devices(const std::filesystem::path& root = "/");

// True if these lack a ring, and claim_devices() would now find one.
[[nodiscard]] bool devices_changed(const DevicePaths& devices, const std::filesystem::path& root = "/");

}  // namespace cotime::guest
