// The kernel's clocks and its timespec, in our units. Nothing that estimates the host's time may read these.
#pragma once

#include <ctime>
#include <optional>

#include "common/base/time.h"

namespace cotime {

// The most that Linux lets a time daemon steer: 10% by the tick's length, 12.5% by the phase-locked loop,
// which takes up a quarter of at most half a second in a second, and 500 ppm each by frequency and adjtime.
constexpr double kKernelSteering = 0.226;

[[nodiscard]] constexpr timespec to_timespec(Nanos span) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(span);
  return {.tv_sec = whole.count(), .tv_nsec = (span - whole).count()};
}

// Empty, with errno set, if the clock cannot be read.
[[nodiscard]] inline std::optional<Nanos> try_read_clock(clockid_t clock) {
  timespec time{};
  if (::clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec};
}

// Reads one of the clocks that always exist.
[[nodiscard]] inline Nanos read_clock(clockid_t clock) { return try_read_clock(clock).value_or(Nanos{}); }

[[nodiscard]] inline Nanos utc_now() { return read_clock(CLOCK_REALTIME); }

}  // namespace cotime
