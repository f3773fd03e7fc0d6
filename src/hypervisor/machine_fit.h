// Whether a VM's machine can take cotime's devices, and where.
#pragma once

#include "hypervisor/definition.h"

namespace cotime::vm {

// Throws BadInput, with the cause, if the VM would not start with that carrier.
void require_fit(const Definition& definition, regions::Carrier carrier);

// Free slots of the root PCI bus, if libvirt's own choice might move the VM's other devices, and so rename
// its network cards. Otherwise none, since a device on q35's root bus cannot be unplugged.
[[nodiscard]] std::vector<int> slots_for_ivshmem(const Definition& definition);

// A slot of that bus, for a device that libvirt does not know of. Throws BadInput if there is none.
[[nodiscard]] int free_slot(const Definition& definition);

// Throws BadInput if the pmem device's slot, which libvirt takes for free, has been given to another.
void require_own_slot(const Definition& definition);

}  // namespace cotime::vm
