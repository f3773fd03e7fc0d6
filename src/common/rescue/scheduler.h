// All that the rescuer asks of the kernel. Tests replace it with a core that runs on scripted time.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/rescue/pulse.h"

namespace cotime::rescue {

class Scheduler {
 public:
  enum class Event : std::uint8_t { kNone, kCall, kStop };

  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual Pulse::Time now() const = 0;
  [[nodiscard]] virtual Nanos cpu_time_of(pid_t thread) const = 0;
  [[nodiscard]] virtual Nanos cpu_time_of_others() const = 0;  // Of all threads but the caller.
  [[nodiscard]] virtual bool call_waits() const = 0;

  // These lend a real-time priority, unless the thread has as high a one.
  virtual void lend(pid_t thread, int priority) = 0;
  virtual void lend_to_all(int priority, pid_t except) = 0;
  [[nodiscard]] virtual std::size_t boosts() const = 0;
  virtual void take_back_all_but(std::size_t oldest_boosts) = 0;

  virtual void wake(pid_t thread) = 0;  // It ends that thread's sleep.
  virtual void sleep_for(Nanos time) = 0;
  [[nodiscard]] virtual Event wait_until(Pulse::Time time, bool hears_calls) = 0;
  // Waits until the alarm of a pulse is due, or a call waits. False once it is time to stop.
  [[nodiscard]] virtual bool await_alarm() = 0;
};

}  // namespace cotime::rescue
