// Feeds the host's UTC to chrony's SOCK refclock, so that unmodified applications gain from it too.
//
// That protocol has no room for an error bound, so the feed is silent unless guest and daemon are well.
// The control command "chrony" returns {"socket": PATH, "state": "off" | "waiting" | "feeding" | "failing",
// "detail": TEXT, "sent": N, "tai_offset_s": N, "offset_ns": N | null, "bound_ns": N | null}. The TAI
// offset is this guest's kernel's, and the last two are a ClockComparison.
#pragma once

#include <memory>

#include "agent/service.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_chrony_feed(const ServiceContext& context);

}  // namespace cotime::guest
