#include "sync/assumptions.h"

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

}  // namespace

Assumptions::Assumptions(const Settings& settings)
    : declared_(settings.envelope), floors_(settings.floors), envelope_(declared_) {
  envelope_.max_ppm = std::max(declared_.max_ppm, kUnmeasuredPpm);
}

bool Assumptions::began_as(const Assumptions& other) const {
  return declared_ == other.declared_ && floors_.ring == other.floors_.ring &&
         floors_.lane == other.floors_.lane;
}

void Assumptions::inherit_failures(const Assumptions& earlier) {
  line_refuted_ = earlier.line_refuted_;
  const auto inherit = [&](double Envelope::* limit, double at_first) {
    if (earlier.envelope_.*limit > at_first)
      envelope_.*limit = std::max(envelope_.*limit, earlier.envelope_.*limit);
  };
  inherit(&Envelope::max_ppm, std::max(earlier.declared_.max_ppm, kUnmeasuredPpm));
  inherit(&Envelope::step_ppm, earlier.declared_.step_ppm);
  inherit(&Envelope::ramp_ppm_per_s, earlier.declared_.ramp_ppm_per_s);
  // Nothing shows which of the floors was too high, so lowering any gives them all another trial.
  floors_failed_ = earlier.floors_failed_ && std::ranges::all_of(kPaths, [&](Path path) {
                     return floors_[path].to_host >= earlier.floors_[path].to_host &&
                            floors_[path].to_guest >= earlier.floors_[path].to_guest;
                   });
}

void Assumptions::frequency_is_within(const Interval& frequency) {
  const double least_ppm = std::abs(reciprocal_error(frequency.clamp(0))) / kPpm;
  // The doctor advises this value, and the setting goes no higher than the limit for an unmeasured counter.
  if (least_ppm > std::max(declared_.max_ppm, widened_max_ppm_))
    widened_max_ppm_ = std::clamp(kUnmeasuredPpm, least_ppm, 2 * least_ppm);
}

bool Assumptions::drop_floors() {
  if (floors(Path::kRing) == Floors{} && floors(Path::kLane) == Floors{}) return false;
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
