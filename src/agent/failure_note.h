// Keeps the record of failed assumptions in the region and in the state folder too, for an agent that finds
// the clock page lost. The file is absent while nothing has failed in this boot.
#pragma once

#include <memory>

#include "agent/service.h"
#include "protocol/transport/layout.h"
#include "servo/sync/assumptions.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_failure_note(const ServiceContext& context);

// For an agent without a page's record. It waits for the disk only if the region has no note, and for half a
// second. The service hands over whatever the disk says later. If the note `may_be_lost`, its absence is no
// good news.
[[nodiscard]] sync::FailureRecord noted_failures(const Options& options, transport::GuestRegion& region,
                                                 std::uint64_t boot, bool may_be_lost);

}  // namespace cotime::guest
