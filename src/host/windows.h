// When a daemon that sleeps meets its guests.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace cotime::host {

struct Windows {
  static constexpr Nanos kPeriod{7'812'500};

  // The guests' rounds are spread over this much of each period: a burst takes about 12 us.
  [[nodiscard]] static constexpr Nanos spread(std::size_t guests) {
    return std::min(Nanos{14'000} * static_cast<std::int64_t>(guests), kPeriod);
  }

  // Guests wake late by a varying amount, so the daemon stays this much longer.
  static constexpr Nanos kGrace{120'000};

  // It does not leave in the middle of a burst, but a flood cannot keep it for long.
  static constexpr Nanos kQuiet{15'000};
  static constexpr Nanos kMostOvertime{200'000};
};

}  // namespace cotime::host
