// A cycle's descriptor: a timer that rings so long before each tick as the event loop has lately needed to
// answer it. Any thread may call; of those that come together, one acts.
#pragma once

#include <optional>

#include "library/api/hold.h"
#include "library/api/sleeper.h"
#include "library/api/timer.h"

namespace cotime::clock {

class TickTimer {
 public:
  // Throws std::system_error.
  TickTimer(const Reader& reader, Nanos period) : reader_(reader), period_(period) {}

  [[nodiscard]] int descriptor() const { return timer_.descriptor(); }

  // Call it as a wait begins. Empty unless the timer has rung since the last one. Else it is the time that
  // the loop has to spare for this tick: what it has slept, and what is left.
  [[nodiscard]] std::optional<Nanos> answer();

  [[nodiscard]] bool is_set_for(std::int64_t aim) const {
    return aim_.load(std::memory_order_relaxed) == aim;
  }

  // The same aim may be another moment from now on.
  void forget_aim() { aim_.store(kNoAim, std::memory_order_relaxed); }

  // Sets the timer for a tick that is `time_left()` away. `aim` names that tick, so that a spin sets the
  // timer only once. The time is absolute, since the thread may lose its CPU at any point.
  template <class TimeLeft>
  void set(std::int64_t aim, TimeLeft time_left) {
    if (is_set_for(aim) || !hold_.try_take()) return;
    aim_.store(aim, std::memory_order_relaxed);
    for (int tries = 1;; ++tries) {
      const RawTime now = reader_.counter().now();
      const Nanos left = time_left();
      const Nanos timers_now = read_clock(CLOCK_BOOTTIME);
      if (reader_.counter().now() - now >= kShortestSleep && tries < kTries) continue;
      ring_before(now + left, now, timers_now);
      break;
    }
    hold_.release();
  }

 private:
  static constexpr int kTries = 3;
  static constexpr std::int64_t kNoAim = INT64_MAX;

  struct Setting {
    RawTime made;
    Nanos cpu_time;  // Of the thread that made it.
    pthread_t thread;
    RawTime due;
    RawTime tick;
  };

  void ring_before(RawTime tick, RawTime now, Nanos timers_now);

  const Reader& reader_;
  Nanos period_;
  Timer timer_;
  Hold hold_;
  std::atomic<std::int64_t> aim_{kNoAim};
  std::optional<Setting> setting_;
  WakeUps answers_;
};

}  // namespace cotime::clock
