// timer_cases CASE: programs with periodic timerfds. See plain.h.
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <thread>
#include <utility>

#include "beneath.h"
#include "plain.h"

namespace plain {
namespace {

constexpr Nanos kPeriod = 20ms;

int timer = -1;
Nanos next_expiry;

bool is_ready(Nanos patience = 30s) {
  pollfd expiry{timer, POLLIN, 0};
  return ::poll(&expiry, 1, static_cast<int>(patience / 1ms)) == 1;
}

void take_expiries(int reads) {
  for (int read = 0; read < reads && is_ready(); ++read) next_expiry += expiries(timer) * kPeriod;
  require(now() >= next_expiry - kPeriod, "an expiry came early");
}

// Leaves it on the schedule, and ready.
void start_timer() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  set_timer(timer, next_expiry = now() + kPeriod, kPeriod, TFD_TIMER_ABSTIME);
  take_expiries(3);
  require(is_ready(), "no expiry");
}

void set_again_and_again() {
  start_timer();
  const Nanos before = clock_offset();
  for (int round = 0; round < 16; ++round) {
    set_timer(timer, next_expiry = time_with_phase(kPeriod, kPeriod / 2) + kPeriod, kPeriod,
              TFD_TIMER_ABSTIME);
    take_expiries(1 + round % 2);
  }
  require(clock_offset() - before < 2 * kPeriod + 2ms, "the clock runs fast");
}

// Each process has every other expiry. Either may be held up between the kernel's answer and its next
// setting.
void read_by_two_processes() {
  start_timer();
  take_expiries(1);
  auto& told = *static_cast<std::atomic<std::int64_t>*>(shared_memory());
  for (int round = 0; round < 20; ++round) {
    in_child([&] { told += is_ready() ? expiries(timer) : 0; });
    told += is_ready() ? expiries(timer) : 0;
  }
  require(told <= (now() - next_expiry) / kPeriod + 4, "expiries were counted twice");
}

// A thread that serves another timer too takes turns with threads that serve none.
void read_by_many_threads() {
  start_timer();
  const int other = std::exchange(timer, ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK));
  set_timer(timer, next_expiry = time_with_phase(kPeriod, kPeriod / 2), kPeriod, TFD_TIMER_ABSTIME);
  take_expiries(2);
  std::array soonest{Nanos::max(), Nanos::max()};
  const auto read = [&](int kind) {
    take_expiries(1);
    soonest[kind] = std::min(soonest[kind], truth() - next_expiry);
  };
  for (int round = 0; round < 20; ++round) {
    expiries(other);
    read(0);
    expiries(other);
    std::thread(read, 1).join();
  }
  require(abs(soonest[0] - soonest[1]) < kPeriod / 4, "a timer's tick depends on the thread that reads it");
}

void forked_within_a_read() {
  start_timer();
  beneath::after_setting = [] { std::thread(in_child, [] { set_timer(timer, 1ms, 0ms); }).join(); };
  expiries(timer);
}

void stop() { set_timer(timer, 0s, 0s); }

void handler_within_a_read() {
  start_timer();
  handle(SIGUSR1, [](int) { stop(); });
  beneath::after_setting = [] { static_cast<void>(std::raise(SIGUSR1)); };
  require(expiries(timer) == 0 && !is_ready(3 * kPeriod), "a timer fired after its stop");
}

void stopped_within_a_read() {
  start_timer();
  beneath::after_reading = stop;
  require(expiries(timer) == 0 && !is_ready(3 * kPeriod), "a timer fired after its stop");
}

void put_off_within_a_read() {
  start_timer();
  beneath::after_reading = [] { set_timer(timer, 1h, kPeriod); };
  require(expiries(timer) == 0 && !is_ready(3 * kPeriod), "a timer fired an hour early");
  itimerspec setting{};
  require(::timerfd_gettime(timer, &setting) == 0 && setting.it_value.tv_sec / 100 == 35, "the hour is lost");
}

void put_off(const std::function<void()>& set) {
  start_timer();
  take_expiries(1);
  next_expiry = time_with_phase(kPeriod, kPeriod / 2) + 10 * kPeriod;
  set();
  take_expiries(4);
}

void set_through_a_duplicate() { set_timer(::dup(timer), next_expiry, kPeriod, TFD_TIMER_ABSTIME); }

// It works until 40 us before each tick. Time in which it is kept off its CPU looks spare.
void little_to_spare() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  set_timer(timer, next_expiry = now() + 200us, 200us, TFD_TIMER_ABSTIME);
  const long before = sleeps();
  for (int read = 0; read < 2000; ++read) {
    for (next_expiry += expiries(timer) * 200us; now() < next_expiry - 40us;) continue;
  }
  require(sleeps() - before > 500, "the thread no longer sleeps");
}

