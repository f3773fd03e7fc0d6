// Keeps others' signals from the calling thread for a while. A thread that it starts meanwhile keeps that
// mask.
#pragma once

#include <csignal>
#include <initializer_list>

namespace cotime {

// If a signal is blocked when the thread's own fault raises it, the kernel kills the process.
[[nodiscard]] inline sigset_t all_signals_but_faults() {
  sigset_t all;
  ::sigfillset(&all);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) ::sigdelset(&all, fault);
  return all;
}

class BlockedSignals {
 public:
  BlockedSignals() {
    const sigset_t all = all_signals_but_faults();
    ::pthread_sigmask(SIG_BLOCK, &all, &usual_);
  }
  BlockedSignals(const BlockedSignals&) = delete;
  BlockedSignals& operator=(const BlockedSignals&) = delete;
  ~BlockedSignals() { ::pthread_sigmask(SIG_SETMASK, &usual_, nullptr); }

  [[nodiscard]] const sigset_t& usual() const { return usual_; }

 private:
  sigset_t usual_{};
};

}  // namespace cotime
