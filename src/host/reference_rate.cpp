#include "host/reference_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "host/reference.h"

namespace cotime::host {
namespace {

// Half of the change for which a guest saves its frequency again.
constexpr double kWellMeasuredPpm = 0.05;
// A rate that has lasted less may be one of the slews with which a time daemon starts.
constexpr Nanos kLastingRate = std::chrono::minutes{1};
constexpr double kMostCorrectionPpm = 250;  // No sound oscillator needs more.
constexpr double kRoundingPpm = 0.5;        // An unsteered clock of the kernel is nearer to the raw one.

ReferenceRate::Measured rate_between(const ReferenceRate::Sighting& from, const ReferenceRate::Sighting& to) {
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

void ReferenceRate::note(const Sighting& sighting, double declared_ppm, bool troubled, double lasting_ppm) {
  const Nanos now = sighting.after;
  present_ = rate_between(base_, sighting);
  const Measured latest = rate_between(std::exchange(last_, sighting), sighting);
  lag_ppm_ =
      std::clamp(present_.ppm, latest.ppm - latest.doubt_ppm, latest.ppm + latest.doubt_ppm) - present_.ppm;
  const double apart = std::abs(present_.ppm - usual_.ppm);
  const double doubt = present_.doubt_ppm + usual_.doubt_ppm;
  const bool departs = apart - doubt > 2 * declared_ppm;
  const Nanos kept = left_ - usual_since_;
  const double slew = std::abs(present_.ppm - lasting_ppm);
  // The answer may come only after the trouble, or the daemon's start. A chronyd that steers nothing names a
  // rate too.
  had_trouble_ |= troubled;
  const bool is_steered = std::abs(present_.ppm) - present_.doubt_ppm > kRoundingPpm || departs ||
                          (had_trouble_ && usual_since_ == present_since_);
  if (troubled) slew_ppm_ = 0;
  if (is_steered && (troubled || now - present_since_ < kLastingRate) &&
      slew - present_.doubt_ppm > 2 * declared_ppm + slew_ppm_)
    slew_ppm_ = slew + present_.doubt_ppm;
  if (troubled) {
    base_ = next_base_ = sighting;
    present_since_ = now;
    // A time daemon that starts sets a lasting correction, and one that ends a slew steers less.
    const bool had_settled = kept >= kLastingRate && std::abs(usual_.ppm) > 2 * declared_ppm + doubt;
    const double least_slew = std::max(std::abs(usual_.ppm), had_settled ? 0 : kMostCorrectionPpm);
    departure_ppm_ = departs && std::abs(present_.ppm) > least_slew ? apart + doubt : 0;
    return;
  }
  if (rate_between(next_base_, sighting).doubt_ppm < kWellMeasuredPpm)
    base_ = std::exchange(next_base_, sighting);
  // A slew may end with no trouble, and an answer may have been from before a correction.
  if (slew + present_.doubt_ppm <= 2 * declared_ppm) slew_ppm_ = 0;
  if (apart + doubt <= 2 * declared_ppm) departure_ppm_ = 0;
  if (departure_ppm_ + slew_ppm_ != 0 && now - present_since_ < std::max(kept, kLastingRate)) return;
  // With no trouble since the usual rate was served, a departure is one that the watch has yet to report.
  if (departs && present_since_ < left_) return;
  if (departs) usual_since_ = present_since_;
  departure_ppm_ = slew_ppm_ = 0;
  usual_ = present_;
  left_ = now;
}

}  // namespace cotime::host
