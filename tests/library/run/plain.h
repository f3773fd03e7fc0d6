// For programs that know nothing of cotime, and that exit 1 unless they get what the kernel would give them.
// Stalls may delay any number of their ticks, so they judge phases by the soonest.
#pragma once

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <functional>
#include <map>
#include <string>

#include "common/base/kernel_clocks.h"

namespace plain {

using namespace std::chrono_literals;
using cotime::Nanos;
using cotime::to_timespec;

inline void require(bool holds, const char* otherwise) {
  if (holds) return;
  ::dprintf(STDERR_FILENO, "%s: %s\n", program_invocation_short_name, otherwise);
  ::_exit(1);
}

// The plant's reference, which is never moved.
inline Nanos truth() { return cotime::read_clock(CLOCK_MONOTONIC_RAW); }

// A page of zeros that forked children share.
inline void* shared_memory() {
  return ::mmap(nullptr, ::getpagesize(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}

inline auto& latest = *static_cast<std::atomic<Nanos>*>(shared_memory());

inline Nanos now() {
  Nanos seen = latest;
  const Nanos time = cotime::read_clock(CLOCK_MONOTONIC);
  require(time >= seen, "the clock went back");
  while (seen < time && !latest.compare_exchange_weak(seen, time)) continue;
  return time;
}

// By how much the program's clock is ahead of the truth.
inline Nanos clock_offset() {
  Nanos least = Nanos::max();
  for (int tries = 0; tries < 8; ++tries) {
    const Nanos before = truth();
    least = std::min(least, now() - before);
  }
  return least;
}

inline void sleep_to(Nanos deadline) {
  const timespec due = to_timespec(deadline);
  while (::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr) != 0) now();
  require(now() >= deadline, "a sleep ended early");
}

// The next time of the program's clock at which the truth has this phase.
inline Nanos time_with_phase(Nanos period, Nanos phase) {
  return ((truth() - phase) / period + 1) * period + phase + clock_offset();
}

inline long sleeps() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

inline void set_timer(int timer, Nanos first, Nanos period, int flags = 0) {
  const itimerspec setting{to_timespec(period), to_timespec(first)};
  require(::timerfd_settime(timer, flags, &setting, nullptr) == 0, "a timer could not be set");
}

// 0 if the read fails.
inline std::int64_t expiries(int timer) {
  std::int64_t count = 0;
  return ::read(timer, &count, sizeof count) > 0 ? count : 0;
}

inline void handle(int signal, void (*handler)(int), int flags = 0) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = flags;
  ::sigaction(signal, &action, nullptr);
}

inline void in_child(const std::function<void()>& work) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(30);
    work();
    ::_exit(0);
  }
  int status = 0;
  while (::waitpid(child, &status, 0) != child) require(errno == EINTR, "no child");
  require(status == 0, WIFSIGNALED(status) ? ::strsignal(WTERMSIG(status)) : "a child failed");
}

// Becomes this program again, which run_case() then ends unless its clock has gone back.
inline void execute_again() {
  std::array<char, 32> time{};
  static_cast<void>(std::snprintf(time.data(), time.size(), "%ld", now().count()));
  static_cast<void>(std::signal(SIGUSR1, SIG_IGN));  // One may be on its way, and exec() drops the handler.
  ::execl("/proc/self/exe", "again", "after", time.data(), nullptr);
  require(false, "no exec");
}

inline int run_case(char** words, const std::map<std::string, std::function<void()>>& cases,
                    Nanos began = now()) {
  ::alarm(30);
  if (words[1] == std::string("after")) {
    require(began >= Nanos{std::stol(words[2])}, "the clock went back at exec");
  } else {
    cases.at(words[1])();
  }
  ::_exit(0);
}

}  // namespace plain
