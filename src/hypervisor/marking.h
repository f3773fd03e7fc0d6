// Marking guests, for the command and for the hooks. A name stands for the guest that has it, and for the VM
// that has it, whatever its region is called. No name stands for every guest.
#pragma once

#include "protocol/regions/notify.h"
#include "protocol/transport/marking.h"

namespace cotime::vm {

// Those guests, with what the libvirt hook has recorded of them. `folder` has no link in its path.
[[nodiscard]] regions::Sought sought_guests(const std::filesystem::path& folder,
                                            const std::optional<std::string>& name);

// Raises the marker of a region that belongs in `folder`. Hold the FolderLock meanwhile.
transport::Raised mark_region(records::HostStatus& host_status, const std::filesystem::path& folder);

struct Marked {
  regions::Notified outcome;                   // A marker that gets no date is a failure.
  std::map<std::string, std::uint64_t> marks;  // How many each guest has had so far.
};

[[nodiscard]] Marked mark_guests(const std::filesystem::path& folder, const std::optional<std::string>& name);

}  // namespace cotime::vm
