#include "sync/synchronizer.h"

#include <cmath>

#include "sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::Course;
using clock::Status;

// At half speed, this much is slewed away within the 3 s that recovery may take.
constexpr Nanos kSlightlyBehind = 1s;

// An estimate this far outside the proved interval is not trusted.
constexpr double kDisagreementNs = 250;

// A boot has time to spare, so a clock that is held this far from the estimate waits until it is let go.
constexpr double kAstrayNs = 50;
constexpr Nanos kBootPatience = 1s;

constexpr double kMatureFrequencyWidth = 10 * kPpm;

// Keeps every sum of stamps within 64 bits. It admits a reference until 2116 and 18 years of uptime.
bool in_range(const ptp::Sample& sample) {
  constexpr std::int64_t kSpan = std::int64_t{1} << 59;
  const auto small = [](std::int64_t value) { return -kSpan < value && value < kSpan; };
  const auto host = [](HostTime time) { return -kSpan < ns(time) && ns(time) < 8 * kSpan; };
  return host(sample.t1) && host(sample.t4) && small(ns(sample.t2)) && small(ns(sample.t3)) &&
         small(sample.residence_to_guest.count()) && small(sample.residence_to_host.count());
}

}  // namespace

Synchronizer::Synchronizer(const Settings& settings)
    : settings_(settings),
      evidence_(settings),
      estimator_(settings.period),
      reserve_(settings.period),
      admission_(settings.period) {}

void Synchronizer::resume(const Course& course, const Evidence* kept) {
  if (course.ceiling == Status::kUnsynced) return;
  evidence_.resume(course, kept);
  if (evidence_.empty()) return;
  const Proved proved = proof_within(course.target, course.bound);
  timescale_.id = course.epoch;
  estimator_.inherit({proved.at, real(offset_between(course.target.time, proved.at) - evidence_.origin()),
                      proved.frequency.middle()});
  admission_.inherit(course);
  // While the frequency was barely proved, the target may have been an edge of the interval, and no estimate.
  wants_calibration_ = course.ceiling != Status::kSynced && proved.frequency.width() > kMatureFrequencyWidth;
  if (wants_calibration_) estimator_.restart();
}

void Synchronizer::adopt(const Calibration& calibration) {
  if (wants_calibration_ && std::abs(calibration.frequency_ppb) * kPpb <= settings_.envelope.max_ppm * kPpm) {
    estimator_.adopt(calibration);
  }
}

void Synchronizer::follow(const Timescale& timescale) {
  const bool other_id = timescale.id != timescale_.id;
  const bool other_limit = timescale.steering_limit_ppm != timescale_.steering_limit_ppm;
  timescale_ = timescale;
  if (other_id) new_epoch_ = NewEpoch::kNotNeeded;
  if (other_limit || !following_) evidence_.assume_steering(timescale.steering_limit_ppm);
  // A resumed proof has allowed for the limit that it first hears of.
  if (other_id || (other_limit && following_)) disrupt();
  following_ = true;
}

void Synchronizer::assure(const Assurances& assurances) {
  assurances_ = assurances;
  evidence_.assume_shared(assurances.shared_oscillator);
}

void Synchronizer::disrupt() {
  evidence_.restart();
  start_afresh();
}

void Synchronizer::heed_contradictions() {
  if (contradictions_ == evidence_.contradictions()) return;
  contradictions_ = evidence_.contradictions();
  start_afresh();
}

void Synchronizer::start_afresh() {
  estimator_.restart();
  approach_.restart();
  admission_.restart();
  round_ = {};
  round_by_path_ = {};
}

void Synchronizer::start_new_epoch() {
  if (new_epoch_ == NewEpoch::kNeeded) new_epoch_ = NewEpoch::kAllowed;
}

std::optional<ptp::Discard> Synchronizer::observe(const ptp::Sample& sample) {
  if (!in_range(sample)) return ptp::Discard::kMalformed;
  const Evidence::Finding finding = evidence_.add(sample);
  heed_contradictions();
  if (!finding.discard) estimate_from(sample, finding.bracket);
  return finding.discard;
}

