// Lets a signal that another thread takes end the main thread's wait.
#pragma once

#include "objects.h"

#include <array>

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
  std::array<int, 2> pipe_{-1, -1};
  int replaced_ = -1;  // The program's own descriptor, such as asyncio's.
  bool relays_ = false;
};

// `unlocked`, for a call that waits.
template <class Wait>
int waiting(const Handle& clock, Wait wait) {
  const SignalRelay relay;
  return unlocked(clock, wait);
}

}  // namespace cotime::python
