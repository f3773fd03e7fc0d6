#include "run/loop.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <utility>

#include "run/program_clock.h"
#include "run/session.h"

namespace cotime::run {
namespace {

// A long wait pairs the clocks again this long before its tick, since their rates differ.
constexpr std::int64_t kLastStage = 2'000'000;
// How often a long wait looks whether a clock with no bound has got one.
constexpr std::int64_t kRetry = 100'000'000;
// A loop that is this late for its next wait has ended. Stalls of a running one are shorter.
constexpr std::int64_t kPatience = 1'000'000'000;
// A slower loop, such as a timer for chores, is moved by less than the schedule's period, not its own.
constexpr std::int64_t kLongestUnaskedStep = 100'000'000;
// Reads that took longer were interrupted.
constexpr std::int64_t kWidestFix = 1000;
constexpr int kTriesForFix = 4;

constinit std::atomic<unsigned> forks;
constinit std::atomic<bool> told;  // This process, that the clock is not trusted.

[[gnu::constructor]] void count_forks() {
  ::pthread_atfork(nullptr, nullptr, [] {
    ++forks;
    told = false;
  });
}

// The kernel gives a process's signal to the main thread if it can.
bool is_handled_here(int signal) {
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  struct sigaction action{};
  ::sigaction(signal, nullptr, &action);
  return ::gettid() == ::getpid() && ::sigismember(&blocked, signal) == 0 && action.sa_handler != SIG_IGN &&
         action.sa_handler != SIG_DFL;
}

// Sends one signal for each loss of trust, however many of the process's loops see it. True if the calling
// thread has run a handler for it.
bool tell_of_trust(const cotime_reading& now, bool trusted) {
  static constinit std::atomic<std::uint64_t> stretch;  // Changes at a disruption. 0 while not trusted.
  const int signal = session.ledger->schedule.untrusted_signal;
  if (signal == 0) return false;
  const std::uint64_t present = trusted ? now.epoch + now.disruptions : 0;
  const std::uint64_t last = stretch.exchange(present);
  const bool told_before = told.exchange(!trusted);
  if (trusted ? last == 0 || last == present : told_before) return false;
  const bool interrupts = is_handled_here(signal);
  ++session.ledger->signals;  // First, since the signal may end the process.
  ::kill(::getpid(), signal);
  return interrupts;
}

}  // namespace

// One moment on three clocks.
struct Loop::Fix {
  cotime_reading now;  // On the schedule's timescale.
  std::int64_t reference;
  std::int64_t kernel;
};

Loop::Fix Loop::take_fix() {
  for (int tries = 1;; ++tries) {
    const std::int64_t before = kernel_now();
    cotime_reading now = cotime_now(session.clock);
    std::int64_t reference = now.time_ns;
    if (session.cycle != nullptr) {
      now = cotime_cycle_now(session.cycle);
      reference = std::midpoint(reference, cotime_now(session.clock).time_ns);
    }
    const std::int64_t after = kernel_now();
    if (after - before <= kWidestFix || tries == kTriesForFix) return {now, reference, (before + after) / 2};
  }
}

bool Loop::admits(std::int64_t period) {
  if (session.clock == nullptr || period <= 0) return false;
  const bool fits = session.ledger->schedule.fits(period);
  if (!fits) session.ledger->unfit_period = period;
  return fits;
}

void Loop::set_period(std::int64_t period) {
  if (period == period_) return;
  stop_steering(number_);
  *this = {};
  period_ = period;
}

Tally& Loop::tally() const {
  auto& tallies = session.ledger->tallies;
  return tallies[std::min(number_, tallies.size()) - 1];
}

void Loop::enrol() {
  stop_steering(number_);
  forks_ = forks;
  number_ = ++session.ledger->loops;
  if (number_ > session.ledger->tallies.size()) return;
  Tally& own = tally();
  own.process = ::getpid();
  own.thread = ::gettid();
  ::prctl(PR_GET_NAME, own.name.data());
  own.period.store(period_, std::memory_order_release);
}

// In holdover the clock is still a better guide than the kernel's. But it sheds its error in a rush, which
// must not upset the loop's pace.
std::int64_t Loop::widest_bound() const { return std::max(period_ / 8, session.ledger->schedule.max_error); }

// The tick before the deadline, so that the clock steps forward. But a loop that was in phase is as likely to
// have drifted to just before its tick, and should not fire twice for that. A loop that cannot step the clock
// takes the tick after.
std::int64_t Loop::choose_tick(const Fix& fix) const {
  const Schedule& schedule = session.ledger->schedule;
  const std::int64_t grid = period_ <= kLongestUnaskedStep ? period_ : std::min(period_, schedule.period);
  const std::int64_t grace = epoch_ == 0 ? 0 : grid / 8;
  const std::int64_t latest = deadline_ - fix.kernel + fix.now.time_ns +
                              (steers_ ? grace - session.ledger->offset : grid - thread_offset());
  return latest - ((latest - schedule.phase) % grid + grid) % grid;
}

// Only a trusted clock locks a loop. Otherwise the offset stays, and the kernel's clock sets the pace.
void Loop::follow(std::int64_t deadline, const Fix& fix) {
  if (number_ == 0 || forks_ != forks) enrol();
  if (!continues_at(deadline)) {
    locked_ = false;
    counted_ = 0;
  }
  deadline_ = deadline;
  const bool lapsed = fix.kernel >= until_;
  if (lapsed) offset_ = session.ledger->offset;
  const bool had_steered = std::exchange(steers_, may_steer(number_));
  if (lapsed || fix.now.error_ns > widest_bound() || steers_ != had_steered || fix.now.epoch != epoch_ ||
      fix.now.disruptions != disruptions_)
    locked_ = false;
  if (!locked_ && fix.now.error_ns <= session.ledger->schedule.max_error) {
    shift_ = deadline - choose_tick(fix);
    epoch_ = fix.now.epoch;
    disruptions_ = fix.now.disruptions;
    locked_ = true;
  }
  if (locked_) offset_ = fix.now.time_ns + shift_ - fix.kernel;
  until_ = std::max(deadline_ - offset_, fix.kernel) + period_ + kPatience;
  if (steers_) steer(number_, offset_, until_);
}

void Loop::count(std::atomic<std::uint64_t>& verdicts) {
  reach(deadline_);
  if (deadline_ <= counted_) return;
  ++verdicts;
  if (counted_ != 0 && deadline_ - counted_ > period_) tally().late += (deadline_ - counted_) / period_ - 1;
  counted_ = deadline_;
}

void Loop::count_off_schedule() const {
  if (number_ != 0) ++tally().off_schedule;
}

std::int64_t Loop::aim_at(std::int64_t deadline) {
  follow(deadline, take_fix());
  return offset_;
}

bool Loop::wait(std::int64_t deadline) {
  const Schedule schedule = session.ledger->schedule;
  for (;;) {
    const Fix fix = take_fix();
    follow(deadline, fix);
    Tally& own = tally();
    const bool trusted = locked_ && fix.now.error_ns <= schedule.max_error;
    if (tell_of_trust(fix.now, trusted)) return false;
    const std::int64_t left = deadline - offset_ - fix.kernel;
    if (!locked_) {
      const timespec due = for_kernel(fix.kernel + std::min(left, kRetry), 0);
      if (COTIME_NEXT(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr) == EINTR) return false;
      if (left > kRetry) continue;
      count(own.untrusted);
      return true;
    }
    const bool last = left <= 2 * kLastStage;
    const int verdict =
        cotime_wait_until(session.clock, fix.reference + left - (last ? 0 : kLastStage), schedule.tolerance,
                          trusted ? schedule.max_error : widest_bound(), nullptr);
    if (verdict < 0) return false;
    if (verdict == COTIME_UNTRUSTED || !last) continue;
    auto& judged = verdict == COTIME_ON_TIME ? own.on_time : own.late;
    count(trusted ? judged : own.untrusted);
    return true;
  }
}

}  // namespace cotime::run
