// A responder's real-time priority, for when guests go unserved because it is kept from its core.
//
// A raised responder has the least priority. That puts it ahead of a crowd, and interrupts no controller. It
// must sleep after each turn, whatever the guests ask. In a controller's gap, only that gap pays for its
// turns: if normal tasks are left under 5% of a core, the kernel stops the controller for up to 50 ms
// (journal/hold-ups.md).
//
// Controllers may leave each core some time, but never two cores at once. A raised responder runs just when
// its own core falls free, as the guests there are about to. So it may call a responder on another core,
// which then outranks the controller there for a few exchanges. journal/calls.md has the trials.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::host {

// All but raised() and call() is for the responder's own thread.
class ResponderBoost {
 public:
  // Boosts the responder. It does nothing if the kernel refuses the priority.
  void raise(HostTime now, Nanos time);
  // Ends the boost. During a call it does nothing, since the caller would then raise a thread that no longer
  // gives way.
  void fall();
  [[nodiscard]] bool raised() const { return state_ != State::kNormal; }

  // Sleeps for that time, or until another responder calls this one.
  void sleep_for(Nanos time);
  // Puts off some answers to calls, each by another time, so that they fall into the gaps of any core.
  void scatter_answer();
  // Takes how long in all, and how often, the responder has waited for its core since its last turn began.
  void pay_for_gaps(HostTime now, Nanos waited, std::int64_t waits);
  // True if the turn answers a call.
  bool begin_turn(HostTime now, bool kept_waiting = false);
  // Call it every few microseconds of a turn. False once the turn must end.
  bool goes_on(HostTime now);
  // The latest time at which the turn must end. Zero if the turn is brief, or has no limit.
  [[nodiscard]] HostTime turn_ends() const;
  // Returns the earliest time at which the next turn may begin, unless it answers a call.
  [[nodiscard]] HostTime end_turn(HostTime now);

  // Gives the responder that priority for one short turn. False if it is not raised, was called of late, or
  // owes much rest.
  bool call(HostTime now, int priority);

 private:
  enum class State : std::uint8_t { kNormal, kRaised, kBeingCalled };

  Nanos owe_rest(HostTime ended);
  void give_way(HostTime now);

  std::atomic<State> state_ = State::kNormal;
  std::atomic<std::uint32_t> called_ = 0;  // A futex.
  std::atomic<HostTime> deaf_until_{};
  pid_t thread_ = 0;  // Written only at kNormal.
  HostTime raised_at_{};
  Nanos raised_for_{};
  HostTime rested_{};     // When it has rested for all its turns.
  HostTime gap_began_{};  // When it last got its core after a wait.
  std::uint16_t answers_ = 0;

  // Of the present turn.
  bool answers_call_ = false;
  bool brief_ = false;
  Nanos longest_{};
  HostTime turn_began_{};
  HostTime gave_way_{};

  // Only the thread that has set kBeingCalled may use these.
  HostTime last_call_{};
  std::uint16_t calls_ = 0;
};

}  // namespace cotime::host