Course Synchronizer::steer(const Course& current, RawTime from) {
  const bool sampled = round_.has_value();
  evidence_.check_order(from);
  if (sampled) evidence_.end_round(static_cast<double>(estimator_.calibration().asymmetry_ns));
  heed_contradictions();
  if (round_) {
    estimator_.end_round(evidence_.latest());
    reserve_.note_round(from, round_->round_trip());
  }
  for (const Path path : kPaths) {
    if (round_by_path_[path]) last_by_path_[path] = round_by_path_[path];
  }
  round_ = {};
  round_by_path_ = {};
  Course next = choose_course(current, from, sampled);
  if (!assurances_.pauses_are_marked) {
    next.bound = next.unchecked = {};
    next.ceiling = std::min(next.ceiling, Status::kHoldover);
  }
  slew_left_ = slew_time(next);
  return next;
}

records::SyncReport Synchronizer::diagnostics() const {
  records::SyncReport result{.calibration = estimator_.calibration(),
                             .frequency_bound_ppb = settings_.envelope.max_ppm * kPpm / kPpb +
                                                    std::abs(estimator_.calibration().frequency_ppb),
                             .slew_left = slew_left_,
                             .needs_new_epoch = new_epoch_ == NewEpoch::kNotNeeded ? 0U : 1U};
  evidence_.describe(result);
  if (!evidence_.empty()) {
    const Proved& proved = evidence_.latest();
    if (const auto line = evidence_.line_at(proved.at))
      result.calibration.frequency_ppb = reciprocal_error(line->frequency) / kPpb;
    const Interval frequency{reciprocal_error(proved.frequency.high) / kPpb,
                             reciprocal_error(proved.frequency.low) / kPpb};
    result.frequency_bound_ppb = frequency.farthest_from(result.calibration.frequency_ppb);
  }
  for (const Path path : kPaths) {
    const std::optional<Delays>& delays = last_by_path_[path];
    if (!delays) continue;
    const Floors floors = evidence_.floors(path);
    result.delays[path] = {floors.to_host + Nanos{std::llround(delays->to_host - kStampRounding)},
                           floors.to_guest + Nanos{std::llround(delays->to_guest - kStampRounding)}};
  }
  return result;
}

void Synchronizer::estimate_from(const ptp::Sample& sample, const Bracket& bracket) {
  const Delays delays = estimator_.delays_of(bracket);
  round_ = least_of(round_, delays);
  if (sample.hurried) return;
  estimator_.add(delays);
  round_by_path_[sample.path] = least_of(round_by_path_[sample.path], delays);
}

Course Synchronizer::choose_course(const Course& current, RawTime from, bool sampled) {
  const bool unset = current.ceiling == Status::kUnsynced;
  const StateEstimate& state = estimator_.state();
  if (evidence_.empty()) {
    return unset ? Course{.target{from}, .slew{from}} : free_running(current, from, state.frequency);
  }

  const Proved proved = evidence_.at(from);
  const std::optional<StateEstimate> line = evidence_.line_at(from);
  const StateEstimate estimate = proved.confine(line ? *line : estimator_.guess(from));
  if (unset || new_epoch_ == NewEpoch::kAllowed) {
    new_epoch_ = NewEpoch::kNotNeeded;
    booting_ = unset;
    approach_.finish();
    admission_.restart();
    return evidence_.course_along(estimate, proved, timescale_.id);
  }

  const double clock = real(offset_between(time_at(current, from), from) - evidence_.origin());
  if (current.epoch != timescale_.id && clock - proved.offset.high > real(kSlightlyBehind)) {
    new_epoch_ = NewEpoch::kNeeded;
    return free_running(current, from, estimate.frequency);
  }
  new_epoch_ = NewEpoch::kNotNeeded;

  const bool trusted = estimator_.steady() &&
                       std::abs(estimate.offset - line.value_or(state).offset_at(from)) < kDisagreementNs;
  const Round round{.sampled = sampled,
                    .trusted = trusted,
                    .smooth = trusted && estimator_.smooth(),
                    .synced = admission_.unbroken(current, from),
                    .astray = std::abs(clock - estimate.offset)};
  const StateEstimate aim =
      approach_.aim(proved, reserve_.keep(estimate, proved, from - evidence_.since()), clock, round);
  const Course course = evidence_.course_along(round.synced ? reserve_.within_reach(aim, proved, clock) : aim,
                                               proved, timescale_.id);
  const bool patient = booting_ && round.astray > kAstrayNs && from - evidence_.since() < kBootPatience;
  Course gentle = joined_gently(course, current);
  if (!admission_.admit(gentle, round, approach_.allows_synced(proved, !patient)))
    return joined_quickly(course, current);
  wants_calibration_ = false;
  booting_ = false;
  gentle.ceiling = Status::kSynced;
  return gentle;
}

}  // namespace cotime::sync
