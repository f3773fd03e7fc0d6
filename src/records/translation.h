#pragma once

#include "base/time.h"

namespace cotime::records {

// The host's UTC and TAI, as offsets from its reference.
struct Translation {
  // How fast the offsets are taken to change at most: the kernel's limit on frequency steering.
  static constexpr int kDriftPpm = 500;

  Nanos utc_offset{};
  Nanos tai_offset{};
  Nanos error = kUnbounded;  // Of the offsets, when they were measured.
  HostTime measured_at{};
};

}  // namespace cotime::records
