// Keeps every signal from the calling thread for a while. A thread that it starts meanwhile keeps that mask.
#pragma once

#include <csignal>

namespace cotime {

class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t all;
    ::sigfillset(&all);
    ::sigdelset(&all, SIGBUS);  // If it is blocked, a mapped file that was cut short kills the process.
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
