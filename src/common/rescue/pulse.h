// What the agent's threads tell those who look after them: the rescuer and the watchdog.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <chrono>

#include "common/base/time.h"
#include "common/rescue/alarm.h"

namespace cotime::rescue {

// One thread's word on when it will next have finished its work. It holds no pointer, so a child of fork()
// can read it.
class Pulse {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr Nanos kUsualSlack = std::chrono::milliseconds{40};
  // SYNCED is due 3 s after a pause, which the agent cannot see until it runs.
  static constexpr Nanos kLongestSlack = std::chrono::seconds{1};

  explicit Pulse(Timers timers = kernels_timers()) : alarm_(timers) {}

  // The thread has done its work, and will sleep for `rest`. No harm is done if it then comes `slack` late.
  void beat(Nanos rest, Nanos slack = kUsualSlack);

  // These are the two steps of beat(). The first gives the alarm's next time, which is seldom a new one. It
  // lies between a quarter and three quarters of the slack after `due`, so that the rescuer has the last
  // quarter to find the thread a gap.
  [[nodiscard]] static Time alarm_time(Time present, Time due, Nanos slack);
  void promise(pid_t thread, Time due, Nanos slack);

  // Time::max() until the first beat.
  [[nodiscard]] Time due() const { return due_; }
  [[nodiscard]] Nanos slack() const { return slack_; }
  [[nodiscard]] pid_t thread() const { return thread_; }
  [[nodiscard]] const Alarm& alarm() const { return alarm_; }  // It is silent while the thread is on time.

 private:
  Alarm alarm_;
  Time alarm_time_;  // Only the beating thread uses it.
  std::atomic<Time> due_ = Time::max();
  std::atomic<Nanos> slack_ = kUsualSlack;
  std::atomic<pid_t> thread_ = 0;
};

struct Pulses {
  Pulse timing;
  Pulse main;
  // What the rescues of other guests on the same cores need: see room_for_a_crowd().
  std::atomic<Nanos> crowd{};

  [[nodiscard]] std::array<const Pulse*, 2> both() const { return {&timing, &main}; }
};

}  // namespace cotime::rescue
