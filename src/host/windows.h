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

  // With more guests than this, a sleep between windows would be too short to save anything.
  [[nodiscard]] static constexpr bool leave_time_to_sleep(std::size_t guests) {
    return spread(guests) < kPeriod * 2 / 3;
  }

  // For a guest that is still waiting when a window closes, there is an extra one. The pause before it
  // lets guests run that were queued for the daemon's core.
  static constexpr Nanos kExtraLength{300'000};
  static constexpr int kMostExtra = 3;
  [[nodiscard]] static constexpr HostTime extra_opening(HostTime closed) {
    constexpr Nanos kPause{700'000};
    const HostTime regular = next_opening(closed);
    return regular - closed > kPeriod / 2 ? closed + kPause : regular;
  }
};

}  // namespace cotime::host
