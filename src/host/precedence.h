// A responder's real-time priority, for when guests go unserved because it is kept from its core.
//
// It then takes short turns. A turn begins above every controller, for a few exchanges. The rest of
// it is below them all, but still ahead of normal tasks. After each turn the responder must sleep, whatever
// the guests ask. journal/real-time-responders.md has the trials.
#pragma once

#include "base/time.h"

namespace cotime::host {

class Precedence {
 public:
  // With a `priority` of 0 it is never raised. Only the responder's own thread may use it.
  explicit Precedence(int priority) : highest_(priority) {}

  [[nodiscard]] bool may_be_raised() const { return highest_ > 0 && raised_for_ == Nanos::zero(); }
  // From its next sleep on.
  void raise(HostTime now, Nanos time);

  void begin_turn(HostTime now);
  // Call it every few microseconds of a turn. False once the responder must sleep.
  bool goes_on(HostTime now);
  // Gives the earliest time at which the next may begin.
  [[nodiscard]] HostTime end_turn(HostTime now);

 private:
  void take(int priority);

  int highest_;
  int priority_ = 0;
  HostTime raised_at_{};
  Nanos raised_for_{};
  HostTime turn_began_{};
  HostTime gave_way_{};
};

}  // namespace cotime::host
