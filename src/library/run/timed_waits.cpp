// The program's other waits that take a deadline on its clock, which the kernel must be given on its own.
#include <utility>

#include "library/run/program_clock.h"
#include "library/run/replaced.h"

namespace cotime::run {
namespace {

// To wait again could lose a notification. So a time-out that is early becomes a spurious wake-up.
template <class Wait>
int wait_once(clockid_t clock, const timespec* deadline, Wait wait) {
  bool waited = false;
  return wait_until(clock, deadline,
                    [&](const timespec* due) { return std::exchange(waited, true) ? 0 : wait(due); });
}

// No call tells it. glibc has kept it in this bit since 2.25.
clockid_t clock_of(pthread_cond_t* condition) {
  return (__atomic_load_n(&condition->__data.__wrefs, __ATOMIC_RELAXED) & 2U) != 0 ? CLOCK_MONOTONIC
                                                                                   : CLOCK_REALTIME;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

COTIME_REPLACES int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                           const timespec* deadline) {
  return wait_once(clock, deadline, [&](const timespec* due) {
    return COTIME_NEXT(pthread_cond_clockwait)(condition, mutex, clock, due);
  });
}

COTIME_REPLACES int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                           const timespec* deadline) {
  return run::pthread_cond_clockwait(condition, mutex, clock_of(condition), deadline);
}

COTIME_REPLACES int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                            const timespec* deadline) noexcept {
  return wait_until(clock, deadline, [&](const timespec* due) {
    return COTIME_NEXT(pthread_mutex_clocklock)(mutex, clock, due);
  });
}

COTIME_REPLACES int pthread_rwlock_clockrdlock(pthread_rwlock_t* lock, clockid_t clock,
                                               const timespec* deadline) noexcept {
  return wait_until(clock, deadline, [&](const timespec* due) {
    return COTIME_NEXT(pthread_rwlock_clockrdlock)(lock, clock, due);
  });
}

COTIME_REPLACES int pthread_rwlock_clockwrlock(pthread_rwlock_t* lock, clockid_t clock,
                                               const timespec* deadline) noexcept {
  return wait_until(clock, deadline, [&](const timespec* due) {
    return COTIME_NEXT(pthread_rwlock_clockwrlock)(lock, clock, due);
  });
}

COTIME_REPLACES int pthread_clockjoin_np(pthread_t thread, void** result, clockid_t clock,
                                         const timespec* deadline) {
  return wait_until(clock, deadline, [&](const timespec* due) {
    return COTIME_NEXT(pthread_clockjoin_np)(thread, result, clock, due);
  });
}

COTIME_REPLACES int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  const auto wait = [&](const timespec* due) {
    return COTIME_NEXT(sem_clockwait)(semaphore, clock, due) == 0 ? 0 : errno;
  };
  return wait_until(clock, deadline, wait) == 0 ? 0 : -1;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace cotime::run
