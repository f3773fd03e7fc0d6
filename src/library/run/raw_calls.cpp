// The same calls by number. Rust's timed waits, those of C++'s futures and semaphores, and the condition
// variables of real-time libraries reach the kernel this way.
#include <linux/futex.h>
#include <sys/syscall.h>

#include <bit>
#include <cstdarg>

#include "library/run/replaced.h"
#include "library/run/timer.h"
#include "library/run/timer_clock.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the C library runs such a cleanup at a handler's longjmp() too.
extern "C" void _pthread_cleanup_push(_pthread_cleanup_buffer* buffer, void (*routine)(void*),
                                      void* argument);
extern "C" void _pthread_cleanup_pop(_pthread_cleanup_buffer* buffer, int execute);
// NOLINTEND(bugprone-reserved-identifier)

namespace cotime::run {
namespace {

// Older headers lack these.
constexpr long kFutexWaitv = 449;
constexpr long kFutexWait = 455;
constexpr int kFutexLockPi2 = 13;

class RawCall {
 public:
  RawCall(long number, std::va_list given) : number_(number) {
    for (long& word : words_) word = va_arg(given, long);
  }

  long make() {
    switch (number_) {
      case SYS_futex:
        return has_monotonic_deadline() ? wait(CLOCK_MONOTONIC, 3) : pass_on();
      case kFutexWaitv:
        return wait(number(4), 3);
      case kFutexWait:
        return wait(number(5), 4);
      case SYS_clock_gettime:
        return pass_on() != 0 ? -1 : read_moved_clock();
      case SYS_clock_nanosleep:
        return uncancelled([&] {
          return with_errno(
              ::clock_nanosleep(number(0), number(1), pointer<timespec>(2), pointer<timespec>(3)));
        });
      case SYS_nanosleep:
        return uncancelled([&] { return ::nanosleep(pointer<timespec>(0), pointer<timespec>(1)); });
      case SYS_read:
        return read([&] { return ::read(number(0), pointer<void>(1), words_[2]); });
      case SYS_readv:
        return read([&] { return ::readv(number(0), pointer<iovec>(1), number(2)); });
      case SYS_preadv2:
        return read([&] { return ::preadv2(number(0), pointer<iovec>(1), number(2), words_[3], number(5)); });
      case SYS_fcntl:
        if (number(1) != F_DUPFD && number(1) != F_DUPFD_CLOEXEC) return pass_on();
        [[fallthrough]];
      case SYS_dup:
      case SYS_dup2:
      case SYS_dup3:
        return Timer::note_duplicate(number(0), static_cast<int>(pass_on()));
      case SYS_timerfd_create:
        return ::timerfd_create(number(0), number(1));
      case SYS_timerfd_settime:
        return ::timerfd_settime(number(0), number(1), pointer<itimerspec>(2), pointer<itimerspec>(3));
      case SYS_timerfd_gettime:
        return ::timerfd_gettime(number(0), pointer<itimerspec>(1));
      case SYS_timer_settime:
        return set_timer();
      default:
        return pass_on();
    }
  }

 private:
  [[nodiscard]] int number(std::size_t place) const { return static_cast<int>(words_[place]); }

  template <class Pointed>
  [[nodiscard]] Pointed* pointer(std::size_t place) const {
    return std::bit_cast<Pointed*>(words_[place]);
  }

  [[nodiscard]] long pass_on() const {
    return COTIME_NEXT(syscall)(number_, words_[0], words_[1], words_[2], words_[3], words_[4], words_[5]);
  }

  [[nodiscard]] bool has_monotonic_deadline() const {
    const int operation = number(1) & ~FUTEX_PRIVATE_FLAG;
    return operation == FUTEX_WAIT_BITSET || operation == FUTEX_WAIT_REQUEUE_PI || operation == kFutexLockPi2;
  }

  long wait(clockid_t clock, std::size_t deadline) {
    const auto with_no_bits = [&] {
      return COTIME_NEXT(syscall)(SYS_futex, this, FUTEX_WAIT_BITSET_PRIVATE, 0, words_[deadline], nullptr,
                                  0);
    };
    if (!is_moved(clock) || is_unreadable(pointer<timespec>(deadline), with_no_bits)) return pass_on();
    long result = 0;
    wait_until(clock, pointer<timespec>(deadline), [&](const timespec* due) {
      words_[deadline] = std::bit_cast<long>(due);
      result = pass_on();
      return result == -1 ? errno : 0;
    });
    return result;
  }

  [[nodiscard]] long read_moved_clock() const {
    return is_moved(number(0)) ? ::clock_gettime(number(0), pointer<timespec>(1)) : 0;
  }

  [[nodiscard]] long set_timer() const {
    const auto call = [this](long which, auto... rest) {
      return static_cast<int>(COTIME_NEXT(syscall)(which, words_[0], rest...));
    };
    return set_signal_timer(
        number(1), pointer<itimerspec>(2), pointer<itimerspec>(3),
        [&](const itimerspec* value, itimerspec* former) { return call(number_, words_[1], value, former); },
        [&](itimerspec* value) { return call(SYS_timer_gettime, value); });
  }

  template <class Call>
  [[nodiscard]] long read(Call call) const {
    return Timer::find(number(0)) != nullptr ? uncancelled(call) : pass_on();
  }

  // syscall() is no cancellation point.
  template <class Call>
  static long uncancelled(Call call) {
    int usual = 0;
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &usual);
    _pthread_cleanup_buffer restorer{};
    _pthread_cleanup_push(
        &restorer, [](void* state) { ::pthread_setcancelstate(*static_cast<int*>(state), nullptr); }, &usual);
    const long result = call();
    _pthread_cleanup_pop(&restorer, 1);
    return result;
  }

  long number_;
  std::array<long, 6> words_{};
};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
COTIME_REPLACES long syscall(long number, ...) noexcept {
  std::va_list given;
  va_start(given, number);
  RawCall call(number, given);
  va_end(given);
  return call.make();
}

}  // namespace cotime::run
