// Decides whether a course may say SYNCED. The bound alone makes SYNCED true; this makes it last, because
// leaving it can stop a machine.
#pragma once

#include <optional>

#include "base/time.h"
#include "clock/course.h"

namespace cotime::sync {

class Admission {
 public:
  explicit Admission(Nanos period) : period_(period) {}

  // The evidence was voided.
  void restart() { *this = Admission(period_); }

  // An earlier agent's course is taken over, with its status.
  void inherit(const clock::Course& course);

  // Whether the clock has been SYNCED without a break up to `from`.
  [[nodiscard]] bool unbroken(const clock::Course& current, RawTime from) const;

  struct Round {
    bool sampled;      // It brought evidence.
    bool on_estimate;  // The target is the estimate, and no edge of the interval.
    bool trusted;      // The estimate is steady and agrees with the proof.
  };

  // Call once a round. `next` continues `current` with a gentle slew.
  [[nodiscard]] bool admit(const clock::Course& current, const clock::Course& next, const Round& round);

 private:
  [[nodiscard]] bool would_last(const clock::Course& next) const;

  Nanos period_;
  bool synced_ = false;
  RawTime entered_{};
  std::optional<RawTime> last_sampled_;
  RawTime flowing_since_{};  // Samples have come since then without an outage.
  std::optional<RawTime> fit_since_;
  Nanos probation_{};  // How long the bound must stay fit before the next entry.
};

}  // namespace cotime::sync
