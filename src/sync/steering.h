// Builds courses: the step from real-valued offsets to the integers that readers evaluate.
#pragma once

#include <cstdint>

#include "clock/course.h"
#include "sync/offset.h"

namespace cotime::sync {

// A HOLDOVER course that starts on `aim`, with the bound that `proved` gives it. Both are at one moment.
[[nodiscard]] clock::Course course_along(const StateEstimate& aim, const Proved& proved, Nanos origin,
                                         std::uint64_t epoch);

// A target that makes for the middle gains on the far edge, so up to `end` its bound can grow more slowly
// than course_along allows for. After that the course is not SYNCED, and has its old bound.
[[nodiscard]] clock::Course tightened_until(clock::Course course, RawTime end, const Proved& proved,
                                            Nanos origin);

// An unbounded course that carries on from `current` at the given frequency.
[[nodiscard]] clock::Course free_running(const clock::Course& current, RawTime from, double frequency);

// These make `course` start where `current` then is. A gentle slew is fit for SYNCED.
[[nodiscard]] clock::Course joined_gently(clock::Course course, const clock::Course& current);
[[nodiscard]] clock::Course joined_quickly(clock::Course course, const clock::Course& current);

// How far the clock is behind its target when the course starts.
[[nodiscard]] Nanos gap(const clock::Course& course);

// How long the course's slew lasts.
[[nodiscard]] Nanos slew_time(const clock::Course& course);

// The inverse of course_along, with the target's own offset as the origin. Requires a bound.
[[nodiscard]] Proved proof_within(const clock::Line& target, const clock::Bound& bound);

}  // namespace cotime::sync
