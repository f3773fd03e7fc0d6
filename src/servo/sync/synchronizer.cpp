#include "servo/sync/synchronizer.h"

#include <cmath>
#include <utility>

#include "clock/page/margin.h"
#include "servo/sync/epochs.h"
#include "servo/sync/steering.h"

namespace cotime::sync {
namespace {

using clock::ClockModel;
using clock::Status;

// A wider interval says no more of the frequency than the default envelope does.
constexpr double kMeasuredWidth = 1e-3;

// Under a wide envelope the proved frequency stays wide, though the estimate has settled by now.
constexpr Nanos kMatureAge = std::chrono::seconds{1};

// Keeps every difference of stamps within 64 bits. It admits a reference until 2116, and a counter of 255
// years.
bool in_range(const ptp::Sample& sample) {
  const auto within = [](std::int64_t value, std::int64_t spans) {
    constexpr std::int64_t kSpan = std::int64_t{1} << 59;
    return -kSpan < value && value < spans * kSpan;
  };
  return within(ns(sample.t1), 8) && within(ns(sample.t4), 8) && within(ns(sample.t2), 14) &&
         within(ns(sample.t3), 14) && within(sample.residence_to_guest.count(), 1) &&
         within(sample.residence_to_host.count(), 1);
}

// A counter that is further off than was declared is only reported.
bool is_possible(const Calibration& calibration, const Evidence& evidence) {
  return std::abs(calibration.frequency_ppb) * kPpb <= evidence.assumptions().envelope().max_ppm * kPpm;
}

// Once the truth has drifted across an edge of the interval, no message comes nearer to that edge than its
// own delay. That is over a quarter of the width, unless the path is more lopsided than three to one.
bool is_firm(const Delays& excess, const Interval& proved) {
  return std::max(excess.to_host, excess.to_guest) <= proved.width() / 4;
}

// An exchange fits any error up to its round trip, so a slow one confirms nothing.
bool confirms(double round_trip, Nanos bound) { return round_trip <= 2 * real(bound) + real(kSyncedLimit); }

}  // namespace

Synchronizer::Synchronizer(const Settings& settings)
    : settings_(settings),
      evidence_(settings),
      policy_(settings),
      has_floors_(evidence_.assumptions().has_floors()) {}

void Synchronizer::resume(const ClockModel& model, const Evidence* kept, const Memory* memory) {
  const bool bounded = model.ceiling != Status::kUnsynced && model.bound.initial != kUnbounded;
  if (memory != nullptr) memory_ = *memory;
  if (kept != nullptr) {
    // Evidence is kept before its model is published. If it began after this one, it has refuted it.
    contradicted_ = bounded && (kept->empty() || kept->since() > model.target.anchor);
  }
  evidence_.resume(kept, memory_.failures);
  has_floors_ = evidence_.assumptions().has_floors();
  // A writer that met a disruption has voided the model.
  if (contradicted_ || !bounded) evidence_.restart();
  // Nothing shows that the page's bound holds under these settings.
  withdrawn_ = evidence_.empty();
  if (evidence_.empty()) return;
  inherited_ = true;
  const Proved proved = proof_within(model.target, model.bound);
  timescale_.id = model.epoch;
  estimator_.inherit({proved.at, real(offset_between(model.target.time, proved.at) - evidence_.origin()),
                      proved.frequency.middle()});
  policy_.inherit(model, kept != nullptr && kept->shared());
  // While the frequency was barely proved, the target may have been an edge of the interval, and no estimate.
  wants_calibration_ = model.ceiling != Status::kSynced && proved.frequency.width() > kMatureFrequencyWidth;
  if (wants_calibration_) estimator_.restart();
  took_over_ = !wants_calibration_;
}

void Synchronizer::take_over(const records::SyncReport& earlier) {
  if (!wants_calibration_ && is_possible(earlier.calibration, evidence_))
    estimator_.take_over(earlier.calibration, earlier.unused_asymmetry_ns);
}

void Synchronizer::recall(FailureRecord noted) {
  Assumptions{settings_}.inherit_failures(noted);
  const FailureRecord known = memory_.failures;
  add_failures(memory_.failures, noted);
  if (memory_.failures == known) return;
  evidence_.resume(nullptr, memory_.failures);
  has_floors_ = evidence_.assumptions().has_floors();
  start_afresh();
  withdrawn_ = true;
}

bool Synchronizer::adopt(const Calibration& calibration) {
  const bool is_news = calibration.asymmetry_ns != 0;
  if (wants_calibration_ && is_possible(calibration, evidence_) && (is_news || holdover_margin_ == Nanos{})) {
    estimator_.adopt(calibration);
    if (is_news) evidence_.forget_fit();
    return true;
  }
  estimator_.remember(calibration);
  return !is_news || took_over_;
}

void Synchronizer::follow(const Timescale& timescale) {
  const bool other_id = !names_timescale(timescale_.id, timescale.id);
  const bool other_limit = timescale.steering_limit_ppm != evidence_.steering_limit_ppm();
  if (other_id && timescale_.id != 0) {
    estimator_ = {};
    wants_calibration_ = true;
    took_over_ = false;
  }
  timescale_ = timescale;
  if (!names_timescale(memory_.measured_on, timescale.id)) {
    memory_.measured_on = 0;
    memory_.settled = false;
  }
  if (other_limit) evidence_.assume_steering(timescale.steering_limit_ppm);
  if (other_id || other_limit) {
    disrupt();
    withdrawn_ = true;
  }
}

void Synchronizer::assure(const Assurances& assurances) {
  assurances_ = assurances;
  evidence_.assume_shared(assurances.shared_oscillator);
  evidence_.assume_stated(assurances.stated_frequency);
}

void Synchronizer::disrupt() {
  evidence_.restart();
  start_afresh();
}

void Synchronizer::heed_contradictions(bool slight) {
  if (contradictions_ == evidence_.contradictions()) return;
  contradictions_ = evidence_.contradictions();
  if (!std::exchange(contradicted_, true)) drifted_ = slight;
  const Assumptions& assumptions = evidence_.assumptions();
  assumptions.note_failures(memory_.failures, std::exchange(has_floors_, assumptions.has_floors()));
  start_afresh();
}

void Synchronizer::start_afresh() {
  inherited_ = false;
  estimator_.restart();
  policy_.restart();
  excess_.reset();
  round_by_path_ = {};
}

// Rounds do not come to the nanosecond, so the nearest one counts.
bool Synchronizer::is_due(Nanos passed, Nanos period) const {
  return period == policy_.period() || passed < Nanos::zero() || passed >= period - policy_.period() / 2;
}

// The page may have dropped a withdrawal, which must then be offered again.
bool Synchronizer::needs_model(RawTime since, RawTime now) const {
  return offered_withdrawal_ || has_consent_ || needs_burst(now) ||
         is_due(now - since, policy_.model_period());
}

bool Synchronizer::needs_burst(RawTime now) const {
  return is_due(now - last_burst_, policy_.burst_period());
}

bool Synchronizer::is_confirmed_by(const ptp::Sample& sample) const {
  return in_range(sample) && confirms(real(sample.round_trip()), bound_) && evidence_.fits(sample);
}

void Synchronizer::observe_spot_check(const ptp::Sample& sample) {
  if (observe(sample)) return;
  end_proofs_round(sample.t2);
  policy_.note_spot_check(sample.t2);
  excess_.reset();
  narrowest_ = HUGE_VAL;
}

std::optional<ptp::Discard> Synchronizer::observe(const ptp::Sample& sample) {
  if (!in_range(sample)) return ptp::Discard::kMalformed;
  const bool near = evidence_.is_near(sample);
  const Evidence::Reception reception = evidence_.add(sample);
  heed_contradictions(near);
  if (!reception.discard) estimate_from(sample, reception.bracket);
  return reception.discard;
}

void Synchronizer::end_proofs_round(RawTime now) {
  evidence_.check_order(now);
  heed_contradictions(false);
  if (excess_)
    evidence_.end_round(static_cast<double>(estimator_.calibration().asymmetry_ns), timescale_.steered_ppm);
  heed_contradictions(true);
}

ClockModel Synchronizer::steer(const ClockModel& current, RawTime from) {
  end_proofs_round(from);
  // An earlier agent's model may rest on a stated rate that this one has never been told.
  if (inherited_ && excess_) evidence_.check_model(current, from);
  heed_contradictions(true);
  if (excess_) {
    estimator_.end_round(evidence_.latest(), policy_.burst_period(), evidence_.fit());
    measure_frequency();
  }
  if (current.ceiling != Status::kUnsynced) memory_.epochs.note(current.epoch, timescale_.id);
  for (const Path path : kPaths) {
    if (round_by_path_[path]) last_by_path_[path] = round_by_path_[path];
  }
  round_by_path_ = {};
  const bool unshared = policy_.rests_on_shared(current) && !evidence_.shared() && !contradicted_;
  ClockModel next = choose_model(current, from);
  // The page may drop a model, and would then still hold the bound that it withdrew.
  const bool dropped = offered_withdrawal_ && current.withdraws == 0 && current.ceiling != Status::kUnsynced;
  offered_withdrawal_ =
      std::exchange(withdrawn_, false) || unshared || dropped || !assurances_.pauses_are_marked;
  next.withdraws = offered_withdrawal_ ? 1 : 0;
  next.loose = excess_ && is_firm(*excess_, evidence_.latest().offset) ? 0 : 1;
  next.drifted = drifted_ ? 1 : 0;
  excess_.reset();
  asked_ = false;
  if (!assurances_.pauses_are_marked) next = unvouched(next);
  next.checked_at = memory_.measured_on != 0 ? current.checked_at : RawTime::min();
  if (!evidence_.empty()) next.checked_at = evidence_.latest().at;
  next.inconclusive = confirms(std::exchange(narrowest_, HUGE_VAL), current.bound.initial) ? 0 : 1;
  if (std::exchange(contradicted_, false)) counted_ = current.contradictions + 1;
  next.contradictions = std::max(current.contradictions, counted_);
  const bool synced = next.ceiling == Status::kSynced;
  // A stated rate brings SYNCED forward, but a disk needs as long as ever.
  const bool early = synced && evidence_.stated_frequency() && from - evidence_.since() < kMatureAge;
  wants_calibration_ = wants_calibration_ && (!synced || early);
  holdover_margin_ = synced ? synced_end(next) - from : Nanos{};
  bound_ = next.bound.initial;
  slew_left_ = slew_time(next);
  return next;
}

records::SyncReport Synchronizer::diagnostics() const {
  records::SyncReport result{.calibration = estimator_.calibration(),
                             .frequency_bound_ppb = settings_.envelope.max_ppm * kPpm / kPpb +
                                                    std::abs(estimator_.calibration().frequency_ppb),
                             .slew_left = slew_left_,
                             .needs_new_epoch = needs_new_epoch_ ? 1U : 0U,
                             .holdover_margin = holdover_margin_};
  result.unused_asymmetry_ns = estimator_.unused_asymmetry_ns();
  evidence_.describe(result);
  if (!evidence_.empty()) {
    const Proved proved = evidence_.latest();
    if (const auto line = evidence_.line_at(proved.at))
      result.calibration.frequency_ppb = reciprocal_error(proved.frequency.clamp(line->frequency)) / kPpb;
    const Interval frequency{reciprocal_error(proved.frequency.high) / kPpb,
                             reciprocal_error(proved.frequency.low) / kPpb};
    result.frequency_bound_ppb = frequency.farthest_from(result.calibration.frequency_ppb);
  }
  for (const Path path : kPaths) {
    const std::optional<Delays>& delays = last_by_path_[path];
    if (!delays) continue;
    const Floors floors = evidence_.assumptions().floors(path);
    result.delays[path] = {floors.to_host + Nanos{std::llround(delays->to_host - kStampRounding)},
                           floors.to_guest + Nanos{std::llround(delays->to_guest - kStampRounding)}};
  }
  return result;
}

void Synchronizer::estimate_from(const ptp::Sample& sample, const Bracket& bracket) {
  const Delays delays = estimator_.delays_of(bracket);
  const Interval proved = evidence_.latest().offset;
  excess_ = least_of(excess_, {bracket.offset.high - proved.high, proved.low - bracket.offset.low});
  narrowest_ = std::min(narrowest_, bracket.offset.width());
  if (sample.hurried) return;
  last_burst_ = sample.t2;
  estimator_.add(delays);
  round_by_path_[sample.path] = least_of(round_by_path_[sample.path], delays);
}

// A young estimate may be anywhere in its interval, so it changes what is known only as far as it must.
void Synchronizer::measure_frequency() {
  const Proved proved = evidence_.latest();
  if (proved.frequency.width() > kMeasuredWidth) return;
  const bool narrow = proved.frequency.width() <= kMatureFrequencyWidth;
  // Old evidence may be just two stalled exchanges. That is better than a guess, but settles nothing.
  const bool mature = narrow || (!memory_.settled && proved.at - evidence_.since() > kMatureAge);
  const double best = mature ? estimator_.state().frequency : known_frequency();
  memory_.frequency = proved.frequency.clamp(best);
  memory_.settled = narrow || (memory_.settled && memory_.frequency == best);
  memory_.measured_on = timescale_.id;
}

double Synchronizer::known_frequency() const {
  return memory_.measured_on != 0 ? memory_.frequency : estimator_.state().frequency;
}

ClockModel Synchronizer::choose_model(const ClockModel& current, RawTime from) {
  const bool unset = current.ceiling == Status::kUnsynced;
  if (evidence_.empty()) {
    return unset ? ClockModel{.target{from}, .slew{from}} : free_running(current, from, known_frequency());
  }

  const Proved proved = evidence_.at(from);
  const std::optional<StateEstimate> line = evidence_.line_at(from);
  StateEstimate estimate = proved.confine(line ? *line : estimator_.guess(from));
  if (const auto stated = evidence_.stated_frequency())
    estimate.frequency = stated->clamp(estimate.frequency);
  const double clock = unset ? 0 : evidence_.offset_of(time_at(current, from), from);
  EpochChoice choice{EpochChoice::Move::kSet, timescale_.id};
  if (!unset) {
    const HostTime host = host_time(ns(from)) + evidence_.origin();
    choice = choose_epoch(current.epoch, memory_.epochs.unused_on(timescale_.id, host),
                          clock - proved.offset.clamp(clock),
                          {.now = has_consent_, .in_advance = assurances_.may_change_epoch});
    // Old evidence says nothing of a leap since, and a stalled exchange may leave the question open.
    if (excess_ && !is_far_ahead(clock - proved.offset.low)) end_consent();
  }
  needs_new_epoch_ = choice.needs_consent;
  if (choice.move == EpochChoice::Move::kRunFree) return free_running(current, from, estimate.frequency);
  if (choice.move == EpochChoice::Move::kSet) {
    ClockModel model = evidence_.model_along(policy_.set_clock(proved, estimate), proved, choice.epoch);
    model.by_consent = !unset && clock > proved.offset.high ? 1 : 0;
    return model;
  }
  const double frequency_limit =
      reciprocal_error(-(settings_.envelope.max_ppm + timescale_.steering_limit_ppm) * kPpm);
  return policy_.steer(current, {evidence_,
                                 proved,
                                 estimate,
                                 {known_frequency(), memory_.settled, frequency_limit},
                                 clock,
                                 choice.epoch,
                                 excess_,
                                 assurances_.pauses_are_marked,
                                 expected_gap_,
                                 asked_,
                                 estimator_.bursts_per_block()});
}

}  // namespace cotime::sync
