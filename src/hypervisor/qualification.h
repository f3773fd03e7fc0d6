// The record that `cotime qualify` has seen a KVM guest's counter run off this host's crystal.
//
// That is a property of the host, so one pass serves all its VMs. It names the machine and its kind of CPU,
// and so counts for nothing on a copy of the disk, or after a change of processor. It also lists the kinds of
// rate, unscaled or scaled, that have been seen to hold. The host states no rate of another kind.
#pragma once

#include <string>

#include "hypervisor/places.h"
#include "hypervisor/tsc_rate.h"
#include "protocol/records/launch.h"

namespace cotime::vm {

// These take effect for the guests that are running, as well as for later launches. A new pass keeps the
// kinds of rate that the last one had, and adds that of `held`, if that is certain.
void record_pass(const Places& places = {}, const TscRate& held = {});
void revoke_pass(const Places& places = {});
void revoke_rates(const Places& places = {});

[[nodiscard]] bool has_pass(const Places& places = {});

// Why the host does not state that rate, or else nothing.
[[nodiscard]] std::string why_unstated(const TscRate& rate, const Places& places);

// Sets what rests on the pass, in the launch of a guest that is vouched for.
void apply_pass(records::Launch& launch, const TscRate& rate, const Places& places);

}  // namespace cotime::vm
