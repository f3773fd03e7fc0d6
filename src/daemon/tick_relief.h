// Keeps the main thread's ticks going while it works in the folder of regions.
//
// The kernel has one lock for a folder, which even the search for a missing name takes. Guests that boot
// queue for it, each waiting for a core, so any such call may last for seconds. The guests that are served,
// and the supervisor, must not wait for that.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "common/base/time.h"

namespace cotime::host {

class TickRelief {
 public:
  // Several times the whole boot of a full host. After that the main thread counts as hung.
  static constexpr Nanos kPatience = std::chrono::seconds{30};

  // Construct it on the main thread. `tick` is called on another, but only during cover().
  TickRelief(Nanos period, std::function<void()> tick, Nanos patience = kPatience);
  TickRelief(const TickRelief&) = delete;
  TickRelief& operator=(const TickRelief&) = delete;
  ~TickRelief() = default;

  // Does the `work`, which must share nothing unguarded with a tick.
  void cover(const std::function<void()>& work);

  // The main thread calls this after each of its own ticks.
  void note_tick() { ticked_ = Steady::now(); }

 private:
  using Steady = std::chrono::steady_clock;

  void run(const std::stop_token& stop, Nanos period, Nanos patience);

  std::function<void()> tick_;
  std::mutex turn_;  // For ticks, and for `ticked_`.
  std::unique_lock<std::mutex> main_threads_turn_{turn_};
  Steady::time_point ticked_ = Steady::now();
  std::jthread thread_;
};

}  // namespace cotime::host
