// Builds models: the step from real-valued offsets to the integers that readers evaluate.
#pragma once

#include <cstdint>

#include "clock/page/clock_model.h"
#include "servo/sync/offset.h"

namespace cotime::sync {

// Outside SYNCED a gap closes in this time, within the limits on the clock's speed.
constexpr Nanos kCatchUp = std::chrono::milliseconds{20};

[[nodiscard]] double frequency_of(const clock::Line& line);

// A HOLDOVER model that starts on `aim`, with the bound that `proved` gives it. Both are at one moment.
[[nodiscard]] clock::ClockModel model_along(const StateEstimate& aim, const Proved& proved, Nanos origin,
                                            std::uint64_t epoch);

// A target that makes for the middle gains on the far edge, so up to `end` its bound can grow more slowly
// than model_along allows for. After that the model is not SYNCED, and has its old bound.
[[nodiscard]] clock::ClockModel tightened_until(clock::ClockModel model, RawTime end, const Proved& proved,
                                                Nanos origin);

// An unbounded model that carries on from `current` at the given frequency. A clock that is known to be ahead
// goes on slewing back.
[[nodiscard]] clock::ClockModel free_running(const clock::ClockModel& current, RawTime from,
                                             double frequency);

// These make `model` start where `current` then is. A gentle slew is fit for SYNCED.
[[nodiscard]] clock::ClockModel joined_gently(clock::ClockModel model, const clock::ClockModel& current);
[[nodiscard]] clock::ClockModel joined_quickly(clock::ClockModel model, const clock::ClockModel& current,
                                               Nanos time = kCatchUp);

// How far the clock is behind its target when the model starts.
[[nodiscard]] Nanos gap(const clock::ClockModel& model);

// How long the model's slew lasts.
[[nodiscard]] Nanos slew_time(const clock::ClockModel& model);

// The inverse of model_along, with the target's own offset as the origin. Requires a bound.
[[nodiscard]] Proved proof_within(const clock::Line& target, const clock::Bound& bound);

}  // namespace cotime::sync
