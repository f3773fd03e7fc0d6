// Lets a signal that another thread takes end the main thread's wait.
#pragma once

#include "objects.h"

namespace cotime::python {

// The kernel may give a signal to any thread, where Python only notes it, and writes its number to the
// wake-up descriptor. While this lives, that descriptor is a pipe which interrupts the calling thread's
// waits. It does nothing outside the main thread. Make it and end it with the interpreter held.
class SignalRelay {
 public:
  SignalRelay();
  SignalRelay(const SignalRelay&) = delete;
  SignalRelay& operator=(const SignalRelay&) = delete;
  ~SignalRelay();

 private:
  bool relays_ = false;
};

// Call it once. False means that Python has an exception set.
[[nodiscard]] bool end_relays_at_fork();

// `unlocked`, for a call that waits.
template <class Wait>
int waiting(const Handle& clock, Wait wait) {
  const SignalRelay relay;
  return unlocked(clock, wait);
}

}  // namespace cotime::python
