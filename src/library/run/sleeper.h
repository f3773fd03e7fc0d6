// Decides, for each thread, which of its sleeps are a loop's ticks, and when each sleep is to end.
#pragma once

#include <cstdint>
#include <optional>

namespace cotime::run {

struct Tick {
  std::int64_t deadline = 0;
  std::int64_t period = 0;
  std::int64_t delay = 0;

  [[nodiscard]] bool has_in_period(std::int64_t time) const {
    return time > deadline && time < deadline + period;
  }
};

// An absolute sleep on the program's CLOCK_MONOTONIC. Returns 0 or an errno.
[[nodiscard]] int sleep_to_deadline(std::int64_t deadline);

struct SleepEnd {
  int failure;        // 0 or an errno.
  std::int64_t left;  // After EINTR.
};

// A relative sleep on that clock. Empty unless it stands for a loop's tick, under
// --relative-sleeps. The caller must then sleep for the whole length itself.
[[nodiscard]] std::optional<SleepEnd> sleep_if_for_deadline(std::int64_t length);

// The thread has read a timer. If it `waited` for that, its sleeps may be parts of the timer's periods.
void note_expiry(const Tick& expiry, bool waited);

}  // namespace cotime::run
