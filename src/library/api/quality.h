// What the host's time daemon says of its grandmaster, in the form that IEC 61850's sampled values need.
#pragma once

#include <cotime.h>

#include <cstdint>

#include "protocol/records/translation.h"

namespace cotime::clock {

// `standing` is from the same translation as `stated`, and says whether that is still fresh. cotime.h
// explains the other two, which only `smp_synch` depends on.
[[nodiscard]] cotime_quality quality_of(const cotime_standing& standing, const records::SourceQuality& stated,
                                        std::int64_t own_error_ns = COTIME_UNBOUNDED,
                                        std::int64_t limit_ns = 0);

}  // namespace cotime::clock
