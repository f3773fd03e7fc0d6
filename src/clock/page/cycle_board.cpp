#include "clock/page/cycle_board.h"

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

bool has_usable_period(const Rhythm& rhythm) {
  return rhythm.period >= kFastestCycle && rhythm.period <= kSlowestCycle;
}

}  // namespace

bool CycleBoard::Note::read(RawTime now, Rhythm& rhythm) const noexcept {
  rhythm.period = Nanos{period_ns.load(std::memory_order_relaxed)};
  if (!has_usable_period(rhythm)) return false;
  rhythm.wakes = raw_time(wakes_ns.load(std::memory_order_relaxed));
  rhythm.sleep = std::clamp(Nanos{sleep_ns.load(std::memory_order_relaxed)}, Nanos::zero(), rhythm.period);
  rhythm.cpu = static_cast<int>(name.load(std::memory_order_relaxed) & kCpuBits);
  // A slow cycle posts again only after its work, which may take most of a period.
  return rhythm.wakes >= now - rhythm.period - kLifeOfANote && rhythm.wakes <= now + 2 * rhythm.period;
}

void CycleBoard::post(const Rhythm& rhythm, std::int64_t phase, RawTime now) noexcept {
  if (!has_usable_period(rhythm)) return;
  constexpr std::uint64_t kMix = 0x9E37'79B9'7F4A'7C15U;
  const auto cpu = static_cast<std::uint64_t>(rhythm.cpu) & kCpuBits;
  const std::uint64_t hash =
      ((static_cast<std::uint64_t>(rhythm.period.count()) * kMix + static_cast<std::uint64_t>(phase)) * kMix +
       cpu) *
      kMix;
  const std::uint64_t name = (hash & ~kCpuBits) | cpu;

  // The search begins at a place of this cycle's own, so it seldom fetches another's cache line.
  Note* place = nullptr;
  Nanos sleep = std::clamp(rhythm.sleep, Nanos::zero(), rhythm.period);
  for (std::size_t i = 0; i < kPlaces; ++i) {
    Note& note = notes_[((hash >> 32U) + i) % kPlaces];
    Rhythm noted;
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
  place->wakes_ns.store(ns(rhythm.wakes), std::memory_order_relaxed);
  place->period_ns.store(rhythm.period.count(), std::memory_order_relaxed);
  place->sleep_ns.store(sleep.count(), std::memory_order_relaxed);
}

}  // namespace cotime::clock
