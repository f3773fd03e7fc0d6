// The highest time that one handle has given without a bound. Order does not rest on it where the counter is
// vouched for. It keeps a process's own readings in order where nobody marks a jump.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace cotime::clock {

class HighWater {
 public:
  // Returns the higher of `time` and the mark, and makes that the mark. Another epoch starts afresh. Both
  // change in one instruction, so neither a thread nor a signal handler can lower the mark.
  [[gnu::target("cx16")]] HostTime raise(std::uint64_t epoch, HostTime time) {
    const Uint128 wanted = Uint128{epoch} << 64 | static_cast<std::uint64_t>(ns(time));
    Uint128 guess = 0;  // It may be torn, which the exchange finds out.
    asm volatile("movdqa %1, %0" : "=x"(guess) : "m"(pair_));
    for (;;) {
      const HostTime mark = host_time(static_cast<std::int64_t>(guess));
      const bool stays = guess >> 64 == epoch && mark >= time;
      const Uint128 seen = __sync_val_compare_and_swap(&pair_, guess, stays ? guess : wanted);
      if (seen == guess) return stays ? mark : time;
      guess = seen;
    }
  }

 private:
  alignas(64) Uint128 pair_ = 0;
};

}  // namespace cotime::clock
