// How late a store may come after the look at the counter that it rests on, from one attempt to the next.
#pragma once

#include <algorithm>
#include <optional>

#include "transport/prompt_store.h"

namespace cotime::clock {

// It doubles as attempts fail, so that the slowest machine gets through.
class Allowance {
 public:
  // A late store that `slows` the clock makes it stand for as long. A few failures in a row are bad luck and
  // say little of the machine, so its allowance grows slowly once that would show.
  explicit Allowance(bool slows = false) : slows_(slows) {}

  [[nodiscard]] Nanos lateness() const { return lateness_; }
  [[nodiscard]] Nanos timer() const { return transport::kTimerOverFreshness * lateness_; }

  void note_failure() {
    if (slows_ && lateness_ >= kSlight && ++failures_ % kFailuresByChance != 0) return;
    lateness_ = std::min(2 * lateness_, transport::kMostAllowed);
  }

 private:
  static constexpr Nanos kSlight = 4 * transport::kFreshFor;
  static constexpr int kFailuresByChance = 8;

  bool slows_;
  int failures_ = 0;
  Nanos lateness_ = transport::kFreshFor;
};

}  // namespace cotime::clock
