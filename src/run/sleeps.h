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

}  // namespace cotime::run
