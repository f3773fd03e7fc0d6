// Waiting for one deadline, and the verdict on a reading.
#pragma once

#include <cotime.h>

#include "clock/reader.h"

namespace cotime::clock {

// Whether `now` can be fired on, given that the disruptions and the epoch are still those of the wait.
[[nodiscard]] inline bool trusts(Reader& reader, const cotime_reading& now, std::int64_t max_error_ns) {
  // A clock that stands at a marker may do so for as long as the daemon is away.
  return now.status != COTIME_UNSYNCED && now.error_ns <= max_error_ns &&
         (now.error_ns != COTIME_UNBOUNDED || !reader.outlook().stands);
}

// As cotime_wait_step.
int wait_step(Reader& reader, cotime_wait& wait, cotime_reading& reading);

}  // namespace cotime::clock
