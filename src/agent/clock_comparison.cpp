#include "agent/clock_comparison.h"

#include "common/base/kernel_clocks.h"

namespace cotime::guest {

std::optional<ClockComparison> compare_clocks(cotime_clock* clock) {
  // The first try runs on cold caches, and any may be interrupted.
  constexpr int kTries = 5;
  cotime_reading best{};
  Nanos middle{};
  Nanos narrowest = kUnbounded;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Nanos before = utc_now();
    const cotime_reading reading = cotime_now(clock);
    const Nanos width = utc_now() - before;
    if (width < Nanos{} || width >= narrowest) continue;
    best = reading;
    middle = before + width / 2;
    narrowest = width;
  }
  cotime_reading utc{};
  if (best.status != COTIME_SYNCED || cotime_to_utc(clock, &best, &utc) != 0) return std::nullopt;
  return ClockComparison{middle, middle - Nanos{utc.time_ns}, Nanos{best.error_ns} + narrowest / 2};
}

}  // namespace cotime::guest
