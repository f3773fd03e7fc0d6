#include "clock/waiter.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <optional>

namespace cotime::clock {
namespace {

using std::chrono::microseconds;

// Nothing can wake a sleeper when a marker changes. With a usual wake-up, this slice notices within 1 ms.
constexpr Nanos kSlice = microseconds{600};
constexpr Nanos kShortestSleep = microseconds{10};  // Less costs more CPU than spinning does.
constexpr Nanos kLeastMargin = microseconds{5};
// Beyond this a thread is being kept off the CPU, which spinning does not cure. It also leaves a 1 kHz loop
// room to sleep, without which the margin could never learn to shrink.
constexpr Nanos kMostMargin = microseconds{700};
// Several margins' worth. A clock that still has not got there is holding, and may for long.
constexpr int kMostSpins = 200'000;

// Signals are let in only while asleep, so that one which comes between two slices still ends the wait.
class Sleeper {
 public:
  Sleeper() {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, &usual_);
  }
  Sleeper(const Sleeper&) = delete;
  Sleeper& operator=(const Sleeper&) = delete;
  ~Sleeper() { ::pthread_sigmask(SIG_SETMASK, &usual_, nullptr); }

  // False if a signal was handled.
  [[nodiscard]] bool sleep(Nanos span) const {
    const timespec timeout{0, span.count()};
    return ::ppoll(nullptr, 0, &timeout, &usual_) == 0 || errno != EINTR;
  }

 private:
  sigset_t usual_{};
};

std::optional<int> outcome(const Appointment& appointment, const cotime_reading& first,
                           const cotime_reading& now) {
  if (now.status == COTIME_UNSYNCED || now.error_ns > appointment.max_error_ns ||
      now.disruptions != first.disruptions || now.epoch != first.epoch) {
    return COTIME_UNTRUSTED;
  }
  if (now.time_ns < appointment.deadline_ns) return std::nullopt;
  return Int128{now.time_ns} - appointment.deadline_ns <= appointment.tolerance_ns ? COTIME_ON_TIME
                                                                                   : COTIME_LATE;
}

}  // namespace

// Up by a quarter, down by 1/1792: ln(1.25) x 1792 = 400. Threads may lose each other's updates harmlessly.
void SpinMargin::learn(Nanos lateness) {
  const Nanos margin = get();
  const Nanos next = lateness > margin ? margin + margin / 4 : margin - margin / 1792;
  margin_.store(std::clamp(next, kLeastMargin, kMostMargin), std::memory_order_relaxed);
}

int wait_until(Reader& reader, SpinMargin& margin, const Appointment& appointment, cotime_reading& woke) {
  const cotime_reading first = reader.now();
  std::optional<Sleeper> sleeper;
  int spins = 0;
  for (woke = first;; woke = reader.now()) {
    if (const auto result = outcome(appointment, first, woke)) return *result;
    Int128 spare = Int128{appointment.deadline_ns} - woke.time_ns - margin.get().count();
    if (spare < kShortestSleep.count()) {
      if (spins < kMostSpins) {
        ++spins;
        sleeper.reset();
        continue;
      }
      spare = kSlice.count() - 1;
    }
    if (!sleeper) sleeper.emplace();
    // Equal slices, so that the last is not a sliver that costs a whole wake-up.
    const Nanos span{static_cast<std::int64_t>(spare / (spare / kSlice.count() + 1))};
    const RawTime due = reader.counter().now() + span;
    if (!sleeper->sleep(span)) {
      woke = reader.now();
      return -EINTR;
    }
    margin.learn(reader.counter().now() - due);
  }
}

}  // namespace cotime::clock
