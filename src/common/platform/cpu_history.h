// What has happened to the machine's CPUs since it booted, as far as it can have moved a TSC.
//
// sysfs numbers its folders in the order in which it makes them. So the numbers tell what came later than
// what, even to a program that was not running at the time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace cotime::platform {

// The CPUs that are online, in order, whether or not this process may use them.
[[nodiscard]] std::vector<int> online_cpus(const std::filesystem::path& root = "/");

// Rises whenever a CPU has been brought online, also one that was online before. On a host, KVM may then move
// every guest's TSC forward. 0 without sysfs.
[[nodiscard]] std::uint64_t last_cpu_start(const std::filesystem::path& root = "/");

// True while there is a CPU that was plugged in after the boot, online or not. QEMU may start its TSC at 0.
[[nodiscard]] bool has_hot_plugged_cpu(const std::filesystem::path& root = "/");

// True once a program has written a model-specific register, such as one CPU's TSC or TSC_ADJUST. The kernel
// records that one was written, but not which. If a boot option has left the same record, it is true unless
// the kernel has refused such writes all along.
[[nodiscard]] bool registers_were_written(const std::filesystem::path& root = "/");

}  // namespace cotime::platform
