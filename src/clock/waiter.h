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
  // For a wait that the margin kept from sleeping. Only a sleep can show that wake-ups are punctual again.
  void doubt();

 private:
  std::atomic<Nanos> margin_{std::chrono::microseconds{200}};
};

// As cotime_wait_step.
int wait_step(Reader& reader, SpinMargin& margin, cotime_wait& wait, cotime_reading& reading);

}  // namespace cotime::clock
