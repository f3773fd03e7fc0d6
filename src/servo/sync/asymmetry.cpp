#include "servo/sync/asymmetry.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

// Real paths are even to about 30 ns, and a move to another core shifts that. So a smaller asymmetry than
// this is not learned. Nor is one that jitter or a wrong estimate could fake, at this many deviations.
constexpr double kLeastAsymmetry = 100;
constexpr double kDeviations = 3;

// A learned value follows changes of this share of that, and is dropped when it is itself under twice as
// much.
constexpr double kFollowedShare = 1.0 / 3;

// An estimate has settled after so many blocks, and a round trip has lost the delay of its cold first rounds.
constexpr std::size_t kSettledBlocks = 32;

// A stored value may be out of date, and this much of it fades, at 10 ns a second.
constexpr double kMostFading = 250;
constexpr double kFadingRate = 10 * kPpb;

constexpr double square(double value) { return value * value; }

}  // namespace

Asymmetry::Asymmetry(double value, double unused)
    : value_(value), kept_(value + unused), faded_(unused), inherited_(true) {}

void Asymmetry::remember(double stored) {
  if (!kept_ || (inherited_ && *kept_ != 0)) return;
  kept_ = stored;
  faded_ = stored - value_;
}

double Asymmetry::add(const Measurement& measurement) {
  const Delays& delays = measurement.delays;
  const double scale = std::sqrt(measurement.noisiness);
  const double steadier = std::min(to_host_.deviation(), to_guest_.deviation()) * scale;
  const double noisier = std::max(to_host_.deviation(), to_guest_.deviation()) * scale;
  // Another pair of cores changes both directions alike, which cannot fake an asymmetry.
  const double one_sided = std::min(noisier, difference_.deviation() * scale);
  difference_.add(delays.to_host - delays.to_guest, scale);
  to_host_.add(delays.to_host, scale);
  to_guest_.add(delays.to_guest, scale);

  recent_[blocks_on_estimate_++ % kRecentBlocks] = delays;
  const Delays best = std::ranges::min(std::span(recent_).first(std::min(blocks_on_estimate_, kRecentBlocks)),
                                       {}, &Delays::round_trip);
  learn(measurement, best, std::max(kLeastAsymmetry, kDeviations * one_sided));

  // A block that is unlike the best may be lopsided by as much. A change that lasts is soon in the best too.
  // There it may be too small beside the jitter to be learned, and is still no error of the estimate.
  const double unlearned = std::abs(best.asymmetry() - value_) - kLeastAsymmetry;
  const double unlike =
      std::max({(delays.round_trip() - level_) / 2,
                std::min(std::abs(delays.asymmetry() - best.asymmetry()), level_ - cleanest_),
                std::min(unlearned, (level_ - cleanest_) / 2)});
  const double most_lopsided = (delays.round_trip() - cleanest_) / 2 + std::abs(value_);
  return square(steadier) + std::min(square(noisier / 2) + square(unlike), square(most_lopsided));
}

bool Asymmetry::path_is_clean() const { return level_ - cleanest_ < kLeastAsymmetry / 2; }

void Asymmetry::learn(const Measurement& measurement, const Delays& best, double least) {
  const double doubt = kDeviations * measurement.deviation;
  const double seen = best.asymmetry();
  const double level_before = std::exchange(level_, best.round_trip());
  if (blocks_++ == 0) {
    // So good an estimate comes from an earlier agent, and shows what that agent had learned. What it has
    // said itself is better, even if that was zero, since a first round is cold.
    if (!inherited_ && std::abs(seen) > least + doubt) value_ = seen;
    fading_ = std::clamp(kMostFading - std::abs(faded_), 0.0, std::abs(value_));
    cleanest_ = level_;
    last_at_ = measurement.at;
  }
  // No delay is negative. A value that says so by a little has only met a quicker pair of cores.
  const double half = std::max(level_, 0.0) / 2;
  const auto possible = [half](double value) {
    return std::abs(value) < half + kLeastAsymmetry ? std::clamp(value, -half, half) : 0;
  };
  value_ = possible(value_);
  if (kept_ && possible(*kept_) != *kept_) {
    kept_ = possible(*kept_);
    faded_ = *kept_ == 0 ? 0 : *kept_ - value_;
  }

  // A fall of the round trip takes the asymmetry with it, unless the estimate shows that both directions
  // fell. The filter can show that only of an abrupt fall, such as a move to a nearer core.
  // A fresh estimate was drawn with the value, and shows nothing.
  const bool shown = blocks_on_estimate_ >= kSettledBlocks &&
                     (measurement.by_line || level_before - level_ > 2 * least + doubt);
  double remaining = shown ? std::min(std::abs(value_), std::abs(seen)) : 0;
  if (blocks_ < kSettledBlocks) {
    remaining = std::abs(value_);
    first_level_ = level_;
  }
  cleanest_ = std::min(cleanest_, level_ - 2 * remaining);
  // Even if all the excess over the cleanest round trip lies in one direction, the asymmetry is only half of
  // it.
  const double most = (level_ - cleanest_ + least) / 2;
  const double before = value_;
  if (std::abs(seen) < most + doubt && believes(seen, measurement, least)) {
    value_ = seen;
    fading_ = 0;  // It is this agent's own now, and so follows the path back too.
  }
  value_ = std::clamp(value_, -most, most);
  // Noise can hide what this block has measured, but says nothing against what earlier ones did.
  const bool measured = value_ != before && !stored();
  fade(measurement.at);
  if (std::abs(value_) < 2 * kFollowedShare * (measured ? least : kLeastAsymmetry)) value_ = fading_ = 0;
  question_kept(least);
}

// The value also fades, and follows a line that the fading has bent. A real change moves the round trip too.
void Asymmetry::question_kept(double least) {
  if (kept_) {
    const double change = std::abs(value_ + faded_ - *kept_);
    const bool path_changed = change > least && std::abs(level_ - first_level_) > 2 * change - least;
    if (path_changed || (*kept_ == 0 && value_ != 0)) kept_.reset();
  }
  if (!kept_ && value_ == 0) faded_ = 0;
}

bool Asymmetry::believes(double seen, const Measurement& measurement, double least) const {
  if (blocks_on_estimate_ < kSettledBlocks) return false;
  const double doubt = kDeviations * measurement.deviation;
  const double change = std::abs(seen - value_);
  if (stored()) {
    // The young line was drawn with this value. If it strays while the round trip stays, the path is as it
    // was.
    return change > least + doubt &&
           (!measurement.by_line || std::abs(level_ - first_level_) > 2 * change - least);
  }
  if (value_ == 0) return change > least + doubt;
  // What is left unlearned of a ramp bends the line, so there a learned value follows closely.
  return change > kFollowedShare * least + (measurement.by_line ? 0 : doubt);
}

void Asymmetry::fade(RawTime now) {
  const double elapsed = real(std::clamp<Nanos>(now - std::exchange(last_at_, now), 0s, 1s));
  const double faded = std::min(fading_, kFadingRate * elapsed);
  fading_ -= faded;
  faded_ += std::copysign(faded, value_);
  value_ -= std::copysign(faded, value_);
}

}  // namespace cotime::sync
