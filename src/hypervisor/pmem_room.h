// Room for the pmem device in a VM's address space, above its memory.
//
// It is asked of QEMU directly. libvirt's own way, <maxMemory>, needs a NUMA cell, and that would fix the
// VM's memory and vCPUs at their present numbers.
#pragma once

#include <string>
#include <vector>

#include "hypervisor/address_space.h"
#include "hypervisor/definition.h"

namespace cotime::vm {

// True for an NVDIMM too.
[[nodiscard]] bool has_pmem(const Definition& definition);

// The arguments that give QEMU that room. They also make it refuse a DIMM or a virtio-mem device: libvirt 9.0
// ends a VM that has one beside virtio-pmem, when libvirtd next starts. Throws BadInput if the VM needs such
// a device, or has no room.
[[nodiscard]] std::vector<std::string> room_arguments(const Definition& definition, regions::Carrier carrier,
                                                      const TrialStart& trial);
void remove_room_arguments(Definition& definition);

// What an attached VM loses by the room, if anything, as the rest of a sentence about it.
[[nodiscard]] std::string cost_of_room(const Definition& definition);

// Undoes what 0.4.0 and earlier did instead: they raised or added <maxMemory>, and added a cell if need be.
void remove_room_in_elements(Definition& definition, bool added_most, bool added_cell);

// Throws BadInput if a VM with the pmem device has outgrown its room, or can get another memory device.
void require_sound_room(const Definition& definition);

}  // namespace cotime::vm
