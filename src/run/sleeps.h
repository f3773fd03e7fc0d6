// What a thread's waits have to do with its loop's last tick.
#pragma once

#include <cstdint>

namespace cotime::run {

struct Tick {
  std::int64_t deadline = 0;
  std::int64_t period = 0;
  std::int64_t delay = 0;

  [[nodiscard]] bool has_in_period(std::int64_t time) const {
    return time > deadline && time < deadline + period;
  }
};

// The thread has read a timer. If it `waited` for that, its sleeps may be parts of the timer's periods.
void note_expiry(const Tick& expiry, bool waited);

// A loop that does not lead fires after its deadline. If this time counts from the deadline of the thread's
// last sleep for a tick, it is put off by as much.
[[nodiscard]] std::int64_t with_loops_delay(std::int64_t time);

}  // namespace cotime::run
