// Keeps the record of failed assumptions in the region and in the state folder too, for an agent that finds
// the clock page lost. The file is absent while nothing has failed in this boot.
#pragma once

#include <memory>

#include "agent/service.h"
#include "protocol/transport/layout.h"
#include "servo/sync/assumptions.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_failure_note(const ServiceContext& context);

// Reads the note, for an agent that has no record from a page. It waits for the disk only if the region has
// no note, and then for half a second at most. The service passes on an answer that comes later. If the note
// `may_be_lost`, a missing note does not show that nothing has failed.
[[nodiscard]] sync::FailureRecord noted_failures(const Options& options, transport::GuestRegion& region,
                                                 std::uint64_t boot, bool may_be_lost);

}  // namespace cotime::guest
