// What the simulator's own processes and its injectors share. The product's code never sees it.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>

#include "common/platform/counter.h"
#include "sim/injector/machine_time.h"
#include "sim/injector/ring_buffer.h"
#include "sim/judge/evidence.h"
#include "sim/judge/shared_maxima.h"

namespace cotime::sim {

// For each event, the faults that one thread has injected.
using Hits = std::array<std::uint64_t, kMaxEvents>;

[[nodiscard]] inline bool in_force(const Event& event, Nanos now) {
  const auto span = event.occurrence_from(now);
  return span && span->contains(now);
}

// Wakes a guest's readers at the moments that matter most: a resume, and a stall while publishing.
class alignas(64) Bell {
 public:
  [[nodiscard]] std::uint32_t rings() const { return rings_.load(); }

  // Enough for readers that are stopped, since they look again when they continue.
  void arm() { ++rings_; }

  void ring() {
    arm();
    ::syscall(SYS_futex, &rings_, FUTEX_WAKE, INT_MAX);
  }

  // Returns early unless rings() is, and stays, `heard`.
  void wait(std::uint32_t heard, Nanos longest) {
    const timespec span = to_timespec(longest);
    ::syscall(SYS_futex, &rings_, FUTEX_WAIT, heard, &span);
  }

  // A reader has finished a reading that it began after ring number `heard`.
  void answer(std::uint32_t heard) {
    if (heard == rings()) answered_.store(heard);
  }
  [[nodiscard]] bool answered() const { return answered_.load() == rings(); }

 private:
  std::atomic<std::uint32_t> rings_;
  std::atomic<std::uint32_t> answered_;
};

struct GuestSharedState {
  Bell bell;
  SharedMaxima maxima;
  std::atomic<clock::Status> last_status;
  std::atomic<pid_t> applications;           // The root of their tree, or 0.
  std::atomic<int> app_wait_status;          // Of --app, if it ended by itself.
  std::atomic<int> reader_wait_status;       // Of a process of readers, likewise.
  std::array<std::atomic<pid_t>, 2> spares;  // See SchedulingGroup.
  std::atomic<Nanos> frozen_for;             // In all. It rises only while the guest is stopped.
  std::atomic<bool> logs_begun;
  std::atomic<bool> ending;  // The applications have been told to end.
  RingBuffer<Nanos, 2048> round_starts;
  RingBuffer<Nanos, 2048> rounds_due;
  RingBuffer<Burst, 1024> bursts;
  std::array<RingBuffer<Firing, 8192>, kMaxFireThreads> firings;  // For a second at 8 kHz.
  std::atomic<std::uint64_t> ticks_given;
  // Each reader takes the next at its start.
  std::array<TranslationLog, 3> translations;
  std::atomic<std::size_t> readers_started;
  Hits agent_hits;
  Hits sender_hits;
};

// The file holds this, and then a GuestSharedState for each guest. It starts as zeros.
struct alignas(64) SharedState {
  HostTime start;  // Second 0.
  std::uint64_t seed;
  std::uint64_t tick_scale;  // True nanoseconds per tick; see platform::kTickShift.
  bool senders_have_core;    // Otherwise each agent's injector sends the neighbours' traffic; see Traffic.
  std::atomic<std::uint64_t> streams;
  alignas(64) std::atomic<Nanos> traffic_trim;                     // See Traffic.
  Bell begun;                                                      // Rung once, at second 0.
  std::array<std::atomic<std::uint64_t>, kMaxEvents> shared_hits;  // For those that many threads count.
  alignas(64) Hits daemon_hits;

  [[nodiscard]] static std::size_t size_for(std::size_t guests) {
    return sizeof(SharedState) + guests * sizeof(GuestSharedState);
  }
  [[nodiscard]] GuestSharedState& guest(std::size_t number) {
    return reinterpret_cast<GuestSharedState*>(this + 1)[number];
  }

  [[nodiscard]] Nanos now() const { return true_now() - start; }

  [[nodiscard]] std::uint64_t ticks_in(Nanos span) const {
    constexpr auto kOne = static_cast<double>(std::uint64_t{1} << platform::kTickShift);
    return static_cast<std::uint64_t>(static_cast<double>(span.count()) * kOne /
                                      static_cast<double>(tick_scale));
  }

  // Another for each call, so that a process that is launched again does not repeat its draws.
  [[nodiscard]] std::uint64_t next_stream() { return streams.fetch_add(1); }
};

}  // namespace cotime::sim
