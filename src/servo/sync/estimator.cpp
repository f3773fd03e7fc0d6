#include "servo/sync/estimator.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kBlockSpan = 64ms;

// A young estimate cannot wait for whole blocks. Each is kept to this fraction of the rounds before it.
constexpr std::size_t kRoundsPerBlockRound = 6;

// However steady the round trip looks, a block is not trusted beyond this. Trusting it more would widen the
// filter's bandwidth, and the noise in the frequency would spoil holdover.
constexpr double kBlockDeviation = 20;

// So many rounds outweigh a stored frequency.
constexpr std::size_t kRoundsForFrequency = 3;

constexpr double kOutlierDeviations = 6;

constexpr double square(double value) { return value * value; }

// Wide enough that two rounds outweigh a wrong calibration.
constexpr double kFreshOffsetVariance = square(1e6);
constexpr double kFreshFrequencyVariance = square(100 * kPpm);
constexpr double kInheritedOffsetVariance = square(20);
constexpr double kInheritedFrequencyVariance = square(50 * kPpb);

}  // namespace

void Estimator::adopt(const Calibration& calibration) {
  if (rounds_ < kRoundsForFrequency)
    kalman_.set_frequency(reciprocal_error(calibration.frequency_ppb * kPpb));
  asymmetry_ = Asymmetry(static_cast<double>(calibration.asymmetry_ns));
  restart();
}

void Estimator::inherit(const StateEstimate& state) {
  kalman_.start(state, kInheritedOffsetVariance, kInheritedFrequencyVariance);
  prediction_ = {};
  started_ = true;
}

// The clock may have given up as much accuracy as the asymmetry, so as to stay SYNCED.
void Estimator::take_over(const Calibration& calibration, std::int64_t unused_asymmetry_ns) {
  kalman_.set_frequency(reciprocal_error(calibration.frequency_ppb * kPpb));
  asymmetry_ =
      Asymmetry(static_cast<double>(calibration.asymmetry_ns), static_cast<double>(unused_asymmetry_ns));
  kalman_.doubt(square(asymmetry_.value()));
}

void Estimator::remember(const Calibration& calibration) {
  asymmetry_.remember(static_cast<double>(calibration.asymmetry_ns));
}

void Estimator::restart() {
  started_ = false;
  round_.reset();
  delay_variation_ = {};
  rounds_ = 0;
  prediction_ = {};
  block_.clear();
  earlier_line_ = {};
  asymmetry_.forget_estimate();
}

Delays Estimator::delays_of(const Bracket& bracket) {
  if (!started_) {
    kalman_.start({bracket.received, bracket.offset.middle(), state().frequency}, kFreshOffsetVariance,
                  kFreshFrequencyVariance);
    started_ = true;
  }
  return {bracket.offset.high - state().offset_at(bracket.sent),
          state().offset_at(bracket.received) - bracket.offset.low};
}

void Estimator::add(const Delays& delays) {
  exchanges_ = round_ ? exchanges_ + 1 : 1;
  round_ = least_of(round_, delays);
  delay_variation_.add(delays);
}

void Estimator::end_round(const Proved& proved, Nanos period, LineFit* line) {
  if (!round_) return;
  delay_variation_.end_round();
  midpoints_.add(round_->asymmetry());
  const auto whole_block = std::clamp<std::size_t>(kBlockSpan / period, 1, Block::kMostRounds);
  // The estimate has wandered through a long gap, so delays from either side of it do not compare.
  if (block_.rounds() > 0 && proved.at - block_.first() > 4 * kBlockSpan) {
    const double before = state().offset_at(proved.at);
    end_block(proved, whole_block, line);
    round_ = round_->if_offset_rose(state().offset_at(proved.at) - before);
  }
  block_.add(proved.at, *round_, exchanges_);
  round_.reset();
  ++rounds_;

  const std::size_t wanted = std::min(rounds_ / kRoundsPerBlockRound, whole_block);
  if (block_.rounds() >= wanted || proved.at - block_.first() >= 2 * kBlockSpan)
    end_block(proved, whole_block, line);
}

double Estimator::bursts_per_block() const {
  return std::max(square(midpoints_.deviation() / kBlockDeviation), 1.0);
}

StateEstimate Estimator::guess(RawTime time) const {
  const StateEstimate coasting{state().at, state().offset,
                               prediction_.frequency().value_or(state().frequency)};
  // The bound grows least at a frequency that is central to the proved one, and the prediction is not.
  return {time, coasting.offset_at(time), state().frequency};
}

Calibration Estimator::calibration() const {
  return {reciprocal_error(state().frequency) / kPpb, std::llround(asymmetry_.value())};
}

std::int64_t Estimator::unused_asymmetry_ns() const {
  return std::llround(asymmetry_.value() + asymmetry_.unused()) - std::llround(asymmetry_.value());
}

void Estimator::end_block(const Proved& proved, std::size_t whole_block, LineFit* line) {
  kalman_.advance(block_.middle());
  const double noisiness = static_cast<double>(whole_block) / static_cast<double>(block_.rounds());
  const Delays least = block_.least();
  const double thinness = static_cast<double>(whole_block) / block_.weight();
  const double variance =
      (line != nullptr ? judge_path_by(*line, least, noisiness) : judge_path(least, noisiness, false)) +
      thinness * square(kBlockDeviation);
  // A learned asymmetry already includes what delay variation adds.
  const double asymmetry = asymmetry_.value() != 0 ? asymmetry_.value() : delay_variation_.asymmetry();
  const double innovation = asymmetry - least.asymmetry();
  block_.clear();

  // An innovation far beyond the variances means that the estimate is wrong.
  if (square(innovation) > square(kOutlierDeviations) * (variance + kalman_.offset_variance()))
    kalman_.doubt(square(innovation));
  kalman_.update(innovation, variance);
  // The offset is not confined here. If the proof held it away from the measurements, the frequency would
  // wind up.
  kalman_.set_frequency(proved.frequency.clamp(state().frequency));
  prediction_.add(state());
}

double Estimator::judge_path(const Delays& delays, double noisiness, bool by_line) {
  return asymmetry_.add({state().at, delays, by_line, std::sqrt(kalman_.offset_variance()), noisiness});
}

double Estimator::judge_path_by(LineFit& line, const Delays& delays, double noisiness) {
  const RawTime now = state().at;
  const bool was_even = asymmetry_.value() == 0;
  const LineFit witness = was_even ? earlier_line_.fit().value_or(line) : line;
  const double to_line = witness.at(now).value_or(state()).offset - state().offset;
  const double variance = judge_path(delays.if_offset_rose(to_line), noisiness, true);
  if (was_even && asymmetry_.value() != 0) {
    line = witness;
    earlier_line_.start_from(line, now);
  }
  earlier_line_.follow(line, now, asymmetry_.path_is_clean());
  return variance;
}

}  // namespace cotime::sync
