// Gets the agent its turn beside a real-time task that never yields.
//
// The agent's threads run at normal priority, so they never preempt a controller that leaves them any time.
// This one thread is real-time. It sleeps until another is overdue and gets next to no CPU time, and then
// lends that one real-time priority for a short turn. journal/real-time-agent.md compares this with an agent
// that is always real-time.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <thread>

#include "guest/pulse.h"
#include "platform/descriptor.h"
#include "platform/stop_signal.h"

namespace cotime::guest {

// How late a round may come. Most of the holdover margin is kept for the daemon's outages. And however long
// the margin is, SYNCED is due 3 s after a pause, which the agent cannot see until it runs.
//
// A guest with no margin has no dropout to fear. If it sleeps long, it is making room for a crowd or for a
// daemon that is starting, and prompt rescues would take that room.
[[nodiscard]] constexpr Nanos slack_within(Nanos holdover_margin, Nanos sleep) {
  return std::min<Nanos>(holdover_margin > Nanos::zero() ? holdover_margin / 8 : 4 * sleep,
                         std::chrono::seconds{1});
}

class Rescuer {
 public:
  // Uses priorities up to `priority`, as far as the process may. With none it does nothing. Construct it
  // before the threads that it is to look after.
  Rescuer(const Pulses& pulses, int priority);
  Rescuer(const Rescuer&) = delete;
  Rescuer& operator=(const Rescuer&) = delete;
  ~Rescuer();

 private:
  using Threads = boost::container::static_vector<pid_t, 2>;

  void run();
  [[nodiscard]] bool rescue(bool with_all_threads);
  [[nodiscard]] Threads starved(Pulse::Time now) const;
  [[nodiscard]] Pulse::Time next_look() const;
  [[nodiscard]] bool rest(Nanos time) const;

  const Pulses& pulses_;
  int priority_;
  std::array<Nanos, 2> cpu_times_{};  // Of the two threads, at the last look.
  platform::Descriptor threads_;      // The folder that lists them.
  platform::Doorbell stop_;
  std::jthread thread_;
};

}  // namespace cotime::guest
