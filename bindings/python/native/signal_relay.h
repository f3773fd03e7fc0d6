// Lets every signal end the main thread's wait, however early it comes and whichever thread takes it.
#pragma once

#include "objects.h"

#include <optional>

namespace cotime::python {

// The kernel may give a signal to any thread, where Python only notes it, and writes its number to the
// wake-up descriptor. While this listens, that descriptor is a pipe which interrupts the calling thread's
// waits. It does nothing outside the main thread. Make it and end it with the interpreter held.
class SignalRelay {
 public:
  SignalRelay() = default;
  SignalRelay(const SignalRelay&) = delete;
  SignalRelay& operator=(const SignalRelay&) = delete;
  ~SignalRelay();

  // Also runs the handlers that are due. False means that one has raised an exception.
  [[nodiscard]] bool listen();

 private:
  bool in_main_thread_ = false;
};

// Call it once. False means that Python has an exception set.
[[nodiscard]] bool end_relays_at_fork();

// `unlocked`, for a call that waits. Empty if Python has an exception set.
template <class Wait>
std::optional<int> waiting(const Handle& clock, Wait wait) {
  SignalRelay relay;
  if (!relay.listen()) return std::nullopt;
  return unlocked(clock, wait);
}

}  // namespace cotime::python
