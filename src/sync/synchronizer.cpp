#include "sync/synchronizer.h"

#include <cmath>

#include "sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::Course;
using clock::Status;

// Each edge comes from two stamps and a residence time, all in whole nanoseconds.
constexpr double kStampRounding = 2;

// A sample this much older than the last one is no straggler: the counter has gone back.
constexpr Nanos kStraggler = 10ms;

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

Nanos offset_between(HostTime host, RawTime raw) { return host.time_since_epoch() - raw.time_since_epoch(); }

}  // namespace

Synchronizer::Synchronizer(const Settings& settings)
    : settings_(settings),
      estimator_(settings.period),
      reserve_(settings.period),
      admission_(settings.period) {
  proof_.restart(settings_.envelope, 0);
}

void Synchronizer::resume(const Course& course) {
  if (course.ceiling == Status::kUnsynced || course.bound.initial == kUnbounded) return;
  const Proved proved = proof_within(course);
  timescale_.id = course.epoch;
  origin_ = offset_between(course.target.time, proved.at);
  evidence_since_ = proved.at;
  proof_.inherit(proved.at, proved.offset, proved.frequency);
  estimator_.inherit({proved.at, 0, proved.frequency.middle()});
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
  if (other_id || (other_limit && following_)) {
    disrupt();
  } else if (other_limit) {
    proof_.assume(settings_.envelope, timescale.steering_limit_ppm);  // A resumed proof allowed for it.
  }
  following_ = true;
}

void Synchronizer::disrupt() {
  proof_.restart(settings_.envelope, timescale_.steering_limit_ppm);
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
  if (sample.t2 < sample.t3) return ptp::Discard::kImpossible;
  if (proof_.has_evidence() && sample.t2 < proof_.latest().at) {
    if (proof_.latest().at - sample.t2 < kStraggler) return ptp::Discard::kStale;
    contradict();
  }

  if (!proof_.has_evidence()) origin_ = offset_between(sample.t1, sample.t2);
  Bracket bracket = bracket_of(sample);
  const Interval alone = proof_.alone(bracket);
  if (alone.empty()) return ptp::Discard::kImpossible;

  if (proof_.has_evidence()) {
    if (alone.width() > kStalledNs) {
      const Interval known = proof_.at(sample.t2).offset;
      if (alone.width() > 2 * known.width() && !known.intersect(alone).empty()) return ptp::Discard::kStalled;
    }
    if (!proof_.add(bracket)) {
      contradict();
      origin_ = offset_between(sample.t1, sample.t2);
      bracket = bracket_of(sample);
    }
  }
  if (!proof_.has_evidence()) {
    proof_.begin(bracket);
    evidence_since_ = sample.t2;
  }

  estimate_from(sample, bracket);
  return std::nullopt;
}

Course Synchronizer::steer(const Course& current, RawTime from) {
  const bool sampled = round_.has_value();
  if (proof_.has_evidence() && from < proof_.latest().at - kStraggler) {
    contradict();
  } else if (sampled) {
    if (proof_.end_round()) {
      estimator_.end_round(proof_.latest());
      reserve_.note_round(from, round_->round_trip());
    } else {
      contradict();
    }
  }
  for (const Path path : kPaths) {
    if (round_by_path_[path]) last_by_path_[path] = round_by_path_[path];
  }
  round_ = {};
  round_by_path_ = {};
  Course next = choose_course(current, from, sampled);
  if (!assurances_.pauses_are_marked) {
    next.bound = {};
    next.ceiling = std::min(next.ceiling, Status::kHoldover);
  }
  slew_left_ = slew_time(next);
  return next;
}

