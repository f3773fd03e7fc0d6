// The arguments by which `cotime launch` fixes a VM's TSC, and whether a QEMU has kept to them.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace cotime::vm {

// With invtsc, QEMU saves a VM only at a fixed frequency. No emulator has invtsc, so `enforce` keeps QEMU
// from emulating a VM that is vouched for.
[[nodiscard]] std::vector<std::string> tsc_arguments(std::int64_t tsc_hz);

// Why that QEMU may not have the TSC which those arguments ask for, or else nothing.
[[nodiscard]] std::string doubt_of_qemu(pid_t qemu, std::int64_t tsc_hz);

}  // namespace cotime::vm
