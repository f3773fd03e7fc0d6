// Arms the kernel's timer ahead of each of the program's expiries.
//
// The kernel's clock and the schedule's run at slightly different rates, and a time daemon may change the
// kernel's at any moment. So a distant expiry is *renewed*: it is worked out again as it comes nearer.
#include <bit>
#include <utility>

#include "library/run/replaced.h"
#include "library/run/timer.h"
#include "library/run/timer_clock.h"
#include "library/run/timer_lock.h"

namespace cotime::run {
namespace {

// An expiry this near needs no renewal, since even the fastest slew moves it by less than the wake-up
// advance.
constexpr std::int64_t kLongestUnrenewed = 2'000'000;
// The kernel's timer may drift so far from the tick, which is far less than a wake-up takes.
constexpr std::int64_t kHarmlessDrift = 5000;
// poll() counts its timeout in whole ms.
constexpr std::int64_t kPollResolution = 1'000'000;

// The timers that this thread has set or read. It renews their expiries whenever it polls.
constinit thread_local struct {
  std::uint64_t places;  // A bit for each one's place in the table.
  unsigned forks;        // As forks() was when those were noted. A forked child starts with none.
  std::uint64_t polls;
} served{};

// Rounds down, so that the poll ends in time, but never to 0, with which it would spin.
std::int64_t as_poll_timeout(std::int64_t span) {
  return std::max(span / kPollResolution * kPollResolution, kPollResolution);
}

}  // namespace

// How long before a tick the kernel's timer is to expire. One thread may serve all the timers and have a loop
// besides, so the wait for one must cover no other's tick.
std::int64_t Timer::wake_up_advance(std::int64_t now) {
  std::int64_t shortest = ledger()->schedule.period;
  const std::int64_t leaders_period = clock_offset().leader().period;
  if (leaders_period != 0) shortest = std::min(shortest, leaders_period);
  for (const Timer& timer : table()) {
    const std::int64_t period = timer.period_;
    const bool is_running = period != 0 && timer.armed_for_ > now - kLongestStage;
    if (is_running) shortest = std::min(shortest, period);
  }
  return std::min(kWakeUpAdvance, shortest - shortest / 4);
}

// From the fix until the kernel's timer is to expire for the next tick, on the kernel's clock.
std::int64_t Timer::time_to_wake_up(const Fix& fix) {
  const Aim aim = loop_.aim_at(next_, fix);
  armed_for_ = fix.kernel;  // So that wake_up_advance() counts this timer among those that run.
  if (!aim.on_tick) return aim.left + slack_until(aim.time);
  const std::int64_t drift = drift_over(aim.left);
  const std::int64_t advance = spins_ ? wake_up_advance(fix.kernel) : 0;
  return aim.left + drift - advance;
}

// It gives the kernel a relative time, since that means the same whichever clock the timer is on.
void Timer::arm_at(int file, std::int64_t kernel_time) {
  armed_for_ = kernel_time;
  const std::int64_t before = kernel_now();
  const itimerspec setting{to_timespec(Nanos{period_}), for_kernel(kernel_time, before)};
  COTIME_NEXT(timerfd_settime)(file, 0, &setting, nullptr);
  kernel_expiry_ = {std::max(kernel_time, before + 1), kernel_now() - before};
  plan_renewal(before);
}

void Timer::arm_for_next(int file, const Fix& fix, bool in_stages) {
  const std::int64_t left = time_to_wake_up(fix);
  const bool needs_another_stage = in_stages && left > kLongestStage;
  arm_at(file, fix.kernel + (needs_another_stage ? left / 2 : left));
}

// `found` is the next expiry of the kernel's timer, which has run on by its interval.
void Timer::arm_after_read(int file, const Fix& fix, std::optional<KernelExpiry> found) {
  const std::int64_t wanted = fix.kernel + time_to_wake_up(fix);
  // A setting takes microseconds. So a loop with no time to spin keeps that expiry, until it has drifted.
  const bool keeps_expiry = !spins_ && found && std::abs(found->earliest - wanted) <= kHarmlessDrift;
  if (!keeps_expiry) return arm_at(file, wanted);
  kernel_expiry_ = *found;
  armed_for_ = wanted;
  plan_renewal(fix.kernel);
}

// For a read that begins to wait in stages, or has failed while it did so.
void Timer::rearm(int file, bool in_stages) {
  const Fix fix = take_fix();
  const Lock lock(*this);
  if (!was_read_ || !is_set_in_kernel(file)) return;
  loop_.follow(fix);
  arm_for_next(file, fix, in_stages);
}

// Empty if the timer is stopped.
std::optional<Timer::KernelExpiry> Timer::next_in_kernel(int file) {
  itimerspec setting{};
  const std::int64_t before = kernel_now();
  COTIME_NEXT(timerfd_gettime)(file, &setting);
  const std::int64_t width = kernel_now() - before;
  const std::int64_t left = plain_time(&setting.it_value).value_or(0);
  return left != 0 ? std::optional(KernelExpiry{before + left, width}) : std::nullopt;
}

// The kernel keeps the program's own setting until the first read, but a distant expiry needs renewing too.
void Timer::note_first_expiry(int file) {
  const std::optional<KernelExpiry> first = next_in_kernel(file);
  if (!first) return;
  kernel_expiry_ = *first;
  plan_renewal(kernel_now());
}

// A distant expiry is worked out again after three quarters of the way, by this thread if it polls.
void Timer::plan_renewal(std::int64_t now) {
  const std::int64_t left = kernel_expiry_.earliest - now;
  renewal_ = left > kLongestUnrenewed ? kernel_expiry_.earliest - left / 4 : 0;

  const bool has_forked = std::exchange(served.forks, forks()) != forks();
  if (has_forked) served.places = 0;
  const auto place = static_cast<unsigned>(this - table().data());
  served.places |= std::uint64_t{1} << place;
}

std::optional<std::int64_t> Timer::renew_expiries() {
  ++served.polls;
  std::optional<std::int64_t> soonest;
  std::uint64_t places = served.forks == forks() ? served.places : 0;
  for (; places != 0; places &= places - 1) {  // Each turn clears the lowest bit.
    const std::optional<std::int64_t> timeout = table()[std::countr_zero(places)].renew_if_due();
    if (timeout) soonest = std::min(soonest.value_or(INT64_MAX), *timeout);
  }
  return soonest;
}

// Returns how long a poll may last before this timer's next renewal. Empty if it needs none.
std::optional<std::int64_t> Timer::renew_if_due() {
  const std::int64_t due = renewal_;
  if (due != 0 && due - kernel_now() < kPollResolution) renew_expiry();
  const std::int64_t next_due = renewal_;
  if (next_due == 0) return std::nullopt;
  return as_poll_timeout(next_due - kernel_now());
}

void Timer::renew_expiry() {
  const KeptErrno kept;
  renewal_ = 0;  // A reading of the clock may poll too, and must not come here again.
  const Fix fix = take_fix();
  const Lock lock(*this);
  const auto next = find_open_number() ? next_in_kernel(file_) : std::nullopt;
  // Otherwise the timer has expired, or another process has set it. Arming it would undo that.
  const bool is_as_armed =
      next && std::abs(next->earliest - kernel_expiry_.earliest) <= next->width + kernel_expiry_.width;
  if (!is_as_armed) return;

  if (armed_for_ != 0) {
    loop_.follow(fix);
    arm_for_next(file_, fix, false);
  } else {
    // The program's own setting still stands, so the timer is armed for that expiry and not ahead of it.
    arm_at(file_, next_ - program_offset() + slack_until(next_));
    armed_for_ = 0;
  }
}

std::uint64_t Timer::polls_of_thread() { return served.polls; }

}  // namespace cotime::run
