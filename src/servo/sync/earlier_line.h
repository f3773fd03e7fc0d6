// A shared oscillator's line as it stood before the path could have begun to change.
//
// A ramp of one-way delay bends the line until it is large enough to be learned, and a bent line hides it. So
// the path is judged by a line that the latest rounds have not touched.
#pragma once

#include <optional>

#include "servo/sync/line_fit.h"

namespace cotime::sync {

class EarlierLine {
 public:
  // Call after each block. A clean one, as quick as any so far, shows that no delay has crept in.
  void follow(const LineFit& fit, RawTime now, bool clean) {
    if (clean || !older_) return start_from(fit, now);
    if (now - newer_at_ < (newer_at_ - fit.first()) / kAgeOverStep) return;
    older_ = newer_;
    newer_ = fit;
    newer_at_ = now;
  }

  void start_from(const LineFit& fit, RawTime now) {
    older_ = newer_ = fit;
    newer_at_ = now;
  }

  [[nodiscard]] const std::optional<LineFit>& fit() const { return older_; }

 private:
  // With no clean block, the line lacks the last fifth to third of its life. One that lacks half is too
  // uncertain to judge by.
  static constexpr int kAgeOverStep = 4;

  std::optional<LineFit> older_;
  LineFit newer_;
  RawTime newer_at_{};
};

}  // namespace cotime::sync
