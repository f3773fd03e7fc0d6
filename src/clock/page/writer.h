// The agent's side of the protocol, on one page. Each round:
//
//   check()  ...exchanges...  check()  next_switch()  publish(model)
//
// It writes an entry into the spare slot, as an *offer*. One swap of the ceiling puts that in force. So it
// may stall or die at any step, and no reader waits for it.
#pragma once

#include <optional>
#include <utility>

#include "clock/page/snapshot.h"
#include "common/platform/fault_points.h"

namespace cotime::clock {

class Writer {
 public:
  // Puts the first entry on a new page and ceiling, before they have their names.
  static void begin(Page& page, Ceiling& ceiling, const Entry& first);

  // Takes over from whoever wrote last. Requires both files to be mapped writable.
  Writer(const Shared& shared, platform::FaultPoints& faults);

  // Reports each disruption once, and accounts for it: current() then has no bound.
  [[nodiscard]] Disruption check();

  // The model that the next one must continue, as of the last check() or publish().
  [[nodiscard]] const ClockModel& current() const { return current_; }

  // Where that one may begin: at the last check()'s counter, or where current() takes over if that is later.
  [[nodiscard]] RawTime next_switch() const;

  // continued() says what becomes of the model. False if it was dropped, as when a disruption has come, or
  // the counter has reached `deadline`.
  bool publish(const ClockModel& model, RawTime deadline = RawTime::max());

  // Returns the last stretch that was found wrong. Each is returned only once.
  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }

  // The entry in force, or the last that was. Its generation is 0 if the page never had one for this Writer.
  [[nodiscard]] const Entry& entry() const { return entry_; }

  // The last that was sound.
  [[nodiscard]] Cover ceiling() const { return ceiling_; }

  // True once a snapshot has found the files ended, cut short or written over. Nothing more is published
  // then.
  [[nodiscard]] bool lost() const { return lost_; }

  // Ends the clock for good: no reader has a bound on these files again, or gets past what this returns.
  [[nodiscard]] LostClock end();

 private:
  // False if the files are lost.
  [[nodiscard]] bool renew_snapshot();
  [[nodiscard]] bool commit(const Entry& offer);
  [[nodiscard]] bool swap_in_time(const Terms& bend);

  Shared shared_;
  platform::FaultPoints* faults_;
  Entry entry_;
  ClockSnapshot seen_;
  Cover ceiling_;  // The last that was sound.
  ClockModel current_;
  RawTime checked_at_{};
  std::optional<Stretch> retracted_;
  bool lost_ = false;
};

// Ends whichever file of a lost clock is left. The first returns how far its members had got, if it says.
std::optional<HostTime> end_ceiling(Ceiling& ceiling);
void end_page(Page& page);

}  // namespace cotime::clock
