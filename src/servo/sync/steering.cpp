#include "servo/sync/steering.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace cotime::sync {
namespace {

using clock::ClockModel;
using clock::Rate;

constexpr double kRateOne = 0x1p40;
constexpr double kCurveOne = 0x1p80;
static_assert(Rate::kShift == 40 && clock::Bound::kCurveShift == 80);

// Readers round the target down, and the reference is read in whole nanoseconds.
constexpr Nanos kRounding{2};

// A SYNCED clock runs within 500 ppm of the reference. Its target can be wrong by at most 1 us over the
// least margin that SYNCED is entered with, which is tens of ppm, and the slew takes some of the rest.
constexpr double kGentle = 250 * kPpm;

// The limits on a slew outside SYNCED.
constexpr double kSlowestQuick = 0.01;
constexpr double kFastest = 2e6;  // 15 hours in 27 ms; a Rate holds four times as much.

// Rounds towards zero, which is as good as any way for a rate: the bound uses the rounded one.
Rate to_rate(double ratio) { return {static_cast<std::int64_t>(ratio * kRateOne)}; }
double to_ratio(Rate rate) { return static_cast<double>(rate.scaled) / kRateOne; }

// Requires a value that is not negative.
std::int64_t above(double value) { return static_cast<std::int64_t>(std::min(value, 0x1p62)) + 1; }

ClockModel with_slew(ClockModel model, double extra) {
  model.slew.rate.scaled = model.target.rate.scaled + to_rate(gap(model) < Nanos{} ? -extra : extra).scaled;
  return model;
}

}  // namespace

double frequency_of(const clock::Line& line) { return to_ratio({line.rate.scaled - Rate::kOne}); }

ClockModel model_along(const StateEstimate& aim, const Proved& proved, Nanos origin, std::uint64_t epoch) {
  const Nanos offset{static_cast<std::int64_t>(aim.offset + std::copysign(0.5, aim.offset))};
  const clock::Line target{
      proved.at, host_time(ns(proved.at)) + origin + offset, {Rate::kOne + to_rate(aim.frequency).scaled}};
  const clock::Bound bound{Nanos{above(proved.offset.farthest_from(real(offset)))} + kRounding,
                           {above(proved.frequency.farthest_from(frequency_of(target)) * kRateOne)},
                           above(proved.drift / 2 * kCurveOne)};
  return {target, target, bound, clock::Status::kHoldover, epoch};
}

// The distance to the far edge is convex in time, so it stays under the chord from the start to `end`.
ClockModel tightened_until(ClockModel model, RawTime end, const Proved& proved, Nanos origin) {
  if (model.trusted_until == RawTime::max()) model.unchecked = model.bound;
  model.trusted_until = std::min(model.trusted_until, end + Nanos{1});
  const double span = real(model.trusted_until - proved.at);
  const double start = real(offset_between(model.target.time, proved.at) - origin);
  const Interval last{proved.offset.low + proved.frequency.low * span,
                      proved.offset.high + proved.frequency.high * span};
  const double rise =
      last.farthest_from(start + frequency_of(model.target) * span) - proved.offset.farthest_from(start);
  model.bound.growth = {above(std::max(rise, 0.0) / span * kRateOne)};
  return model;
}

ClockModel free_running(const ClockModel& current, RawTime from, double frequency) {
  const HostTime time = time_at(current, from);
  const auto aim = host_time(static_cast<std::int64_t>(current.target.at(from)));
  const clock::Line line{from, std::min(time, aim), to_rate(1 + frequency)};
  const ClockModel model{.target = line,
                         .slew = line,
                         .ceiling = clock::Status::kHoldover,
                         .epoch = current.epoch,
                         .free_running = true};
  return aim < time ? joined_quickly(model, current) : model;
}

ClockModel joined_gently(ClockModel model, const ClockModel& current) {
  model.slew.time = time_at(current, model.slew.anchor);
  return with_slew(model, kGentle);
}

ClockModel joined_quickly(ClockModel model, const ClockModel& current, Nanos time) {
  const RawTime from = model.slew.anchor;
  model.slew.time = time_at(current, from);
  double extra = std::max(std::abs(real(gap(model))) / real(time), kSlowestQuick);

  // A slew that is under way keeps its pace. Dividing what is left anew each round would never finish.
  const Int128 left = current.target.at(from) - ns(model.slew.time);
  if (left != 0 && (left < 0) == (gap(model) < Nanos{})) {
    extra = std::max(extra, std::abs(to_ratio(current.slew.rate) - to_ratio(current.target.rate)));
  }

  // Never below half the speed of the fastest reference that the proof allows, with room for ageing.
  const double target = to_ratio(model.target.rate);
  const double half_speed = (target + to_ratio(model.bound.growth)) * (0.5 + 500 * kPpm);
  const double most = gap(model) < Nanos{} ? std::max(target - half_speed, kGentle) : kFastest;
  return with_slew(model, std::min(extra, most));
}

Nanos gap(const ClockModel& model) { return model.target.time - model.slew.time; }

Nanos slew_time(const ClockModel& model) {
  if (gap(model) == Nanos{}) return {};
  return Nanos{above(real(gap(model)) / to_ratio({model.slew.rate.scaled - model.target.rate.scaled}))};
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
