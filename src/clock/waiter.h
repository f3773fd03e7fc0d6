// Waiting for a deadline: sleep in short slices, then spin for as long as wake-ups have lately been late.
#pragma once

#include <cotime.h>

#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "clock/reader.h"

namespace cotime::clock {

// Follows a high quantile of the lateness of wake-ups. It settles where one in 400 is later than the margin.
class SpinMargin {
 public:
  [[nodiscard]] Nanos get() const { return margin_.load(std::memory_order_relaxed); }
  void learn(Nanos lateness);

 private:
  std::atomic<Nanos> margin_{std::chrono::microseconds{200}};
};

struct Appointment {
  std::int64_t deadline_ns;
  std::int64_t tolerance_ns;
  std::int64_t max_error_ns;
};

// As cotime_wait_until.
int wait_until(Reader& reader, SpinMargin& margin, const Appointment& appointment, cotime_reading& woke);

}  // namespace cotime::clock
