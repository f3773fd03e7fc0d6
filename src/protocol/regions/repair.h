// Making a guest's region whole again after it has been cut short or replaced, with no daemon.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "common/platform/descriptor.h"
#include "protocol/records/claim.h"
#include "protocol/transport/layout.h"

namespace cotime::regions {

// The daemon notes its reference in its lock file, since a region that is cut short forgets it.
void note_reference(const platform::Descriptor& daemon_lock, std::uint64_t timescale, std::int64_t reference);

// Gives a signal to a region that was cut short or written over, and so ends the clock page that had claimed
// it. A fresh signal would look just like that of a guest which was never marked, and hide the damage.
void note_damage(records::Claim& claim, records::HostStatus& status);

// If `file` is a guest's region that has been cut short, makes it whole in place, so that a marker reaches
// those who map it. The reference comes from the daemon's note in `folder`.
void repair_region(const std::filesystem::path& file, const std::filesystem::path& folder);

// Makes an open region whole, and has `change` write to it. That is repeated if the file is cut short
// meanwhile, which a process lives through only after platform::survive_lost_pages(). Throws BadInput if the
// file is not a region of this release, and std::system_error if it cannot be made whole. It had the name
// `path`.
void change_region(const platform::Descriptor& file, const std::filesystem::path& path,
                   const std::function<void(transport::GuestRegion&)>& change);

// Lets markers be dated in a region that no daemon has served yet. The reference is that of the `earlier`
// region, or else the one in the daemon's note.
void inherit_reference(records::HostStatus& heir, const records::HostStatus& earlier,
                       const std::filesystem::path& folder);

}  // namespace cotime::regions