void overruns_once() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  set_timer(timer, 250us, 250us);
  for (int read = 0; read < 10; ++read) expiries(timer);
  for (const Nanos end = truth() + 260us; truth() < end;) continue;
  for (int punctual = 0; punctual < 3;) {
    expiries(timer);
    punctual = (truth() + 2us) % 250us < 7us ? punctual + 1 : 0;
  }
}

void polled_unseen() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  set_timer(timer, 10ms, 10ms);
  pollfd expiry{timer, POLLIN, 0};
  ::poll(&expiry, 1, 0);
  int refusals = 0;
  for (int round = 0; round < 30; ++round)
    refusals += ::syscall(SYS_poll, &expiry, 1, -1) == 1 && expiries(timer) == 0 ? 1 : 0;
  require(refusals < 5, "a readable timer gave nothing");
}

void drained() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  set_timer(timer, next_expiry = now() + 2ms, 2ms, TFD_TIMER_ABSTIME);
  for (int round = 0; round < 20; ++round) {
    require(is_ready(), "no expiry");
    while (const std::int64_t count = expiries(timer)) {
      for (next_expiry += count * 2ms; now() < next_expiry - 200us;) continue;
    }
  }
}

void pulses() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  Nanos expiry = now();
  set_timer(timer, expiry + 10ms, 10ms, TFD_TIMER_ABSTIME);
  Nanos least = Nanos::max();
  for (int tick = 0; tick < 50; ++tick) {
    sleep_to((expiry += expiries(timer) * 10ms) + 3ms);
    if (tick > 5) least = std::min(least, now() - expiry);
  }
  require(least < 6ms, "a pulse lasted until the next tick");
}

// A stall in the last plain read leaves the kernel's expiry on the tick, so the two ways take turns.
// Returns the most by which an expiry came early, which may be no more than `allowed`.
Nanos go_on_reading(const std::function<std::int64_t()>& otherwise, Nanos allowed = 0ns) {
  Nanos most{};
  if (timer < 0) timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  set_timer(timer, next_expiry = now() + 2ms, 2ms, TFD_TIMER_ABSTIME);
  for (int read = 0; read < 500; ++read) {
    next_expiry += (read % 100 < 10 ? expiries(timer) : otherwise()) * 2ms;
    most = std::max(most, next_expiry - 2ms - now());
    require(most <= allowed, "an expiry came too early");
  }
  return most;
}

void read_through_a_duplicate() {
  go_on_reading([] {
    static const int duplicate = ::fcntl(::dup(timer), F_DUPFD_CLOEXEC, 0);
    return expiries(duplicate);
  });
}

void read_through_an_older_duplicate() {
  go_on_reading([] {
    static const std::array duplicates{::dup(timer), ::dup(timer)};
    return expiries(duplicates[0]);
  });
}

void duplicated_before_it_is_set() {
  timer = static_cast<int>(::syscall(SYS_timerfd_create, CLOCK_MONOTONIC, 0));
  go_on_reading([duplicate = static_cast<int>(::syscall(SYS_dup, timer))] { return expiries(duplicate); });
}

// Each number that it gives up goes to another timer, or to a counter that is read.
void outlives_its_numbers() {
  go_on_reading([round = 0]() mutable {
    ::close(std::exchange(timer, ::dup(timer)));
    const int other = ++round % 3 == 0 ? ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK) : ::eventfd(7, 0);
    require(expiries(other) == (round % 3 == 0 ? 0 : 7), "another file was taken for the timer");
    ::close(other);
    return expiries(timer);
  });
}

// The child puts a file in the timer's place, from a number that was once another timer's.
void replaced_in_a_vforked_child() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  ::close(::timerfd_create(CLOCK_MONOTONIC, 0));
  static const int other = ::eventfd(0, 0);
  go_on_reading([] {
    alignas(16) static std::array<char, 65536> stack;
    const auto replace = [](void*) { return ::dup2(other, timer); };
    require(
        ::waitpid(::clone(replace, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr), nullptr, 0) > 0,
        "no child");
    return expiries(timer);
  });
}

// A system call that the C library does not see.
long call_directly(long number, long first, void* second = nullptr, long third = 0) {
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
  return number;
}

// As one does that another process sends.
void another_gets_a_duplicates_number() {
  go_on_reading([] {
    ::close(::dup(timer));
    const auto other = static_cast<int>(call_directly(SYS_timerfd_create, CLOCK_MONOTONIC));
    set_timer(other, 1h, 2ms);
    const std::int64_t count = expiries(timer);
    return ::close(other), count;
  });
}

void read_in_parts(const std::function<long(const iovec*)>& read) {
  go_on_reading([&] {
    std::int64_t count = 0;
    const std::array parts{iovec{&count, 3}, iovec{reinterpret_cast<char*>(&count) + 3, 5}};
    const std::array whole{iovec{&count, sizeof count}, iovec{}};  // Older kernels take only this.
    require(read(parts.data()) == sizeof count || read(whole.data()) == sizeof count, "a read failed");
    return count;
  });
}

