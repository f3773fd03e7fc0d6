// A read of a timer: it waits for the tick, and gives the program's count of expiries for the kernel's.
#include <fcntl.h>
#include <poll.h>

#include <cstring>
#include <utility>

#include "library/run/replaced.h"
#include "library/run/sleeper.h"
#include "library/run/timer_clock.h"
#include "library/run/timer_lock.h"
#include "library/run/trust.h"

namespace cotime::run {
namespace {

// The kernel's timer expires earlier than was planned if the drift has changed. A read that finds its tick
// further off than this arms the timer again, and does not wait.
constexpr std::int64_t kLongestWait = 2 * kWakeUpAdvance;

// Calls `copy` with each piece of the count, its place among the parts, and its size.
template <class Copy>
void for_each_piece(std::uint64_t& count, const iovec* parts, Copy copy) {
  for (std::size_t done = 0; done < sizeof count; done += parts++->iov_len) {
    if (const std::size_t size = std::min(parts->iov_len, sizeof count - done))
      copy(reinterpret_cast<char*>(&count) + done, parts->iov_base, size);
  }
}

bool is_ready(int file) {
  pollfd expired{file, POLLIN, 0};
  return COTIME_NEXT(poll)(&expired, 1, 0) == 1;
}

}  // namespace

// Expiries that a read has taken.
struct Timer::Due {
  std::int64_t count = 0;
  std::optional<Aim> aim;  // Of the last. Empty if there is none.
  Tally* tally = nullptr;
  std::uint64_t settings = 0;
  bool may_spin = false;
};

bool Timer::Read::blocks() const {
  return (flags & RWF_NOWAIT) == 0 && (COTIME_NEXT(fcntl64)(file, F_GETFL) & O_NONBLOCK) == 0;
}

// The program may set the timer in another process. With the same period, that shows only in the phase of the
// kernel's expiries. True if this has taken up such a setting.
//
// Another process may also read the timer, and arms it for nearly the same times. So may a call that this
// library does not see. `kernel_count` leaves out the expiries that those have taken, and so must the
// program's count.
bool Timer::adopt_others_setting(int file, std::uint64_t kernel_count, std::optional<KernelExpiry> found) {
  if (!found || time_suspended() - suspended_ > kHarmlessStep) return false;
  const auto [next, width] = *found;
  const std::int64_t leeway = is_shared() ? std::min(kWakeUpAdvance, period_ / 8) : 0;
  const std::int64_t since_expiry = next + width + leeway - kernel_expiry_.earliest;
  const std::int64_t doubt = width + kernel_expiry_.width + 2 * leeway;
  if (modulo(since_expiry, period_) <= doubt) {
    const std::int64_t others = since_expiry / period_ - static_cast<std::int64_t>(kernel_count);
    // What another thread here has just taken from the kernel is still to be given, by that thread's read.
    const bool were_given = is_shared() || readers_ == 1;
    if (were_given && others > 0 && doubt < period_ && !is_ready(file)) {
      next_ += others * period_;
      loop_.stop(0);
    }
    return false;
  }
  itimerspec setting{};
  replace(next + width + program_offset(), period_, setting);
  return true;
}

// Whether an early expiry that has just been read is void, since the program has meanwhile made a setting
// that is not moved. It is void if that setting stops the timer, or if its first expiry is yet to come or to
// be read.
bool Timer::is_cancelled(int file) const {
  itimerspec setting{};
  if (COTIME_NEXT(timerfd_gettime)(file, &setting) != 0) return false;
  if (next_ == INT64_MAX) return true;
  if (plain_time(&setting.it_interval) != 0) return program_now(CLOCK_MONOTONIC) + kLongestWait < next_;
  return plain_time(&setting.it_value) != 0 || is_ready(file);
}

// A thread that comes just before its tick may have been woken late, or been busy. Only its CPU time tells.
// The result is empty at a thread's first read.
std::optional<std::int64_t> Timer::time_to_spare(std::int64_t left) {
  const Usage last = std::exchange(usage_, {::pthread_self(), time_not_working(), left, polls_of_thread(),
                                            usage_.may_drain || usage_.polls != polls_of_thread()});
  if (!was_read_ || last.thread != usage_.thread) return std::nullopt;
  return usage_.not_working - last.not_working + std::max<std::int64_t>(left, 0);
}

// An event loop that reads until nothing is left must get to its other descriptors, though the kernel's timer
// has expired again ahead of the next tick. So such a thread is refused once after each of its polls.
bool Timer::is_being_drained(const Read& call) {
  const bool reads_again =
      was_read_ && usage_.may_drain && usage_.thread == ::pthread_self() && usage_.polls == polls_of_thread();
  if (!reads_again || program_now(CLOCK_MONOTONIC) >= next_ + loop_.delay() || call.blocks()) return false;
  if (time_not_working() - usage_.not_working >= usage_.left) return false;  // It has slept since.
  usage_.may_drain = false;
  return true;
}

// Works out which expiries this read gives, and when it is to return. Call it under the lock. It arms the
// kernel's timer for the next tick now, so that no system call comes between this tick and the program.
Timer::Due Timer::take(const Read& call, std::uint64_t kernel_count, std::optional<KernelExpiry> found,
                       const Fix& fix, bool in_stages) {
  const std::int64_t period = period_;
  const std::int64_t to_deadline = next_ - program_now(CLOCK_MONOTONIC);
  loop_.follow(fix);
  Aim aim = loop_.aim_at(next_, fix);
  const std::int64_t since_fix = kernel_now() - fix.kernel;
  if (aim.left - since_fix > kLongestWait) {
    if (in_stages || to_deadline > kLongestWait) {
      arm_for_next(call.file, fix, in_stages);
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
              since_fix - aim.left < kWakeUpAdvance || (!was_read_ && call.blocks()));
  const std::int64_t waited = std::max<std::int64_t>(usage_.left, 0);  // Before the last tick.
  const auto spare = period > kLeastSpare ? time_to_spare(aim.left - since_fix) : std::nullopt;
  spins_ = period > kLeastSpare && spare.value_or(period) >= kLeastSpare;
  if (spare)
    tell_of_sleep(period, aim.left - since_fix, *spare - waited, spins_ ? wake_up_advance(fix.kernel) : 0);
  arm_after_read(call.file, fix, found);
  // On CLOCK_BOOTTIME the kernel's count takes in a suspend.
  const std::int64_t slept = time_suspended() - suspended_;
  if (slept >= period) {
    count = std::clamp(static_cast<std::int64_t>(kernel_count), count, count + slept / period);
    suspended_ += slept;
  }
  // The first expiry comes before the step that puts it on a tick.
  const bool counts = std::exchange(was_read_, true) || !aim.on_tick;
  return {count, aim, counts ? &loop_.tally() : nullptr, settings_, spins_};
}

// Waits for the expiry that the kernel has announced, and turns its `count` into the program's. `early_for`
// is the number of the setting for which the kernel's timer was armed early, or 0.
Timer::Answer Timer::answer(const Read& call, std::uint64_t& count, std::uint64_t early_for, bool in_stages) {
  const int file = call.file;
  const KeptErrno kept;
  Due due;
  {
    const Fix fix = take_fix();
    const Lock lock(*this);
    if (!is_set_in_kernel(file)) {
      if (!has_number(file)) return Answer::kGiven;
      const bool cancelled = period_ == 0 && early_for != 0 && early_for != settings_ && is_cancelled(file);
      if (find_open_number()) {
        set_identity(file, Identity::kUnknown);
      } else {
        period_ = armed_for_ = 0;
      }
      return cancelled ? Answer::kNotYet : Answer::kGiven;
    }
    const auto found = armed_for_ != 0 ? next_in_kernel(file) : std::nullopt;
    if (adopt_others_setting(file, count, found)) return Answer::kGiven;
    if (is_being_drained(call)) {
      arm_at(file, fix.kernel);
      return Answer::kWouldBlock;
    }
    loop_.enrol();
    due = take(call, count, found, fix, in_stages);
  }
  count = due.count;
  return due.aim ? wait_for(call, due, *due.aim) : Answer::kNotYet;
}

// Waits for the tick. Only the signal of lost trust ends this wait. Any other counts as one that came just
// after the expiry.
Timer::Answer Timer::wait_for(const Read& call, const Due& due, Aim aim) {
  for (Aim::End end = Aim::End::kLost;;) {
    const Look look = look_at_trust();
    const bool lost = look.fix.stretch() != aim.fix.stretch();
    if ((look.interrupted || (lost && end == Aim::End::kSignal)) && notice_ends_reads() && call.blocks()) {
      const Lock lock(*this);
      if (settings_ == due.settings) {  // The next read is to give these expiries.
        next_ -= due.count * period_;
        arm_at(call.file, look.fix.kernel);
      }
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
  ++readers_;
  const ssize_t result = read_until_given(call);
  --readers_;
  return result;
}

ssize_t Timer::read_until_given(const Read& call) {
  const bool in_stages = armed_for_ > kernel_now() + kLongestStage && call.blocks();
  if (in_stages) rearm(call.file, true);
  for (;;) {
    const std::uint64_t settings = settings_;
    const std::uint64_t early_for = armed_for_ != 0 ? settings : 0;
    const ssize_t got = call.pass_on(call);
    std::uint64_t count = 0;
    if (got < 0 && in_stages) rearm(call.file, false);
    if (got != sizeof count || (period_ == 0 && early_for == 0)) return got;
    for_each_piece(count, call.parts,
                   [](void* own, void* theirs, auto size) { std::memcpy(own, theirs, size); });
    const Answer given = answer(call, count, early_for, in_stages);
    if (given == Answer::kInterrupted) return with_errno(EINTR);
    if (given == Answer::kWouldBlock) return with_errno(EAGAIN);
    for_each_piece(count, call.parts,
                   [](void* own, void* theirs, auto size) { std::memcpy(theirs, own, size); });
    if (given == Answer::kGiven) return got;
  }
}

}  // namespace cotime::run
