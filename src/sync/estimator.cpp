#include "sync/estimator.h"

#include <cmath>

namespace cotime::sync {

void Estimator::adopt(const Calibration& calibration) {
  if (!started_) kalman_.move_to({{}, 0, reciprocal_error(calibration.frequency_ppb * kPpb)});
}

void Estimator::inherit(const Track& track) {
  kalman_.start(track, 20, 50 * kPpb);
  started_ = true;
}

Interval Estimator::add(const Bracket& bracket) {
  if (!started_) {
    kalman_.start({bracket.received, bracket.lead.middle(), track().drift}, 1e6, 100 * kPpm);
    started_ = true;
    in_round_ = false;
  }
  const Interval edges{bracket.lead.low - track().lead_at(bracket.received),
                       bracket.lead.high - track().lead_at(bracket.sent)};
  round_ = in_round_ ? round_.intersect(edges) : edges;
  in_round_ = true;
  return edges;
}

void Estimator::end_round(const Proved& proved) {
  in_round_ = false;
  usual_width_ = std::min(round_.width(), usual_width_ > 0 ? usual_width_ + 5 : round_.width());
  const double excess = (round_.width() - usual_width_) / 2;
  kalman_.update(proved.at, round_.middle(), 2500 + excess * excess);
  kalman_.move_to({proved.at, proved.lead.clamp(track().lead), proved.drift.clamp(track().drift)});
}

Calibration Estimator::calibration() const { return {reciprocal_error(track().drift) / kPpb, 0}; }

}  // namespace cotime::sync