void read_by_readv() {
  read_in_parts([](const iovec* parts) { return ::readv(timer, parts, 2); });
  read_in_parts([](const iovec* parts) { return ::syscall(SYS_readv, timer, parts, 2); });
}

void read_by_preadv2() {
  read_in_parts([](const iovec* parts) { return ::preadv2(timer, parts, 2, -1, 0); });
  read_in_parts([](const iovec* parts) { return ::syscall(SYS_preadv2, timer, parts, 2, -1L, 0, 0); });
}

// As io_uring does.
void read_directly() {
  const auto read = [] {
    std::int64_t count = 0;
    return call_directly(SYS_read, timer, &count, sizeof count), count;
  };
  require(go_on_reading(read, 300us) == 0ns, "an expiry came early");
}

// The kernel's timer is set again within each wait, which leaves it 0.2 ms over whole ones. poll() shows how
// late this machine wakes a thread.
void epoll_times_out() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  const int set = ::epoll_create1(0);
  epoll_event event{};
  std::array shortest{Nanos::max(), Nanos::max()};
  for (int round = 0; round < 100; ++round) {
    set_timer(timer, kPeriod, kPeriod);
    const Nanos before = now();
    beneath::after_setting = [before] {
      while ((now() - before) % 1ms < 800us) continue;
    };
    require((round % 2 == 0 ? ::epoll_wait(set, &event, 1, 17) : ::poll(nullptr, 0, 17)) == 0, "no time-out");
    shortest[round % 2] = std::min(shortest[round % 2], now() - before);
  }
  require(shortest[0] >= 17ms, "a time-out came early");
  require(shortest[0] < shortest[1] + 500us, "every time-out came late");
}

// Each signal comes between two stages of the wait.
void epoll_is_ended_only_by_a_handler() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  const int set = ::epoll_create1(0);
  epoll_event event{};
  handle(SIGUSR1, [](int) {});
  const auto wait_through = [&](int signal) {
    beneath::after_setting = nullptr;
    set_timer(timer, kPeriod, kPeriod);
    beneath::after_setting = [signal] { static_cast<void>(std::raise(signal)); };
    return ::epoll_wait(set, &event, 1, 50);
  };
  for (int round = 0; round < 5; ++round)
    require(wait_through(SIGCHLD) == 0, "an ignored signal ended a wait");
  while (wait_through(SIGUSR1) == 0) continue;
  require(errno == EINTR, "a wait failed");
}

void slow() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  const Nanos first = now() + 100ms;
  set_timer(timer, first, 3s, TFD_TIMER_ABSTIME);
  require(is_ready() && expiries(timer) > 0 && is_ready(), "no expiry");
  require(now() > first + 3s - 1ms || expiries(timer) == 0, "a read that may not block waited for a tick");
}

// The test takes the clock's trust after the line.
void blocked_until_signalled() {
  timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  handle(SIGUSR1, [](int) {});
  set_timer(timer, 1ms, 1h);
  while (expiries(timer) == 0) continue;
  std::thread([] {
    std::this_thread::sleep_for(200ms);
    ::dprintf(STDOUT_FILENO, "locked\n");
  }).detach();
  require(expiries(timer) == 0 && errno == EINTR, "the read was not interrupted");
}

}  // namespace
}  // namespace plain

int main(int /*argc*/, char** argv) {
  using namespace plain;
  return run_case(argv, {{"set_again_and_again", set_again_and_again},
                         {"read_by_two_processes", read_by_two_processes},
                         {"read_by_many_threads", read_by_many_threads},
                         {"forked_within_a_read", forked_within_a_read},
                         {"handler_within_a_read", handler_within_a_read},
                         {"stopped_within_a_read", stopped_within_a_read},
                         {"put_off_within_a_read", put_off_within_a_read},
                         {"put_off_through_a_duplicate", [] { put_off(set_through_a_duplicate); }},
                         {"put_off_by_a_child", [] { put_off([] { in_child(set_through_a_duplicate); }); }},
                         {"little_to_spare", little_to_spare},
                         {"slow", slow},
                         {"epoll_is_ended_only_by_a_handler", epoll_is_ended_only_by_a_handler},
                         {"replaced_in_a_vforked_child", replaced_in_a_vforked_child},
                         {"epoll_times_out", epoll_times_out},
                         {"read_through_an_older_duplicate", read_through_an_older_duplicate},
                         {"polled_unseen", polled_unseen},
                         {"read_by_readv", read_by_readv},
                         {"read_by_preadv2", read_by_preadv2},
                         {"read_directly", read_directly},
                         {"duplicated_before_it_is_set", duplicated_before_it_is_set},
                         {"outlives_its_numbers", outlives_its_numbers},
                         {"another_gets_a_duplicates_number", another_gets_a_duplicates_number},
                         {"read_through_a_duplicate", read_through_a_duplicate},
                         {"overruns_once", overruns_once},
                         {"drained", drained},
                         {"pulses", pulses},
                         {"blocked_until_signalled", blocked_until_signalled}});
}
