// The process's table of timers, their locks, and which descriptor means which timer.
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/timer_lock.h"

namespace cotime::run {
namespace {

constinit std::array<Timer, 64> timers;
constinit std::atomic<bool> any_timer;

// The thread that holds each timer's lock. This has a page to itself, which is all zeros in a forked child.
alignas(4096) constinit std::array<std::atomic<pid_t>, 4096 / sizeof(pid_t)> holders;

}  // namespace

Timer::Lock::Lock(const Timer& timer) : holder_(holders[&timer - timers.data()]) {
  // A cancellation that is already on its way acts regardless, and the C library will not block its signal.
  constexpr std::uint64_t kCancellation = std::uint64_t{1} << (__SIGRTMIN - 1U);
  COTIME_NEXT(syscall)(SYS_rt_sigprocmask, SIG_BLOCK, &kCancellation, nullptr, sizeof kCancellation);
  for (pid_t nobody = 0;
       !holder_.compare_exchange_strong(nobody, self_) && call_futex(FUTEX_LOCK_PI_PRIVATE) != 0;)
    nobody = 0;
}

Timer::Lock::~Lock() {
  if (pid_t alone = self_; !holder_.compare_exchange_strong(alone, 0)) call_futex(FUTEX_UNLOCK_PI_PRIVATE);
}

long Timer::Lock::call_futex(int operation) {
  return COTIME_NEXT(syscall)(SYS_futex, &holder_, operation, 0, nullptr);
}

std::span<Timer> Timer::table() { return timers; }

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

// Finds a place in the table for this descriptor: one that is unused, or else that of a timer which is closed
// or stopped. Null if there is none.
Timer* Timer::find_place(int file) {
  if (!any_timer) ::madvise(holders.data(), sizeof holders, MADV_WIPEONFORK);
  any_timer = true;
  if (identity_of(file) == Identity::kUnknown) set_identity(file, new_identity());
  for (const bool reuses : {false, true}) {
    for (Timer& timer : timers) {
      if (timer.try_to_take(file, reuses)) return &timer;
    }
  }
  return nullptr;
}

// True if this place is now the descriptor's. Only with `reuses` is it taken from a timer that has ended.
bool Timer::try_to_take(int file, bool reuses) {
  if (!reuses && file_ != -1 && !has_number(file)) return false;
  const Lock lock(*this);
  if (has_number(file)) return true;  // Another thread is setting it too.
  const bool is_free = file_ == -1 || (reuses && !find_open_number());
  if (is_free) hand_over(file);
  return is_free;
}

// Gives this place in the table to the timer at `file`, or frees it if that is -1.
void Timer::hand_over(int file) {
  itimerspec none{};
  if (file_ != -1) take_up_setting(kNoExpiry, 0, none);
  loop_ = {};
  is_steered_ = false;
  identity_ = identity_of(file);
  file_ = file;
}

bool Timer::is_set_in_kernel(int file) const {
  itimerspec setting{};
  return has_number(file) && period_ != 0 && COTIME_NEXT(timerfd_gettime)(file, &setting) == 0 &&
         plain_time(&setting.it_interval) == period_.load();
}

// Points `file_` at a descriptor under which this timer still runs. False if there is none.
bool Timer::find_open_number() {
  if (is_set_in_kernel(file_)) return true;
  for (const TimerNumber number : timer_numbers()) {
    if (!is_set_in_kernel(number.file)) continue;
    file_ = number.file;
    return true;
  }
  return false;
}

// Whether `file` has come to mean another timer. One that the process is sent may get the number of a closed
// duplicate. Only its period or the phase of its expiries then tells it from this one.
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

}  // namespace cotime::run
