// The two clocks and their units. A reading belongs to one clock, so mixing them does not compile.
//
// Signs, everywhere: offset = guest - host; a positive frequency error means that the guest's counter runs
// fast; asymmetry = (to_guest - to_host) / 2, which is IEEE 1588's delayAsymmetry.
#pragma once

#include <chrono>
#include <cstdint>

namespace cotime {

using Nanos = std::chrono::nanoseconds;

// The free-running counter, in nominal nanoseconds. It may freeze or jump.
using RawTime = std::chrono::time_point<struct RawClock, Nanos>;

// The host's reference timescale.
using HostTime = std::chrono::time_point<struct HostClock, Nanos>;

__extension__ using Int128 = __int128;
__extension__ using Uint128 = unsigned __int128;

constexpr Nanos kUnbounded = Nanos::max();
constexpr Nanos kSyncedLimit{1000};

template <class Clock>
[[nodiscard]] constexpr std::int64_t ns(std::chrono::time_point<Clock, Nanos> time) {
  return time.time_since_epoch().count();
}

[[nodiscard]] constexpr double real(Nanos span) { return static_cast<double>(span.count()); }

[[nodiscard]] constexpr RawTime raw_time(std::int64_t count) { return RawTime{Nanos{count}}; }
[[nodiscard]] constexpr HostTime host_time(std::int64_t count) { return HostTime{Nanos{count}}; }

}  // namespace cotime
