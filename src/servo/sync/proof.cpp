#include "servo/sync/proof.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace cotime::sync {

void Proof::restart(const Envelope& envelope, double steering_limit_ppm) {
  assume(envelope, steering_limit_ppm);
  has_evidence_ = false;
  round_.reset();
  past_samples_left_ = 0;
}

void Proof::inherit(RawTime at, const Interval& offset, const Interval& frequency,
                    const std::optional<PastSample>& round) {
  proved_ = {at, offset, frequency, proved_.drift};
  has_evidence_ = true;
  PastSample first{{at, offset.low}, {at, offset.high}};
  if (round) first.absorb(*round, frequency.middle());
  leave_past_sample(first);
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
  note(bracket);
}

bool Proof::add(const Bracket& bracket) {
  // Across a stall, a young proof could not tell which limits are the tighter.
  if (real(bracket.received - proved_.at) > kStalledNs && !end_round()) return false;
  proved_ = at(bracket.received);
  const double high = bracket.offset.high + proved_.frequency.high * real(bracket.received - bracket.sent);
  proved_.offset = proved_.offset.intersect({bracket.offset.low, high});
  note(bracket);
  return !proved_.offset.empty();
}

bool Proof::end_round() {
  Interval& frequency = proved_.frequency;
  if (!round_) return !frequency.empty();
  // What the mean frequency between two limits says of it now. `side` is 1 for its upper edge, and -1 for its
  // lower.
  const auto narrow = [&](double& edge, double side, const Limit& from, const Limit& to) {
    const double span = real(to.at - from.at);
    const double slack = step_ + proved_.drift * (span / 2 + real(proved_.at - to.at));
    const double rise = side * (to.offset - from.offset);
    // Few past samples improve on the best, so test before dividing.
    if (span > 0 && rise < (side * edge - slack) * span) edge = side * (rise / span + slack);
  };
  for (const PastSample& past : std::span(past_samples_).first(std::min(past_samples_left_, kPastSamples))) {
    narrow(frequency.high, 1, past.low, round_->high);
    narrow(frequency.low, -1, past.high, round_->low);
  }
  leave_past_sample(*round_);
  round_.reset();
  return !frequency.empty();
}

Proved Proof::aged(const Proved& proved, RawTime time) const {
  const double age = real(time - proved.at);
  const double spread = proved.drift * age;
  const Interval& frequency = proved.frequency;
  return {
      time,
      {proved.offset.low + (frequency.low - spread / 2) * age,
       proved.offset.high + (frequency.high + spread / 2) * age},
      {std::max(frequency.low - spread, -max_frequency_), std::min(frequency.high + spread, max_frequency_)},
      proved.drift};
}

double Proof::least_growth(Nanos age) const {
  const double width = std::max(proved_.offset.width(), 1.0);
  const double span =
      proved_.drift > 0 ? std::min(real(age), std::sqrt(2 * width / proved_.drift)) : real(age);
  return step_ + proved_.drift * span / 2 + width / span;
}

// Any limit is true. The frequency only helps to guess which will be the more useful.
void Proof::PastSample::absorb(const PastSample& other, double frequency) {
  if (other.low.offset - low.offset > frequency * real(other.low.at - low.at)) low = other.low;
  if (other.high.offset - high.offset < frequency * real(other.high.at - high.at)) high = other.high;
}

void Proof::note(const Bracket& bracket) {
  const PastSample sample{{bracket.received, bracket.offset.low}, {bracket.sent, bracket.offset.high}};
  if (!round_) round_ = sample;
  round_->absorb(sample, proved_.frequency.middle());
}

// Past samples lie densest at the start, where they are all that a young proof has. After a silence the older
// ones are of little use, so it is much the same.
void Proof::leave_past_sample(const PastSample& sample) {
  const double gap = real(proved_.at - last_past_sample_);
  if (past_samples_left_ == 0) {
    first_past_sample_ = proved_.at;
  } else if (gap > 2 * widest_spacing_) {
    first_past_sample_ = proved_.at - Nanos{std::llround(widest_spacing_ / 4)};
  } else if (gap < std::min(real(proved_.at - first_past_sample_) / 4, widest_spacing_)) {
    return past_samples_[(past_samples_left_ - 1) % kPastSamples].absorb(sample, proved_.frequency.middle());
  }
  last_past_sample_ = proved_.at;
  past_samples_[past_samples_left_++ % kPastSamples] = sample;
}

}  // namespace cotime::sync
