// Kills an agent that hangs, so that its supervisor starts another.
//
// systemd's watchdog goes by the guest's clock, which runs on while the whole VM is paused, and so it may
// strike at the resume before the agent has had a turn. This one is a second process that counts its own
// wake-ups. It is paused with the agent, and to it a pause of any length is one wake-up.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace cotime::guest {

class Watchdog {
 public:
  // Kills this process once it has not been fed for three of `step`. Construct it before any other thread.
  explicit Watchdog(Nanos step);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

  // The watch begins with the first call.
  void feed() { ++*meals_; }

 private:
  std::atomic<std::uint64_t>* meals_;  // Shared with the watching process.
  pid_t watcher_;
};

}  // namespace cotime::guest
