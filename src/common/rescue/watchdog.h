// Kills an agent that hangs, so that its supervisor starts another.
//
// systemd's watchdog goes by the guest's clock, which runs on while the whole VM is paused, and so it may
// strike at the resume before the agent has had a turn. This one is a second process, which is paused and
// starved with the agent. It sleeps until a thread is overdue, and then counts its own short sleeps, except
// while the agent waits for a core or for the kernel. So it counts only time in which the agent could have
// run, however that is cut up.
#pragma once

#include "common/base/time.h"
#include "common/rescue/companion.h"
#include "common/rescue/pulse.h"

namespace cotime::rescue {

class Watchdog {
 public:
  // Kills this process once a thread has been overdue for `patience`. A frozen thread may begin its sleep
  // again, so that must be no shorter than any sleep. A stop gets twice as long. Construct it before any
  // other thread.
  explicit Watchdog(Nanos patience);

  // Each is watched from its first beat.
  [[nodiscard]] Pulses& pulses() { return *pulses_; }

 private:
  Pulses* pulses_;  // Shared with the watching process, and never unmapped.
  Companion watcher_;
};

}  // namespace cotime::rescue
