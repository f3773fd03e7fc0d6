// One periodic loop of the program, and how its deadlines are laid on the schedule's ticks.
//
// The loop that leads steps the program's clock, so that its deadlines fall on ticks. Any other fires on the
// tick after its deadline, and so finds itself late by less than a period.
#pragma once

#include <cstdint>
#include <optional>

#include "library/run/aim.h"

namespace cotime::run {

class Loop {
 public:
  // Begins anew, with `origin` among its deadlines. With another period it is another loop in the report.
  void start(std::int64_t period, std::int64_t origin);

  // The program has stopped it, so the ticks until it starts again are not late. `lost` ones before were.
  void stop(std::int64_t lost);

  // It has left the schedule for good, since it follows another clock.
  void leave_alone();

  // That of a new object is 0.
  [[nodiscard]] std::int64_t period() const { return period_; }

  [[nodiscard]] bool continues_at(std::int64_t deadline) const {
    return period_ != 0 && (deadline - origin_) % period_ == 0;
  }

  // Gives it a line in the report, and its process the signal of lost trust. Call it before what follows.
  // `timer` is the descriptor that it reads, if any.
  void enrol(int timer = -1);

  // Puts it on the schedule, if the clock is good enough. Only a wait for a tick `may_step` the clock, since
  // a step would shorten any other sleep of the period.
  void follow(const Fix& fix, bool may_step = true);

  [[nodiscard]] bool is_locked() const { return locked_; }

  // A delay would change the distances between its sleeps. So it must lead, or else fire at its deadlines.
  void refuse_delay() { bears_delay_ = false; }

  // When it last fired, or 0.
  [[nodiscard]] std::int64_t fired() const { return fired_; }

  // From its deadlines to their ticks.
  [[nodiscard]] std::int64_t delay() const { return !bears_delay_ || let_go_ || on_trial_ != 0 ? 0 : delay_; }

  // For the fix that it has just followed.
  [[nodiscard]] Aim aim_at(std::int64_t deadline, const Fix& fix) const;

  // It is about to fire at `time`, on the program's clock, which shows the others that it still runs.
  void stay_leader(std::int64_t time);

  // Counts the ticks that it has skipped before that one. False if it has had that one already.
  bool pass_to(std::int64_t time, const Aim& aim);

  // False while a slower loop on its CPU lacks the time that a spin before `time` would take.
  [[nodiscard]] bool may_spin(std::int64_t time) const;

  // Its thread has come back to sleep, to a `deadline` that is the next period's if it is `regular`.
  void note_return(std::int64_t now, std::int64_t deadline, bool regular);

  // Its period may be a few of its true ones, between which it has overrun. Its delay would keep it so.
  void doubt_period();

  void count_off_schedule() const;

  [[nodiscard]] Tally& tally() const;

 private:
  [[nodiscard]] std::optional<std::int64_t> step_to_lead(Leader leader, const Fix& fix, std::int64_t shift);
  [[nodiscard]] Leader settle_leader(const ClockOffset& offset, const Fix& fix, bool may_step);
  void note_former_leader(const ClockOffset& offset, Leader former, std::int64_t now,
                          std::int64_t step) const;
  void lock_to_ticks(const ClockOffset& offset, std::int64_t shift);
  void follow_trial(std::int64_t work, std::int64_t deadline);
  [[nodiscard]] bool took_delay_for_overrun(std::int64_t now, std::int64_t deadline) const;
  void note_overrun(bool has_overrun, std::int64_t time);
  void ban_spins(std::int64_t time);
  void resign() const;
  [[nodiscard]] bool has_tally() const;

  std::int64_t period_ = 0;
  std::int64_t origin_ = 0;
  std::uint64_t number_ = 0;  // From 1, in the order of the run's loops' first waits.
  unsigned forks_ = 0;        // A forked child's copy is another loop.
  std::int64_t fired_ = 0;    // The time of the last tick that is in the tally, or 0.
  std::int64_t due_ = 0;      // What it last gave the ledger, as a leader.
  int company_ = 0;           // Over 0 if another loop has lately done so too.

  bool locked_ = false;                // It has been on the schedule since its start.
  bool has_stepped_ = false;           // It became the leader as it locked, and was granted its step.
  bool step_is_put_off_ = false;       // Until the threads that are starting have shown what they are.
  bool leads_ = false;                 // Or has the leader's period.
  std::optional<std::int64_t> shift_;  // See ClockOffset::follow().
  std::uint64_t stretch_ = 0;          // Of its last fix.
  std::int64_t delay_ = 0;
  bool bears_delay_ = true;

  // Its delay and its work together may be over a period, which a program takes for an overrun. It then fires
  // at its deadlines until there is room again. The first of its size steps the clock to make that room.
  int crowding_ = 0;
  bool wants_room_ = false;
  bool has_made_room_ = false;
  bool let_go_ = false;

  int overruns_ = 0;      // Weighed as `crowding_` is.
  std::int64_t lag_ = 0;  // How long after its last tick it began to wait for it, or 0.
  std::int64_t no_ban_until_ = 0;
  std::int64_t spin_ban_ = 0;  // How long it last kept faster loops from spinning.

  // When a loop of doubtful period has time to spare, it fires at its deadlines for a trial.
  int trials_left_ = 0;
  int on_trial_ = 0;  // For so many more sleeps.
};

}  // namespace cotime::run
