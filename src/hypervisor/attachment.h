// The changes to a VM's definition by which it is attached to cotime, and their undoing.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "hypervisor/address_space.h"
#include "hypervisor/definition.h"

namespace cotime::vm {

struct Attachment {
  regions::Carrier carrier = regions::Carrier::kPmem;
  std::filesystem::path regions;
  bool may_change_epoch = false;
  std::int64_t tsc_hz = 0;        // For a KVM guest that does not fix its own; 0 if it is unknown.
  bool tsc_hz_is_chosen = false;  // It then replaces one that an earlier attachment added.
  TrialStart trial;               // Needed only for a VM that may be short of addresses.
};

// Replaces any earlier attachment, also one made by hand. Throws BadInput if this VM cannot be attached so.
void attach(Definition& definition, const Attachment& attachment);

// Removes the devices, and whatever else `attach` added and nobody has changed since. False if there was
// nothing to remove.
bool detach(Definition& definition);

// libvirt adds PCI controllers for devices that need them. This notes in the definition that it has `kept`
// those that it was not `given`, so that `detach` removes them too. False if there are none.
bool claim_controllers(Definition& kept, const Definition& given);

// 0 unless it is a KVM guest with a fixed frequency.
[[nodiscard]] std::int64_t fixed_tsc_hz(const Definition& definition);

// True if `attach` would need Attachment::tsc_hz.
[[nodiscard]] bool lacks_tsc_hz(const Definition& definition);

// True if the hook does the same for both.
[[nodiscard]] bool attached_alike(const Definition& one, const Definition& other);

// Throws BadInput unless it is one that a processor could have, or 0.
void require_plausible_tsc_hz(std::int64_t tsc_hz);

// The host's TSC frequency, from libvirt's capabilities, or 0 if they do not give it.
[[nodiscard]] std::int64_t host_tsc_hz(const std::string& capabilities);

}  // namespace cotime::vm
