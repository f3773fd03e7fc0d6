// A daemon's dealings with the system: stop signals, its supervisor, and its timing thread's scheduling.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "platform/mapping.h"

namespace cotime::platform {

// Catches SIGTERM and SIGINT. Construct it before any other thread exists.
class StopSignal {
 public:
  StopSignal();

  // Waits until the time is up or `also` is readable, and then returns false; or until a signal comes.
  [[nodiscard]] bool wait(Nanos time, int also = -1) const;

 private:
  Descriptor signals_;
};

// Lets any thread end a StopSignal::wait() that was given its descriptor.
class Doorbell {
 public:
  Doorbell();

  void ring() const;
  void silence() const;
  [[nodiscard]] int descriptor() const { return event_.get(); }

 private:
  Descriptor event_;
};

// How often systemd's watchdog must hear from this process, if at all.
[[nodiscard]] std::optional<Nanos> supervisor_period();

// Sends a state such as "READY=1" or "WATCHDOG=1" to systemd, if that started this process.
void notify_supervisor(std::string_view state);

// The cores that the calling thread may run on, in order.
[[nodiscard]] std::vector<int> inherited_cores();

// Asks for punctual wake-ups, and pins the calling thread unless `cpu` is negative.
void prepare_timing_thread(int cpu);

// Throws BadInput unless this process may run on that CPU.
void require_cpu(int cpu);

void sleep_for(Nanos time);

// The folder above bin/, for a program that is installed there.
[[nodiscard]] std::filesystem::path installed_prefix();

}  // namespace cotime::platform
