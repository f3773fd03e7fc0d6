#include "servo/sync/assumptions.h"

#include <algorithm>
#include <cmath>

namespace cotime::sync {
namespace {

// No crystal is off by the first. The second keeps every rate well above zero.
constexpr double kUnmeasuredPpm = 10'000;
constexpr double kWidestPpm = 200'000;

// An envelope that is barely too narrow gives wrong bounds long before it gives a contradiction.
constexpr double kWidening = 4;

// A declared zero grows from the default.
double widened(double value, double usual) {
  return std::min(value > 0 ? value * kWidening : usual, kUnmeasuredPpm);
}

Envelope wider_of(const Envelope& one, const Envelope& other) {
  return {std::max(one.max_ppm, other.max_ppm), std::max(one.step_ppm, other.step_ppm),
          std::max(one.ramp_ppm_per_s, other.ramp_ppm_per_s)};
}

Envelope in_force_for(const Envelope& declared) { return wider_of(declared, {kUnmeasuredPpm, 0, 0}); }

}  // namespace

void add_failures(FailureRecord& record, const FailureRecord& other) {
  for (const auto part : {&FailureRecord::all, &FailureRecord::without_floors}) {
    (record.*part).widened = wider_of((record.*part).widened, (other.*part).widened);
    (record.*part).line_refuted |= (other.*part).line_refuted;
  }
  record.floors_failed |= other.floors_failed;
}

Assumptions::Assumptions(const Settings& settings)
    : declared_(settings.envelope), floors_(settings.floors), envelope_(in_force_for(declared_)) {}

bool Assumptions::began_as(const Assumptions& other) const {
  return declared_ == other.declared_ && floors_.ring == other.floors_.ring &&
         floors_.lane == other.floors_.lane;
}

void Assumptions::inherit_failures(FailureRecord& record) {
  // Nothing shows which of the floors was too high, so lowering any gives them all another trial.
  const bool lowered = std::ranges::any_of(kPaths, [&](Path path) {
    return floors_[path].to_host < record.floors[path].to_host ||
           floors_[path].to_guest < record.floors[path].to_guest;
  });
  if (lowered) record.all = record.without_floors;
  floors_failed_ = record.floors_failed = record.floors_failed && !lowered;
  record.floors = floors_;
  line_refuted_ = record.all.line_refuted;
  envelope_ = wider_of(envelope_, record.all.widened);
}

void Assumptions::note_failures(FailureRecord& record, bool under_floors) const {
  const Envelope at_first = in_force_for(declared_);
  for (const auto limit : {&Envelope::max_ppm, &Envelope::step_ppm, &Envelope::ramp_ppm_per_s}) {
    if (envelope_.*limit > at_first.*limit)
      record.all.widened.*limit = std::max(record.all.widened.*limit, envelope_.*limit);
  }
  record.all.line_refuted |= line_refuted_;
  if (!under_floors) record.without_floors = record.all;
  record.floors = floors_;
  record.floors_failed = floors_failed_;
}

bool Assumptions::has_floors() const {
  return std::ranges::any_of(kPaths, [&](Path path) { return floors(path) != Floors{}; });
}

void Assumptions::frequency_is_within(const Interval& frequency, double steered_ppm) {
  const double least_ppm = std::abs(reciprocal_error(frequency.clamp(0))) / kPpm - steered_ppm;
  // The doctor advises this value, and the setting goes no higher than the limit for an unmeasured counter.
  if (least_ppm > std::max(declared_.max_ppm, widened_max_ppm_))
    widened_max_ppm_ = std::clamp(kUnmeasuredPpm, least_ppm, 2 * least_ppm);
}

bool Assumptions::drop_floors() {
  if (!has_floors()) return false;
  floors_failed_ = true;
  return true;
}

void Assumptions::contradicted(const Proved& proved, double miss_rate) {
  if (proved.frequency.farthest_from(0) >= envelope_.max_ppm * kPpm) {
    envelope_.max_ppm = std::min(envelope_.max_ppm * kWidening, kWidestPpm);
  } else if (miss_rate <= declared_.max_ppm * kPpm) {
    // A greater miss is a jump of the counter, for which no envelope could have allowed.
    envelope_.step_ppm = widened(envelope_.step_ppm, Envelope{}.step_ppm);
    envelope_.ramp_ppm_per_s = widened(envelope_.ramp_ppm_per_s, Envelope{}.ramp_ppm_per_s);
    drop_floors();
  }
}

void Assumptions::describe(records::SyncReport& report) const {
  report.widened_max_ppm = widened_max_ppm_;
  if (envelope_.step_ppm != declared_.step_ppm) report.widened_step_ppm = envelope_.step_ppm;
  if (envelope_.ramp_ppm_per_s != declared_.ramp_ppm_per_s)
    report.widened_ramp_ppm_per_s = envelope_.ramp_ppm_per_s;
  report.floors_dropped = floors_failed_ ? 1 : 0;
}

}  // namespace cotime::sync
