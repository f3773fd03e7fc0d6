#include "clock/shortcut.h"

#include <algorithm>

namespace cotime::clock {
namespace {

// Under the default envelope, a chord this long lies within 1 ns of the error's curve.
constexpr Nanos kSpan = std::chrono::milliseconds{250};
constexpr Nanos kOldestAnchor = std::chrono::seconds{500};
constexpr Nanos kWidestError = std::chrono::hours{24};
// reading_at() rounds two lines and the bound, at each end of a chord and in between.
constexpr Nanos kRounding{4};

// Whole nanoseconds from the slew's anchor until the unrounded lines have met. Rounding down keeps their
// order, so the legs give what the least or greatest of the rounded lines gives.
Nanos meeting(const Course& course) {
  const Line& slew = course.slew;
  const Line& target = course.target;
  Int128 gap = (Int128{(target.time - slew.time).count()} << Rate::kShift) +
               Int128{(slew.anchor - target.anchor).count()} * target.rate.scaled;
  Int128 closing = Int128{slew.rate.scaled} - target.rate.scaled;
  if (closing <= 0) {
    gap = -gap;
    closing = -closing;
  }
  if (gap <= 0) return Nanos{0};
  if (closing == 0) return kSpan;
  return Nanos{static_cast<std::int64_t>(std::min<Int128>((gap + closing - 1) / closing, kSpan.count()))};
}

Leg leg_of(const Course& course, const Line& line, RawTime first, RawTime last) {
  const Nanos at_first = reading_at(course, first).error;
  const Int128 rise = Int128{(reading_at(course, last).error - at_first).count()} << Rate::kShift;
  const Rate slope{last > first ? static_cast<std::int64_t>(rise / (last - first).count()) : 0};
  const Int128 before_first = (Int128{(first - line.anchor).count()} * slope.scaled) >> Rate::kShift;
  return {line.anchor, line.time, line.rate,
          at_first - Nanos{static_cast<std::int64_t>(before_first)} + kRounding, slope};
}

}  // namespace

Shortcut shortcut_of(const Course& course) {
  const RawTime start = course.slew.anchor;
  const RawTime end = start + kSpan;
  if (course.ceiling == Status::kUnsynced || course.target.anchor > start || course.trusted_until <= end ||
      start - course.target.anchor > kOldestAnchor ||
      std::max(reading_at(course, start).error, reading_at(course, end).error) > kWidestError) {
    return {};
  }
  const Nanos turn = meeting(course);
  return {start, turn, kSpan, leg_of(course, course.slew, start, start + std::max(turn - Nanos{1}, Nanos{0})),
          leg_of(course, course.target, start + turn, end)};
}

}  // namespace cotime::clock
