// Gives the daemon's main thread the least real-time priority while it is overdue.
//
// That thread admits guests, moves starved responders and answers the supervisor. A crowd that waits to be
// admitted can starve it, and the kernel may wake it under a real-time task while another core is free. The
// boost puts it ahead of the first, and makes the kernel move it away from the second.
#pragma once

#include <sys/types.h>

#include <atomic>

#include "common/base/time.h"

namespace cotime::host {

class MainThreadBoost {
 public:
  // Construct it on the main thread. Unless `permitted`, it does nothing.
  MainThreadBoost(bool permitted, HostTime now);

  // The main thread calls this in each pass of its loop. A tick that another thread makes for it does not
  // count.
  void note_pass(HostTime now);

  // The responders call this every few milliseconds. It begins or ends the boost, and never waits.
  void tend(HostTime now);

 private:
  void set(int priority) const;

  bool permitted_;
  pid_t thread_;
  std::atomic<HostTime> passed_;
  std::atomic<HostTime> boosted_at_{};
  std::atomic<bool> boosted_ = false;
};

}  // namespace cotime::host
