// What the agent and the daemon agree on, so that both can sleep and still meet.
//
// An exchange needs both to run at once, and neither can wake the other across a VM's boundary. So a guest
// books each round ahead, in the host's time, and spins briefly when it gets there. The daemon looks for it
// from the booked time on, as servo/rounds/polling.h says. Guests with the same period have adjacent places,
// so that one wake-up of the daemon serves them all.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include "common/base/time.h"
#include "protocol/records/host_info.h"
#include "servo/sync/settings.h"

namespace cotime::rounds {

// The daemon publishes its time this often. It is the default period, so default rounds cost it no extra
// wake-up.
constexpr Nanos kTick = sync::kDefaultPeriod;

// The longest period that a guest chooses by itself.
constexpr Nanos kSlowestPeriod = 16 * kTick;

// How far a round may be put off. At the default rate this is just over 1 ms, which reaches the slack of any
// cycle of 1 kHz or more. Two rounds are then still under 9 ms apart, the time in which an unannounced jump
// is promised to show. At the slowest rate that promise is 130 ms, which leaves about half a tick.
[[nodiscard]] constexpr Nanos reach_within(Nanos period) { return std::min(period * 2 / 15, kTick / 2); }

// How long a guest rests after a round in which it spun in vain, on a crowded host. Twice this is the most
// for one that is SYNCED.
constexpr Nanos kRest = 8 * kTick;

// Enough for a few polls.
constexpr Nanos kLeastSpin{250'000};

// The most that a guest spins for a responder in one round, where so many have one core to spin on. It is its
// share of that rest, but never so long that a controller beside it would lose more than a cycle.
[[nodiscard]] constexpr Nanos longest_spin(std::int64_t guests) {
  return std::clamp(kRest / std::max<std::int64_t>(guests, 1), kLeastSpin, Nanos{1'200'000});
}

// Each guest's share of the daemon's time: about one burst.
constexpr Nanos kPlace{16'000};

// What a guest tells the daemon. Zero stands for none.
struct Booking {
  HostTime next_round{};
  HostTime unserved_since{};  // The first of a run of rounds that found the daemon alive, and no responder.

  friend bool operator==(const Booking&, const Booking&) = default;
};

// The `n`th of a sequence of points that is spread evenly over `span`, however many are taken. It goes by the
// golden ratio.
[[nodiscard]] inline Nanos spread_over(Nanos span, int n) {
  return Nanos{std::llround(std::fmod(n * 0.6180339887498949, 1.0) * static_cast<double>(span.count()))};
}

// Rounds start this long after the multiples of their period. Groups of adjacent places are spread over each
// of the usual periods, and nobody moves when a guest joins or leaves. Ports count from 1.
//
// On a full host the daemon waits milliseconds for a group, whatever its size. So a great crowd makes longer
// groups, not more.
[[nodiscard]] inline Nanos phase_of(std::uint16_t port) {
  constexpr int kRow = 32;
  constexpr int kGroups = 8;
  const int row = (port - 1) / kRow;
  return spread_over(kSlowestPeriod, row % kGroups) + kPlace * (row / kGroups * kRow + (port - 1) % kRow);
}

// The rate limit: a period must have a place for every guest. Past that, bursts overlap, requests wait unseen
// and agents spin, so fewer rounds give a better clock.
[[nodiscard]] constexpr Nanos least_period(std::size_t guests) {
  return std::min(kPlace * static_cast<std::int64_t>(guests), kRest / 2);
}

// On how many of the host's cores all its guests may spin. A daemon that cannot rise above them shares its
// cores with each that is awake, so it needs most of them asleep.
[[nodiscard]] constexpr std::uint64_t cores_to_spin_on(std::size_t cores, bool daemon_may_rise) {
  return cores / (daemon_may_rise ? 2 : 4);
}

// About how long the host's cores are full if all its guests start together. A fair scheduler then makes a
// guest wait for as long as all the others would take to do what it did.
[[nodiscard]] constexpr Nanos boot_of_all(const records::HostInfo& host) {
  constexpr Nanos kLongest = std::chrono::seconds{4};  // 1,024 guests on 4 cores.
  const std::int64_t guests = std::clamp(host.least_period, kPlace, kRest) / kPlace;
  const auto cores =
      static_cast<std::int64_t>(std::clamp<std::uint64_t>(host.cores_to_spin_on, 1, INT32_MAX));
  return std::min(kTick * guests / cores, kLongest);
}

// The first time after `time` that lies `phase` after a multiple of `period`.
[[nodiscard]] constexpr HostTime next_multiple(HostTime time, Nanos period, Nanos phase = {}) {
  const Nanos past = (time.time_since_epoch() - phase % period) % period;
  return time - past + (past < Nanos::zero() ? Nanos::zero() : period);
}

}  // namespace cotime::rounds
