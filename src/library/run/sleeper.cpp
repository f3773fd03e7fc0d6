#include "library/run/sleeper.h"

#include <algorithm>
#include <utility>

#include "common/base/kernel_clocks.h"
#include "library/run/deadline_detector.h"
#include "library/run/loop.h"
#include "library/run/period_detector.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/session.h"
#include "library/run/steering_detector.h"
#include "library/run/tick_chooser.h"
#include "library/run/trust.h"

namespace cotime::run {
namespace {

// A long wait pairs the clocks again this long before its tick, since their rates differ.
constexpr std::int64_t kLastStage = 2'000'000;
// How often a long wait checks whether a clock with no bound has got one.
constexpr std::int64_t kRetry = 100'000'000;
constexpr int kSureOmission = 8;

// A long wait goes in stages. This is how much of it the next stage leaves, or 0 if that is the last.
std::int64_t left_after_stage(const Aim& aim) {
  if (!aim.on_tick) return std::max<std::int64_t>(aim.left - kRetry, 0);
  return aim.left > 2 * kLastStage ? std::max(kLastStage, aim.left / 4) : 0;
}

// The command may not know the loop's process, as in a container. So each sleep shows that it still runs.
std::int64_t steered_until(std::int64_t deadline) {
  constexpr std::int64_t kLongestWork = 100'000'000;
  return deadline + kLongestWork - ahead_of_command().monotonic;
}

class Sleeper {
 public:
  // Returns 0 or an errno.
  int sleep_to(std::int64_t deadline) {
    const std::int64_t now = program_now(CLOCK_MONOTONIC);
    ticks_.add(deadline, 0);
    note_start(deadline - now, now);
    const bool is_new = periods_.add(deadline);
    if (is_new && !is_left_alone_) learn(deadline, now);
    if (is_left_alone_) {
      if (is_steered_) raise_to(ledger()->steered_until, steered_until(deadline));
      if (is_new) loop_.count_off_schedule();
      return sleep_plainly(deadline);
    }
    if (is_in_timers_period(deadline))
      return sleep_plainly(deadline + (counts_from_expiry() ? expiry_.delay : 0));
    // The other sleeps of each period are as exact, but only one is the tick.
    const bool is_tick = loop_.continues_at(deadline);
    if (is_tick) last_tick_ = deadline;
    if (is_tick || (counts_from_tick(deadline) && loop_.is_locked())) return wait(deadline, is_tick);
    if (is_new) loop_.count_off_schedule();
    return sleep_plainly(deadline);
  }

  // For a deadline that was only inferred. Empty unless it is a tick, since any other sleep may be one of a
  // fixed length, which must not end early.
  std::optional<int> sleep_if_tick(std::int64_t deadline) {
    if (periods_.add(deadline) && !is_left_alone_) learn(deadline, program_now(CLOCK_MONOTONIC));
    if (is_steered_) raise_to(ledger()->steered_until, steered_until(deadline));
    if (is_left_alone_ || is_in_timers_period(deadline) || !loop_.continues_at(deadline)) return std::nullopt;
    last_tick_ = deadline;
    return wait(deadline, true);
  }

  // Call it for each such deadline, from the thread's first on.
  void note_inferred(std::int64_t reading, std::int64_t length) {
    if (ledger()->takes_relative_sleeps) ticks_.add(reading + length, length);
    note_start(length, reading);
  }

  void note(const Tick& expiry, bool waited) {
    if (!has_no_loop_at(expiry) || (!waited && expiry.period != expiry_.period)) return;
    expiry_ = expiry;
    readings_at_expiry_ = clock_readings();
  }

 private:
  void note_start(std::int64_t length, std::int64_t now) {
    constexpr int kSleepsToShowALoop = 32;
    if (first_sleeps_ == kSleepsToShowALoop || loop_.is_locked()) return;
    ++first_sleeps_;
    clock_offset().note_starting_thread(length, now);
  }

  static int sleep_plainly(std::int64_t deadline) {
    const timespec due = to_timespec(Nanos{deadline});
    return sleep_until(CLOCK_MONOTONIC, &due);
  }

  [[nodiscard]] bool is_in_timers_period(std::int64_t deadline) const {
    return has_no_loop_at(expiry_) && expiry_.has_in_period(deadline) && loop_.period() % expiry_.period == 0;
  }

