// Runs the daemon's start ahead of normal tasks, since the guests' margins are running out meanwhile.
//
// It takes the least real-time priority, and so interrupts no controller. Threads that are started meanwhile
// inherit it. A task that never yields would leave that priority nothing, so a second thread, which outranks
// such a task, ends the boost if it gets no CPU time, or takes too much.
#pragma once

#include <semaphore>
#include <thread>

namespace cotime::host {

class StartupBoost {
 public:
  // Boosts the calling thread. It does nothing if `wanted` is 0, or if the operator has chosen another
  // scheduling policy.
  explicit StartupBoost(int wanted);
  StartupBoost(const StartupBoost&) = delete;
  StartupBoost& operator=(const StartupBoost&) = delete;
  ~StartupBoost() { end(); }

  void end();

  // The highest real-time priority, up to `wanted`, that the daemon may take. It is 0 if there is none.
  [[nodiscard]] int granted() const { return granted_; }

 private:
  void guard(pthread_t starting);

  int granted_ = 0;
  std::binary_semaphore ended_{0};
  std::jthread guard_;
};

}  // namespace cotime::host
