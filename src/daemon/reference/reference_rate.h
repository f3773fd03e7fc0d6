// Measures a steered reference against the host's unsteered clock, and says what steering guests must allow
// for. No I/O and no clock.
//
// A reference that breaks its limit and takes up another rate may have been corrected for good. Or it is
// being slewed, and will go back without notice. So guests allow for both rates, until the time daemon
// confirms the new one or it has lasted. See journal/bugs/slew-is-served-and-saved.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/kernel_clocks.h"
#include "common/base/time.h"

namespace cotime::host {

class ReferenceRate {
 public:
  // The reference, between two readings of CLOCK_MONOTONIC_RAW.
  struct Sample {
    Nanos before{};
    HostTime reference{};
    Nanos after{};
  };

  struct Measured {
    double ppm = 0;
    double doubt_ppm = kKernelSteering * 1e6;
  };

  ReferenceRate() = default;
  explicit ReferenceRate(const Sample& first)
      : base_(first),
        next_base_(first),
        last_(first),
        usual_since_(first.after),
        left_(first.after),
        present_since_(first.after) {}

  // While the reference is `troubled`, each rate is measured from the sample before. `lasting_ppm` is
  // the rate that the time daemon lately meant to keep, or NaN. It never takes the limit below the declared.
  void note(const Sample& sample, double declared_ppm, bool troubled, double lasting_ppm);

  [[nodiscard]] const Measured& present() const { return present_; }
  // The least by which the rate between the last two samples differs from that.
  [[nodiscard]] double lag_ppm() const { return lag_ppm_; }

  // The steering that guests must allow for. It changes only while the reference is in trouble, and when the
  // present rate turns out to be new, to be a slew or to last.
  [[nodiscard]] double limit_ppm(double declared_ppm) const {
    return declared_ppm + std::max(departure_ppm_, slew_ppm_) / 2;
  }

 private:
  // How long the present rate must last before it becomes the usual one.
  [[nodiscard]] Nanos probation(double declared_ppm) const;

  Sample base_;
  Sample next_base_;
  Sample last_;
  Measured present_;
  double lag_ppm_ = 0;
  Measured usual_;
  double departure_ppm_ = 0;  // How far the rate is from the usual one. 0 if the limit explains it.
  double slew_ppm_ = 0;       // Likewise, from the lasting rate.
  Nanos usual_since_{};
  Nanos left_{};  // When the usual rate was last served.
  Nanos present_since_{};
  bool had_trouble_ = false;
};

}  // namespace cotime::host