  [[nodiscard]] bool has_no_loop_at(const Tick& expiry) const {
    return loop_.fired() + 2 * loop_.period() < expiry.deadline;
  }

  // Such a sleep needs the delay too. One that counts from a reading of the clock has had it.
  [[nodiscard]] bool counts_from_expiry() const {
    return periods_.repeats_after(expiry_.period) || clock_readings() == readings_at_expiry_;
  }

  bool counts_from_tick(std::int64_t deadline) {
    if (!Tick{last_tick_, loop_.period()}.has_in_period(deadline)) return false;
    has_several_ = has_several_ || periods_.repeats_after(loop_.period()) || deadline < loop_.fired();
    return has_several_ || !from_reading_;
  }

  // Some programs make no call for a deadline that has passed, so a delay can cost them a sleep. A stall of
  // a period would do that anyway, and a loop of half the schedule's period is only taken for one with a
  // pulse.
  void note_omission(std::int64_t deadline, std::int64_t now) {
    sleeps_when_late_ = sleeps_when_late_ || (from_reading_ && deadline < last_reading());
    const std::int64_t previous = deadline - periods_.step(0);
    const std::int64_t delay = loop_.delay();
    if (!from_reading_ || loop_.period() < ledger()->schedule.period ||
        now - previous >= loop_.period() + delay || !ticks_.has_left_out_a_sleep(now))
      return;
    // Otherwise the work before that sleep may have used it up alone. The library sees only all of the work.
    const bool is_due_to_delay =
        ticks_.has_left_out_a_sleep(previous + delay) || !ticks_.has_left_out_a_sleep(now - delay);
    omission_ = is_due_to_delay ? kSureOmission : kSureOmission / 4;
  }

  // A delay costs the loop a sleep in period after period, and slow passes only for a while.
  void weigh_omission() {
    const int weight = std::exchange(omission_, 0);
    const bool counts = weight != 0 && !sleeps_when_late_ && loop_.delay() != 0;
    omissions_ = std::clamp(omissions_ + (counts ? weight : -1), 0, 3 * kSureOmission);
    if (omissions_ > 2 * kSureOmission) loop_.refuse_delay();
  }

  void learn(std::int64_t deadline, std::int64_t now) {
    const Schedule& schedule = ledger()->schedule;
    const std::int64_t spare = std::exchange(spare_, deadline - now);  // At the sleep before.
    from_reading_ = std::exchange(readings_, clock_readings()) != clock_readings();
    note_omission(deadline, now);
    loop_.note_return(now, deadline, periods_.repeats_after(loop_.period()));
    const PeriodDetector::Pattern present{loop_.period(), last_tick_};
    const auto proposed = periods_.change(schedule, present, now);
    const auto steered = steering_.judge(schedule, deadline, last_reading(), present, proposed);
    if (steered) note_steered_loop(*ledger(), *steered, steered_until(deadline));
    is_steered_ = steered.has_value();
    if (steered ||
        (present.period == 0 && remainders_.add(deadline, reading_before_last(), last_reading()))) {
      loop_.leave_alone();
      is_left_alone_ = true;
      return;
    }
    if (const auto pattern = proposed ? ticks_.choose(schedule, *proposed) : std::nullopt) {
      loop_.start(pattern->period, pattern->origin);
      const auto [least, most] = std::minmax(spare_, spare);
      if (pattern->period == periods_.step(0) && least > 0 && 2 * most <= pattern->period)
        loop_.doubt_period();
      last_tick_ = deadline - modulo(deadline - pattern->origin, pattern->period);
    }
    // The program would leave such a sleep out, or shorten it, once a delay had used it up.
    if (ticks_.has_inferred_pulse()) loop_.refuse_delay();
    if (const std::int64_t step = periods_.steady_step(); step != 0 && !schedule.fits(step))
      ledger()->unfit_period = step;
  }

  // A wait that does not spin is woken at the tick itself, so it has no wake-up advance.
  void tell_agent(const Aim& aim) const {
    const bool spins = aim.on_tick && aim.left >= kLeastSpare && loop_.may_spin(aim.time);
    tell_of_sleep(loop_.period(), aim.left, aim.left, spins ? std::nullopt : std::optional{0});
  }

