// Finds how long a tick of the TSC lasts by CLOCK_MONOTONIC_RAW, so that the host can state its guests'
// rates.
//
// On the `tsc` clock source that clock is ticks x multiplier / 2^shift, but the kernel shows neither number.
// Two reads of it, each between two reads of the TSC, confine the ratio to an interval. The multiplier is a
// whole number, and small enough for its product with 600 s of ticks to fit in 64 bits. So the possible
// ratios lie about 0.1 ppm apart, and after a few tenths of a second the interval holds only one of them.
#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "protocol/records/host_info.h"

namespace cotime::host {

// CLOCK_MONOTONIC_RAW, between two reads of the TSC.
struct TscSample {
  std::uint64_t before = 0;
  Nanos time{};
  std::uint64_t after = 0;
};

// Takes several samples, and returns the one whose two TSC reads are closest together.
[[nodiscard]] TscSample sample_tsc();

class TickGauge {
 public:
  explicit TickGauge(const TscSample& first = sample_tsc()) : first_(first) {}

  // Adds a sample. It returns no length until only one ratio fits all the samples. It begins again if none
  // fits, or if the clock has not been `steady` on the TSC since the last call.
  [[nodiscard]] records::TickLength note(const TscSample& sample, bool steady);

 private:
  TscSample first_;
};

}  // namespace cotime::host
