#include "ramp_learner/asymmetry.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync::ramp_learner {
namespace {

using namespace std::chrono_literals;

// The least change of the round trip that is looked into. Left alone, a smaller one costs half its size.
constexpr double kLeastChange = 150;
constexpr double kChangeInJitters = 9;

// On an even path, one block starts an asymmetry estimate only if it is this far off. A smaller change is
// judged like a ramp, by an older estimate.
constexpr double kStepInThresholds = 4;
constexpr double kRampInThresholds = 1.3;

// A direction stood still if it made less than this share of the change.
constexpr double kStillShare = 0.25;

// Moves between cores are abrupt, common and not quite even, so an abrupt change must be clearer than that,
// most of all if it has stopped.
constexpr double kAbruptShare = 0.2;
constexpr double kNoSlip = 10;

// Both directions can change at once and leave the round trip as it was. The offset then seems to jump, by
// more than any frequency in this range could explain.
constexpr double kJumpInThresholds = 2;
constexpr double kPlausibleFrequency = 1 * kPpm;

// A baseline is taken only with a frequency that can be carried forward.
constexpr double kSettledFrequency = 45 * kPpb;

// An asymmetry estimate ends when the two directions differ by less than this.
constexpr double kEvenInThresholds = 0.8;

// It also ends when the round trip is back at its usual level. The least level ever seen cannot say so, since
// both directions are shorter while guest and daemon share a die.
constexpr double kMoveBetweenDies = 450;
constexpr double kEvenMemoryBlocks = 256;

// A stored value may be out of date, and this much of it fades, at 10 ns a second.
constexpr double kMostUnwitnessed = 250;
constexpr double kFading = 10 * kPpb;

// How far the steadier direction moved.
double slip(const Delays& before, const Delays& now) {
  return std::min(std::abs(now.to_host - before.to_host), std::abs(now.to_guest - before.to_guest));
}

}  // namespace

Asymmetry::Finding Asymmetry::weigh(const Measurement& measurement) {
  const Delays& delays = measurement.delays;
  const RawTime now = measurement.state.at;
  if (!measured_at_ && measurement.state_deviation < kLeastChange) {
    // So good an estimate comes from an earlier agent, and shows what that agent had learned.
    begin(std::abs(delays.asymmetry()) > kLeastChange ? delays.asymmetry() : 0, delays.round_trip());
  } else if (!measured_at_ || (stored_ != 0 && delays.round_trip() < history_.level())) {
    // The first rounds are cold, and their fall is no change of the path.
    begin(stored_, delays.round_trip());
  }
  if (measurement.noisiness <= 1) stored_ = 0;
  const double jitter = history_.jitter();
  const double threshold = std::max(kLeastChange, kChangeInJitters * jitter);
  const double noise = threshold * std::sqrt(measurement.noisiness);
  const Delays before = divide(history_.level());
  const double rise = delays.round_trip() - before.round_trip();
  const double jump = divide(delays.round_trip()).asymmetry() - delays.asymmetry();
  const double plausible_jump = kJumpInThresholds * (noise + 2 * measurement.state_deviation) +
                                kPlausibleFrequency * real(now - measured_at_.value_or(now));
  const double least_step =
      following_ == Follow::kBoth ? std::max(noise, kStepInThresholds * threshold) : noise;

  Finding finding{.variance = jitter * jitter * measurement.noisiness};
  history_.add(delays, measurement.noisiness);
  const bool stepped = std::abs(rise) > least_step || std::abs(jump) > plausible_jump;
  if (!stepped) {
    finding.undisturbed = place_ramp(measurement, threshold);
  } else if (place_step(measurement, before, noise)) {
    history_.start_level(delays.round_trip());
  } else {
    history_.forget_states();
  }
  // A block that is off the level may be lopsided by as much. A change that lasts soon becomes the level.
  const double unexplained = (delays.round_trip() - history_.level()) / 2;
  if (following_ == Follow::kBoth) finding.variance += unexplained * unexplained;
  settle(measurement, threshold);
  if (measurement.state_deviation < kStillShare * threshold &&
      measurement.frequency_deviation < kSettledFrequency)
    history_.remember(measurement.state, divide(history_.level()));
  measured_at_ = now;

  value_ = divide(delays.round_trip()).asymmetry();
  finding.offset = measurement.state.offset + value_ - delays.asymmetry();
  return finding;
}

void Asymmetry::begin(double asymmetry, double round_trip) {
  history_.start_level(round_trip);
  // No delay is negative, so a round trip that is too short for the stored value refutes it.
  if (2 * std::abs(asymmetry) >= round_trip) asymmetry = 0;
  least_round_trip_ = round_trip - 2 * std::abs(asymmetry);
  unwitnessed_ = std::min(std::abs(asymmetry), kMostUnwitnessed);
  follow(asymmetry < 0 ? Follow::kToGuest : Follow::kToHost,
         {round_trip / 2 - asymmetry, round_trip / 2 + asymmetry});
  if (asymmetry == 0) following_ = Follow::kBoth;
}

