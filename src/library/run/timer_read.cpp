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

std::uint64_t load_count(const iovec* parts) {
  std::uint64_t count = 0;
  for_each_piece(count, parts, [](void* own, void* theirs, auto size) { std::memcpy(own, theirs, size); });
  return count;
}

void store_count(std::uint64_t count, const iovec* parts) {
  for_each_piece(count, parts, [](void* own, void* theirs, auto size) { std::memcpy(theirs, own, size); });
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
  take_up_setting(next + width + program_offset(), period_, setting);
  return true;
}

// Whether an early expiry that has just been read is void, since the program has meanwhile made a setting
// that is not moved. It is void if that setting stops the timer, or if its first expiry is yet to come or to
// be read.
bool Timer::is_cancelled(int file) const {
  itimerspec setting{};
  if (COTIME_NEXT(timerfd_gettime)(file, &setting) != 0) return false;
  if (next_ == kNoExpiry) return true;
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

// A wait spins at its end only if the thread has time to spare, since it would otherwise starve the threads
// below it. The tick is `left` away.
void Timer::choose_whether_to_spin(std::int64_t period, std::int64_t left, const Fix& fix) {
  const std::int64_t waited_last_time = std::max<std::int64_t>(usage_.left, 0);
  const auto spare = period > kLeastSpare ? time_to_spare(left) : std::nullopt;
  spins_ = period > kLeastSpare && spare.value_or(period) >= kLeastSpare && loop_.may_spin(next_);
  if (spare) tell_of_sleep(period, left, *spare - waited_last_time, spins_ ? wake_up_advance(fix.kernel) : 0);
}

// On CLOCK_BOOTTIME the kernel counts the expiries during a suspend, so the program is given those too.
std::int64_t Timer::count_with_suspend(std::int64_t count, std::uint64_t kernel_count, std::int64_t period) {
  const std::int64_t slept = time_suspended() - suspended_;
  if (slept < period) return count;
  suspended_ += slept;
  return std::clamp(static_cast<std::int64_t>(kernel_count), count, count + slept / period);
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
  const bool is_tick_distant = aim.left - since_fix > kLongestWait;
  if (is_tick_distant) {
    if (in_stages || to_deadline > kLongestWait) {
      arm_for_next(call.file, fix, in_stages);
      return {};
    }
    // It has just been given a later tick. A program that was told of an expiry must neither wait nor go
    // without.
    aim = {.fix = fix, .time = next_, .left = since_fix + to_deadline, .on_tick = false};
  }

  // A late read takes every expiry that has passed, and aims at the last of them.
  std::int64_t count = std::max<std::int64_t>(since_fix - aim.left, 0) / period + 1;
  aim.time += (count - 1) * period;
  aim.left += (count - 1) * period;
  next_ += count * period;
  loop_.stay_leader(aim.time);
  loop_.pass_to(next_ - period + loop_.delay(), aim);
  const bool has_waited = since_fix - aim.left < kWakeUpAdvance || (!was_read_ && call.blocks());
  note_expiry({next_ - period, period, loop_.delay()}, has_waited);

  choose_whether_to_spin(period, aim.left - since_fix, fix);
  arm_after_read(call.file, fix, found);
  count = count_with_suspend(count, kernel_count, period);
  // The first expiry comes before the step that puts it on a tick, so the report leaves it out.
  const bool is_reported = std::exchange(was_read_, true) || !aim.on_tick;
  return {count, aim, is_reported ? &loop_.tally() : nullptr, settings_, spins_};
}

// For a read whose descriptor no longer has the setting that was moved. The kernel's count then stands,
// unless the program has cancelled that expiry. Call it under the lock.
Timer::Answer Timer::answer_unmoved(int file, std::uint64_t early_for) {
  if (!has_number(file)) return Answer::kGiven;
  const bool was_set_since = period_ == 0 && early_for != 0 && early_for != settings_;
  const bool cancelled = was_set_since && is_cancelled(file);
  if (find_open_number()) {
    // The timer runs on under another number, so this one has come to mean another file.
    set_identity(file, Identity::kUnknown);
  } else {
    period_ = armed_for_ = 0;
  }
  return cancelled ? Answer::kNotYet : Answer::kGiven;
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
    if (!is_set_in_kernel(file)) return answer_unmoved(file, early_for);
    const auto found = armed_for_ != 0 ? next_in_kernel(file) : std::nullopt;
    if (adopt_others_setting(file, count, found)) return Answer::kGiven;
    if (is_being_drained(call)) {
      arm_at(file, fix.kernel);
      return Answer::kWouldBlock;
    }
    loop_.enrol(file);
    due = take(call, count, found, fix, in_stages);
  }
  count = due.count;
  return due.aim ? wait_for(call, due, *due.aim) : Answer::kNotYet;
}

// An interrupted read gives no expiries. So they are left for the next, unless the timer has been set since.
void Timer::put_back(int file, const Due& due, std::int64_t now) {
  const Lock lock(*this);
  if (settings_ != due.settings) return;
  next_ -= due.count * period_;
  arm_at(file, now);
}

// Waits for the tick. Only the signal of lost trust ends this wait. Any other counts as one that came just
// after the expiry.
Timer::Answer Timer::wait_for(const Read& call, const Due& due, Aim aim) {
  for (Aim::End end = Aim::End::kLost;;) {
    const TrustPoll trust = poll_trust();
    const bool lost = trust.fix.stretch() != aim.fix.stretch();
    const bool was_told_of_loss = trust.interrupted || (lost && end == Aim::End::kSignal);
    if (was_told_of_loss && notice_ends_reads() && call.blocks()) {
      put_back(call.file, due, trust.fix.kernel);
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

// Reads the kernel's timer until one of its expiries is the program's too.
ssize_t Timer::read_until_given(const Read& call) {
  const bool in_stages = armed_for_ > kernel_now() + kLongestStage && call.blocks();
  if (in_stages) rearm(call.file, true);
  for (;;) {
    const std::uint64_t settings = settings_;
    const std::uint64_t early_for = armed_for_ != 0 ? settings : 0;
    const ssize_t got = call.pass_on(call);
    if (got < 0 && in_stages) rearm(call.file, false);
    if (got != sizeof(std::uint64_t)) return got;
    const bool is_unmoved = period_ == 0 && early_for == 0;
    if (is_unmoved) return got;

    std::uint64_t count = load_count(call.parts);
    const Answer given = answer(call, count, early_for, in_stages);
    if (given == Answer::kInterrupted) return with_errno(EINTR);
    if (given == Answer::kWouldBlock) return with_errno(EAGAIN);
    store_count(count, call.parts);
    if (given == Answer::kGiven) return got;
  }
}

}  // namespace cotime::run
