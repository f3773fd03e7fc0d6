#include "sync/proof.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace cotime::sync {

void Proof::restart(const Envelope& envelope, double steering_limit_ppm) {
  assume(envelope, steering_limit_ppm);
  has_evidence_ = false;
  past_samples_left_ = 0;
}

void Proof::inherit(RawTime at, const Interval& offset, const Interval& frequency) {
  proved_ = {at, offset, frequency, proved_.drift};
  has_evidence_ = true;
  leave_past_sample();
}

void Proof::assume(const Envelope& envelope, double steering_limit_ppm) {
  // The envelope is stated in the reference's time, and we count in the counter's. Each conversion can
  // stretch a figure by this much. A steered reference may swing from one limit to the other at once.
  const double stretch = 1 / ((1 - envelope.max_ppm * kPpm) * (1 - steering_limit_ppm * kPpm));
  max_frequency_ = stretch - 1;
  step_ = (envelope.step_ppm + 2 * steering_limit_ppm) * kPpm * stretch * stretch;
  proved_.drift = envelope.ramp_ppm_per_s * kPpm * 1e-9 * stretch * stretch * stretch;
  // The best span between two samples is sqrt(2 x width / drift): by default 4 s for a clean path. The past
  // samples reach back that far for any width that is worth having, and without limit if there is no drift.
  widest_spacing_ = proved_.drift > 0 ? std::sqrt(2 * kVagueNs / proved_.drift) / kPastSamples
                                      : std::numeric_limits<double>::infinity();
}

Interval Proof::alone(const Bracket& bracket) const {
  return {bracket.offset.low, bracket.offset.high + max_frequency_ * real(bracket.received - bracket.sent)};
}

void Proof::begin(const Bracket& bracket) {
  proved_ = {bracket.received, alone(bracket), {-max_frequency_, max_frequency_}, proved_.drift};
  has_evidence_ = true;
}

bool Proof::add(const Bracket& bracket) {
  proved_ = at(bracket.received);
  const double high = bracket.offset.high + proved_.frequency.high * real(bracket.received - bracket.sent);
  proved_.offset = proved_.offset.intersect({bracket.offset.low, high});
  return !proved_.offset.empty();
}

bool Proof::end_round() {
  Interval& frequency = proved_.frequency;
  for (const PastSample& past_sample :
       std::span(past_samples_).first(std::min(past_samples_left_, kPastSamples))) {
    const double span = real(proved_.at - past_sample.at);
    const double slack = step_ + proved_.drift * span / 2;
    const double most = proved_.offset.high - past_sample.offset.low;
    const double least = proved_.offset.low - past_sample.offset.high;
    // Few past samples improve on the best, so test before dividing.
    if (most < (frequency.high - slack) * span) frequency.high = most / span + slack;
    if (least > (frequency.low + slack) * span) frequency.low = least / span - slack;
  }
  leave_past_sample();
  return !frequency.empty();
}

Proved Proof::at(RawTime time) const {
  const double age = real(time - proved_.at);
  const double spread = proved_.drift * age;
  const Interval& frequency = proved_.frequency;
  return {
      time,
      {proved_.offset.low + (frequency.low - spread / 2) * age,
       proved_.offset.high + (frequency.high + spread / 2) * age},
      {std::max(frequency.low - spread, -max_frequency_), std::min(frequency.high + spread, max_frequency_)},
      proved_.drift};
}

// Past samples lie densest at the start, where they are all that a young proof has.
void Proof::leave_past_sample() {
  if (past_samples_left_ == 0) {
    first_past_sample_ = proved_.at;
  } else {
    const RawTime last = past_samples_[(past_samples_left_ - 1) % kPastSamples].at;
    if (real(proved_.at - last) < std::min(real(proved_.at - first_past_sample_) / 4, widest_spacing_))
      return;
  }
  past_samples_[past_samples_left_++ % kPastSamples] = {proved_.at, proved_.offset};
}

}  // namespace cotime::sync
