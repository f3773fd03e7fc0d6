// The truth: this machine's CLOCK_MONOTONIC_RAW. Only the simulator's own code may read it in a guest.
#pragma once

#include <ctime>

#include "base/time.h"

namespace cotime::sim {

[[nodiscard]] inline HostTime true_now() {
  timespec now{};
  static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &now));
  return HostTime{std::chrono::seconds{now.tv_sec} + Nanos{now.tv_nsec}};
}

[[nodiscard]] inline timespec timespec_of(Nanos span) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(span);
  return {.tv_sec = whole.count(), .tv_nsec = (span - whole).count()};
}

}  // namespace cotime::sim
