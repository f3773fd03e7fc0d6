// libvirt's QEMU hook: it gives each launch of a VM a region of its own, marked and vouched for.
//
// Every start, restore, snapshot revert and incoming migration is a launch with a new QEMU. So a region lasts
// from `prepare` to `release`, and is named after the VM as it is called then. The file in the VM's
// definition is only the name by which that QEMU finds it, which is why a clone may have the same one.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string_view>

#include "hypervisor/definition.h"
#include "hypervisor/places.h"

namespace cotime::vm {

// The VM must not be resumed.
struct LaunchRefused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws only to refuse the operation: a restore or migration whose region could not be marked, or a launch
// that would open a region of another's. Any other trouble goes to the system log and the launch's record.
// `daemon` is the pid of libvirt's.
void run_hook(std::string_view operation, const Definition& definition, std::int64_t daemon,
              const Places& places);

}  // namespace cotime::vm
