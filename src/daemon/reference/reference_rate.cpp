#include "daemon/reference/reference_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "daemon/reference/reference.h"

namespace cotime::host {
namespace {

// Half of the change for which a guest saves its frequency again.
constexpr double kWellMeasuredPpm = 0.05;
// A rate that has lasted less may be one of the slews with which a time daemon starts.
constexpr Nanos kLastingRate = std::chrono::minutes{1};
constexpr double kMostCorrectionPpm = 250;  // No sound oscillator needs more.
constexpr double kRoundingPpm = 0.5;        // An unsteered clock of the kernel is nearer to the raw one.

ReferenceRate::Measured rate_between(const ReferenceRate::Sample& from, const ReferenceRate::Sample& to) {
  const double least = real(to.before - from.after) - 2 * kResolutionNs;
  const double most = real(to.after - from.before) + 2 * kResolutionNs;
  const double advance = real(to.reference - from.reference);
  if (least <= 0) return {};
  const double low = advance / most - 1;
  const double high = advance / least - 1;
  if (low < -kKernelSteering || high > kKernelSteering) return {};  // It stepped, or could not be read.
  return {(high + low) / 2 * 1e6, (high - low) / 2 * 1e6};
}

}  // namespace

// A time daemon that starts sets a lasting correction, and one that ends a slew steers less. Any other change
// is more likely a slew, and must also outlast the usual rate.
Nanos ReferenceRate::probation(double declared_ppm) const {
  const double usual = std::abs(usual_.ppm);
  const bool was_steered = usual > 2 * declared_ppm + usual_.doubt_ppm;
  const bool looks_lasting = std::abs(present_.ppm) <= (was_steered ? usual : kMostCorrectionPpm);
  return looks_lasting && slew_ppm_ == 0 ? kLastingRate : std::max(left_ - usual_since_, kLastingRate);
}

void ReferenceRate::note(const Sample& sample, double declared_ppm, bool troubled, double lasting_ppm) {
  const Nanos now = sample.after;
  present_ = rate_between(base_, sample);
  const Measured latest = rate_between(std::exchange(last_, sample), sample);
  lag_ppm_ =
      std::clamp(present_.ppm, latest.ppm - latest.doubt_ppm, latest.ppm + latest.doubt_ppm) - present_.ppm;
  const double apart = std::abs(present_.ppm - usual_.ppm);
  const double doubt = present_.doubt_ppm + usual_.doubt_ppm;
  const bool departs = apart - doubt > 2 * declared_ppm;
  const double slew = std::abs(present_.ppm - lasting_ppm);
  const bool is_meant = slew + present_.doubt_ppm <= 2 * declared_ppm;
  const bool is_confirmed = is_meant && std::abs(present_.ppm) <= kMostCorrectionPpm;
  // The answer may come only after the trouble, or the daemon's start. A chronyd that steers nothing names a
  // rate too.
  had_trouble_ |= troubled;
  const bool is_steered = std::abs(present_.ppm) - present_.doubt_ppm > kRoundingPpm || departs ||
                          (had_trouble_ && usual_since_ == present_since_);
  if (troubled) slew_ppm_ = 0;
  if (is_steered && (troubled || now - present_since_ < kLastingRate) &&
      slew - present_.doubt_ppm > 2 * declared_ppm + slew_ppm_)
    slew_ppm_ = slew + present_.doubt_ppm;
  // The reference may go back to its usual rate, unless that was itself a slew which has now eased.
  const bool may_go_back = std::abs(usual_.ppm) < std::max(std::abs(present_.ppm), kMostCorrectionPpm);
  const bool is_new = left_ < present_since_;
  if (troubled || (is_new && departure_ppm_ == 0))
    departure_ppm_ = departs && may_go_back && !is_confirmed ? apart + doubt : 0;
  if (troubled) {
    base_ = next_base_ = sample;
    present_since_ = now;
    return;
  }
  if (rate_between(next_base_, sample).doubt_ppm < kWellMeasuredPpm)
    base_ = std::exchange(next_base_, sample);
  // A slew may end with no trouble, and an answer may have been from before a correction.
  if (is_meant) slew_ppm_ = 0;
  if (is_confirmed || apart + doubt <= 2 * declared_ppm) departure_ppm_ = 0;
  if (departure_ppm_ + slew_ppm_ != 0 && now - present_since_ < probation(declared_ppm)) return;
  // A trouble is too short to measure a slight departure, so the usual rate stands until that can be done.
  const bool is_rough = present_.doubt_ppm > std::max(usual_.doubt_ppm, kWellMeasuredPpm);
  if (is_new && is_rough && !departs && apart + doubt > 2 * declared_ppm) return;
  // With no trouble since the usual rate was served, a departure is one that the watch has yet to report.
  if (departs && present_since_ < left_) return;
  if (departs) usual_since_ = present_since_;
  departure_ppm_ = slew_ppm_ = 0;
  usual_ = present_;
  left_ = now;
}

}  // namespace cotime::host
