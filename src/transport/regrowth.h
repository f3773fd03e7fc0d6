// Making a guest's region whole again after it has been cut short or replaced, with no daemon.
#pragma once

#include <cstdint>
#include <filesystem>

#include "platform/descriptor.h"
#include "records/host_status.h"

namespace cotime::transport {

// The daemon notes its reference in its lock file, since a region that is cut short forgets it.
void note_reference(const platform::Descriptor& daemon_lock, std::uint64_t timescale, std::int64_t reference);

// If `file` is a guest's region that has been cut short, makes it whole in place, so that a marker reaches
// those who map it. The reference comes from the daemon's note in `folder`.
void regrow_region(const std::filesystem::path& file, const std::filesystem::path& folder);

// Lets markers be dated in a region that no daemon has served yet. The reference is that of the `earlier`
// region, or else the one in the daemon's note.
void inherit_reference(records::HostStatus& heir, const records::HostStatus& earlier,
                       const std::filesystem::path& folder);

}  // namespace cotime::transport
