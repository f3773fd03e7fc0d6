// The program's sleeps.
#include "run/sleeps.h"

#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "base/kernel_clocks.h"
#include "run/loop.h"
#include "run/program_clock.h"
#include "run/replaced.h"
#include "run/rhythm.h"
#include "run/session.h"
#include "run/trust.h"

namespace cotime::run {
namespace {

// A long wait pairs the clocks again this long before its tick, since their rates differ.
constexpr std::int64_t kLastStage = 2'000'000;
// How often a long wait looks whether a clock with no bound has got one.
constexpr std::int64_t kRetry = 100'000'000;

class Sleeper {
 public:
  // Returns 0 or an errno.
  int sleep_to(std::int64_t deadline) {
    const std::int64_t now = program_now(CLOCK_MONOTONIC);
    const bool is_new = rhythm_.note(deadline);
    if (is_new) learn(deadline, now);
    if (has_no_loop_at(expiry_) && expiry_.has_in_period(deadline) && loop_.period() % expiry_.period == 0)
      return sleep_plainly(deadline + (counts_from_expiry() ? expiry_.delay : 0));
    // The other sleeps of each period are as exact, but only one is the tick.
    const bool is_tick = loop_.continues_at(deadline);
    if (is_tick) last_tick_ = deadline;
    if (is_tick || counts_from_tick(deadline)) return wait(deadline, is_tick);
    if (is_new) loop_.count_off_schedule();
    return sleep_plainly(deadline);
  }

  void note(const Tick& expiry, bool waited) {
    if (!has_no_loop_at(expiry) || (!waited && expiry.period != expiry_.period)) return;
    expiry_ = expiry;
    readings_at_expiry_ = clock_readings();
  }

 private:
  static int sleep_plainly(std::int64_t deadline) {
    const timespec due = to_timespec(Nanos{deadline});
    return sleep_until(CLOCK_MONOTONIC, &due);
  }

  [[nodiscard]] bool has_no_loop_at(const Tick& expiry) const {
    return loop_.fired() + 2 * loop_.period() < expiry.deadline;
  }

  // Such a sleep needs the delay too. One that counts from a reading of the clock has had it.
  [[nodiscard]] bool counts_from_expiry() const {
    return rhythm_.repeats_after(expiry_.period) || clock_readings() == readings_at_expiry_;
  }

  bool counts_from_tick(std::int64_t deadline) {
    if (!Tick{last_tick_, loop_.period()}.has_in_period(deadline)) return false;
    has_several_ = has_several_ || rhythm_.repeats_after(loop_.period()) || deadline < loop_.fired();
    return has_several_ || !from_reading_;
  }

  void learn(std::int64_t deadline, std::int64_t now) {
    const Schedule& schedule = ledger()->schedule;
    const std::int64_t spare = std::exchange(spare_, deadline - now);  // At the sleep before.
    from_reading_ = std::exchange(readings_, clock_readings()) != clock_readings();
    loop_.note_return(now, deadline, rhythm_.repeats_after(loop_.period()));
    if (const auto beat = rhythm_.change(schedule, {loop_.period(), last_tick_}, now)) {
      loop_.start(beat->period, beat->origin);
      const auto [least, most] = std::minmax(spare_, spare);
      if (beat->period == rhythm_.step(0) && least > 0 && 2 * most <= beat->period) loop_.doubt_period();
      last_tick_ = deadline - modulo(deadline - beat->origin, beat->period);
    }
    if (const std::int64_t step = rhythm_.steady_step(); step != 0 && !schedule.fits(step))
      ledger()->unfit_period = step;
  }

  int wait(std::int64_t deadline, bool is_tick) {
    ::pthread_testcancel();  // A short wait only spins.
    const KeptErrno kept;
    for (std::int64_t spare = 0;;) {
      loop_.enrol();
      const Look look = look_at_trust();
      if (look.interrupted) return EINTR;
      loop_.follow(look.fix);
      const Aim aim = loop_.aim_at(deadline, look.fix);
      loop_.keep_lead(aim.time);
      spare = std::max(spare, aim.left);
      const std::int64_t short_of = !aim.on_tick                ? std::max<std::int64_t>(aim.left - kRetry, 0)
                                    : aim.left > 2 * kLastStage ? std::max(kLastStage, aim.left / 4)
                                                                : 0;
      const Aim::End end = aim.approach(spare >= kLeastSpare, short_of);
      if (end == Aim::End::kSignal) return EINTR;
      if (end == Aim::End::kLost || short_of != 0) continue;
      aim.arrive(end, is_tick && loop_.pass_to(aim.time) ? &loop_.tally() : nullptr);
      return 0;
    }
  }

  Rhythm rhythm_;
  Loop loop_;
  std::int64_t last_tick_ = 0;  // Its deadline.
  std::int64_t spare_ = 0;      // How far off its last deadline was, as it was named.
  Tick expiry_;                 // Of a timer that the thread waits for.
  std::uint64_t readings_ = 0;
  std::uint64_t readings_at_expiry_ = 0;
  bool has_several_ = false;
  bool from_reading_ = false;  // The thread read the clock before it named its last deadline.
};

constinit thread_local Sleeper sleeper;

bool is_unreadable_time(const timespec* time) {
  constexpr clockid_t kOwnCpuTime = -2;  // No thread can sleep on it.
  return is_unreadable(
      time, [&] { return COTIME_NEXT(syscall)(SYS_clock_nanosleep, kOwnCpuTime, 0, time, nullptr); });
}

int sleep_for(clockid_t clock, const timespec* span, timespec* left) {
  const clockid_t measure = clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock;  // As the kernel has it.
  const auto length = is_moved(measure) && !is_unreadable_time(span) ? plain_time(span) : std::nullopt;
  const std::int64_t end = length ? program_now(measure) + *length : 0;
  int failure = COTIME_NEXT(clock_nanosleep)(clock, 0, span, left);
  while (length && failure == 0) {
    const std::int64_t lacking = end - program_now(measure);
    if (lacking <= 0) break;
    const timespec rest = to_timespec(Nanos{lacking});
    failure = COTIME_NEXT(clock_nanosleep)(clock, 0, &rest, left);
  }
  return failure;
}

}  // namespace

void note_expiry(const Tick& expiry, bool waited) { sleeper.note(expiry, waited); }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if ((flags & TIMER_ABSTIME) == 0) return sleep_for(clock, time, left);
  if (!is_moved(clock) || is_unreadable_time(time))
    return COTIME_NEXT(clock_nanosleep)(clock, flags, time, left);
  const auto deadline = clock == CLOCK_MONOTONIC ? plain_time(time) : std::nullopt;
  return deadline ? sleeper.sleep_to(*deadline) : sleep_until(clock, time);
}

COTIME_REPLACES int nanosleep(const timespec* span, timespec* left) {
  return with_errno(sleep_for(CLOCK_REALTIME, span, left));
}

COTIME_REPLACES int usleep(useconds_t microseconds) {
  const timespec span = to_timespec(std::chrono::microseconds{microseconds});
  return with_errno(sleep_for(CLOCK_REALTIME, &span, nullptr));
}

COTIME_REPLACES unsigned sleep(unsigned seconds) {
  timespec span{.tv_sec = seconds};
  return with_errno(sleep_for(CLOCK_REALTIME, &span, &span)) == 0 ? 0 : span.tv_sec;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
