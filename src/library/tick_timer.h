// A cycle's descriptor: a timer that rings so long before each tick as the event loop has lately needed to
// answer it. Any thread may call; of those that come together, one acts.
#pragma once

#include <optional>

#include "library/hold.h"
#include "library/sleeper.h"
#include "library/timer.h"

namespace cotime::clock {

class TickTimer {
 public:
  // Throws std::system_error.
  TickTimer(const Reader& reader, Nanos period) : reader_(reader), period_(period) {}

  [[nodiscard]] int descriptor() const { return timer_.descriptor(); }

  // Call it as a wait begins. True if the timer has rung since the last one.
  [[nodiscard]] bool answer() {
    if (!hold_.try_take()) return false;
    const RawTime now = reader_.counter().now();
    const bool is_due = due_ && now >= *due_;
    if (is_due) answers_.learn(now - *due_, now);
    const bool rang = is_due || (due_ && timer_.has_rung());  // Its clock may be faster than the counter.
    due_.reset();
    aim_.store(kNoAim, std::memory_order_relaxed);
    hold_.release();
    return rang;
  }

  [[nodiscard]] bool is_set_for(std::int64_t aim) const {
    return aim_.load(std::memory_order_relaxed) == aim;
  }

  // For a tick that is `time_left()` away. `aim` names it, so that a spin sets the timer only once. The time
  // is absolute, since the thread may lose its CPU at any point.
  template <class TimeLeft>
  void set(std::int64_t aim, TimeLeft time_left) {
    if (is_set_for(aim) || !hold_.try_take()) return;
    aim_.store(aim, std::memory_order_relaxed);
    Nanos rings_at{};
    for (int tries = 0; tries < kTries; ++tries) {
      const RawTime now = reader_.counter().now();
      const Nanos left = time_left();
      const Nanos span = left - left / kSteering - answers_.lead(period_, Punctuality::kExact, now);
      due_ = now + span;
      rings_at = read_clock(CLOCK_BOOTTIME) + span;
      if (reader_.counter().now() - now < kShortestSleep) break;
    }
    // It fails only if the program has closed the descriptor.
    static_cast<void>(timer_.set(rings_at, TFD_TIMER_ABSTIME));
    hold_.release();
  }

 private:
  // The timer's clock may run slow by one part in this, by adjtimex's frequency and adjtime together.
  static constexpr int kSteering = 1000;
  static constexpr int kTries = 3;
  static constexpr std::int64_t kNoAim = INT64_MAX;

  const Reader& reader_;
  Nanos period_;
  Timer timer_;
  Hold hold_;
  std::atomic<std::int64_t> aim_{kNoAim};
  std::optional<RawTime> due_;
  WakeUps answers_;
};

}  // namespace cotime::clock
