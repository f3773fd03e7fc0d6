// The C library's calls that this library replaces, and how it passes one on.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <ctime>
#include <string_view>

// NOLINTBEGIN(bugprone-reserved-identifier): what a fortified program calls.
extern "C" ssize_t __read_chk(int file, void* buffer, size_t size, size_t room);
extern "C" int __poll_chk(pollfd* files, nfds_t count, int milliseconds, size_t room);
extern "C" int __ppoll_chk(pollfd* files, nfds_t count, const timespec* span, const sigset_t* mask,
                           size_t room);
// NOLINTEND(bugprone-reserved-identifier)

namespace cotime::run {

constexpr auto kPassedOn = std::to_array<std::string_view>({"__poll_chk",
                                                            "__ppoll_chk",
                                                            "__read_chk",
                                                            "clock_gettime",
                                                            "clock_nanosleep",
                                                            "dup",
                                                            "dup2",
                                                            "dup3",
                                                            "epoll_pwait",
                                                            "epoll_pwait2",
                                                            "epoll_wait",
                                                            "fcntl64",
                                                            "poll",
                                                            "ppoll",
                                                            "preadv64v2",
                                                            "pselect",
                                                            "pthread_clockjoin_np",
                                                            "pthread_cond_clockwait",
                                                            "pthread_mutex_clocklock",
                                                            "pthread_rwlock_clockrdlock",
                                                            "pthread_rwlock_clockwrlock",
                                                            "read",
                                                            "readv",
                                                            "select",
                                                            "sem_clockwait",
                                                            "syscall",
                                                            "timer_settime",
                                                            "timerfd_create",
                                                            "timerfd_gettime",
                                                            "timerfd_settime"});

consteval std::size_t place_of_call(std::string_view name) {
  std::size_t place = 0;
  while (kPassedOn.at(place) != name) ++place;
  return place;
}

// The first call looks up all of them, and comes no later than this library's constructor. After that dlsym()
// could wait for a lock that dlopen() holds, or run in a signal's handler.
[[nodiscard]] void* next_definition(std::size_t place);

// A call that succeeds leaves errno alone.
class KeptErrno {
 public:
  KeptErrno() = default;
  KeptErrno(const KeptErrno&) = delete;
  KeptErrno& operator=(const KeptErrno&) = delete;
  ~KeptErrno() { errno = usual_; }

 private:
  int usual_ = errno;
};

// For a call that gives 0 or -1.
inline int with_errno(int failure) {
  if (failure != 0) errno = failure;
  return failure != 0 ? -1 : 0;
}

// Whether the kernel cannot read what the program points to, so that we may not either. `probe` makes the
// program's own kind of call, which any seccomp filter of its allows, with another argument that is refused.
template <class Probe>
[[nodiscard]] bool is_unreadable(const void* given, Probe probe) {
  const KeptErrno kept;
  return given == nullptr || (probe() == -1 && errno == EFAULT);
}

}  // namespace cotime::run

#pragma GCC diagnostic ignored "-Wignored-attributes"  // Those of the C library's declarations.

// The function that this library's own of that name hides.
#define COTIME_NEXT(name) \
  reinterpret_cast<decltype(&::name)>(::cotime::run::next_definition(::cotime::run::place_of_call(#name)))

#define COTIME_REPLACES extern "C" [[gnu::visibility("default")]]
