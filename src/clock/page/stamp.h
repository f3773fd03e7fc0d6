// A stamp is a reading, and the generation that it came from. Conversion can only take its bound away.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "clock/page/handle.h"

namespace cotime::clock {

// A stamp has 32 bits for its bound. From 2 s on, they count in steps of 8 ms.
constexpr std::uint64_t kCoarse = std::uint64_t{1} << 31;
constexpr unsigned kCoarseShift = 23;
constexpr std::uint64_t kNoBound = UINT32_MAX;

[[nodiscard, gnu::always_inline]] inline cotime_stamp stamp_of(const Issued& given) {
  const cotime_reading& reading = given.reading;
  auto error = static_cast<std::uint64_t>(reading.error_ns);
  if (error >= kCoarse) [[unlikely]]
    error = std::min(kCoarse + (error >> kCoarseShift) + 1, kNoBound);
  return {{static_cast<std::uint64_t>(reading.time_ns), std::uint64_t{reading.disruptions} << 32U | error,
           given.generation << 2U | static_cast<std::uint64_t>(reading.status), reading.epoch}};
}

// `stands` says whether the bounds of a generation still do. Stamps in a row mostly share one.
template <class Stands>
void convert_stamps(std::span<const cotime_stamp> stamps, cotime_reading* readings, Stands stands) {
  std::uint64_t asked = UINT64_MAX;
  bool sound = false;
  for (const cotime_stamp& stamp : stamps) {
    const auto [time, counts, source, epoch] = stamp.opaque;
    if (source >> 2U != asked) [[unlikely]]
      sound = stands(asked = source >> 2U);
    auto error = static_cast<std::int64_t>(counts & UINT32_MAX);
    auto status = static_cast<std::int32_t>(source & 3U);
    if (!sound || (counts & kCoarse) != 0) [[unlikely]] {
      error = sound && error != kNoBound ? (error - std::int64_t{kCoarse}) << kCoarseShift : COTIME_UNBOUNDED;
      status = std::min<std::int32_t>(status, COTIME_HOLDOVER);
    }
    *readings++ = {static_cast<std::int64_t>(time), error, status, static_cast<std::uint32_t>(counts >> 32U),
                   epoch};
  }
}

}  // namespace cotime::clock
