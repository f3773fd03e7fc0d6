// The VMs that have cotime's devices, whether or not they run. A VM that is off has no region to show it.
#pragma once

#include <nlohmann/json.hpp>

#include "hypervisor/hypervisor.h"
#include "hypervisor/places.h"

namespace cotime::vm {

// An array, by name, of objects with these keys: name, uuid, running, carrier, regions, may_change_epoch,
// guest (its region's name, or null), vouched, and trouble (why a running VM is not vouched for, or null).
[[nodiscard]] nlohmann::json attached_vms(Hypervisor& hypervisor, const Places& places = {});

}  // namespace cotime::vm
