// What the agent's threads tell those who look after them: the rescuer and the watchdog.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <chrono>

#include "base/time.h"

namespace cotime::rescue {

// One thread's word on when it will next have finished its work. It holds no pointer, so another process can
// read it.
class Pulse {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr Nanos kUsualSlack = std::chrono::milliseconds{40};

  // The thread has done its work, and will sleep for `rest`. No harm is done if it then comes `slack` late.
  void beat(Nanos rest, Nanos slack = kUsualSlack);

  // Time::max() until the first beat.
  [[nodiscard]] Time due() const { return due_; }
  [[nodiscard]] Nanos slack() const { return slack_; }
  [[nodiscard]] pid_t thread() const { return thread_; }

 private:
  std::atomic<Time> due_ = Time::max();
  std::atomic<Nanos> slack_ = kUsualSlack;
  std::atomic<pid_t> thread_ = 0;
};

struct Pulses {
  Pulse timing;
  Pulse main;

  [[nodiscard]] std::array<const Pulse*, 2> both() const { return {&timing, &main}; }
};

}  // namespace cotime::rescue