// Returns false if the estimate is too uncertain to say which direction moved.
bool Asymmetry::place_step(const Measurement& measurement, const Delays& before, double threshold) {
  const Delays& now = measurement.delays;
  const double moved = std::abs(now.to_host - before.to_host) + std::abs(now.to_guest - before.to_guest);
  if (measurement.state_deviation > kStillShare * moved) return false;

  // However large the change, the direction that stood still did not move by much.
  const Follow still = stood_still(before, now);
  if (still != Follow::kBoth && slip(before, now) < threshold / 2 + 3 * measurement.state_deviation) {
    follow(still, before);
    return true;
  }
  if (measurement.state_deviation > threshold) return false;

  // Both moved. A move to another core changes them alike, which leaves the asymmetry as it was.
  if (std::abs(now.asymmetry() - before.asymmetry()) < threshold * 2 / 3) {
    followed_delay_ += (now.round_trip() - before.round_trip()) / 2;
    return true;
  }
  follow(now.asymmetry() < 0 ? Follow::kToGuest : Follow::kToHost, now);
  unwitnessed_ = std::min(unwitnessed_ + threshold / 4, kMostUnwitnessed);
  return true;
}

std::optional<StateEstimate> Asymmetry::place_ramp(const Measurement& measurement, double threshold) {
  const RawTime now = measurement.state.at;
  const std::optional<PathHistory::Change> change = history_.change(now, threshold);
  if (!change) return std::nullopt;

  // A fall in one direction usually makes a path more even, so it starts no asymmetry estimate.
  const Delays& before = change->from.delays;
  const double rise = std::min(history_.level(), measurement.delays.round_trip()) - before.round_trip();
  if ((following_ == Follow::kBoth ? rise : std::abs(rise) / 2) < kRampInThresholds * threshold) {
    return std::nullopt;
  }

  // The estimate has since been pulled by the change itself, so judge by the estimate as it was.
  const StateEstimate undisturbed = change->from.carried_to(now);
  const Delays after = measurement.delays.if_offset_rose(undisturbed.offset - measurement.state.offset);
  const Follow still = stood_still(before, after);
  if (still == Follow::kBoth || still == following_) return std::nullopt;
  const bool going_on = measurement.delays.round_trip() - history_.level() > threshold / 4;
  const double most_slip = kAbruptShare * (std::abs(rise) - (going_on ? 1 : 2) * threshold);
  if (change->abrupt && slip(before, after) > std::max(most_slip, kNoSlip)) return std::nullopt;
  follow(still, before);
  history_.forget_states();
  return undisturbed;
}

// Draws the asymmetry estimate back towards an even split, as far as the evidence allows.
void Asymmetry::settle(const Measurement& measurement, double threshold) {
  const double level = history_.level();
  least_round_trip_ = std::min(least_round_trip_, level);
  even_round_trip_ = std::min(even_round_trip_, level + kMoveBetweenDies);
  if (following_ == Follow::kBoth) {
    even_blocks_ = std::min(even_blocks_ + 1, kEvenMemoryBlocks);
    even_round_trip_ += (level - even_round_trip_) / even_blocks_;
    return;
  }

  // Even if all the excess over the cleanest round trip lies in one direction, the asymmetry is only half.
  const double size = std::abs(divide(level).asymmetry());
  const double most = (level - least_round_trip_) / 2;
  if (std::min({2 * size, 2 * most, level - even_round_trip_}) < kEvenInThresholds * threshold) {
    following_ = Follow::kBoth;
    unwitnessed_ = 0;
    return;
  }
  const RawTime now = measurement.state.at;
  const double elapsed = real(std::clamp<Nanos>(now - measured_at_.value_or(now), 0s, 1s));
  const double faded = std::min(unwitnessed_, kFading * elapsed);
  unwitnessed_ -= faded;
  const double impossible = size - most - threshold / 4;
  followed_delay_ += std::copysign(std::max(faded, impossible), level / 2 - followed_delay_);
}

void Asymmetry::follow(Follow direction, const Delays& delays) {
  following_ = direction;
  followed_delay_ = direction == Follow::kToHost ? delays.to_host : delays.to_guest;
}

Delays Asymmetry::divide(double round_trip) const {
  if (following_ == Follow::kToHost) return {followed_delay_, round_trip - followed_delay_};
  if (following_ == Follow::kToGuest) return {round_trip - followed_delay_, followed_delay_};
  return {round_trip / 2, round_trip / 2};
}

Asymmetry::Follow Asymmetry::stood_still(const Delays& before, const Delays& now) {
  const double to_host = std::abs(now.to_host - before.to_host);
  const double to_guest = std::abs(now.to_guest - before.to_guest);
  if (std::min(to_host, to_guest) >= kStillShare * (to_host + to_guest)) return Follow::kBoth;
  return to_host < to_guest ? Follow::kToHost : Follow::kToGuest;
}

}  // namespace cotime::sync::ramp_learner
