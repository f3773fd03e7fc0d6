// Whether a VM has physical addresses to spare. QEMU refuses to start one whose memory, room for memory
// devices and hole for PCI devices do not fit its processor's. Where they end depends on the host, the
// machine type and QEMU's version, so QEMU is asked, unless the VM is far from any limit. See
// journal/pmem-room.md.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "hypervisor/definition.h"

namespace cotime::vm {

// Starts a VM of that XML and ends it. Returns why it did not start, if so. Throws if it cannot try.
using TrialStart = std::function<std::string(const std::string& xml)>;

// A maxmem in KiB that fits on every host. 0 if the definition has settings of its own for its addresses.
[[nodiscard]] std::int64_t sure_maxmem(const Definition& definition);

// A VM that has the same addresses, but no devices and none of the other's files. `memory` is in KiB.
[[nodiscard]] std::string trial_definition(const Definition& definition, std::int64_t memory,
                                           const std::vector<std::string>& more_arguments);

// `attach` notes this in the metadata, as `addresses`.
[[nodiscard]] std::string address_settings_digest(const Definition& definition);

// Throws BadInput if that note differs. 0.5.0 and earlier made none.
void require_addresses_as_attached(const Definition& definition);

}  // namespace cotime::vm