records::SyncReport Synchronizer::diagnostics() const {
  records::SyncReport result{.calibration = estimator_.calibration(),
                             .frequency_bound_ppb = settings_.envelope.max_ppm * kPpm / kPpb +
                                                    std::abs(estimator_.calibration().frequency_ppb),
                             .contradictions = contradictions_,
                             .slew_left = slew_left_,
                             .needs_new_epoch = new_epoch_ == NewEpoch::kNotNeeded ? 0U : 1U};
  if (proof_.has_evidence()) {
    const Proved& proved = proof_.latest();
    const Interval frequency{reciprocal_error(proved.frequency.high) / kPpb,
                             reciprocal_error(proved.frequency.low) / kPpb};
    result.frequency_bound_ppb = frequency.farthest_from(result.calibration.frequency_ppb);
    result.evidence_span = proved.at - evidence_since_;
  }
  for (const Path path : kPaths) {
    const std::optional<Delays>& delays = last_by_path_[path];
    if (!delays) continue;
    const Floors& floors = settings_.floors[path];
    result.delays[path] = {floors.to_host + Nanos{std::llround(delays->to_host - kStampRounding)},
                           floors.to_guest + Nanos{std::llround(delays->to_guest - kStampRounding)}};
  }
  return result;
}

// The inequalities are those of ptp/sample.h.
Bracket Synchronizer::bracket_of(const ptp::Sample& sample) const {
  const Floors& floors = settings_.floors[sample.path];
  const HostTime earliest = sample.t1 + sample.residence_to_guest + floors.to_guest;
  const HostTime latest = sample.t4 - sample.residence_to_host - floors.to_host;
  return {sample.t3,
          sample.t2,
          {real(offset_between(earliest, sample.t2) - origin_) - kStampRounding,
           real(offset_between(latest, sample.t3) - origin_) + kStampRounding}};
}

void Synchronizer::estimate_from(const ptp::Sample& sample, const Bracket& bracket) {
  const Delays delays = estimator_.delays_of(bracket);
  round_ = least_of(round_, delays);
  if (sample.hurried) return;
  estimator_.add(delays);
  round_by_path_[sample.path] = least_of(round_by_path_[sample.path], delays);
}

void Synchronizer::contradict() {
  ++contradictions_;
  disrupt();
}

Course Synchronizer::choose_course(const Course& current, RawTime from, bool sampled) {
  const bool unset = current.ceiling == Status::kUnsynced;
  const StateEstimate& state = estimator_.state();
  if (!proof_.has_evidence()) {
    return unset ? Course{.target{from}, .slew{from}} : free_running(current, from, state.frequency);
  }

  const Proved proved = proof_.at(from);
  const StateEstimate estimate = proved.confine(estimator_.guess(from));
  if (unset || new_epoch_ == NewEpoch::kAllowed) {
    new_epoch_ = NewEpoch::kNotNeeded;
    booting_ = unset;
    approach_.finish();
    admission_.restart();
    return course_along(estimate, proved, origin_, timescale_.id);
  }

  const double clock = real(offset_between(time_at(current, from), from) - origin_);
  if (current.epoch != timescale_.id && clock - proved.offset.high > real(kSlightlyBehind)) {
    new_epoch_ = NewEpoch::kNeeded;
    return free_running(current, from, estimate.frequency);
  }
  new_epoch_ = NewEpoch::kNotNeeded;

  const bool trusted =
      estimator_.steady() && std::abs(estimate.offset - state.offset_at(from)) < kDisagreementNs;
  const Round round{.sampled = sampled,
                    .trusted = trusted,
                    .smooth = trusted && estimator_.smooth(),
                    .synced = admission_.unbroken(current, from),
                    .astray = std::abs(clock - estimate.offset)};
  const StateEstimate aim =
      approach_.aim(proved, reserve_.keep(estimate, proved, from - evidence_since_), clock, round);
  const Course course = course_along(round.synced ? reserve_.within_reach(aim, proved, clock) : aim, proved,
                                     origin_, timescale_.id);
  const bool patient = booting_ && round.astray > kAstrayNs && from - evidence_since_ < kBootPatience;
  Course gentle = joined_gently(course, current);
  if (!admission_.admit(gentle, round, approach_.allows_synced(proved, !patient)))
    return joined_quickly(course, current);
  wants_calibration_ = false;
  booting_ = false;
  gentle.ceiling = Status::kSynced;
  return gentle;
}

}  // namespace cotime::sync
