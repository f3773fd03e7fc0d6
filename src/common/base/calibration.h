// What a guest has learned about its oscillator and its path. It is a starting guess, never evidence.
#pragma once

#include <cstdint>

namespace cotime {

struct Calibration {
  double frequency_ppb = 0;
  std::int64_t asymmetry_ns = 0;  // Beyond what the declared floors and the correction field explain.

  friend bool operator==(const Calibration&, const Calibration&) = default;
};

}  // namespace cotime
