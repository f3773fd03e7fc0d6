// Keeps a timing thread off a core that it has had to share with its peer. Across a VM's boundary neither
// can see where the other runs, so the thread only shuns the core that it is on, and the kernel chooses among
// the others that the process may use.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace cotime::platform {

class CoreChanger {
 public:
  // Moves the calling thread, which stays away until its next call. False if it may run on no other core.
  bool leave_core();

  // Holds the calling thread on its present core, until it leaves it.
  void keep_core();

  // Whether another thread has taken the caller's core since the last call.
  [[nodiscard]] bool was_preempted();

  // For one other thread, at least once a second. Real-time tasks may own the remaining cores. So if
  // `progress` has stood still for `patience`, this gives the timing thread all its cores back, and for a
  // while it is left to the kernel.
  void supervise(std::uint64_t progress, Nanos patience);

 private:
  using Steady = std::chrono::steady_clock;

  bool confine(const cpu_set_t& cores);

  std::atomic<pid_t> confined_ = 0;  // The thread, while it has fewer cores than its process.
  std::atomic<bool> keeping_ = false;
  std::atomic<bool> resting_ = false;
  long preemptions_ = 0;

  std::uint64_t progress_ = 0;
  Steady::time_point progressed_;
  Steady::time_point rescued_;
};

}  // namespace cotime::platform
