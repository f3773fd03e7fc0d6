#include "servo/sync/evidence.h"

#include <cmath>
#include <utility>

#include "servo/sync/steering.h"

namespace cotime::sync {
namespace {

// A sample this much older than the last one is no straggler: the counter has gone back.
constexpr Nanos kStraggler = std::chrono::milliseconds{10};

// A stated frequency counts once the exchanges leave so little room for it to be wrong. By the next round, a
// wrong one can then have taken the clock only half of the limit outside its bound. Two good rounds do that.
constexpr double kCheckedFrequency = real(kSyncedLimit) / 2 / real(kDefaultPeriod);

// If exchanges then stop, the margin ends before a wrong one can have taken the clock this far. That is under
// the 100 us that a plant can bear.
constexpr Nanos kMostFromAWrongRate = std::chrono::microseconds{80};

Envelope without_wander(const Envelope& envelope) { return {envelope.max_ppm, 0, 0}; }

double distance(const Interval& one, const Interval& other) { return -one.intersect(other).width(); }

}  // namespace

Evidence::Evidence(const Settings& settings)
    : assumptions_(settings), setting_(settings.oscillator), max_unchecked_(settings.max_unchecked) {
  restart();
}

void Evidence::resume(const Evidence* kept, FailureRecord& failures) {
  if (kept == nullptr || !kept->assumptions_.began_as(assumptions_)) {
    assumptions_.inherit_failures(failures);
    return restart();
  }
  const Evidence fresh = std::exchange(*this, *kept);
  setting_ = fresh.setting_;
  max_unchecked_ = fresh.max_unchecked_;
  contradictions_ = 0;
  stated_ = kAnyFrequency;
}

void Evidence::assume_steering(double limit_ppm) {
  steering_limit_ppm_ = limit_ppm;
  own_.assume(assumptions_.envelope(), limit_ppm);
}

void Evidence::assume_shared(bool vouched) { vouched_ = vouched; }

void Evidence::assume_stated(const Interval& frequency) {
  stated_ = empty() ? frequency : stated_.intersect(frequency);
}

bool Evidence::shared() const {
  const bool claimed =
      setting_ == OscillatorSetting::kAuto ? vouched_ : setting_ == OscillatorSetting::kShared;
  return claimed && steering_limit_ppm_ == 0 && !assumptions_.line_refuted();
}

std::optional<Interval> Evidence::stated_frequency() const {
  const Interval both = measured_frequency().intersect(stated_);
  return has_statement() && !both.empty() ? std::optional{both} : std::nullopt;
}

bool Evidence::uses_stated_rate() const {
  return on_line() && stated_frequency() && room_for_a_wrong_rate() <= kCheckedFrequency;
}

double Evidence::room_for_a_wrong_rate() const {
  const Interval& measured = measured_frequency();
  return std::max(stated_.low - measured.low, measured.high - stated_.high);
}

Nanos Evidence::time_of_trust() const {
  const double room = uses_stated_rate() ? room_for_a_wrong_rate() : 0;
  if (room * real(max_unchecked_) <= real(kMostFromAWrongRate)) return max_unchecked_;
  return Nanos{std::llround(real(kMostFromAWrongRate) / room)};
}

Proved Evidence::latest() const {
  Proved proved = in_force().latest();
  if (uses_stated_rate()) proved.frequency = proved.frequency.intersect(stated_);
  return proved;
}

Proved Evidence::at(RawTime time) const { return in_force().aged(latest(), time); }

bool Evidence::has_wide_envelope() const {
  const Envelope& envelope = assumptions_.envelope();
  return !shared() && (envelope.step_ppm + 2 * steering_limit_ppm_ > Envelope{}.step_ppm ||
                       envelope.ramp_ppm_per_s > Envelope{}.ramp_ppm_per_s);
}

void Evidence::restart() {
  own_.restart(assumptions_.envelope(), steering_limit_ppm_);
  line_.restart(without_wander(assumptions_.envelope()), 0);
  stated_ = kAnyFrequency;
  fit_ = {};
  round_.reset();
}

void Evidence::check_order(RawTime time) {
  if (!empty() && time < own_.latest().at - kStraggler) contradict();
}

void Evidence::check_model(const clock::ClockModel& model, RawTime time) {
  const clock::Reading reading = reading_at(model, time);
  if (!on_line() || reading.status != clock::Status::kSynced) return;
  const double offset = offset_of(reading.time, time);
  if (std::abs(at(time).offset.clamp(offset) - offset) > real(reading.error)) contradict();
}

Evidence::Reception Evidence::add(const ptp::Sample& sample) {
  if (sample.t2 < sample.t3) return {ptp::Discard::kImpossible};
  check_order(sample.t2);
  if (!empty() && sample.t2 < own_.latest().at) return {ptp::Discard::kStale};

  if (empty()) origin_ = offset_between(sample.t1, sample.t2);
  Bracket bracket = bracket_of(sample);
  const Interval alone = own_.alone(bracket);
  if (alone.empty()) {
    // One exchange says nothing of the oscillator.
    if (assumptions_.drop_floors()) give_up();
    return {ptp::Discard::kImpossible};
  }
  if (!empty() && alone.width() > kStalledNs) {
    const Proved known = at(sample.t2);
    const Interval both = known.offset.intersect(
        {bracket.offset.low, bracket.offset.high + known.frequency.high * real(sample.t2 - sample.t3)});
    if (alone.width() > 2 * known.offset.width() && !both.empty()) {
      // The stall held up only one of its messages, and the other may have been the quickest for a long
      // while.
      if (both.width() < known.offset.width() && !prove(bracket)) contradict();
      return {ptp::Discard::kStalled};
    }
  }

  if (empty()) {
    begin(bracket);
  } else if (!prove(bracket)) {
    contradict();
    origin_ = offset_between(sample.t1, sample.t2);
    bracket = bracket_of(sample);
    begin(bracket);
  }
  if (shared() && !sample.hurried) narrow_round(bracket);
  return {std::nullopt, bracket};
}

bool Evidence::is_near(const ptp::Sample& sample) const {
  return !empty() && sample.t2 >= own_.latest().at &&
         distance(at(sample.t2).offset, own_.alone(bracket_of(sample))) < real(kSyncedLimit);
}

bool Evidence::fits(const ptp::Sample& sample) const {
  return !empty() && latest().at <= sample.t3 && sample.t3 <= sample.t2 &&
         distance(at(sample.t2).offset, own_.alone(bracket_of(sample))) <= 0;
}

void Evidence::begin(const Bracket& bracket) {
  own_.begin(bracket);
  since_ = last_round_ = bracket.received;
}

// False on a contradiction.
bool Evidence::prove(const Bracket& bracket) {
  if (const Proved before = own_.at(bracket.received); !own_.add(bracket)) {
    const double miss = distance(before.offset, own_.alone(bracket));
    assumptions_.contradicted(before, miss / real(bracket.received - last_round_));
    return false;
  }
  return !on_line() || (line_.add(bracket) && line_holds());
}

// A young proof's frequency may be thousands of ppm off, so even within a round an earlier exchange ages.
void Evidence::narrow_round(const Bracket& bracket) {
  const Interval frequency = latest().frequency;
  const Interval alone{bracket.offset.low,
                       bracket.offset.high + frequency.high * real(bracket.received - bracket.sent)};
  const double age = real(bracket.received - std::exchange(round_at_, bracket.received));
  round_ = round_ ? alone.intersect({round_->low + frequency.low * age, round_->high + frequency.high * age})
                  : alone;
}

void Evidence::end_round(double asymmetry, double steered_ppm) {
  if (empty()) return;
  const Proved before = own_.latest();
  const std::optional<Proof::PastSample> limits = own_.open_round();
  if (!own_.end_round()) {
    assumptions_.contradicted(before, 0);
    return contradict();
  }
  if (on_line() && !line_.end_round()) return contradict();
  if (shared() && !on_line()) line_.inherit(before.at, before.offset, own_.latest().frequency, limits);
  if (!line_holds()) return contradict();
  last_round_ = before.at;
  assumptions_.frequency_is_within(own_.latest().frequency, steered_ppm);
  // The asymmetry may be wrong by all of itself, as much as if the round had been slower by twice that.
  if (round_) fit_.add(round_at_, round_->middle() + asymmetry, round_->width() + 2 * std::abs(asymmetry));
  round_.reset();
}

void Evidence::contradict() {
  if (shared()) assumptions_.refute_line();
  give_up();
}

void Evidence::give_up() {
  ++contradictions_;
  restart();
}

std::optional<StateEstimate> Evidence::line_at(RawTime time) const {
  if (!on_line()) return std::nullopt;
  return fit_.at(time, stated_frequency().value_or(kAnyFrequency));
}

clock::ClockModel Evidence::model_along(const StateEstimate& aim, const Proved& proved,
                                        std::uint64_t epoch) const {
  clock::ClockModel model = sync::model_along(aim, proved, origin_, epoch);
  if (!on_line()) return model;
  Proved own = own_.at(proved.at);
  own.offset = own.offset.hull(proved.offset);
  own.frequency = own.frequency.hull(proved.frequency);
  model.trusted_until = line_.latest().at + time_of_trust();
  model.unchecked = sync::model_along(aim, own, origin_, epoch).bound;
  return model;
}

void Evidence::describe(records::SyncReport& report) const {
  using records::Oscillator;
  assumptions_.describe(report);
  report.contradictions = contradictions_;
  report.oscillator = shared() ? Oscillator::kShared : Oscillator::kOwn;
  if (assumptions_.line_refuted()) report.oscillator = Oscillator::kRefuted;
  report.set_clock_notes({.uses_stated_rate = uses_stated_rate() ? 1U : 0U});
  if (!empty()) report.evidence_span = latest().at - since_;
}

// The inequalities are those of protocol/ptp/sample.h.
Bracket Evidence::bracket_of(const ptp::Sample& sample) const {
  const Floors floors = assumptions_.floors(sample.path);
  const HostTime earliest = sample.t1 + sample.residence_to_guest + floors.to_guest;
  const HostTime latest = sample.t4 - sample.residence_to_host - floors.to_host;
  return {sample.t3,
          sample.t2,
          {offset_of(earliest, sample.t2) - kStampRounding, offset_of(latest, sample.t3) + kStampRounding}};
}

}  // namespace cotime::sync
