#include "sync/proof.h"

#include <algorithm>
#include <span>

namespace cotime::sync {

void Proof::restart(const Envelope& envelope, double steering_limit_ppm) {
  assume(envelope, steering_limit_ppm);
  has_evidence_ = false;
  landmarks_left_ = 0;
}

void Proof::inherit(RawTime at, const Interval& lead, const Interval& drift) {
  proved_ = {at, lead, drift, proved_.ramp};
  has_evidence_ = true;
  leave_landmark();
}

void Proof::assume(const Envelope& envelope, double steering_limit_ppm) {
  // The envelope is stated in the reference's time, and we count in the counter's. Each conversion can
  // stretch a figure by this much. A steered reference may swing from one limit to the other at once.
  const double stretch = 1 / ((1 - envelope.max_ppm * kPpm) * (1 - steering_limit_ppm * kPpm));
  max_drift_ = stretch - 1;
  step_ = (envelope.step_ppm + 2 * steering_limit_ppm) * kPpm * stretch * stretch;
  proved_.ramp = envelope.ramp_ppm_per_s * kPpm * 1e-9 * stretch * stretch * stretch;
}

Interval Proof::alone(const Bracket& bracket) const {
  return {bracket.lead.low, bracket.lead.high + max_drift_ * real(bracket.received - bracket.sent)};
}

void Proof::begin(const Bracket& bracket) {
  proved_ = {bracket.received, alone(bracket), {-max_drift_, max_drift_}, proved_.ramp};
  has_evidence_ = true;
}

bool Proof::add(const Bracket& bracket) {
  proved_ = at(bracket.received);
  const double high = bracket.lead.high + proved_.drift.high * real(bracket.received - bracket.sent);
  proved_.lead = proved_.lead.intersect({bracket.lead.low, high});
  return !proved_.lead.empty();
}

bool Proof::end_round() {
  Interval& drift = proved_.drift;
  for (const Landmark& landmark : std::span(landmarks_).first(std::min(landmarks_left_, kLandmarks))) {
    const double span = real(proved_.at - landmark.at);
    const double slack = step_ + proved_.ramp * span / 2;
    const double most = proved_.lead.high - landmark.lead.low;
    const double least = proved_.lead.low - landmark.lead.high;
    // Few landmarks improve on the best, so test before dividing.
    if (most < (drift.high - slack) * span) drift.high = most / span + slack;
    if (least > (drift.low + slack) * span) drift.low = least / span - slack;
  }
  leave_landmark();
  return !drift.empty();
}

Proved Proof::at(RawTime time) const {
  const double age = real(time - proved_.at);
  const double spread = proved_.ramp * age;
  const Interval& drift = proved_.drift;
  return {time,
          {proved_.lead.low + (drift.low - spread / 2) * age,
           proved_.lead.high + (drift.high + spread / 2) * age},
          {std::max(drift.low - spread, -max_drift_), std::min(drift.high + spread, max_drift_)},
          proved_.ramp};
}

// Landmarks lie densest at the start, where they are all that a young proof has.
void Proof::leave_landmark() {
  if (landmarks_left_ == 0) {
    first_landmark_ = proved_.at;
  } else {
    const RawTime last = landmarks_[(landmarks_left_ - 1) % kLandmarks].at;
    if (proved_.at - last < std::min((proved_.at - first_landmark_) / 4, kWidestSpacing)) return;
  }
  landmarks_[landmarks_left_++ % kLandmarks] = {proved_.at, proved_.lead};
}

}  // namespace cotime::sync
