// When a daemon that sleeps meets its guests.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace cotime::host {

struct Windows {
  static constexpr Nanos kPeriod{7'812'500};

  [[nodiscard]] static constexpr HostTime next_opening(HostTime now) {
    return now + kPeriod - now.time_since_epoch() % kPeriod;
  }

  // The guests' rounds are spread over this much of each period: a burst takes about 12 us.
  [[nodiscard]] static constexpr Nanos spread(std::size_t guests) {
    return std::min(Nanos{14'000} * static_cast<std::int64_t>(guests), kPeriod);
  }

  // Guests wake late by a varying amount, so the daemon stays this much longer.
  static constexpr Nanos kGrace{120'000};

  // Guests that share a core come one after another. The daemon stays for as long as they keep coming, up
  // to a limit.
  static constexpr Nanos kQuiet{70'000};
  [[nodiscard]] static constexpr Nanos most_overtime(std::size_t guests) {
    return std::min(kQuiet * static_cast<std::int64_t>(guests), kPeriod);
  }
};

}  // namespace cotime::host
