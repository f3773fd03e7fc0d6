#include "sync/asymmetry.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// The round trip has changed once it is this far from its level.
constexpr double kLeastChange = 50;
constexpr double kChangeInDeviations = 4;

// A direction stood still if it made less than this share of the change.
constexpr double kStillShare = 0.3;

// Both directions can change at once and leave the round trip as it was. The lead then seems to jump, by
// more than any drift in this range could explain.
constexpr double kJumpInThresholds = 4;
constexpr double kPlausibleDrift = 1 * kPpm;

// An older baseline says more about the oscillator's wander than about the path.
constexpr Nanos kOldestBaseline = 2s;

// Under a steady round trip, an asymmetry below this share of the threshold is taken for noise.
constexpr Nanos kSteadyAfter = 1s;
constexpr double kNegligibleShare = 0.75;

// A stored value may be out of date, and this much of it fades, at 10 ns a second.
constexpr double kMostUnwitnessed = 250;
constexpr double kFading = 10 * kPpb;

constexpr double kLevelBlocks = 8;
constexpr double kJitterBlocks = 32;

}  // namespace

void Asymmetry::adopt(double asymmetry) {
  if (!begun_) value_ = asymmetry;
}

Asymmetry::Finding Asymmetry::weigh(const Measurement& measurement) {
  const Delays& delays = measurement.delays;
  const double round_trip = delays.round_trip();
  if (!begun_) begin(round_trip);
  const double deviation = jitter_ * std::sqrt(measurement.noisiness);
  const double threshold = std::max(kLeastChange, kChangeInDeviations * deviation);
  const double rise = round_trip - level_;
  const double jump = std::abs(implied_by(round_trip) - delays.asymmetry());
  const double plausible_jump = kJumpInThresholds * (threshold + measurement.track_deviation) +
                                kPlausibleDrift * real(measurement.track.at - measured_at_);

  double unplaced = 0;
  if (std::abs(rise) > threshold || jump > plausible_jump) {
    if (!place_change(measurement, threshold) && following_ == Follow::kBoth) unplaced = std::max(rise, 0.0);
    level_ = round_trip;
    level_weight_ = 1 / measurement.noisiness;
    changed_at_ = measurement.track.at;
    baseline_ = {measurement.track, delays};
  } else {
    const bool stale = !baseline_ || measurement.track.at - baseline_->track.at > kOldestBaseline;
    if (stale) level_weight_ = 0;
    if (level_weight_ < kLevelBlocks) {
      level_weight_ += 1 / measurement.noisiness;
      level_ += rise / measurement.noisiness / level_weight_;
    }
    if (stale || std::abs(rise) < threshold / 4) baseline_ = {measurement.track, delays};
  }
  measure_jitter(measurement);
  settle(measurement, threshold);
  measured_at_ = measurement.track.at;

  value_ = implied_by(round_trip);
  return {value_ - delays.asymmetry(), (deviation * deviation + unplaced * unplaced) / 4};
}

void Asymmetry::begin(double round_trip) {
  begun_ = true;
  level_ = last_round_trip_ = round_trip;
  // No delay is negative, so a round trip that is too short for the stored value refutes it.
  if (2 * std::abs(value_) >= round_trip) value_ = 0;
  least_round_trip_ = round_trip - 2 * std::abs(value_);
  if (value_ == 0) return;
  follow(value_ < 0 ? Follow::kToGuest : Follow::kToHost, {round_trip / 2 - value_, round_trip / 2 + value_});
  unwitnessed_ = std::min(std::abs(value_), kMostUnwitnessed);
}

// From second differences, which a ramp does not raise; and clipped, so that a step hardly does.
void Asymmetry::measure_jitter(const Measurement& measurement) {
  const double rise = measurement.delays.round_trip() - last_round_trip_;
  const double deviation = std::abs(rise - last_rise_) / 2 / std::sqrt(measurement.noisiness);
  jitter_ += (std::min(deviation, 3 * jitter_ + 1) - jitter_) / kJitterBlocks;
  last_round_trip_ += rise;
  last_rise_ = rise;
}

// Returns false if the track is too uncertain to say which direction moved.
bool Asymmetry::place_change(const Measurement& measurement, double threshold) {
  if (!baseline_) return false;
  // The track has since been pulled by the change itself, so judge by the track as it was.
  const Delays now = measurement.delays.if_lead_rose(baseline_->track.lead_at(measurement.track.at) -
                                                     measurement.track.lead);
  const double to_host = std::abs(now.to_host - baseline_->delays.to_host);
  const double to_guest = std::abs(now.to_guest - baseline_->delays.to_guest);
  const double still = kStillShare * (to_host + to_guest);
  if (measurement.track_deviation > still) return false;

  const Follow steadier = to_host < to_guest ? Follow::kToHost : Follow::kToGuest;
  if (std::min(to_host, to_guest) < std::min(still, threshold + 3 * measurement.track_deviation)) {
    if (following_ != steadier) follow(steadier, baseline_->delays);
    return true;
  }
  if (measurement.track_deviation > threshold) return false;

  // Both moved. A move to another core changes them alike, and the even split then still holds.
  if (following_ == Follow::kBoth && std::abs(now.asymmetry()) < threshold) return true;
  follow(steadier, now);
  unwitnessed_ = std::min(unwitnessed_ + threshold / 4, kMostUnwitnessed);
  return true;
}

// Draws the belief back towards an even split, as far as the evidence allows.
void Asymmetry::settle(const Measurement& measurement, double threshold) {
  const double round_trip = measurement.delays.round_trip();
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  if (following_ == Follow::kBoth) return;

  const double size = std::abs(implied_by(round_trip));
  const double excess = round_trip - least_round_trip_;
  const bool steady = measurement.track.at - changed_at_ > kSteadyAfter;
  if (excess < threshold / 2 || (steady && std::abs(implied_by(level_)) < kNegligibleShare * threshold)) {
    following_ = Follow::kBoth;
    unwitnessed_ = 0;
    return;
  }
  const Nanos elapsed = std::clamp<Nanos>(measurement.track.at - measured_at_, 0s, 1s);
  const double faded = std::min({unwitnessed_, size, kFading * real(elapsed)});
  unwitnessed_ -= faded;
  // Even if all the excess lies in one direction, the asymmetry is only half of it.
  const double impossible = size - (excess + threshold) / 2;
  followed_delay_ += std::copysign(std::max(faded, impossible), round_trip / 2 - followed_delay_);
}

void Asymmetry::follow(Follow direction, const Delays& delays) {
  following_ = direction;
  followed_delay_ = direction == Follow::kToHost ? delays.to_host : delays.to_guest;
}

double Asymmetry::implied_by(double round_trip) const {
  if (following_ == Follow::kBoth) return 0;
  return following_ == Follow::kToHost ? round_trip / 2 - followed_delay_ : followed_delay_ - round_trip / 2;
}

}  // namespace cotime::sync
