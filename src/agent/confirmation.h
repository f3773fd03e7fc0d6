// Works out which SYNCED time the exchanges have confirmed, since an audit calls no other good. No I/O and no
// clock.
//
// An exchange sees only the sum of the counter's drift and of any jump since the exchange before. The bound
// grows in between, so a sum that fits the grown bound may still hold an early jump, which made the readings
// just after it wrong. An exchange therefore confirms the time since the one before only if it also fits the
// bound at the start of that time.
#pragma once

#include <optional>

#include "clock/page/clock_model.h"
#include "protocol/records/guest_report.h"

namespace cotime::guest {

class Confirmation {
 public:
  // `earlier` is the last agent's report or an empty one, and `model` is what that agent left.
  Confirmation(const records::GuestReport& earlier, const clock::ClockModel& model, HostTime doubted_until);

  // Call this when the report's newest dropout has just begun. The time since the last exchange is still
  // unconfirmed.
  void note_dropout(records::GuestReport& report) const;
  // Remembers the `line` that was SYNCED until that dropout, so that the next exchange can still check it.
  void await_exchange(const clock::Line& line) { before_dropout_ = line; }

  // Call this at a disruption. The counter or the reference may have jumped, so no later exchange can confirm
  // earlier time.
  void note_disruption();

  // Call this when the report has a new paired exchange. `next` is the model that readers get after it.
  void note_exchange(records::GuestReport& report, const clock::ClockModel& next, bool after_silence);

  // Call this when the clock has moved to another timescale, which reads `now`. Only two hosts' system clocks
  // tie the earlier dates to it, and they may disagree. So those dates make no time good.
  void note_new_timescale(HostTime now);

  // See records::ClockNotes.
  [[nodiscard]] HostTime doubted_until() const { return doubted_until_; }

 private:
  struct Start {
    clock::Line line;
    Nanos bound{};
  };

  HostTime last_exchange_{};                   // The time of the last conclusive exchange.
  std::optional<Start> start_;                 // The clock after that exchange, if it was SYNCED.
  std::optional<clock::Line> before_dropout_;  // Set if a dropout has begun since then.
  HostTime doubted_until_;
};

}  // namespace cotime::guest
