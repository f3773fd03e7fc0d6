// Finds when a thread that is tied to one core was held up, and by whom. The evidence is the kernel's own
// record of each switch on that core, which needs root or CAP_PERFMON.
#pragma once

#include <linux/perf_event.h>
#include <sys/types.h>
#include <unistd.h>

#include <cstdint>
#include <vector>

#include "common/base/kernel_clocks.h"
#include "common/platform/descriptor.h"

namespace cotime::bench {

constexpr Nanos kLeastHoldUp = std::chrono::microseconds{10};  // A wake-up on a busy core can take as long.

class HoldUps {
 public:
  HoldUps();

  // Call it after each sleep, and with the length of any stall that the thread has seen in its own work.
  // For a hold-up it prints a line: the time, the length in ns, and PID:NS for each turn that another process
  // had on the core meanwhile. An idle core is process 0. An interrupt or the hypervisor takes no turn.
  void look(Nanos stall = {});

 private:
  struct Turn {
    pid_t process;
    Nanos length;
    bool preempted;  // Otherwise this thread had gone to sleep, and may have been woken at any time since.
  };

  [[nodiscard]] Nanos waited_in_all() const;
  void read_switches();

  pid_t self_ = ::gettid();
  platform::Descriptor statistics_;
  platform::Descriptor switches_;
  perf_event_mmap_page* buffer_;
  Nanos waited_;
  bool running_ = true;  // As of the last switch that was read.
  Turn current_{};
  Nanos switched_at_{};
  std::vector<Turn> turns_;  // Since the last look.
};

}  // namespace cotime::bench
