// Under `cotime run`, tries every timed wait on a clock that has long drifted from the kernel's. It plays the
// leading loop itself: the offset starts at ARGUMENT seconds, and falls by a fifth of the time that passes.
// A deadline that reaches the kernel as it is makes this hang or exit 1.
// A second argument, "poll" or "direct", makes it try only those waits.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <functional>
#include <future>
#include <shared_mutex>
#include <sstream>
#include <thread>

#include "common/base/kernel_clocks.h"
#include "library/run/ledger.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using cotime::to_timespec;

constexpr auto kSpan = 20ms;

void require(bool holds, const char* what) {
  if (holds) return;
  ::dprintf(STDERR_FILENO, "failed: %s\n", what);
  ::_exit(1);
}

cotime::run::Ledger* map_ledger() {
  const char* const words = std::getenv(cotime::run::kLedgerVariable);
  int file = -1;
  std::istringstream(words != nullptr ? words : "") >> file >> file;
  void* memory = ::mmap(nullptr, sizeof(cotime::run::Ledger), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  require(memory != MAP_FAILED, "the ledger");
  return static_cast<cotime::run::Ledger*>(memory);
}

void start_drift(std::chrono::nanoseconds offset) {
  auto* const ledger = map_ledger();
  ledger->offset = offset.count();
  std::thread([=] {
    for (const auto start = cotime::read_clock(CLOCK_MONOTONIC_RAW);; ::usleep(200))
      ledger->offset = (offset - (cotime::read_clock(CLOCK_MONOTONIC_RAW) - start) / 5).count();
  }).detach();
}

void check_order_between_threads() {
  std::atomic<Clock::time_point> posted = Clock::now();
  const auto pass_on = [&, end = posted.load() + 200ms] {
    for (Clock::time_point seen; (seen = posted) < end;) {
      const auto now = Clock::now();
      require(now >= seen, "order between threads");
      posted = now;
    }
  };
  const std::jthread other(pass_on);
  pass_on();
}

// Each expiry is put off by 10 ms after the timer has been set, and before the wait begins.
void poll_a_slow_timer(cotime::run::Ledger& ledger) {
  pollfd expiry{::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), POLLIN, 0};
  const int set = ::epoll_create1(0);
  epoll_event event{.events = EPOLLIN | EPOLLET};
  ::epoll_ctl(set, EPOLL_CTL_ADD, expiry.fd, &event);
  fd_set files{};
  const auto asked = [&] { return FD_SET(expiry.fd, &files), &files; };
  const timespec minute = to_timespec(1min);
  timeval left{.tv_sec = 60};
  const itimerspec setting{to_timespec(100ms), to_timespec(100ms)};
  for (const auto& wait : std::initializer_list<std::function<int()>>{
           [&] { return ::poll(&expiry, 1, -1); }, [&] { return ::ppoll(&expiry, 1, &minute, nullptr); },
           [&] { return ::epoll_wait(set, &event, 1, 60'000); },
           [&] { return ::epoll_pwait(set, &event, 1, -1, nullptr); },
           [&] { return ::select(expiry.fd + 1, asked(), nullptr, nullptr, &left); },
           [&] { return ::pselect(expiry.fd + 1, asked(), nullptr, nullptr, nullptr, nullptr); }}) {
    const auto gives_an_expiry = [&] {
      std::uint64_t count = 0;
      ledger.offset -= std::chrono::nanoseconds{10ms}.count();
      require(wait() == 1, "a wait for the timer");
      return ::read(expiry.fd, &count, sizeof count) > 0;
    };
    // A stall may keep the thread from setting it again in time.
    for (int tries = 0;; require(++tries < 10, "poll")) {
      require(::timerfd_settime(expiry.fd, 0, &setting, nullptr) == 0, "a setting");
      const bool first = gives_an_expiry();
      if (first && gives_an_expiry()) break;
    }
  }
  require(left.tv_sec < 60, "the time that is left");
  pollfd never{-1, POLLIN, 0};
  const auto before = Clock::now();
  require(::poll(&never, 1, 150) == 0 && Clock::now() - before >= 150ms, "a time-out");
}

// As io_uring's time-outs do, its deadline passes through no call of the C library.
void sleep_directly(const cotime::run::Ledger& ledger) {
  const Clock::time_point due = Clock::now() + 3s;
  const timespec at = to_timespec(due.time_since_epoch());
  long call = SYS_clock_nanosleep;
  asm volatile("syscall"
               : "+a"(call)
               : "D"(CLOCK_MONOTONIC), "S"(TIMER_ABSTIME), "d"(&at)
               : "rcx", "r11", "memory");
  const Clock::time_point ended = Clock::now();
  require(ended - std::chrono::nanoseconds{ledger.offset} >= due, "early by more than the clock was moved");
  require(ended >= due, "direct");
}

}  // namespace

int main(int argc, char** argv) {
  sigset_t alarm;
  ::sigemptyset(&alarm);
  ::sigaddset(&alarm, SIGALRM);
  ::sigprocmask(SIG_BLOCK, &alarm, nullptr);
  const bool polls = argc > 2 && argv[2] == std::string("poll");
  if (!polls) start_drift(std::chrono::seconds{std::stol(argv[1])});
  if (argc > 2) {
    polls ? poll_a_slow_timer(*map_ledger()) : sleep_directly(*map_ledger());
    ::_exit(0);
  }
  check_order_between_threads();

  std::timed_mutex taken;
  std::shared_timed_mutex written;
  std::promise<pid_t> held;
  std::thread holder([&] {
    const std::scoped_lock both(taken, written);
    held.set_value(::gettid());
    for (;;) ::pause();
  });
  pid_t holders_id = held.get_future().get();

  Clock::time_point due;
  timespec at{};
  const auto check = [&](const char* name, const std::function<void()>& wait) {
    due = Clock::now() + kSpan;
    at = to_timespec(due.time_since_epoch());
    ::dprintf(STDOUT_FILENO, "%s\n", name);
    wait();
    require(Clock::now() >= due, name);
  };
  check("nanosleep", [] { std::this_thread::sleep_for(kSpan); });
  check("usleep", [] { ::usleep(kSpan / 1us); });
  check("clock_nanosleep",
        [&] { require(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, nullptr) == 0, "a sleep"); });
  check("mutex", [&] { require(!taken.try_lock_until(due), "a taken mutex"); });
  check("read lock", [&] { require(!written.try_lock_shared_until(due), "a taken lock"); });
  check("write lock", [&] { require(!written.try_lock_until(due), "a taken lock"); });
  check("join", [&] { ::pthread_clockjoin_np(holder.native_handle(), nullptr, CLOCK_MONOTONIC, &at); });
  check("futex", [&] { std::promise<void>().get_future().wait_until(due); });
  check("semaphore", [&] {
    sem_t empty;
    ::sem_init(&empty, 0, 0);
    require(::sem_clockwait(&empty, CLOCK_MONOTONIC, &at) == -1 && errno == ETIMEDOUT, "a semaphore's errno");
  });
  int zero = 0;
  int requeued = 0;
  check("requeued futex",
        [&] { ::syscall(SYS_futex, &zero, FUTEX_WAIT_REQUEUE_PI_PRIVATE, 0, &at, &requeued, 0); });
  check("futex with priority",
        [&] { ::syscall(SYS_futex, &holders_id, FUTEX_LOCK_PI2_PRIVATE, 0, &at, 0, 0); });
  check("several futexes", [&] {
    const futex_waitv one{.uaddr = reinterpret_cast<std::uintptr_t>(&zero), .flags = FUTEX_32};
    ::syscall(SYS_futex_waitv, &one, 1, 0, &at, CLOCK_MONOTONIC);
  });
  check("sleep and read by number", [&] {
    ::syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, TIMER_ABSTIME, &at, nullptr);
    ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &at);
    const Clock::time_point read{at.tv_sec * 1s + at.tv_nsec * 1ns};
    require(due <= read && read <= Clock::now(), "a read by number");
  });
  for (const clockid_t clock : {CLOCK_MONOTONIC, CLOCK_REALTIME}) {
    pthread_condattr_t kind;
    ::pthread_condattr_init(&kind);
    ::pthread_condattr_setclock(&kind, clock);
    pthread_cond_t condition;
    ::pthread_cond_init(&condition, &kind);
    std::mutex mutex;
    const std::scoped_lock lock(mutex);
    const auto end = cotime::read_clock(clock) + kSpan;
    at = to_timespec(end);
    while (::pthread_cond_timedwait(&condition, mutex.native_handle(), &at) == 0) {
    }
    require(cotime::read_clock(clock) >= end, "condition");
  }
  // The kernel ends these by itself, at its own rate.
  const auto later = [&] { return itimerspec{.it_value = to_timespec(due.time_since_epoch() + 1s)}; };
  itimerspec setting = later();
  const auto is_near = [&] {
    return setting.it_value.tv_sec <= 1 && (setting.it_value.tv_nsec > 0 || Clock::now() > due);
  };
  const int file = ::timerfd_create(CLOCK_MONOTONIC, 0);
  require(::timerfd_settime(file, TFD_TIMER_ABSTIME, &setting, nullptr) == 0 &&
              ::timerfd_gettime(file, &setting) == 0 && is_near(),
          "timerfd");
  timer_t timer{};
  require(::timer_create(CLOCK_MONOTONIC, nullptr, &timer) == 0, "a new timer");
  setting = later();
  require(::timer_settime(timer, TIMER_ABSTIME, &setting, nullptr) == 0 &&
              ::timer_gettime(timer, &setting) == 0 && is_near(),
          "timer");
  setting = {.it_value = to_timespec(10000s)};
  require(::timer_create(CLOCK_THREAD_CPUTIME_ID, nullptr, &timer) == 0 &&
              ::timer_settime(timer, TIMER_ABSTIME, &setting, nullptr) == 0 &&
              ::timer_gettime(timer, &setting) == 0 && setting.it_value.tv_sec / 10 == 999,
          "a budget of CPU time");
  ::_exit(0);
}