  int wait(std::int64_t deadline, bool is_tick) {
    ::pthread_testcancel();  // A short wait only spins.
    const KeptErrno kept;
    for (std::int64_t spare = 0;;) {
      loop_.enrol();
      const TrustPoll trust = poll_trust();
      if (trust.interrupted) return EINTR;
      loop_.follow(trust.fix, is_tick);
      if (is_tick && spare == 0) weigh_omission();
      const Aim aim = loop_.aim_at(deadline, trust.fix);
      loop_.stay_leader(aim.time);
      if (is_tick && spare == 0) tell_agent(aim);
      spare = std::max(spare, aim.left);
      const std::int64_t short_of = left_after_stage(aim);
      const Aim::End end = aim.approach(spare >= kLeastSpare && loop_.may_spin(aim.time), short_of);
      if (end == Aim::End::kSignal) return EINTR;
      if (end == Aim::End::kLost || short_of != 0) continue;
      aim.arrive(end, is_tick && loop_.pass_to(aim.time, aim) ? &loop_.tally() : nullptr);
      return 0;
    }
  }

  PeriodDetector periods_;
  TickChooser ticks_;
  SteeringDetector steering_;
  RemainderDetector remainders_;
  bool is_left_alone_ = false;  // For good, once either of those two has found its kind of loop.
  bool is_steered_ = false;
  Loop loop_;
  std::int64_t last_tick_ = 0;  // Its deadline.
  std::int64_t spare_ = 0;      // How far off its last deadline was, as it was named.
  Tick expiry_;                 // Of a timer that the thread waits for.
  std::uint64_t readings_ = 0;
  std::uint64_t readings_at_expiry_ = 0;
  int first_sleeps_ = 0;
  int omission_ = 0;  // The weight of a sleep that it has left out since its last tick.
  int omissions_ = 0;
  bool has_several_ = false;
  bool sleeps_when_late_ = false;  // It has named a deadline which it knew to have passed.
  bool from_reading_ = false;      // The thread read the clock before it named its last deadline.
};

constinit thread_local Sleeper sleeper;

// Finds the deadlines that a thread's relative sleeps stand for.
class RelativeSleeps {
 public:
  [[nodiscard]] std::optional<std::int64_t> deadline_of(std::int64_t length) {
    const bool has_own_reading = std::exchange(readings_, clock_readings()) != clock_readings();
    if (std::exchange(left_, -1) == length) return interrupted_;
    if (!has_own_reading || last_clock_read() != CLOCK_MONOTONIC) return std::nullopt;
    detector_.add(ledger()->schedule, last_reading(), length);
    sleeper.note_inferred(last_reading(), length);
    if (detector_.period() == 0) return std::nullopt;
    if (ledger()->takes_relative_sleeps) return last_reading() + length;
    if (ledger()->schedule.fits(detector_.period())) ledger()->relative_period = detector_.period();
    return std::nullopt;
  }

  // Gives what is left of the sleep. If the thread's next sleep is that long, it has the same deadline.
  std::int64_t note_interruption(std::int64_t deadline) {
    interrupted_ = deadline;
    return left_ = std::max<std::int64_t>(deadline - program_now(CLOCK_MONOTONIC), 1);
  }

 private:
  DeadlineDetector detector_;
  std::uint64_t readings_ = 0;  // As of the last sleep.
  std::int64_t interrupted_ = 0;
  std::int64_t left_ = -1;
};

constinit thread_local RelativeSleeps relative_sleeps;

}  // namespace

int sleep_to_deadline(std::int64_t deadline) { return sleeper.sleep_to(deadline); }

std::optional<SleepEnd> sleep_if_for_deadline(std::int64_t length) {
  const auto deadline = relative_sleeps.deadline_of(length);
  if (!deadline) return std::nullopt;
  const auto failure = sleeper.sleep_if_tick(*deadline);
  if (!failure) return std::nullopt;
  return SleepEnd{*failure, *failure == EINTR ? relative_sleeps.note_interruption(*deadline) : 0};
}

void note_expiry(const Tick& expiry, bool waited) { sleeper.note(expiry, waited); }

}  // namespace cotime::run
