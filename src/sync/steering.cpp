#include "sync/steering.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace cotime::sync {
namespace {

using clock::Course;
using clock::Rate;

constexpr double kRateOne = 0x1p40;
constexpr double kCurveOne = 0x1p80;
static_assert(Rate::kShift == 40 && clock::Bound::kCurveShift == 80);

// Readers round the target down, and the reference is read in whole nanoseconds.
constexpr Nanos kRounding{2};

// A SYNCED clock runs within 500 ppm of the reference. Its target can be wrong by at most 1 us over the
// least margin that SYNCED is entered with, which is tens of ppm, and the slew takes some of the rest.
constexpr double kGentle = 250 * kPpm;

// Outside SYNCED a gap closes in this time, within the limits below.
constexpr double kCatchUpNs = 20e6;
constexpr double kSlowestQuick = 0.01;
constexpr double kFastest = 2e6;  // 15 hours in 27 ms; a Rate holds four times as much.

// Rounds towards zero, which is as good as any way for a rate: the bound uses the rounded one.
Rate to_rate(double ratio) { return {static_cast<std::int64_t>(ratio * kRateOne)}; }
double to_ratio(Rate rate) { return static_cast<double>(rate.scaled) / kRateOne; }
double frequency_of(const clock::Line& line) { return to_ratio({line.rate.scaled - Rate::kOne}); }

// Requires a value that is not negative.
std::int64_t above(double value) { return static_cast<std::int64_t>(std::min(value, 0x1p62)) + 1; }

Course with_slew(Course course, double extra) {
  course.slew.rate.scaled =
      course.target.rate.scaled + to_rate(gap(course) < Nanos{} ? -extra : extra).scaled;
  return course;
}

}  // namespace

Course course_along(const StateEstimate& aim, const Proved& proved, Nanos origin, std::uint64_t epoch) {
  const Nanos offset{static_cast<std::int64_t>(aim.offset + std::copysign(0.5, aim.offset))};
  const clock::Line target{
      proved.at, host_time(ns(proved.at)) + origin + offset, {Rate::kOne + to_rate(aim.frequency).scaled}};
  const clock::Bound bound{Nanos{above(proved.offset.farthest_from(real(offset)))} + kRounding,
                           {above(proved.frequency.farthest_from(frequency_of(target)) * kRateOne)},
                           above(proved.drift / 2 * kCurveOne)};
  return {target, target, bound, clock::Status::kHoldover, epoch};
}

// The distance to the far edge is convex in time, so it stays under the chord from the start to `end`.
Course tightened_until(Course course, RawTime end, const Proved& proved, Nanos origin) {
  if (course.trusted_until == RawTime::max()) course.unchecked = course.bound;
  course.trusted_until = std::min(course.trusted_until, end + Nanos{1});
  const double span = real(course.trusted_until - proved.at);
  const double start = real(offset_between(course.target.time, proved.at) - origin);
  const Interval last{proved.offset.low + proved.frequency.low * span,
                      proved.offset.high + proved.frequency.high * span};
  const double rise =
      last.farthest_from(start + frequency_of(course.target) * span) - proved.offset.farthest_from(start);
  course.bound.growth = {above(std::max(rise, 0.0) / span * kRateOne)};
  return course;
}

Course free_running(const Course& current, RawTime from, double frequency) {
  const clock::Line line{from, time_at(current, from), to_rate(1 + frequency)};
  return {.target = line,
          .slew = line,
          .ceiling = clock::Status::kHoldover,
          .epoch = current.epoch,
          .free_running = true};
}

Course joined_gently(Course course, const Course& current) {
  course.slew.time = time_at(current, course.slew.anchor);
  return with_slew(course, kGentle);
}

Course joined_quickly(Course course, const Course& current) {
  const RawTime from = course.slew.anchor;
  course.slew.time = time_at(current, from);
  double extra = std::max(std::abs(real(gap(course))) / kCatchUpNs, kSlowestQuick);

  // A slew that is under way keeps its pace. Dividing what is left anew each round would never finish.
  const Int128 left = current.target.at(from) - ns(course.slew.time);
  if (left != 0 && (left < 0) == (gap(course) < Nanos{})) {
    extra = std::max(extra, std::abs(to_ratio(current.slew.rate) - to_ratio(current.target.rate)));
  }

  // Never below half the speed of the fastest reference that the proof allows, with room for ageing.
  const double target = to_ratio(course.target.rate);
  const double half_speed = (target + to_ratio(course.bound.growth)) * (0.5 + 500 * kPpm);
  const double most = gap(course) < Nanos{} ? std::max(target - half_speed, kGentle) : kFastest;
  return with_slew(course, std::min(extra, most));
}

Nanos gap(const Course& course) { return course.target.time - course.slew.time; }

Nanos slew_time(const Course& course) {
  if (gap(course) == Nanos{}) return {};
  return Nanos{above(real(gap(course)) / to_ratio({course.slew.rate.scaled - course.target.rate.scaled}))};
}

Proved proof_within(const clock::Line& target, const clock::Bound& bound) {
  const double error = real(bound.initial);
  const double growth = to_ratio(bound.growth);
  const double frequency = frequency_of(target);
  return {target.anchor,
          {-error, error},
          {frequency - growth, frequency + growth},
          2 * static_cast<double>(bound.curve) / kCurveOne};
}

}  // namespace cotime::sync
