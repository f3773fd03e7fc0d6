// Raising a guest's marker on the host, with or without a daemon.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "platform/descriptor.h"
#include "records/host_status.h"

namespace cotime::transport {

// For a guest whose counter freezes or jumps, before it runs again. `date` gives the host's time. It is
// called once every reader can see the marker, so no earlier reading was taken after that time. Returns the
// number of marks so far.
std::uint64_t raise_marker(records::HostStatus& host_status, const std::function<records::Dated()>& date);

// Dates the marker by the reference that the region was last served from.
std::uint64_t raise_marker(records::HostStatus& host_status);

// The daemon also notes its reference in its lock file, since a region that is cut short forgets it.
void note_reference(const platform::Descriptor& daemon_lock, std::uint64_t timescale, std::int64_t reference);

// If `file` is a guest's region that has been cut short, makes it whole in place, so that a marker reaches
// those who map it. The reference comes from the daemon's note in `folder`.
void regrow_region(const std::filesystem::path& file, const std::filesystem::path& folder);

}  // namespace cotime::transport
