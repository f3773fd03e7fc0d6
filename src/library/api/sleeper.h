// How a thread passes the time before a deadline: it sleeps, and spins for the last stretch, which is as long
// as its wake-ups have lately been late. journal/sleeping-wait.md has the designs that were compared.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "clock/page/reader.h"
#include "common/base/blocked_signals.h"
#include "common/base/time.h"

namespace cotime::clock {

// Nothing can wake a sleeper when a marker changes. With a usual wake-up, this slice notices within 1 ms.
constexpr Nanos kSlice = std::chrono::microseconds{600};
// A wait that ends within this needs no slices to notice a marker in time.
constexpr Nanos kNotice = std::chrono::milliseconds{1};
// In a VM a shorter timer can expire before the thread has left the CPU, which the kernel counts as no sleep.
constexpr Nanos kShortestSleep = std::chrono::microseconds{20};
// Beyond this a thread is being kept off the CPU, which spinning does not cure.
constexpr Nanos kMostLateness = std::chrono::microseconds{700};

// Whether `now` can be fired on, given that the disruptions and the epoch are still those of the wait.
[[nodiscard]] inline bool trusts(Reader& reader, const cotime_reading& now, std::int64_t max_error_ns) {
  // A clock that stands at a marker may do so for as long as the daemon is away.
  return now.status != COTIME_UNSYNCED && now.error_ns <= max_error_ns &&
         (now.error_ns != COTIME_UNBOUNDED || !reader.outlook().stands);
}

// A backup aims to wake at the deadline, and so is a little late half of the time.
enum class Punctuality : bool { kExact, kBackup };

// How late one thread wakes. That depends on its priority, its timer slack and its CPU.
class WakeUps {
 public:
  void learn(Nanos lateness, RawTime now);

  // How long before the deadline a wait of length `span` should ask to be woken.
  [[nodiscard]] Nanos lead(Nanos span, Punctuality punctuality, RawTime now) const;

  // How late it wakes when its core is free: one wake-up in eight is sooner.
  [[nodiscard]] Nanos prompt() const { return prompt_; }

 private:
  [[nodiscard]] bool stale(RawTime now) const;

  Nanos median_ = std::chrono::microseconds{50};
  Nanos margin_ = 4 * median_;  // One wake-up in 200 is later.
  Nanos prompt_ = median_;
  int trials_ = 0;  // How many more wake-ups a new median still needs.
  std::optional<RawTime> learned_;
  RawTime rested_until_{};  // Its sleeps so far keep the kernel's throttle off it until then.
};

// The last few threads of this process that were held up on one CPU though they gave way. Fewer are no crowd,
// but the loops of a controller that wait for each other's work. A torn entry only misleads for a moment.
class HeldUpThreads {
 public:
  void note(const void* thread, RawTime now);

  // Each of them has been held up since then.
  [[nodiscard]] RawTime crowded_since() const;

 private:
  struct Entry {
    std::atomic<const void*> thread{};
    std::atomic<RawTime> time{};
  };
  std::array<Entry, 4> entries_{};
};

// Whether one thread's spin does more harm than good. Threads that share a core wait for each other's spins,
// learn longer ones from that, and end up later than plain sleeps. So a thread that keeps being held up in
// spite of its spin *gives way* for a while: it hardly spins, and wakes as seldom as a backup. See
// journal/crowded-waits.md.
class Crowding {
 public:
  // A wait of length `span` has ended so `late`.
  void note_end(Nanos late, Nanos span);

  // It has woken by `delay` later than promptly. `crowded_since` is that of its CPU's HeldUpThreads.
  void note_wake_up(Nanos delay, RawTime crowded_since);

  // Begins or ends a spell of giving way, and says what becomes of a lead that is `wanted`. `prompt` is that
  // of WakeUps.
  [[nodiscard]] Nanos limit(Nanos wanted, Nanos prompt, Nanos span, RawTime now);

  // These are as of the last call of that.
  [[nodiscard]] RawTime last_asked() const { return asked_; }
  [[nodiscard]] bool gives_way() const { return state_ == State::kGivingWay; }

 private:
  enum class State : std::uint8_t { kFree, kGivingWay, kWary };  // It is wary for a while after a spell.

  std::int64_t hold_ups_ = 0;  // Late ends add to it, and punctual ones drain it.
  RawTime began_{};            // These two are of the last spell.
  Nanos spell_{};
  RawTime asked_{};
  bool is_in_crowd_ = false;
  State state_ = State::kFree;
};

// One approach to one deadline. It starts as zeros.
struct Approach {
  std::int64_t span_ns;
  std::uint64_t spins;

  // Zero if it is time to spin.
  [[nodiscard]] Nanos next_sleep(const Reader& reader, Nanos left, Punctuality punctuality);

  // The deadline has come. It is not for a backup, which is meant to be late.
  void end(Nanos late) const;
};

// One wait of a periodic thread.
struct PeriodicWait {
  Nanos period;
  std::int64_t phase;  // It only tells one schedule from another.
  Nanos left;          // Until the tick.
  Nanos spare;         // From the end of the thread's work until the tick.
  Nanos lead;          // How long before the tick the thread is woken.
};

// The calling thread's, for a wait of length `span` in this library.
[[nodiscard]] Nanos lead_for(const Reader& reader, Nanos span, Punctuality punctuality);

// Posts the sleep on the guest's CycleTable, unless the handle is an observer. It makes no system call.
void tell_agent(const Reader& reader, const PeriodicWait& wait) noexcept;

// Signals are let in only while asleep, so that one which comes between two slices still ends the wait. False
// if one was handled.
[[nodiscard]] bool sleep_slice(const Reader& reader, Nanos span, const BlockedSignals& blocked);

// The calling thread's slices also end, as by a signal, while `descriptor` can be read. -1 is none.
void interrupt_on(int descriptor);

void warm_callers();

// Sleeps for `span`, and then for what `next_sleep` gives, until that is zero. False if a signal ended it.
// Out of line, so that the spin and its end lie in a few cache lines.
template <class NextSleep>
[[nodiscard, gnu::noinline]] bool sleep_in_slices(const Reader& reader, Nanos span, NextSleep next_sleep) {
  const BlockedSignals blocked;
  for (; span != Nanos::zero(); span = next_sleep()) {
    if (!sleep_slice(reader, span, blocked)) return false;
  }
  warm_callers();
  return true;
}

}  // namespace cotime::clock
