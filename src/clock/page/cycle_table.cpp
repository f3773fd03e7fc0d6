#include "clock/page/cycle_table.h"

#include <algorithm>

namespace cotime::clock {
namespace {

constexpr Nanos kFastestCycle = std::chrono::microseconds{10};
// The note of a program that has died lasts for up to its period.
constexpr Nanos kSlowestCycle = std::chrono::seconds{1};
// After its wake-up was due. It is longer than the host usually takes a vCPU away.
constexpr Nanos kLifeOfANote = std::chrono::milliseconds{20};
// At each wait, a note's sleep makes up one part in so many of its distance to the real one. So one stall
// does not use up the slack.
constexpr int kWaitsToShrink = 4;
constexpr int kWaitsToGrow = 32;

constexpr std::uint64_t kCpuBits = 0xFFFF;

bool has_usable_period(const SleepPattern& pattern) {
  return pattern.period >= kFastestCycle && pattern.period <= kSlowestCycle;
}

}  // namespace

bool CycleTable::Note::read(RawTime now, SleepPattern& pattern) const noexcept {
  pattern.period = Nanos{period_ns.load(std::memory_order_relaxed)};
  if (!has_usable_period(pattern)) return false;
  pattern.wakes = raw_time(wakes_ns.load(std::memory_order_relaxed));
  pattern.sleep = std::clamp(Nanos{sleep_ns.load(std::memory_order_relaxed)}, Nanos::zero(), pattern.period);
  pattern.cpu = static_cast<int>(name.load(std::memory_order_relaxed) & kCpuBits);
  // A slow cycle posts again only after its work, which may take most of a period.
  return pattern.wakes >= now - pattern.period - kLifeOfANote && pattern.wakes <= now + 2 * pattern.period;
}

void CycleTable::post(const SleepPattern& pattern, std::int64_t phase, RawTime now) noexcept {
  if (!has_usable_period(pattern)) return;
  constexpr std::uint64_t kMix = 0x9E37'79B9'7F4A'7C15U;
  const auto cpu = static_cast<std::uint64_t>(pattern.cpu) & kCpuBits;
  const std::uint64_t hash =
      ((static_cast<std::uint64_t>(pattern.period.count()) * kMix + static_cast<std::uint64_t>(phase)) *
           kMix +
       cpu) *
      kMix;
  const std::uint64_t name = (hash & ~kCpuBits) | cpu;

  // The search begins at a place of this cycle's own, so it seldom fetches another's cache line.
  Note* place = nullptr;
  Nanos sleep = std::clamp(pattern.sleep, Nanos::zero(), pattern.period);
  for (std::size_t i = 0; i < kPlaces; ++i) {
    Note& note = notes_[((hash >> 32U) + i) % kPlaces];
    SleepPattern noted;
    if (!note.read(now, noted)) {
      if (place == nullptr) place = &note;
    } else if (note.name.load(std::memory_order_relaxed) == name) {
      place = &note;
      sleep = noted.sleep + (sleep - noted.sleep) / (sleep < noted.sleep ? kWaitsToShrink : kWaitsToGrow);
      break;
    }
  }
  if (place == nullptr) return;
  place->name.store(name, std::memory_order_relaxed);
  place->wakes_ns.store(ns(pattern.wakes), std::memory_order_relaxed);
  place->period_ns.store(pattern.period.count(), std::memory_order_relaxed);
  place->sleep_ns.store(sleep.count(), std::memory_order_relaxed);
}

}  // namespace cotime::clock
