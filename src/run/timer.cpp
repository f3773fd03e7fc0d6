#include "run/timer.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/blocked_signals.h"
#include "clock/tracker.h"
#include "run/replaced.h"
#include "run/sleeps.h"
#include "run/timer_clock.h"
#include "run/trust.h"

namespace cotime::run {
namespace {

// Covers nearly every wake-up, and leaves the wait enough for a sleep from which it learns how long to spin.
constexpr std::int64_t kLead = 300'000;
// A bell may be earlier by what the drift has changed. If it is earlier than this, it is set again.
constexpr std::int64_t kLongestWait = 2 * kLead;
// Over a longer time that change could outgrow the lead. A read that blocks so long looks again half-way.
constexpr std::int64_t kLongestStage = 100'000'000;
// Over this, even the fastest slew is within the lead.
constexpr std::int64_t kLongestUnrenewed = 2'000'000;
// Far less than a wake-up takes.
constexpr std::int64_t kHarmlessDrift = 5000;

constinit std::array<Timer, 64> timers;
constinit thread_local struct {
  std::uint64_t places;  // A bit for each timer that the thread has set or read,
  unsigned forks;        // since so many forks.
  std::uint64_t polls;
} served{};
constinit std::atomic<bool> any_timer;

// A page to itself, which is all zeros in a forked child.
alignas(4096) constinit std::array<std::atomic<pid_t>, 4096 / sizeof(pid_t)> holders;

// Calls `copy` with each piece of the count, its place among the parts, and its size.
template <class Copy>
void for_each_piece(std::uint64_t& count, const iovec* parts, Copy copy) {
  for (std::size_t done = 0; done < sizeof count; done += parts++->iov_len) {
    if (const std::size_t size = std::min(parts->iov_len, sizeof count - done))
      copy(reinterpret_cast<char*>(&count) + done, parts->iov_base, size);
  }
}

std::int64_t time_not_working() { return kernel_now() - read_clock(CLOCK_THREAD_CPUTIME_ID).count(); }

bool is_ready(int file) {
  pollfd expired{file, POLLIN, 0};
  return COTIME_NEXT(poll)(&expired, 1, 0) == 1;
}

}  // namespace

// Makes a change here and in the kernel one step, as the kernel's own lock does. It is never held through a
// wait. Its holder runs no handler, is not cancelled, and has the priority of any thread that waits.
class Timer::Lock {
 public:
  explicit Lock(const Timer& timer) : holder_(holders[&timer - timers.data()]) {
    // A cancellation that is already on its way acts regardless, and the C library will not block its signal.
    constexpr std::uint64_t kCancellation = std::uint64_t{1} << (__SIGRTMIN - 1U);
    COTIME_NEXT(syscall)(SYS_rt_sigprocmask, SIG_BLOCK, &kCancellation, nullptr, sizeof kCancellation);
    for (pid_t nobody = 0;
         !holder_.compare_exchange_strong(nobody, self_) && ask(FUTEX_LOCK_PI_PRIVATE) != 0;)
      nobody = 0;
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() {
    if (pid_t alone = self_; !holder_.compare_exchange_strong(alone, 0)) ask(FUTEX_UNLOCK_PI_PRIVATE);
  }

 private:
  long ask(int operation) { return COTIME_NEXT(syscall)(SYS_futex, &holder_, operation, 0, nullptr); }

  BlockedSignals blocked_;
  clock::Unobtrusive unobtrusive_;
  std::atomic<pid_t>& holder_;
  pid_t self_ = ::gettid();
};

// Expiries that a read has taken.
struct Timer::Due {
  std::int64_t count = 0;
  std::optional<Aim> aim;  // Of the last. Empty if there is none.
  Tally* tally = nullptr;
  std::uint64_t settings = 0;
  bool may_spin = false;
};

struct Timer::Setting {
  std::int64_t first;  // On the program's CLOCK_MONOTONIC. 0 on a clock that is not moved.
  std::int64_t period;
};

bool Timer::Read::blocks() const {
  return (flags & RWF_NOWAIT) == 0 && (::fcntl(file, F_GETFL) & O_NONBLOCK) == 0;
}

bool Timer::has_number(int file, Identity identity) const {
  return identity != Identity::kUnknown ? identity_ == identity : file_ == file;
}

Timer* Timer::find(int file) {
  if (!any_timer || file < 0) return nullptr;
  auto* const found = std::ranges::find_if(timers, [&, identity = identity_of(file)](const Timer& timer) {
    return timer.has_number(file, identity);
  });
  return found != timers.end() ? found : nullptr;
}

int Timer::note_new(int file, Identity identity) {
  if (file < 0) return file;
  Timer* const earlier = find(file);
  set_identity(file, identity);
  if (earlier == nullptr || earlier->identity_ == identity) return file;
  const Lock lock(*earlier);
  if (earlier->file_ == file && !earlier->find_open_number()) earlier->hand_over(-1);
  return file;
}

int Timer::note_duplicate(int file, int duplicate) {
  const Identity identity = identity_of(file);
  return identity != Identity::kUnknown && owns_identities() ? note_new(duplicate, identity) : duplicate;
}

// A place that is unused, or else that of a timer which is gone or stopped. Null if there is none.
Timer* Timer::find_place(int file) {
  if (!any_timer) ::madvise(holders.data(), sizeof holders, MADV_WIPEONFORK);
  any_timer = true;
  if (identity_of(file) == Identity::kUnknown) set_identity(file, new_identity());
  for (const bool reuses : {false, true}) {
    for (Timer& timer : timers) {
      if (!reuses && timer.file_ != -1 && !timer.has_number(file)) continue;
      const Lock lock(timer);
      if (timer.has_number(file)) return &timer;  // Another thread is setting it too.
      if (timer.file_ == -1 || (reuses && !timer.find_open_number())) return timer.hand_over(file), &timer;
    }
  }
  return nullptr;
}

// Gives its place to that timer, or with -1 to none.
void Timer::hand_over(int file) {
  itimerspec none{};
  if (file_ != -1) replace(INT64_MAX, 0, none);
  loop_ = {};
  identity_ = identity_of(file);
  file_ = file;
}

bool Timer::is_set_in_kernel(int file) const {
  itimerspec setting{};
  return has_number(file) && period_ != 0 && COTIME_NEXT(timerfd_gettime)(file, &setting) == 0 &&
         plain_time(&setting.it_interval) == period_.load();
}

// False if it runs under none.
bool Timer::find_open_number() {
  return is_set_in_kernel(file_) || std::ranges::any_of(timer_numbers(), [this](TimerNumber number) {
           return is_set_in_kernel(number.file) && (file_ = number.file, true);
         });
}

// A timer that the process is sent may get the number of a closed duplicate.
bool Timer::is_another_at(int file) {
  if (file == file_) return false;
  const Lock lock(*this);
  if (!find_open_number()) return false;
  if (!is_set_in_kernel(file)) return true;
  const auto own = next_in_kernel(file_);
  const auto other = next_in_kernel(file);
  return own && other &&
         modulo(other->earliest + other->width - own->earliest, period_) > own->width + other->width;
}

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
  if (timer != nullptr && timer->is_another_at(file)) note_new(file), timer = nullptr;
  if (timer == nullptr && file >= 0 && first_expiry(setting) != 0 &&
      schedule.fits(plain_time(&setting.it_interval).value_or(0)))
    timer = find_place(file);
  const auto apply = [&] {
    std::optional<Lock> lock;
    if (timer != nullptr) lock.emplace(*timer);
    const auto made = set_kernels(file, flags, setting, old);
    if (!made) return errno;
    const bool placed = timer != nullptr && timer->has_number(file);
    const bool moved = placed && made->first != 0 && schedule.fits(made->period);
    if (!moved && made->period != 0) ledger()->unfit_period = made->period;
    if (placed) timer->replace(made->first, moved ? made->period : 0, *old);
    if (const auto first = moved ? next_in_kernel(file) : std::nullopt) {
      timer->bell_ = *first;
      timer->plan_renewal(kernel_now());
    }
    return 0;
  };
  itimerspec unwanted{};
  if (old == nullptr) old = &unwanted;
  return with_errno(apply());
}

// `old` is what the kernel had.
void Timer::replace(std::int64_t first, std::int64_t period, itimerspec& old) {
  const std::int64_t overdue = program_now(CLOCK_MONOTONIC) - next_ - loop_.delay();
  loop_.stop(show(old) && overdue >= 0 ? overdue / period_ + 1 : 0);
  if (period != 0) loop_.start(period, first);
  period_ = period;
  next_ = first;
  rings_at_ = renewal_ = 0;
  repeated_ = false;
  set_before_ = forks_either_way();
  suspended_ = time_suspended();
  ++settings_;
}

bool Timer::is_shared() const { return set_before_ != forks_either_way(); }

// If the kernel's setting is a bell, puts the time until the program's next expiry in its place.
bool Timer::show(itimerspec& setting) const {
  if (rings_at_ == 0 || plain_time(&setting.it_interval) != period_.load()) return false;
  const std::int64_t left = next_ + loop_.delay() - program_now(CLOCK_MONOTONIC);
  setting.it_value = to_timespec(Nanos{repeated_ || left <= 0 ? modulo(left - 1, period_) + 1 : left});
  return true;
}

int Timer::get(int file, itimerspec* setting) {
  return with_errno([&] {
    const Lock lock(*this);
    if (COTIME_NEXT(timerfd_gettime)(file, setting) != 0) return errno;
    if (has_number(file)) show(*setting);
    return 0;
  }());
}

// One thread may serve all the timers and have a loop besides, so the wait for one must cover no other's
// tick.
std::int64_t Timer::bell_lead(std::int64_t now) {
  std::int64_t shortest = ledger()->schedule.period;
  if (const std::int64_t leaders = pace().lead().period) shortest = std::min(shortest, leaders);
  for (const Timer& timer : timers) {
    const std::int64_t period = timer.period_;
    if (period != 0 && timer.rings_at_ > now - kLongestStage) shortest = std::min(shortest, period);
  }
  return std::min(kLead, shortest - shortest / 4);
}

// A relative time means the same on every clock.
void Timer::ring_at(int file, std::int64_t kernel_time) {
  rings_at_ = kernel_time;
  const std::int64_t before = kernel_now();
  const itimerspec bell{to_timespec(Nanos{period_}), for_kernel(kernel_time, before)};
  COTIME_NEXT(timerfd_settime)(file, 0, &bell, nullptr);
  bell_ = {std::max(kernel_time, before + 1), kernel_now() - before};
  plan_renewal(before);
}

void Timer::plan_renewal(std::int64_t now) {
  const std::int64_t left = bell_.earliest - now;
  renewal_ = left > kLongestUnrenewed ? bell_.earliest - left / 4 : 0;
  if (std::exchange(served.forks, forks()) != forks()) served.places = 0;
  served.places |= std::uint64_t{1} << static_cast<unsigned>(this - timers.data());
}

// It leaves a timer alone that has rung, or that another process has set.
void Timer::renew_bell() {
  const KeptErrno kept;
  renewal_ = 0;  // A reading of the clock may poll too.
  const Fix fix = take_fix();
  const Lock lock(*this);
  const auto next = find_open_number() ? next_in_kernel(file_) : std::nullopt;
  if (!next || std::abs(next->earliest - bell_.earliest) > next->width + bell_.width) return;
  if (rings_at_ != 0) {
    loop_.follow(fix);
    return ring_for_next(file_, fix, false);
  }
  ring_at(file_, next_ - program_offset() + slack_until(next_));
  rings_at_ = 0;
}

std::optional<std::int64_t> Timer::renew_bells() {
  constexpr std::int64_t kGrain = 1'000'000;
  ++served.polls;
  std::optional<std::int64_t> soonest;
  for (auto places = served.forks == forks() ? served.places : 0; places != 0; places &= places - 1) {
    Timer& timer = timers[std::countr_zero(places)];
    if (const std::int64_t due = timer.renewal_; due != 0 && due - kernel_now() < kGrain) timer.renew_bell();
    if (const std::int64_t due = timer.renewal_)
      soonest =
          std::min(soonest.value_or(INT64_MAX), std::max((due - kernel_now()) / kGrain * kGrain, kGrain));
  }
  return soonest;
}

std::optional<Timer::Bell> Timer::next_in_kernel(int file) {
  itimerspec setting{};
  const std::int64_t before = kernel_now();
  COTIME_NEXT(timerfd_gettime)(file, &setting);
  const std::int64_t width = kernel_now() - before;
  const std::int64_t left = plain_time(&setting.it_value).value_or(0);
  return left != 0 ? std::optional(Bell{before + left, width}) : std::nullopt;
}

// The program may set the timer in another process. With the same period, that shows only in the phase of the
// kernel's expiries. True if this has taken up such a setting.
//
// Another process may also read it. That one sets nearly the same bells, and the kernel's `rings` leave out
// its expiries.
bool Timer::adopt_others_setting(int file, std::uint64_t rings, std::optional<Bell> found) {
  if (!found || time_suspended() - suspended_ > kHarmlessStep) return false;
  const auto [next, width] = *found;
  const std::int64_t leeway = is_shared() ? std::min(kLead, period_ / 8) : 0;
  const std::int64_t since_bell = next + width + leeway - bell_.earliest;
  const std::int64_t doubt = width + bell_.width + 2 * leeway;
  if (modulo(since_bell, period_) <= doubt) {
    const std::int64_t others = since_bell / period_ - static_cast<std::int64_t>(rings);
    if (is_shared() && others > 0 && doubt < period_ && !is_ready(file))
      next_ += others * period_, loop_.stop(0);
    return false;
  }
  itimerspec setting{};
  replace(next + width + program_offset(), period_, setting);
  return true;
}

std::int64_t Timer::time_to_bell(const Fix& fix) {
  const Aim aim = loop_.aim_at(next_, fix);
  std::int64_t left = aim.left;
  rings_at_ = fix.kernel;  // It counts among the timers that run.
  if (aim.on_tick) left += drift_over(left) - (spins_ ? bell_lead(fix.kernel) : 0);
  if (!aim.on_tick) left += slack_until(aim.time);
  return left;
}

void Timer::ring_for_next(int file, const Fix& fix, bool in_stages) {
  const std::int64_t left = time_to_bell(fix);
  ring_at(file, fix.kernel + (in_stages && left > kLongestStage ? left / 2 : left));
}

// A setting takes microseconds. So with little time to spare, the kernel's timer runs on until it has
// drifted.
void Timer::ring_after(int file, const Fix& fix, std::optional<Bell> found) {
  const std::int64_t wanted = fix.kernel + time_to_bell(fix);
  if (spins_ || !found || std::abs(found->earliest - wanted) > kHarmlessDrift) return ring_at(file, wanted);
  bell_ = *found;
  rings_at_ = wanted;
  plan_renewal(fix.kernel);
}

void Timer::ring_again(int file, bool in_stages) {
  const Fix fix = take_fix();
  const Lock lock(*this);
  if (!repeated_ || !is_set_in_kernel(file)) return;
  loop_.follow(fix);
  ring_for_next(file, fix, in_stages);
}

// The program has made a setting that is not moved. What was read is not of that one if it stops the timer,
// or if its first expiry is yet to come or to be read.
bool Timer::is_cancelled(int file) const {
  itimerspec setting{};
  if (COTIME_NEXT(timerfd_gettime)(file, &setting) != 0) return false;
  if (next_ == INT64_MAX) return true;
  if (plain_time(&setting.it_interval) != 0) return program_now(CLOCK_MONOTONIC) + kLongestWait < next_;
  return plain_time(&setting.it_value) != 0 || is_ready(file);
}

// A thread that comes just before its tick may have been woken late, or been busy. Only its CPU time tells.
bool Timer::has_time_to_spin(std::int64_t left) {
  const Usage last = std::exchange(usage_, {::pthread_self(), time_not_working(), left, served.polls,
                                            usage_.may_drain || usage_.polls != served.polls});
  return !repeated_ || last.thread != usage_.thread ||
         usage_.not_working - last.not_working + std::max<std::int64_t>(left, 0) >= kLeastSpare;
}

// An event loop that reads until nothing is left must get to its other descriptors, though the next bell has
// rung.
bool Timer::is_being_drained(const Read& call) {
  return repeated_ && usage_.may_drain && usage_.thread == ::pthread_self() && usage_.polls == served.polls &&
         program_now(CLOCK_MONOTONIC) < next_ + loop_.delay() && !call.blocks() &&
         time_not_working() - usage_.not_working < usage_.left && std::exchange(usage_.may_drain, false);
}

// Under the lock, after the kernel has counted `rings`. It sets the next bell now, so that no system call
// comes between the tick and the program.
Timer::Due Timer::take(const Read& call, std::uint64_t rings, std::optional<Bell> found, const Fix& fix,
                       bool in_stages) {
  const std::int64_t period = period_;
  const std::int64_t to_deadline = next_ - program_now(CLOCK_MONOTONIC);
  loop_.follow(fix);
  Aim aim = loop_.aim_at(next_, fix);
  const std::int64_t since_fix = kernel_now() - fix.kernel;
  if (aim.left - since_fix > kLongestWait) {
    if (in_stages || to_deadline > kLongestWait) {
      ring_for_next(call.file, fix, in_stages);
      return {};
    }
    // It has just been given a later tick. A program that was told of an expiry must neither wait nor go
    // without.
    aim = {.fix = fix, .time = next_, .left = since_fix + to_deadline, .on_tick = false};
  }
  std::int64_t count = std::max<std::int64_t>(since_fix - aim.left, 0) / period + 1;
  aim.time += (count - 1) * period;
  aim.left += (count - 1) * period;
  next_ += count * period;
  loop_.keep_lead(aim.time);
  loop_.pass_to(next_ - period + loop_.delay());
  note_expiry({next_ - period, period, loop_.delay()},
              since_fix - aim.left < kLead || (!repeated_ && call.blocks()));
  spins_ = period > kLeastSpare && has_time_to_spin(aim.left - since_fix);
  ring_after(call.file, fix, found);
  // On CLOCK_BOOTTIME the kernel's count takes in a suspend.
  const std::int64_t slept = time_suspended() - suspended_;
  if (slept >= period) {
    count = std::clamp(static_cast<std::int64_t>(rings), count, count + slept / period);
    suspended_ += slept;
  }
  // The first expiry comes before the step that puts it on a tick.
  const bool counts = std::exchange(repeated_, true) || !aim.on_tick;
  return {count, aim, counts ? &loop_.tally() : nullptr, settings_, spins_};
}

// Waits for the expiry that the kernel has announced, and turns its `count` into the program's. `bell` is the
// setting for which that may be early, or 0.
Timer::Answer Timer::answer(const Read& call, std::uint64_t& count, std::uint64_t bell, bool in_stages) {
  const int file = call.file;
  const KeptErrno kept;
  Due due;
  {
    const Fix fix = take_fix();
    const Lock lock(*this);
    if (!is_set_in_kernel(file)) {
      if (!has_number(file)) return Answer::kGiven;
      const bool cancelled = period_ == 0 && bell != 0 && bell != settings_ && is_cancelled(file);
      if (find_open_number()) {
        set_identity(file, Identity::kUnknown);
      } else {
        period_ = rings_at_ = 0;
      }
      return cancelled ? Answer::kNotYet : Answer::kGiven;
    }
    const auto found = rings_at_ != 0 ? next_in_kernel(file) : std::nullopt;
    if (adopt_others_setting(file, count, found)) return Answer::kGiven;
    if (is_being_drained(call)) return ring_at(file, fix.kernel), Answer::kWouldBlock;
    loop_.enrol();
    due = take(call, count, found, fix, in_stages);
  }
  count = due.count;
  return due.aim ? wait_for(call, due, *due.aim) : Answer::kNotYet;
}

// Only the signal of lost trust ends it. Any other counts as one that came just after the expiry.
Timer::Answer Timer::wait_for(const Read& call, const Due& due, Aim aim) {
  for (Aim::End end = Aim::End::kLost;;) {
    const Look look = look_at_trust();
    const bool lost = look.fix.stretch() != aim.fix.stretch();
    if ((look.interrupted || (lost && end == Aim::End::kSignal)) && notice_ends_reads() && call.blocks()) {
      const Lock lock(*this);
      if (settings_ == due.settings) next_ -= due.count * period_, ring_at(call.file, look.fix.kernel);
      return Answer::kInterrupted;
    }
    if (lost) aim.on_tick = aim.fix.trusted = false;
    end = aim.approach(due.may_spin);
    if (settings_ != due.settings) return Answer::kNotYet;
    if (end == Aim::End::kLost) aim.on_tick = aim.fix.trusted = false;
    if (end == Aim::End::kLost || end == Aim::End::kSignal) continue;
    aim.arrive(end, due.tally);
    return Answer::kGiven;
  }
}

ssize_t Timer::read(const Read& call) {
  const bool in_stages = rings_at_ > kernel_now() + kLongestStage && call.blocks();
  if (in_stages) ring_again(call.file, true);
  for (;;) {
    const std::uint64_t settings = settings_;
    const std::uint64_t bell = rings_at_ != 0 ? settings : 0;
    const ssize_t got = call.pass_on(call);
    std::uint64_t count = 0;
    if (got < 0 && in_stages) ring_again(call.file, false);
    if (got != sizeof count || (period_ == 0 && bell == 0)) return got;
    for_each_piece(count, call.parts,
                   [](void* own, void* theirs, auto size) { std::memcpy(own, theirs, size); });
    const Answer given = answer(call, count, bell, in_stages);
    if (given == Answer::kInterrupted) return with_errno(EINTR);
    if (given == Answer::kWouldBlock) return with_errno(EAGAIN);
    for_each_piece(count, call.parts,
                   [](void* own, void* theirs, auto size) { std::memcpy(theirs, own, size); });
    if (given == Answer::kGiven) return got;
  }
}

}  // namespace cotime::run
