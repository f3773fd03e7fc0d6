#include "qualify/cpu_agreement.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

#include "platform/scheduling.h"

namespace cotime::qualify {
namespace {

constexpr int kPasses = 2000;

struct alignas(128) Baton {
  std::atomic<int> pass{0};
  std::atomic<std::int64_t> stamp{0};
};

// Takes every other pass, from `first`. Returns the least of its counter on receipt less the sender's stamp.
Nanos run_side(Baton& baton, int first, int cpu, const ReadCounter& read,
               std::chrono::steady_clock::time_point deadline) {
  constexpr int kSpinsBetweenLooks = 4096;  // At the deadline, which would slow every pass.
  platform::prepare_timing_thread(cpu);
  Nanos least = kUnbounded;
  for (int pass = first; pass < kPasses; pass += 2) {
    // Pairs with the other side's store, which follows its stamp.
    for (int spins = 1; baton.pass.load(std::memory_order_acquire) != pass; ++spins) {
      if (spins % kSpinsBetweenLooks == 0 && std::chrono::steady_clock::now() > deadline) return least;
    }
    const RawTime sent = raw_time(baton.stamp.load(std::memory_order_relaxed));
    const RawTime now = read(cpu);
    if (pass > 0) least = std::min(least, now - sent);
    baton.stamp.store(ns(now), std::memory_order_relaxed);
    baton.pass.store(pass + 1, std::memory_order_release);
  }
  return least;
}

}  // namespace

std::optional<CounterDifference> compare_counters(int first_cpu, int other_cpu, const ReadCounter& read,
                                                  Nanos patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  Baton baton;
  Nanos back{};
  Nanos forth{};
  {
    const std::jthread first([&] { back = run_side(baton, 0, first_cpu, read, deadline); });
    const std::jthread other([&] { forth = run_side(baton, 1, other_cpu, read, deadline); });
  }
  if (back == kUnbounded || forth == kUnbounded) return std::nullopt;
  return CounterDifference{-back, forth};
}

}  // namespace cotime::qualify
