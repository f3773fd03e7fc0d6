// Taking a guest's region out of use.
//
// A mapping outlives the file's name. A guest whose region has been deleted or replaced goes on watching the
// old one, where no marker will ever arrive. So the old one is voided, which leaves its readers unbounded.
#pragma once

#include <filesystem>

#include "common/platform/mapping.h"
#include "protocol/transport/layout.h"

namespace cotime::regions {

// Ends every bound that rests on the region, and withdraws its launch.
void void_region(transport::GuestRegion& region);

// Lets the guest's clock leave `epoch` for the timescale that is served, however far behind that is.
transport::HostConsent give_consent(const platform::Mapping& region, std::uint64_t epoch);

// The region alone says whether the host's consent stands. Once its agent has answered, this deletes the copy
// that the next region at `path` would get. False while the consent stands.
bool settle_consent(const std::filesystem::path& path, const transport::GuestRegion& region);

// Voids the file, if it is a region, and deletes it. False if there was none.
bool remove_region(const std::filesystem::path& path);

}  // namespace cotime::regions
