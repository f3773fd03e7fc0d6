// A timer's settings: the program's, and those with which the kernel's timer is armed ahead of each tick.
#include "library/run/timer.h"

#include <bit>
#include <utility>

#include "library/run/replaced.h"
#include "library/run/steering_detector.h"
#include "library/run/timer_clock.h"
#include "library/run/timer_lock.h"

namespace cotime::run {
namespace {

// An expiry this near needs no renewal, since even the fastest slew moves it by less than the wake-up
// advance.
constexpr std::int64_t kLongestUnrenewed = 2'000'000;
// The kernel's timer may drift so far from the tick, which is far less than a wake-up takes.
constexpr std::int64_t kHarmlessDrift = 5000;

constinit thread_local struct {
  std::uint64_t places;  // A bit for each timer that the thread has set or read,
  unsigned forks;        // since so many forks.
  std::uint64_t polls;
} served{};

// What timerfd_gettime() last told this thread of a timer's next expiry.
constinit thread_local std::int64_t told_left = 0;

}  // namespace

struct Timer::Setting {
  std::int64_t first;  // On the program's CLOCK_MONOTONIC. 0 on a clock that is not moved.
  std::int64_t period;
};

// Gives the program's setting to the kernel, translated for its clock. Empty if the kernel refuses it.
std::optional<Timer::Setting> Timer::set_kernels(int file, int flags, itimerspec setting, itimerspec* old) {
  const std::int64_t given = first_expiry(setting);
  const bool absolute = (flags & TFD_TIMER_ABSTIME) != 0;
  Setting result{INT64_MAX, given != 0 ? plain_time(&setting.it_interval).value_or(0) : 0};
  if (given != 0) {
    const auto ahead = !absolute ? 0 : moved_clock_ahead([&](itimerspec& probe) {
      if (COTIME_NEXT(timerfd_settime)(file, flags, &probe, old) != 0) return false;
      old = nullptr;
      return COTIME_NEXT(timerfd_gettime)(file, &probe) == 0;
    });
    result.first = !ahead ? 0 : absolute ? given - *ahead : program_now(CLOCK_MONOTONIC) + given;
    if (ahead)
      setting.it_value = for_kernel(given + slack_until(result.first), absolute ? program_offset() : 0);
  }
  if (COTIME_NEXT(timerfd_settime)(file, flags, &setting, old) != 0) return std::nullopt;
  return result;
}

int Timer::set(int file, int flags, itimerspec setting, itimerspec* old) {
  const Schedule& schedule = ledger()->schedule;
  Timer* timer = find(file);
  if (timer != nullptr && timer->is_another_at(file)) {
    note_new(file);
    timer = nullptr;
  }
  if (timer == nullptr && file >= 0 && first_expiry(setting) != 0 &&
      schedule.fits(plain_time(&setting.it_interval).value_or(0)))
    timer = find_place(file);
  const auto apply = [&] {
    std::optional<Lock> lock;
    if (timer != nullptr) lock.emplace(*timer);
    const auto made = set_kernels(file, flags, setting, old);
    if (!made) return errno;
    const bool placed = timer != nullptr && timer->has_number(file);
    const bool steered = detect_steering(placed ? timer : nullptr, flags, setting, *made, *old);
    const bool moved = placed && !steered && made->first != 0 && schedule.fits(made->period);
    if (!moved && !steered && made->period != 0) ledger()->unfit_period = made->period;
    if (placed) timer->replace(made->first, moved ? made->period : 0, *old);
    if (const auto first = moved ? next_in_kernel(file) : std::nullopt) {
      timer->kernel_expiry_ = *first;
      timer->plan_renewal(kernel_now());
    }
    return 0;
  };
  itimerspec unwanted{};
  if (old == nullptr) old = &unwanted;
  return with_errno(apply());
}

// A program steers a running timer by correcting its interval, or its next expiry. True if this one is
// steered. `timer` is null if it has no place, as when none of its intervals has fitted. A step would upset
// it as well.
bool Timer::detect_steering(Timer* timer, int flags, const itimerspec& setting, Setting made,
                            const itimerspec& old) {
  const std::int64_t period = plain_time(&old.it_interval).value_or(0);
  const bool corrects = is_corrected(ledger()->schedule, made.period, period) ||
                        (timer != nullptr && timer->corrects_expiry(flags, setting, made, period));
  if (corrects && (timer != nullptr || made.first != 0)) note_steered_loop(*ledger(), period);
  if (timer == nullptr) return corrects;
  timer->is_steered_ |= corrects;
  return timer->is_steered_;
}

// Whether a new setting steers the next expiry of a timer that was running with `period`. `setting` is as the
// program gave it.
bool Timer::corrects_expiry(int flags, const itimerspec& setting, Setting made, std::int64_t period) const {
  if (period == 0 || made.period == 0) return false;
  const bool absolute = (flags & TFD_TIMER_ABSTIME) != 0;
  const bool begins_again = absolute ? counts_from_reading(first_expiry(setting), last_reading(), period)
                                     : first_expiry(setting) == told_left;
  const std::int64_t span = absolute ? made.first - (next_ - period) : first_expiry(setting);
  return was_read_ && !begins_again && is_corrected(ledger()->schedule, span, period);
}

// Takes up a new setting, whose `period` is 0 unless it is moved. `old` is the kernel's last setting, and is
// turned into the program's.
void Timer::replace(std::int64_t first, std::int64_t period, itimerspec& old) {
  const std::int64_t overdue = program_now(CLOCK_MONOTONIC) - next_ - loop_.delay();
  loop_.stop(show(old) && overdue >= 0 ? overdue / period_ + 1 : 0);
  if (period != 0) loop_.start(period, first);
  period_ = period;
  next_ = first;
  armed_for_ = renewal_ = 0;
  was_read_ = false;
  set_before_ = forks_either_way();
  suspended_ = time_suspended();
  ++settings_;
}

bool Timer::is_shared() const { return set_before_ != forks_either_way(); }

// If the kernel's timer is armed early, puts the time until the program's next expiry into `setting`, and
// returns true.
bool Timer::show(itimerspec& setting) const {
  if (armed_for_ == 0 || plain_time(&setting.it_interval) != period_.load()) return false;
  const std::int64_t left = next_ + loop_.delay() - program_now(CLOCK_MONOTONIC);
  setting.it_value = to_timespec(Nanos{was_read_ || left <= 0 ? modulo(left - 1, period_) + 1 : left});
  return true;
}

int Timer::get(int file, itimerspec* setting) {
  return with_errno([&] {
    const Lock lock(*this);
    if (COTIME_NEXT(timerfd_gettime)(file, setting) != 0) return errno;
    if (has_number(file)) show(*setting);
    told_left = first_expiry(*setting);
    return 0;
  }());
}

// How long before a tick the kernel's timer is to expire. One thread may serve all the timers and have a loop
// besides, so the wait for one must cover no other's tick.
std::int64_t Timer::wake_up_advance(std::int64_t now) {
  std::int64_t shortest = ledger()->schedule.period;
  if (const std::int64_t leaders = clock_offset().lead().period) shortest = std::min(shortest, leaders);
  for (const Timer& timer : table()) {
    const std::int64_t period = timer.period_;
    if (period != 0 && timer.armed_for_ > now - kLongestStage) shortest = std::min(shortest, period);
  }
  return std::min(kWakeUpAdvance, shortest - shortest / 4);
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

// A distant expiry is worked out again after three quarters of the way, by this thread if it polls.
void Timer::plan_renewal(std::int64_t now) {
  const std::int64_t left = kernel_expiry_.earliest - now;
  renewal_ = left > kLongestUnrenewed ? kernel_expiry_.earliest - left / 4 : 0;
  if (std::exchange(served.forks, forks()) != forks()) served.places = 0;
  served.places |= std::uint64_t{1} << static_cast<unsigned>(this - table().data());
}

// It leaves a timer alone that has expired, or that another process has set.
void Timer::renew_expiry() {
  const KeptErrno kept;
  renewal_ = 0;  // A reading of the clock may poll too.
  const Fix fix = take_fix();
  const Lock lock(*this);
  const auto next = find_open_number() ? next_in_kernel(file_) : std::nullopt;
  if (!next || std::abs(next->earliest - kernel_expiry_.earliest) > next->width + kernel_expiry_.width)
    return;
  if (armed_for_ != 0) {
    loop_.follow(fix);
    return arm_for_next(file_, fix, false);
  }
  arm_at(file_, next_ - program_offset() + slack_until(next_));
  armed_for_ = 0;
}

std::optional<std::int64_t> Timer::renew_expiries() {
  constexpr std::int64_t kGrain = 1'000'000;
  ++served.polls;
  std::optional<std::int64_t> soonest;
  for (auto places = served.forks == forks() ? served.places : 0; places != 0; places &= places - 1) {
    Timer& timer = table()[std::countr_zero(places)];
    if (const std::int64_t due = timer.renewal_; due != 0 && due - kernel_now() < kGrain)
      timer.renew_expiry();
    if (const std::int64_t due = timer.renewal_)
      soonest =
          std::min(soonest.value_or(INT64_MAX), std::max((due - kernel_now()) / kGrain * kGrain, kGrain));
  }
  return soonest;
}

std::uint64_t Timer::polls_of_thread() { return served.polls; }

std::optional<Timer::KernelExpiry> Timer::next_in_kernel(int file) {
  itimerspec setting{};
  const std::int64_t before = kernel_now();
  COTIME_NEXT(timerfd_gettime)(file, &setting);
  const std::int64_t width = kernel_now() - before;
  const std::int64_t left = plain_time(&setting.it_value).value_or(0);
  return left != 0 ? std::optional(KernelExpiry{before + left, width}) : std::nullopt;
}

// From the fix until the kernel's timer is to expire for the next tick, on the kernel's clock.
std::int64_t Timer::time_to_wake_up(const Fix& fix) {
  const Aim aim = loop_.aim_at(next_, fix);
  std::int64_t left = aim.left;
  armed_for_ = fix.kernel;  // It counts among the timers that run.
  if (aim.on_tick) left += drift_over(left) - (spins_ ? wake_up_advance(fix.kernel) : 0);
  if (!aim.on_tick) left += slack_until(aim.time);
  return left;
}

void Timer::arm_for_next(int file, const Fix& fix, bool in_stages) {
  const std::int64_t left = time_to_wake_up(fix);
  arm_at(file, fix.kernel + (in_stages && left > kLongestStage ? left / 2 : left));
}

// A setting takes microseconds. So with little time to spare, the kernel's timer runs on until it has
// drifted.
void Timer::arm_after_read(int file, const Fix& fix, std::optional<KernelExpiry> found) {
  const std::int64_t wanted = fix.kernel + time_to_wake_up(fix);
  if (spins_ || !found || std::abs(found->earliest - wanted) > kHarmlessDrift) return arm_at(file, wanted);
  kernel_expiry_ = *found;
  armed_for_ = wanted;
  plan_renewal(fix.kernel);
}

void Timer::rearm(int file, bool in_stages) {
  const Fix fix = take_fix();
  const Lock lock(*this);
  if (!was_read_ || !is_set_in_kernel(file)) return;
  loop_.follow(fix);
  arm_for_next(file, fix, in_stages);
}

}  // namespace cotime::run
