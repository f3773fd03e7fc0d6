// The clock model: the guest's clock as a pure function of its counter, which the agent publishes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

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

  friend bool operator==(const Line&, const Line&) = default;
};

// |target - reference| <= initial + growth x age + curve x age^2, where age counts from the target's anchor.
struct Bound {
  static constexpr int kCurveShift = 80;

  Nanos initial = kUnbounded;
  Rate growth{};
  std::int64_t curve = 0;  // Per nanosecond, in units of 2^-80.
};

enum class Status : std::int32_t { kUnsynced = 0, kHoldover = 1, kSynced = 2 };

struct ClockModel {
  // The best estimate of the reference.
  Line target;
  // Starts at the value that the previous model had at `slew.anchor`. The clock follows this line until
  // it meets the target, so a slew ends unaided. Neither line's rate is negative.
  Line slew;
  Bound bound;
  // The best status that this model may give. Readers lower kSynced as the bound ages.
  Status ceiling = Status::kUnsynced;
  // Names the timescale. The first model of an epoch may step ahead, but back only `by_consent`.
  std::uint64_t epoch = 0;
  // A shared oscillator is trusted only so long after its last exchange. From then on the clock is not
  // SYNCED, and its bound is `unchecked`, which is never narrower.
  RawTime trusted_until = RawTime::max();
  Bound unchecked;
  // The counter at the last exchange that agreed with the evidence before it, or began it. A model with no
  // bound has none until its rate has been measured.
  RawTime checked_at = RawTime::min();
  // Rises when evidence is found false. The page then takes back the bounds since the last conclusive
  // exchange.
  std::uint32_t contradictions = 0;
  // Set if this model rests on no evidence, and only runs on from the model before. It does not end the
  // stairs after a marker.
  bool free_running = false;
  // Set if an assumption of the model before was withdrawn. If SYNCED now ends sooner, that counts as a
  // disruption.
  std::uint8_t withdraws = 0;
  // Set if the operator lets this model set the clock back. It counts only in the first model of an epoch.
  std::uint8_t by_consent = 0;
  // Set if the exchanges at `checked_at` were too slow to confirm the bounds before them.
  std::uint8_t inconclusive : 1 = 0;
  // Set if those exchanges left an edge of the bound resting on the envelope. They may then have missed a
  // slight error.
  std::uint8_t loose : 1 = 0;
  // Set if the last contradiction was slight, as one from a drift is. It then takes back the bounds that only
  // loose exchanges confirmed.
  std::uint8_t drifted : 6 = 0;
};

struct Reading {
  HostTime time{};
  Nanos error = kUnbounded;
  Status status = Status::kUnsynced;
};

// Requires now >= slew.anchor. The least or greatest of two rising lines never falls.
[[nodiscard]] constexpr HostTime time_at(const ClockModel& model, RawTime now) {
  const Int128 slew = model.slew.at(now);
  const Int128 target = model.target.at(now);
  const bool catching_up = model.slew.rate > model.target.rate;
  return host_time(static_cast<std::int64_t>(catching_up ? std::min(slew, target) : std::max(slew, target)));
}

// The clock's time at `now`. If the counter has gone back, this is the time at the model's start.
[[nodiscard]] constexpr HostTime held_time(const ClockModel& model, RawTime now) {
  return time_at(model, std::max(now, model.slew.anchor));
}

// Rounds up, because a bound may only err wide.
[[nodiscard]] constexpr Int128 error_after(const Bound& bound, Int128 age) {
  const Int128 slope = bound.growth.scaled + ((age * bound.curve) >> (Bound::kCurveShift - Rate::kShift)) + 1;
  return bound.initial.count() + ((age * slope) >> Rate::kShift) + 1;
}

// Requires now >= both anchors.
[[nodiscard]] constexpr Reading reading_at(const ClockModel& model, RawTime now) {
  if (model.ceiling == Status::kUnsynced) return {};
  const HostTime time = time_at(model, now);
  const Int128 age = (now - model.target.anchor).count();
  const bool trusted = now < model.trusted_until;
  const Int128 unslewed = model.target.at(now) - ns(time);
  const Int128 error =
      error_after(trusted ? model.bound : model.unchecked, age) + (unslewed < 0 ? -unslewed : unslewed);
  const Nanos clamped{static_cast<std::int64_t>(std::min<Int128>(error, kUnbounded.count()))};
  return {time, clamped, trusted && clamped <= kSyncedLimit ? model.ceiling : Status::kHoldover};
}

// Returns a model with the same times and no bound.
[[nodiscard]] constexpr ClockModel unbounded(ClockModel model) {
  model.bound = model.unchecked = {};
  model.ceiling = std::min(model.ceiling, Status::kHoldover);
  return model;
}

// Like unbounded(), for a counter that nobody vouches for. The bound is kept in `unchecked`, only so that the
// host's time can still reveal a pause.
[[nodiscard]] constexpr ClockModel unvouched(const ClockModel& model) {
  ClockModel result = unbounded(model);
  result.unchecked = model.trusted_until == RawTime::max() ? model.bound : model.unchecked;
  result.trusted_until = RawTime::max();
  return result;
}

// What the model gives from `trusted_until` on.
[[nodiscard]] constexpr ClockModel lapsed(ClockModel model) {
  model.bound = model.unchecked;
  model.ceiling = std::min(model.ceiling, Status::kHoldover);
  model.trusted_until = RawTime::max();
  return model;
}

// The same target and bound, approached from `value` at `from`. The slew turns round if `value` lies on the
// other side of the target, so the result is continuous there.
[[nodiscard]] constexpr ClockModel restarted(ClockModel model, RawTime from, HostTime value) {
  constexpr std::int64_t kLeastSlew = Rate::kOne / 100'000;  // 10 ppm, so that the slew ends.
  const std::int64_t target = model.target.rate.scaled;
  const std::int64_t gain = model.slew.rate.scaled - target;
  const std::int64_t speed = std::max(gain < 0 ? -gain : gain, kLeastSlew);
  const bool behind = ns(value) < model.target.at(from);
  if (behind && gain <= 0) model.slew.rate = {target + speed};
  // Never below half the speed of the fastest reference that the bound allows, with room for ageing.
  const std::int64_t most = std::max(target / 2 - model.bound.growth.scaled / 2 - target / 2000, kLeastSlew);
  if (!behind && gain >= 0) model.slew.rate = {target - std::min({speed, most, target / 2})};
  model.slew.anchor = from;
  model.slew.time = value;
  return model;
}

}  // namespace cotime::clock
