// The slack of a CPU is the time in which all the cycles that run on it are asleep. The agent puts its work
// there, so that its timer interrupts no controller and no controller wakes while it is in the kernel.
// journal/slack.md has the options and the measurements.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "clock/page/cycle_table.h"
#include "servo/rounds/events.h"

namespace cotime::rounds {

class Slack {
 public:
  // With no cycle, all the time is slack.
  Slack() = default;
  // `table` may hold anything.
  Slack(const clock::CycleTable& table, RawTime now);

  [[nodiscard]] const auto& cycles() const { return cycles_; }

  // When to begin work of that `length` which is due at `due`. The result is less than `reach` later.
  //
  // That is the first gap with room for the work, or else the start of the longest gap. It is empty if there
  // is none.
  [[nodiscard]] std::optional<RawTime> start_for(int cpu, RawTime due, Nanos length, Nanos reach) const;

 private:
  struct Gap {
    RawTime from;
    RawTime until;
  };

  // Of the cycles' first sleeps that end after `time`, the part that all have. It is empty unless `from` is
  // before `until`. No other gap begins between `time` and the later of the two.
  [[nodiscard]] Gap overlap_after(int cpu, RawTime time) const;

  boost::container::static_vector<clock::SleepPattern, clock::CycleTable::kPlaces> cycles_;
};

// Puts the rounds off into the slack. It learns from them how much room one needs on this machine.
class RoundFitter {
 public:
  // The cycles keep their rhythm, so a look in every few rounds is enough.
  void read_cycles(const clock::CycleTable& table, RawTime now) { slack_ = {table, now}; }

  // Call it as each round ends, with the sleep that was chosen for it and the period of the rounds.
  //
  // The daemon may be away whenever the guest's cycles sleep. So a round that was not `answered` leaves the
  // next one where it was booked.
  [[nodiscard]] Sleep fit(Sleep sleep, Nanos period, bool answered, int cpu, RawTime now);

 private:
  RawTime due_{};    // Of the round that is under way.
  Nanos longest_{};  // Of the recent rounds, from when they were due.
  Slack slack_;
};

}  // namespace cotime::rounds
