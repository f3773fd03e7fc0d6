#include "library/tick_timer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace cotime::clock {
namespace {

// The timer's clock may run slow by one part in this, by adjtimex's frequency and adjtime together.
constexpr int kSteering = 1000;
// Of ticks that are closer than this, either may seem the earlier by the counter.
constexpr Nanos kTogether = std::chrono::microseconds{5};
// A timer's interrupt holds up a spinning thread for some 20 us in a VM, so it must come this long before a
// tick.
constexpr Nanos kClearance = std::chrono::microseconds{50};

// The next tick of a cycle that this thread serves.
struct Appointment {
  const TickTimer* timer;
  RawTime tick;
  Nanos period;
};
constinit thread_local std::array<Appointment, 8> appointments{};
constinit thread_local RawTime last_answered = RawTime::min();  // The tick of this thread's last wait.

// Says when to ring. A wait must not spin through another cycle's earlier tick, so its ring falls within that
// cycle's wait. That one begins soon enough to leave room for it.
RawTime make_appointment(const Appointment& own, Nanos lead, RawTime now) {
  RawTime before = RawTime::min();
  Nanos room{};
  Appointment* place = &*std::ranges::min_element(appointments, {}, &Appointment::tick);
  for (Appointment& other : appointments) {
    if (other.timer == own.timer) place = &other;
    if (other.timer == own.timer || other.timer == nullptr || now - other.tick >= other.period) continue;
    const Nanos ahead = own.tick - kTogether - other.tick;
    const std::int64_t earlier = ahead < Nanos::zero() ? 0 : ahead / other.period + 1;
    const RawTime after = other.tick + earlier * other.period;
    if (earlier > 0) before = std::max(before, after - other.period);
    if (after - own.tick < kMostLateness) room = kClearance;
  }
  *place = own;
  const RawTime wanted = own.tick - std::min(lead + room, kMostLateness);
  return wanted < before ? std::max(before - kClearance, own.tick - kMostLateness) : wanted;
}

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
    // A loop that was busy all along is late by the lead itself, less its spare time. So is one that was in
    // another cycle's wait.
    const bool was_waiting = std::exchange(last_answered, setting->tick) >= setting->due;
    if (now >= setting->due && slept >= kShortestSleep && !was_waiting)
      answers_.learn(now - setting->due, now);
    pooled_ = pooled_ || answerer_.value_or(::pthread_self()) != ::pthread_self();
    answerer_ = ::pthread_self();
    spare = std::clamp(slept + (setting->tick - now), Nanos::zero(), period_);
  }
  aim_.store(kNoAim, std::memory_order_relaxed);
  hold_.release();
  return spare;
}

void TickTimer::ring_before(RawTime tick, For purpose, RawTime now, Nanos timers_now) {
  const Nanos lead = std::min(answers_.lead(period_, Punctuality::kExact, now), kMostLateness);
  const bool takes_turns = purpose == For::kTick && !pooled_;
  const RawTime wanted = takes_turns ? make_appointment({this, tick, period_}, lead, now) : tick - lead;
  const RawTime due = wanted - (tick - now) / kSteering;
  // It fails only if the program has closed the descriptor.
  static_cast<void>(timer_.set(timers_now + (due - now), TFD_TIMER_ABSTIME));
  const Nanos cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  setting_ = {reader_.counter().now(), cpu_time, ::pthread_self(), due, tick};
}

}  // namespace cotime::clock
