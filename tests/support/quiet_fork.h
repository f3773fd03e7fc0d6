// A fork for tests whose process has other threads.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <string>
#include <thread>

namespace cotime {

inline bool other_threads_sleep() {
  const std::filesystem::directory_iterator threads("/proc/self/task");
  return std::all_of(begin(threads), end(threads), [](const std::filesystem::path& thread) {
    std::string line;
    if (thread.filename() == std::to_string(::gettid()) ||
        !std::getline(std::ifstream(thread / "stat"), line))
      return true;
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
    // Work that only rests must end, since it may wake and allocate just at the fork.
    std::string call;
    std::ifstream(thread / "syscall") >> call;
    if (call == "running" || call == std::to_string(SYS_clock_nanosleep)) return false;
#endif
    return line.at(line.rfind(')') + 2) == 'S';
  });
}

// The sanitizers' allocators do not guard their locks against a fork, so one that a running thread holds
// would stay locked in the child. This waits until no other thread runs. A child that hangs is ended by
// SIGALRM.
inline pid_t quiet_fork() {
  using namespace std::chrono_literals;
  constexpr unsigned kDeadlineSeconds = 120;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{kDeadlineSeconds};
  // One look is not enough, since a thread may only be waiting for a lock that the look itself holds.
  for (int quiet_looks = 0; (quiet_looks = other_threads_sleep() ? quiet_looks + 1 : 0) < 2;) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("another thread never sleeps");
    std::this_thread::sleep_for(100us);
  }
  const pid_t child = ::fork();
  if (child == 0) ::alarm(kDeadlineSeconds);
  return child;
}

}  // namespace cotime
