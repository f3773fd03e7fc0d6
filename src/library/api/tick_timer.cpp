#include "library/api/tick_timer.h"

#include <algorithm>
#include <utility>

namespace cotime::clock {
namespace {

// The timer's clock may run slow by one part in this, by adjtimex's frequency and adjtime together.
constexpr int kSteering = 1000;

// The last ring that this thread answered, of any cycle.
constinit thread_local struct {
  RawTime tick;
  Nanos lateness;
} last_answer{};

}  // namespace

std::optional<Nanos> TickTimer::answer() {
  if (!hold_.try_take()) return std::nullopt;
  const RawTime now = reader_.counter().now();
  const std::optional<Setting> setting = std::exchange(setting_, std::nullopt);
  std::optional<Nanos> spare;
  // The timer's clock may be faster than the counter.
  if (setting && (now >= setting->due || timer_.has_rung())) {
    Nanos slept = now - setting->made;
    if (setting->thread == ::pthread_self()) slept -= read_clock(CLOCK_THREAD_CPUTIME_ID) - setting->cpu_time;
    // The wait for another cycle's earlier tick is no slowness. A lead that grew by it would overtake that
    // one's.
    const bool had_its_turn =
        setting->due < last_answer.tick && last_answer.tick <= now && last_answer.tick < setting->tick;
    last_answer = {setting->tick,
                   had_its_turn ? last_answer.lateness : std::max(now - setting->due, Nanos::zero())};
    // A loop that was busy all along is late by the lead itself, less its spare time.
    if (now >= setting->due && slept >= kShortestSleep) answers_.learn(last_answer.lateness, now);
    spare = std::clamp(slept + (setting->tick - now), Nanos::zero(), period_);
  }
  aim_.store(kNoAim, std::memory_order_relaxed);
  hold_.release();
  return spare;
}

void TickTimer::ring_before(RawTime tick, RawTime now, Nanos timers_now) {
  const Nanos lead = std::min(answers_.lead(period_, Punctuality::kExact, now), kMostLateness);
  const RawTime due = tick - lead - (tick - now) / kSteering;
  // It fails only if the program has closed the descriptor.
  static_cast<void>(timer_.set(timers_now + (due - now), TFD_TIMER_ABSTIME));
  const Nanos cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  setting_ = {reader_.counter().now(), cpu_time, ::pthread_self(), due, tick};
}

}  // namespace cotime::clock
