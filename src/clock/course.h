// The guest's clock as a pure function of its counter: what the agent publishes and readers evaluate.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace cotime::clock {

// Host nanoseconds per raw nanosecond, in units of 2^-40: steps of 0.001 ppb, up to 8 million times.
struct Rate {
  static constexpr int kShift = 40;
  static constexpr std::int64_t kOne = std::int64_t{1} << kShift;

  std::int64_t scaled = 0;

  friend auto operator<=>(const Rate&, const Rate&) = default;
};

struct Line {
  RawTime anchor{};
  HostTime time{};
  Rate rate{};

  // Rounds down. Wide, because a fast slew that ended long ago is far beyond 64 bits.
  [[nodiscard]] constexpr Int128 at(RawTime now) const {
    return ns(time) + ((Int128{(now - anchor).count()} * rate.scaled) >> Rate::kShift);
  }
};

// |target - reference| <= initial + growth x age + curve x age^2, where age counts from the target's anchor.
struct Bound {
  static constexpr int kCurveShift = 80;

  Nanos initial = kUnbounded;
  Rate growth{};
  std::int64_t curve = 0;  // Per nanosecond, in units of 2^-80.
};

enum class Status : std::int32_t { kUnsynced = 0, kHoldover = 1, kSynced = 2 };

struct Course {
  // The best estimate of the reference.
  Line target;
  // Starts at the value that the previous course had at `slew.anchor`. The clock follows this line until
  // it meets the target, so a slew ends unaided. Neither line's rate is negative.
  Line slew;
  Bound bound;
  // The best status that this course may give. Readers lower kSynced as the bound ages.
  Status ceiling = Status::kUnsynced;
  // Names the timescale. The clock is continuous from one course to the next, except at its first setting
  // and when the operator starts a new epoch.
  std::uint64_t epoch = 0;
  // A shared oscillator is trusted only so long after its last exchange. From then on the clock is not
  // SYNCED, and its bound is `unchecked`, which is never narrower.
  RawTime trusted_until = RawTime::max();
  Bound unchecked;
  // The counter at the last exchange that agreed with the evidence before it, or began it.
  RawTime checked_at = RawTime::min();
  // Rises when evidence is found false. The page then takes back the bounds since the last `checked_at`.
  std::uint32_t contradictions = 0;
  // It rests on no evidence, and only runs on from the course before. It does not end a marker's hold.
  bool free_running = false;
};

struct Reading {
  HostTime time{};
  Nanos error = kUnbounded;
  Status status = Status::kUnsynced;
};

// Requires now >= slew.anchor. The least or greatest of two rising lines never falls.
[[nodiscard]] constexpr HostTime time_at(const Course& course, RawTime now) {
  const Int128 slew = course.slew.at(now);
  const Int128 target = course.target.at(now);
  const bool catching_up = course.slew.rate > course.target.rate;
  return host_time(static_cast<std::int64_t>(catching_up ? std::min(slew, target) : std::max(slew, target)));
}

// A counter that went back leaves the clock at the course's start.
[[nodiscard]] constexpr HostTime held_time(const Course& course, RawTime now) {
  return time_at(course, std::max(now, course.slew.anchor));
}

// Rounds up, because a bound may only err wide.
[[nodiscard]] constexpr Int128 error_after(const Bound& bound, Int128 age) {
  const Int128 slope = bound.growth.scaled + ((age * bound.curve) >> (Bound::kCurveShift - Rate::kShift)) + 1;
  return bound.initial.count() + ((age * slope) >> Rate::kShift) + 1;
}

// Requires now >= both anchors.
[[nodiscard]] constexpr Reading reading_at(const Course& course, RawTime now) {
  if (course.ceiling == Status::kUnsynced) return {};
  const HostTime time = time_at(course, now);
  const Int128 age = (now - course.target.anchor).count();
  const bool trusted = now < course.trusted_until;
  const Int128 unslewed = course.target.at(now) - ns(time);
  const Int128 error =
      error_after(trusted ? course.bound : course.unchecked, age) + (unslewed < 0 ? -unslewed : unslewed);
  const Nanos clamped{static_cast<std::int64_t>(std::min<Int128>(error, kUnbounded.count()))};
  return {time, clamped, trusted && clamped <= kSyncedLimit ? course.ceiling : Status::kHoldover};
}

// The same clock, with nothing said of its error.
[[nodiscard]] constexpr Course unbounded(Course course) {
  course.bound = course.unchecked = {};
  course.ceiling = std::min(course.ceiling, Status::kHoldover);
  return course;
}

// What the course gives from `trusted_until` on.
[[nodiscard]] constexpr Course lapsed(Course course) {
  course.bound = course.unchecked;
  course.ceiling = std::min(course.ceiling, Status::kHoldover);
  course.trusted_until = RawTime::max();
  return course;
}

// The same target and bound, approached from `value` at `from`. The slew turns round if `value` lies on the
// other side of the target, so the result is continuous there.
[[nodiscard]] constexpr Course restarted(Course course, RawTime from, HostTime value) {
  constexpr std::int64_t kLeastSlew = Rate::kOne / 100'000;  // 10 ppm, so that the slew ends.
  const std::int64_t target = course.target.rate.scaled;
  const std::int64_t gain = course.slew.rate.scaled - target;
  const std::int64_t speed = std::max(gain < 0 ? -gain : gain, kLeastSlew);
  const bool behind = ns(value) < course.target.at(from);
  if (behind && gain <= 0) course.slew.rate = {target + speed};
  if (!behind && gain >= 0) course.slew.rate = {target - std::min(speed, target / 2)};
  course.slew.anchor = from;
  course.slew.time = value;
  return course;
}

}  // namespace cotime::clock
