// A controller that knows nothing of cotime.
//
//   periodic WAY:PERIOD_NS[:PERIOD_NS]...
//
// Each argument is a thread. A way is sleep, skip, until, timerfd or epoll. Only epoll takes several periods.
// Each tick prints the argument's number, the period, CLOCK_MONOTONIC_RAW, the lateness by the thread's own
// clock, and how far that clock leads the raw one. SIGUSR1 prints "signal".
// It exits 1 if its clock goes back or a wait ends early, and 0 at the end of its input.
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <map>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

#include "plain.h"

namespace {

using namespace plain;

void fire(int argument, Nanos period, Nanos deadline) {
  const Nanos fired = truth();
  const Nanos lateness = now() - deadline;
  require(lateness >= Nanos{}, "a wait ended early");
  ::dprintf(STDOUT_FILENO, "%d %ld %ld %ld %ld\n", argument, period.count(), fired.count(), lateness.count(),
            (deadline + lateness - fired).count());
}

// A loop that skips leaves out two ticks in every five, as if it had overrun twice running.
void sleep_loop(int argument, Nanos period, bool skips) {
  Nanos deadline = now();
  for (unsigned tick = 0;; ++tick) {
    deadline += period * (skips && tick > 5 && tick % 3 != 0 ? 2 : 1);
    const timespec due = to_timespec(deadline);
    while (::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr) != 0) now();
    fire(argument, period, deadline);
  }
}

// As ros2_control has it. The C++ library turns each deadline into a relative sleep.
void sleep_until_loop(int argument, Nanos period) {
  for (auto deadline = std::chrono::steady_clock::now();;) {
    std::this_thread::sleep_until(deadline += period);
    fire(argument, period, deadline.time_since_epoch());
  }
}

void timer_loop(int argument, const std::vector<Nanos>& periods, bool polls) {
  const int poll = ::epoll_create1(0);
  std::map<int, std::pair<Nanos, Nanos>> timers;
  epoll_event event{.events = EPOLLIN};
  for (const Nanos period : periods) {
    const int timer = event.data.fd = ::timerfd_create(CLOCK_MONOTONIC, polls ? TFD_NONBLOCK : 0);
    Nanos start;
    do {  // Until the start of a relative timer is known well.
      start = now();
      const itimerspec setting{to_timespec(period), to_timespec(polls ? period : start + period)};
      require(::timerfd_settime(timer, polls ? 0 : TFD_TIMER_ABSTIME, &setting, nullptr) == 0, "no timer");
    } while (now() - start > std::chrono::microseconds{20});
    timers[timer] = {period, start};
    ::epoll_ctl(poll, EPOLL_CTL_ADD, timer, &event);
  }
  for (;;) {
    if (polls && ::epoll_wait(poll, &event, 1, -1) != 1) continue;
    auto& [period, deadline] = timers[event.data.fd];
    std::int64_t expiries = 0;
    require(::read(event.data.fd, &expiries, sizeof expiries) > 0, "a ready timer could not be read");
    fire(argument, period, deadline += expiries * period);
    itimerspec setting{};
    require(::timerfd_gettime(event.data.fd, &setting) == 0 && Nanos{setting.it_value.tv_nsec} <= period,
            "a timer's next expiry is over a period away");
  }
}

void run_thread(int argument, const char* text) {
  std::istringstream words(text);
  std::string way;
  std::getline(words, way, ':');
  std::vector<Nanos> periods;
  for (std::string word; std::getline(words, word, ':');) periods.emplace_back(std::stol(word));
  if (way == "sleep" || way == "skip") sleep_loop(argument, periods.at(0), way == "skip");
  if (way == "until") sleep_until_loop(argument, periods.at(0));
  timer_loop(argument, periods, way == "epoll");
}

}  // namespace

int main(int argc, char** argv) {
  static_cast<void>(std::signal(SIGUSR1, [](int) {
    if (::write(STDOUT_FILENO, "signal\n", 7) < 0) ::_exit(1);
  }));
  for (int i = 1; i < argc; ++i) std::thread(run_thread, i, argv[i]).detach();
  while (std::getchar() != EOF) {
  }
  ::_exit(0);
}
