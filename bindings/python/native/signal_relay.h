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
  [[nodiscard]] bool in_main_thread() const { return in_main_thread_; }

 private:
  bool in_main_thread_ = false;
};

// Call it once. False means that Python has an exception set.
[[nodiscard]] bool end_relays_at_fork();

// `unlocked`, for the steps of a wait. Empty if Python has an exception set.
//
// Ending a relay takes microseconds. So a wait that is `alone`, and cannot lose its deadline to another
// thread and go back to sleep, ends it before the spin.
template <class Step>
std::optional<int> waiting(const Handle& clock, bool alone, Step step) {
  constexpr std::uint64_t kStepsToTheSpin = 2;  // One may start a schedule, and the next sleeps.
  constexpr int kNeverOpen = INT_MAX;           // To poll, it is always ready. So no step sleeps unheard.
  const auto run = [&](std::uint64_t steps) {
    return unlocked(clock, [&](cotime_clock* /*clock*/) {
      int result = COTIME_WAITING;
      for (; result == COTIME_WAITING && steps > 0; --steps) result = step();
      return result;
    });
  };
  for (;; alone = false) {
    {
      SignalRelay relay;
      if (!relay.listen()) return std::nullopt;
      const int early = run(alone && relay.in_main_thread() ? kStepsToTheSpin : UINT64_MAX);
      if (early != COTIME_WAITING) return early;
    }
    cotime_interrupt_on(kNeverOpen);
    int result = step();  // Another thread may have kept the interpreter until past the deadline.
    if (result == COTIME_WAITING) result = run(UINT64_MAX);
    cotime_interrupt_on(-1);
    if (result != -EINTR) return result;
  }
}

}  // namespace cotime::python
