#include "sync/estimator.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kBlockSpan = 64ms;

// A young track cannot wait for whole blocks. Each is kept to this fraction of the rounds before it.
constexpr std::size_t kRoundsPerBlockRound = 6;

// After this long a silence the track is young again.
constexpr Nanos kSilence = 500ms;

// However steady the round trip looks, a block is not trusted beyond this. Trusting it more would widen the
// filter's bandwidth, and the noise in the drift would spoil holdover.
constexpr double kBlockDeviation = 20;

// Four good rounds at the default rate are steady, and three outweigh a stored drift.
constexpr Nanos kFewRounds = 30ms;
constexpr double kSteadyDeviation = 170;
constexpr std::size_t kRoundsForDrift = 3;

constexpr double kPlainRoundTrip = 1300;
constexpr double kSmoothDeviation = 100;
constexpr double kSurpriseDeviations = 3;
constexpr double kSmoothNs = 300;  // A move between cores shifts each direction by less.

constexpr double kOutlierDeviations = 6;

constexpr double square(double value) { return value * value; }

// Wide enough that two rounds outweigh a wrong calibration.
constexpr double kFreshLeadVariance = square(1e6);
constexpr double kFreshDriftVariance = square(100 * kPpm);
constexpr double kInheritedLeadVariance = square(20);
constexpr double kInheritedDriftVariance = square(50 * kPpb);

}  // namespace

Estimator::Estimator(Nanos period)
    : period_(period),
      rounds_per_block_(std::clamp<std::size_t>(kBlockSpan / period, 1, Block::kMostRounds)) {}

void Estimator::adopt(const Calibration& calibration) {
  if (rounds_in_a_row_ < kRoundsForDrift)
    kalman_.set_drift(reciprocal_error(calibration.frequency_ppb * kPpb));
  asymmetry_ = Asymmetry(static_cast<double>(calibration.asymmetry_ns));
  restart();
}

void Estimator::inherit(const Track& track) {
  kalman_.start(track, kInheritedLeadVariance, kInheritedDriftVariance);
  forecast_ = {};
  started_ = true;
}

void Estimator::restart() {
  started_ = false;
  round_.reset();
  scatter_ = {};
  rounds_in_a_row_ = 0;
  smooth_ = true;
  last_outlier_ = 0;
  forecast_ = {};
  block_.clear();
  asymmetry_.forget_track();
}

Delays Estimator::delays_of(const Bracket& bracket) {
  if (!started_) {
    kalman_.start({bracket.received, bracket.lead.middle(), track().drift}, kFreshLeadVariance,
                  kFreshDriftVariance);
    started_ = true;
  }
  return {bracket.lead.high - track().lead_at(bracket.sent),
          track().lead_at(bracket.received) - bracket.lead.low};
}

void Estimator::add(const Delays& delays) {
  exchanges_ = round_ ? exchanges_ + 1 : 1;
  round_ = least_of(round_, delays);
  scatter_.add(delays);
}

void Estimator::end_round(const Proved& proved) {
  if (!round_) return;
  scatter_.end_round();
  if (round_->round_trip() > kVagueNs && (round_->round_trip() > kStalledNs || !steady())) {
    // All that such a round says is that the lead lies somewhere within it.
    kalman_.advance(proved.at);
    kalman_.update(-round_->asymmetry(), square(round_->round_trip()));
    round_.reset();
    block_.clear();
    return;
  }
  if (proved.at - last_round_ > period_ + kSilence) {
    block_.clear();
    rounds_in_a_row_ = 0;
    smooth_ = true;
  }
  last_round_ = proved.at;
  block_.add(proved.at, *round_, exchanges_);
  round_.reset();
  ++rounds_in_a_row_;

  const std::size_t wanted = std::min(rounds_in_a_row_ / kRoundsPerBlockRound, rounds_per_block_);
  if (block_.rounds() < wanted && proved.at - block_.first() < 2 * kBlockSpan) return;
  end_block(proved);
  // The lead is not confined here. If the proof held it away from the measurements, the drift would wind up.
  kalman_.set_drift(proved.drift.clamp(track().drift));
  forecast_.add(track());
}

Track Estimator::guess(RawTime time) const {
  const Track coasting{track().at, track().lead, forecast_.drift().value_or(track().drift)};
  // The bound grows least at a drift that is central to the proved one, and the forecast is not.
  return {time, coasting.lead_at(time), track().drift};
}

bool Estimator::steady() const { return stays_within(kSteadyDeviation); }

bool Estimator::smooth() const { return smooth_ && stays_within(kSmoothDeviation); }

bool Estimator::stays_within(double deviation) const {
  Kalman later = kalman_;
  later.advance(track().at + kFewRounds);
  return started_ && later.lead_variance() < square(deviation);
}

Calibration Estimator::calibration() const {
  return {reciprocal_error(track().drift) / kPpb, std::llround(asymmetry_.value())};
}

void Estimator::end_block(const Proved& proved) {
  const double span = real(std::max(block_.middle() - track().at, period_));
  kalman_.advance(block_.middle());
  const double noisiness = static_cast<double>(rounds_per_block_) / static_cast<double>(block_.rounds());
  const Asymmetry::Finding finding =
      asymmetry_.weigh({block_.floor(), track(), std::sqrt(kalman_.lead_variance()), noisiness,
                        proved.lead.width(), std::sqrt(kalman_.drift_variance())});
  const bool plain = asymmetry_.value() == 0 && block_.floor().round_trip() < kPlainRoundTrip;
  const double thinness = static_cast<double>(rounds_per_block_) / block_.weight();
  // A belief rests on one direction alone, so the other's scatter does not matter.
  const double lead = finding.lead + (asymmetry_.value() == 0 ? scatter_.asymmetry(block_.rounds()) : 0);
  block_.clear();
  if (finding.undisturbed) inherit(*finding.undisturbed);

  // A surprise far beyond the variances means that the track is wrong: once, in its lead; twice running
  // and to the same side, in its drift too.
  const double variance = finding.variance + thinness * square(kBlockDeviation);
  const double surprise = lead - track().lead;
  const bool outlier = square(surprise) > square(kOutlierDeviations) * (variance + kalman_.lead_variance());
  if (outlier) kalman_.doubt(square(surprise), surprise * last_outlier_ > 0 ? square(surprise / span) : 0);
  smooth_ = smooth_ && plain && thinness < 2 * noisiness && finding.variance < square(kSmoothNs) &&
            square(surprise) <
                square(kSurpriseDeviations) * (noisiness * square(kBlockDeviation) + kalman_.lead_variance());
  last_outlier_ = outlier ? surprise : 0;
  kalman_.update(surprise, variance);
}

}  // namespace cotime::sync
