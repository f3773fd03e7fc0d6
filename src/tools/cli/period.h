// The span of UTC that an operator asks about.
#pragma once

#include <string>

#include "common/base/time.h"
#include "storage/events/period.h"
#include "tools/cli/command.h"

namespace cotime::cli {

using events::Period;

enum class End : bool { kFirst, kLast };

// Takes "2027-01-05 03:12:00+01:00", of which the seconds, the zone (UTC), and the time (midnight) or the
// date (the last such time before `now`) may be left out; or a span before `now`, such as "90m". The last
// end of a date, a minute or a second is its last nanosecond. Throws BadInput.
[[nodiscard]] Nanos parse_moment(const std::string& text, Nanos now, End end = End::kFirst);

// What --at means.
[[nodiscard]] Period around(const std::string& text, Nanos now);

// `period`, with the ends that the command's --since and --until give. Throws BadInput.
[[nodiscard]] Period period_of(const Command& command, const std::string& since, const std::string& until,
                               Nanos now, Period period = {});

}  // namespace cotime::cli
