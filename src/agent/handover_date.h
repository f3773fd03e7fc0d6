// The date that a marker would have had, for a clock that restarts with no bound after its region was lost.
// It never reaches the estimate.
#pragma once

#include <filesystem>

#include "protocol/records/host_status.h"

namespace cotime::guest {

// Gives the date for the next region, which is in the host's `folder`. A VM has no such folder, and gets no
// date.
[[nodiscard]] records::Dated handover_date(const std::filesystem::path& folder,
                                           const records::HostStatus& status);

}  // namespace cotime::guest
