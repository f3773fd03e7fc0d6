// The record that `cotime qualify` has seen a KVM guest's counter run off this host's crystal.
//
// That is a property of the host, so one pass serves all its VMs. It names the machine and its kind of CPU,
// and so counts for nothing on a copy of the disk, or after a change of processor.
#pragma once

#include "vm/places.h"

namespace cotime::vm {

// Both take effect for the guests that are running, as well as for later launches.
void record_pass(const Places& places = {});
void revoke_pass(const Places& places = {});

[[nodiscard]] bool has_pass(const Places& places = {});

}  // namespace cotime::vm
