#include "daemon/reference/tick_gauge.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "common/base/kernel_clocks.h"
#include "common/platform/counter.h"

namespace cotime::host {
namespace {

// See clocks_calc_mult_shift() and its caller in Linux's kernel/time/clocksource.c.
constexpr double kLongestConversionNs = 600e9;

// Every ratio that the kernel can have in this range is a whole number of 2^-shift ns.
int finest_shift(long double least_ns, long double most_ns) {
  const int multiplier_bits = std::min(63 - std::ilogb(kLongestConversionNs / most_ns), 32);
  return multiplier_bits - 1 - std::ilogb(least_ns);
}

}  // namespace

TscSample sample_tsc() {
  std::array<TscSample, 16> tries;
  for (auto& each : tries)
    each = {platform::ordered_ticks(), read_clock(CLOCK_MONOTONIC_RAW), platform::ordered_ticks()};
  return std::ranges::min(tries, {}, [](const auto& each) { return each.after - each.before; });
}

records::TickLength TickGauge::note(const TscSample& sample, bool steady) {
  // The clock is rounded down to a whole nanosecond at each end. A double would lose more after 104 days.
  const auto passed = static_cast<long double>((sample.time - first_.time).count());
  if (steady && sample.before > first_.after && passed > 1) {
    const long double least_ns = (passed - 1) / static_cast<long double>(sample.after - first_.before);
    const long double most_ns = (passed + 1) / static_cast<long double>(sample.before - first_.after);
    const int shift = finest_shift(least_ns, most_ns);
    const long double least = std::ceil(std::ldexp(least_ns, shift));
    const long double doubt = std::floor(std::ldexp(most_ns, shift)) - least;
    // A guest steers by the statement as if it had no drift to allow for, so a range would not do.
    if (doubt > 0) return {};
    if (doubt == 0 && shift >= 0)
      return {.shift = static_cast<std::uint8_t>(shift), .multiplier = static_cast<std::uint32_t>(least)};
  }
  first_ = sample;
  return {};
}

}  // namespace cotime::host
