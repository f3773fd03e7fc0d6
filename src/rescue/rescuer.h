// Gets the agent its turn beside a real-time task that never yields.
//
// The agent's threads run at normal priority, so they never preempt a controller that leaves them any time.
// This one thread is real-time. It sleeps until another is overdue and gets next to no CPU time, and then
// lends that one real-time priority for a short turn. Turns then follow one another until the controller
// leaves a gap, since only a round can show a failure of the counter. journal/real-time-agent.md compares
// this with an agent that is always real-time.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <thread>

#include "platform/descriptor.h"
#include "platform/stop_signal.h"
#include "rescue/pulse.h"

namespace cotime::rescue {

// A controller of 100 Hz or more that sleeps at all has done so by then.
constexpr Nanos kWaitForAGap = std::chrono::milliseconds{10};

// A thread whose core is free has finished a round by then.
constexpr Nanos kLeastSlack = std::chrono::milliseconds{1};

// How late a round may come. Most of the holdover margin is kept for the daemon's outages. And however long
// the margin is, SYNCED is due 3 s after a pause, which the agent cannot see until it runs.
//
// A guest with no margin has no dropout to fear. If it sleeps long, it is making room for a crowd or for a
// daemon that is starting, and prompt rescues would take that room.
//
// Each look of a rescuer may interrupt a neighbour's round. So the more `guests` there are, the more of a
// short margin goes to the slack.
[[nodiscard]] constexpr Nanos slack_within(Nanos holdover_margin, Nanos sleep, std::int64_t guests = 1) {
  const Nanos slack = holdover_margin > Nanos::zero() ? (holdover_margin - kWaitForAGap) / 8
                                                      : std::max(4 * sleep, Pulse::kUsualSlack);
  const Nanos in_a_crowd = std::clamp(holdover_margin / 2, kWaitForAGap, Pulse::kUsualSlack);
  const Nanos least = kLeastSlack * std::clamp<std::int64_t>(guests, 1, in_a_crowd / kLeastSlack);
  return std::clamp<Nanos>(slack, least, std::chrono::seconds{1});
}

class Rescuer {
 public:
  // Uses priorities up to `priority`, as far as the process may. With none it does nothing. Construct it
  // before the threads that it is to look after.
  Rescuer(const Pulses& pulses, int priority);
  Rescuer(const Rescuer&) = delete;
  Rescuer& operator=(const Rescuer&) = delete;
  ~Rescuer();

  void log_limit() const;  // If it has less priority than was asked for.

  // After a call at this socket, the other threads get short turns if they are starved.
  // So only those may reach it who may interrupt a controller.
  void listen_for(int calls) const;

 private:
  using Threads = boost::container::static_vector<pid_t, 2>;

  // It is taken to be under way from a call until the threads that might be serving it fall idle.
  struct Command {
    Pulse::Time began;
    Pulse::Time progressed;
    Nanos cpu_time{};  // Of those threads, by then.
    Pulse::Time due;   // The next look or slice.
    bool starved = false;
  };

  void run();
  [[nodiscard]] bool rescue(bool with_all_threads);
  [[nodiscard]] bool await_gap(Pulse::Time began, Nanos time);
  [[nodiscard]] Threads starved(Pulse::Time now) const;
  [[nodiscard]] Pulse::Time rescue_time(const Pulse& pulse) const;
  [[nodiscard]] Pulse::Time next_look() const;
  void give_slice() const;  // To all but the timing thread.
  void attend_to_command(Pulse::Time now);
  [[nodiscard]] bool rest(Nanos time, Pulse::Time idle_until = {});

  const Pulses& pulses_;
  int wanted_;
  int priority_;
  std::array<Nanos, 2> cpu_times_{};  // Of the two threads, at the last look.
  bool starving_ = false;             // The last look found no gap in a controller's work.
  Pulse::Time lifted_at_;             // When the last turn above a controller began.
  int hasty_turns_ = 0;
  platform::Descriptor threads_;  // The folder that lists them.
  platform::Descriptor calls_;    // Readable while one waits.
  std::optional<Command> command_;
  platform::Doorbell stop_;
  std::jthread thread_;
};

}  // namespace cotime::rescue
