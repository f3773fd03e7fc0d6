// Decides whether a model may say SYNCED. The bound alone makes SYNCED true; this makes it last, because
// leaving it can stop a machine.
#pragma once

#include <optional>

#include "base/time.h"
#include "clock/clock_model.h"
#include "earlier/round.h"

namespace cotime::sync {

class Admission {
 public:
  explicit Admission(Nanos period) : period_(period) {}

  // The evidence was voided.
  void restart() { *this = Admission(period_); }

  // An earlier agent's model is taken over, with its status.
  void inherit(const clock::ClockModel& model);

  // Whether the clock has been SYNCED without a break up to `from`.
  [[nodiscard]] bool unbroken(const clock::ClockModel& current, RawTime from) const;

  // Call once a round. `next` starts with a gentle slew. `arrived` says that its target is no
  // longer an edge of the interval.
  [[nodiscard]] bool admit(const clock::ClockModel& next, const Round& round, bool arrived);

 private:
  // How long past its next round the bound must hold.
  [[nodiscard]] Nanos spare_for(const clock::ClockModel& next) const;
  [[nodiscard]] bool would_last(const clock::ClockModel& next, Nanos spare) const;

  Nanos period_;
  int rounds_ = 0;  // With samples, since the agent started.
  bool synced_ = false;
  RawTime entered_{};
  std::optional<RawTime> last_sampled_;
  RawTime flowing_since_{};  // Samples have come since then without an outage.
  std::optional<RawTime> fit_since_;
  Nanos probation_{};  // How long the bound must stay fit before the next entry.
};

}  // namespace cotime::sync
