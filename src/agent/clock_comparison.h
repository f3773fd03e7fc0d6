// Compares this guest's system clock with the host's UTC.
#pragma once

#include <cotime.h>

#include <optional>

#include "common/base/time.h"

namespace cotime::guest {

struct ClockComparison {
  Nanos system_time{};
  Nanos offset{};  // The system clock less the host's UTC.
  // The error of the comparison plus that of the reading. The translation's bound is left out: with no
  // steering limit declared it is milliseconds wide, though its true error is as small as ever.
  Nanos bound{};
};

// Empty unless the guest is SYNCED and has a translation.
[[nodiscard]] std::optional<ClockComparison> compare_clocks(cotime_clock* clock);

}  // namespace cotime::guest
