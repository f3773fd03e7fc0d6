// UTC and TAI, and the arithmetic that puts a time of the reference on them by one segment.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>

#include "clock/page/epoch.h"
#include "protocol/records/translation.h"

namespace cotime::clock {

enum class Scale : bool { kUtc, kTai };

// Lapsed: the region is void or under an alarm, so a steering limit says nothing of the time since the last
// look.
enum class Watch : bool { kKept, kLapsed };

// Times beyond this are refused, so that no difference of two overflows. It lies in the year 2116.
constexpr std::int64_t kFarthest = std::int64_t{1} << 62;

// TAI has been at least this far ahead since leap seconds began. A kernel that was never told starts at 0,
// and counts leap seconds from there.
constexpr auto kLeastTaiOffset = std::chrono::seconds{10};

// A kernel can be told of a leap second only on its day, and time daemons take up to half of that to tell it.
constexpr Nanos kLeastLeapNotice = std::chrono::hours{1};

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr double kNoLineBound = std::numeric_limits<double>::infinity();
constexpr int kRoundings = 2;  // In ns: of a time, and of its bound.

constexpr bool in_range(Int128 time) { return time > -kFarthest && time < kFarthest; }
constexpr bool knows_tai(const records::Calendar& calendar) { return calendar.tai_offset >= kLeastTaiOffset; }

// A private epoch names no timescale, but what it gives has no bound on any.
constexpr bool is_translatable(const cotime_reading& reading, std::uint64_t timescale) {
  return names_timescale(reading.epoch, timescale) ||
         (is_private(reading.epoch) && reading.error_ns == COTIME_UNBOUNDED);
}

// The arithmetic is done on "even" time: UTC as it would be without the calendar's leap second.
inline Int128 even_time(const records::Segment& segment, HostTime time) {
  return Int128{ns(time)} + segment.offset.count() +
         static_cast<std::int64_t>(segment.rate * real(time - segment.from));
}

inline bool has_leapt(const records::Calendar& calendar, Int128 even) {
  return calendar.leap.count() != 0 && even >= calendar.instant().count();
}

inline Int128 on_scale(Scale scale, const records::Calendar& calendar, Int128 even) {
  if (scale == Scale::kTai) return even + calendar.tai_offset.count() * kSecond;
  return has_leapt(calendar, even) ? even - calendar.leap.count() * kSecond : even;
}

// The error of the system clock against the segment's line, at a moment within `uncertainty` of `time`.
inline double line_error(const records::Segment& segment, bool reaches_on, HostTime time,
                         double uncertainty) {
  const double age = real(time - segment.until) + uncertainty;
  double error = real(segment.error);
  if (reaches_on && age > 0)
    error = std::max(error, real(segment.edge_error) + (segment.rate_error + segment.drift * age / 2) * age);
  return error + uncertainty * (1 + std::abs(segment.rate) + segment.rate_error);
}

inline cotime_reading bounded(cotime_reading reading, Int128 time, double error) {
  reading.time_ns = static_cast<std::int64_t>(time);
  reading.error_ns = error < static_cast<double>(kFarthest) ? static_cast<std::int64_t>(error) + kRoundings
                                                            : COTIME_UNBOUNDED;
  if (reading.error_ns > kSyncedLimit.count()) reading.status = COTIME_HOLDOVER;
  return reading;
}

}  // namespace cotime::clock
