// The C API's calls for the guest kernel's clocks.
#include <cotime.h>

#include <cmath>

#include "library/api/api.h"
#include "library/api/bridge.h"

struct cotime_bridge {
  cotime_bridge(cotime_clock& clock, clockid_t id, double limit)
      : kernel(id), pairs(clock.reader, kernel, limit) {}

  cotime::clock::KernelClock kernel;
  cotime::clock::Bridge pairs;
};

int cotime_bridge_open(cotime_clock* clock, int kernel_clock, double limit_ppm, cotime_bridge** bridge) {
  constexpr double kOscillator = 500e-6;  // The error that Linux tolerates in a clock source.
  if (bridge == nullptr) return -EINVAL;
  *bridge = nullptr;
  double limit = limit_ppm * 1e-6;
  if (clock == nullptr || std::isnan(limit) || limit < 0 || limit >= 1) return -EINVAL;
  if (limit == 0) limit = kOscillator + (kernel_clock == CLOCK_MONOTONIC_RAW ? 0 : cotime::kKernelSteering);
  return cotime::clock::result_of([&] { *bridge = new cotime_bridge(*clock, kernel_clock, limit); });
}

void cotime_bridge_close(cotime_bridge* bridge) { delete bridge; }

int cotime_from_kernel(cotime_bridge* bridge, const int64_t* kernel_ns, size_t count,
                       cotime_reading* readings) {
  if (bridge == nullptr || (count != 0 && (kernel_ns == nullptr || readings == nullptr))) return -EINVAL;
  bridge->pairs.from_kernel({kernel_ns, count}, readings);
  return 0;
}

int cotime_to_kernel(cotime_bridge* bridge, int64_t time_ns, cotime_reading* on_kernel_clock) {
  if (bridge == nullptr || on_kernel_clock == nullptr) return -EINVAL;
  *on_kernel_clock = bridge->pairs.to_kernel(time_ns);
  return 0;
}
