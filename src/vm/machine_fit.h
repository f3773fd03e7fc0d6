// Whether a VM's machine can take cotime's devices, and where.
#pragma once

#include "vm/definition.h"

namespace cotime::vm {

// Throws BadInput, with the cause, if the VM would not start with that carrier.
void require_fit(const Definition& definition, regions::Carrier carrier);

// A slot of the root PCI bus, for a device that libvirt does not know of. Throws BadInput if there is none.
[[nodiscard]] int free_slot(const Definition& definition);

// Throws BadInput if the pmem device's slot, which libvirt takes for free, has been given to another.
void require_own_slot(const Definition& definition);

}  // namespace cotime::vm
