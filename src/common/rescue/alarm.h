// A timer that a working thread keeps pushing back, so that those who watch that thread can sleep.
//
// A PREEMPT_RT kernel serves such a timer from a thread of priority 1, which a controller can starve too.
// Only a real-time thread's own sleep ends in the interrupt. So there the rescuer times its own sleep, and
// each push wakes it to begin another. That happens while the working thread has the core, when no controller
// wants it.
#pragma once

#include <chrono>
#include <optional>

#include "common/base/time.h"
#include "common/platform/descriptor.h"
#include "common/platform/stop_signal.h"

namespace cotime::rescue {

enum class Timers : bool { kInInterrupts, kInThreads };

[[nodiscard]] Timers kernels_timers();

class Alarm {
 public:
  explicit Alarm(Timers timers);

  void set(std::chrono::steady_clock::time_point time) const;

  // It is readable from that time until the next set(), also in a child of fork().
  [[nodiscard]] int descriptor() const { return timer_.get(); }

  // It is zero if the alarm is due, or was never set.
  [[nodiscard]] Nanos time_left() const;

  // With Timers::kInThreads, each set() rings this.
  [[nodiscard]] const std::optional<platform::Doorbell>& pushes() const { return pushes_; }

 private:
  platform::Descriptor timer_;
  std::optional<platform::Doorbell> pushes_;
};

}  // namespace cotime::rescue
