#include "tools/qualify/stated_rate.h"

#include <cmath>

#include "common/platform/counter.h"

namespace cotime::qualify {

Frequencies stated_frequencies(const records::StatedRate& rate, const records::TickLength& host_tick,
                               std::uint64_t tick_scale) {
  const auto ppm = [tick_scale](std::uint64_t ratio, double host_tick_ns) {
    const double counted_ns = std::ldexp(static_cast<double>(ratio) * static_cast<double>(tick_scale),
                                         -records::StatedRate::kShift - platform::kTickShift);
    return 1e6 * (counted_ns / host_tick_ns - 1);
  };
  return {.least_ppm = ppm(rate.ratio - rate.rounding, host_tick.ns()),
          .most_ppm = ppm(rate.ratio + rate.rounding, host_tick.ns())};
}

}  // namespace cotime::qualify
