// The lock under which a timer's state here and its setting in the kernel change together.
#pragma once

#include "clock/page/tracker.h"
#include "common/base/blocked_signals.h"
#include "library/run/timer.h"

namespace cotime::run {

// It is never held through a wait. Its holder runs no signal handler, is not cancelled, and inherits the
// priority of any thread that waits for it. A forked child finds it free.
class Timer::Lock {
 public:
  explicit Lock(const Timer& timer);
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock();

 private:
  long call_futex(int operation);

  BlockedSignals blocked_;
  clock::Unobtrusive unobtrusive_;
  std::atomic<pid_t>& holder_;
  pid_t self_ = ::gettid();
};

}  // namespace cotime::run
