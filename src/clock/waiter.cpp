#include "clock/waiter.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>

#include "base/blocked_signals.h"
#include "base/kernel_clocks.h"

namespace cotime::clock {
namespace {

using std::chrono::microseconds;

// Nothing can wake a sleeper when a marker changes. With a usual wake-up, this slice notices within 1 ms.
constexpr Nanos kSlice = microseconds{600};
constexpr Nanos kShortestSleep = microseconds{10};  // Less costs more CPU than spinning does.
// For the way from the wake-up back to the caller, while it is cold.
constexpr Nanos kWarmUp = microseconds{20};
constexpr Nanos kLeastMargin = microseconds{5};
// Beyond this a thread is being kept off the CPU, which spinning does not cure.
constexpr Nanos kMostMargin = microseconds{700};
// Several margins' worth. A clock that still has not got there is holding, and may for long.
constexpr std::uint64_t kMostSpins = 200'000;

// Signals are let in only while asleep, so that one which comes between two slices still ends the wait. False
// if one was handled.
bool sleep_slice(Nanos span, const BlockedSignals& blocked) {
  const timespec timeout = to_timespec(span);
  return ::ppoll(nullptr, 0, &timeout, &blocked.usual()) == 0 || errno != EINTR;
}

// The words of cotime_wait::opaque.
enum Note : std::uint8_t { kSteps, kDisruptions, kEpoch };

int outcome(Reader& reader, const cotime_wait& wait, const cotime_reading& now) {
  if (now.status == COTIME_UNSYNCED || now.error_ns > wait.max_error_ns ||
      now.disruptions != wait.opaque[kDisruptions] || now.epoch != wait.opaque[kEpoch]) {
    return COTIME_UNTRUSTED;
  }
  // A clock that stands at a marker may do so for as long as the daemon is away.
  if (now.error_ns == COTIME_UNBOUNDED && reader.outlook().stands) return COTIME_UNTRUSTED;
  if (now.time_ns < wait.deadline_ns) return COTIME_WAITING;
  return Int128{now.time_ns} - wait.deadline_ns <= wait.tolerance_ns ? COTIME_ON_TIME : COTIME_LATE;
}

// Zero if it is time to spin.
Nanos next_sleep(const cotime_wait& wait, const cotime_reading& now, const SpinMargin& margin) {
  const Int128 spare = Int128{wait.deadline_ns} - now.time_ns - (margin.get() + kWarmUp).count();
  if (spare < kShortestSleep.count()) return wait.opaque[kSteps] < kMostSpins ? Nanos::zero() : kSlice;
  // Equal slices, so that the last is not a sliver that costs a whole wake-up.
  return Nanos{static_cast<std::int64_t>(spare / (spare / kSlice.count() + 1))};
}

// The newest words on the stack point to the code that the callers will return to, and to their data.
// Prefetching cannot fault, so the other words do no harm; and the stack is read only within this page.
[[gnu::noinline, gnu::no_sanitize("address", "thread")]] void warm_callers() {
  constexpr std::size_t kWords = 128;
  const auto* const frame = static_cast<const char* const*>(__builtin_frame_address(0));
  const std::size_t in_page = (4096 - reinterpret_cast<std::uintptr_t>(frame) % 4096) / sizeof *frame;
  for (std::size_t i = 0; i < std::min(kWords, in_page); ++i) {
    // The compiler would drop a function that had only __builtin_prefetch in it.
    for (std::size_t line = 0; line < 4; ++line)
      asm volatile("prefetcht0 (%0,%1)" : : "r"(frame[i]), "r"(64 * line));
  }
}

// Keeps `now` fresh. Out of line, so that the spin and its end lie in a few cache lines.
[[gnu::noinline]] int sleep_until_near(Reader& reader, SpinMargin& margin, const cotime_wait& wait,
                                       cotime_reading& now) {
  const BlockedSignals blocked;
  for (Nanos span; (span = next_sleep(wait, now, margin)) != Nanos::zero();) {
    const RawTime due = reader.counter().now() + span;
    const bool slept = sleep_slice(span, blocked);
    if (slept) margin.learn(reader.counter().now() - due);
    now = reader.now();
    if (!slept) return -EINTR;
    if (const int result = outcome(reader, wait, now); result != COTIME_WAITING) return result;
  }
  warm_callers();
  return COTIME_WAITING;
}

}  // namespace

// Up by a quarter, down by 1/1792: ln(1.25) x 1792 = 400. Threads may lose each other's updates harmlessly.
void SpinMargin::learn(Nanos lateness) {
  const Nanos margin = get();
  const Nanos next = lateness > margin ? margin + margin / 4 : margin - margin / 1792;
  margin_.store(std::clamp(next, kLeastMargin, kMostMargin), std::memory_order_relaxed);
}

void SpinMargin::doubt() {
  margin_.store(std::max(get() - get() / 16, kLeastMargin), std::memory_order_relaxed);
}

int wait_step(Reader& reader, SpinMargin& margin, cotime_wait& wait, cotime_reading& reading) {
  if (wait.opaque[kSteps]++ == 0) {
    wait.opaque[kDisruptions] = reading.disruptions;
    wait.opaque[kEpoch] = reading.epoch;
    if (reading.time_ns < wait.deadline_ns && next_sleep(wait, reading, margin) == Nanos::zero())
      margin.doubt();
  }
  const int result = outcome(reader, wait, reading);
  if (result != COTIME_WAITING || next_sleep(wait, reading, margin) == Nanos::zero()) return result;
  return sleep_until_near(reader, margin, wait, reading);
}

}  // namespace cotime::clock
