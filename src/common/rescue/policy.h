// When the rescuer lends a thread real-time priority, how high, and for how long.
//
// It sleeps until a thread is overdue, and acts if that gets next to no CPU time. It first lends that thread
// the least priority, which gets it the next gap in a controller's work. If no gap comes, it lifts the thread
// over the controller for a short turn. Turns then follow one another until the controller leaves a gap,
// since only a round can show a failure of the counter.
//
// Lateness may also come from a crowd of agents on the same cores, whose rescues then starve one another.
// Only then do turns fail to get the timing thread its core, and the rescuer *gives way*: it rests long after
// each rescue, until the thread has long kept time or a turn shows a controller.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "common/rescue/pulse.h"
#include "common/rescue/scheduler.h"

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
// Each poll of a rescuer may interrupt a neighbour's round. So the more `guests` there are, the more of a
// short margin goes to the slack.
[[nodiscard]] constexpr Nanos slack_within(Nanos holdover_margin, Nanos sleep, std::int64_t guests = 1) {
  const Nanos slack = holdover_margin > Nanos::zero() ? (holdover_margin - kWaitForAGap) / 8
                                                      : std::max(4 * sleep, Pulse::kUsualSlack);
  const Nanos in_a_crowd = std::clamp(holdover_margin / 2, kWaitForAGap, Pulse::kUsualSlack);
  const Nanos least = kLeastSlack * std::clamp<std::int64_t>(guests, 1, in_a_crowd / kLeastSlack);
  return std::clamp<Nanos>(slack, least, std::chrono::seconds{1});
}

class Policy {
 public:
  // `priority` is the calling thread's own.
  Policy(const Pulses& pulses, int priority, Scheduler& scheduler)
      : pulses_(pulses), priority_(priority), scheduler_(scheduler) {}

  void run();  // Until the scheduler says to stop.

 private:
  using Threads = boost::container::static_vector<pid_t, 2>;

  // It is taken to be under way from a call until the threads that might be serving it fall idle.
  struct Command {
    Pulse::Time began;
    Pulse::Time progressed;
    Nanos cpu_time{};  // Of those threads, by then.
    Pulse::Time due;   // The next poll or slice.
    bool starved = false;
  };

  [[nodiscard]] bool gives_way() const;
  [[nodiscard]] bool await_next_poll();
  [[nodiscard]] bool rescue(bool with_all_threads);
  void end_turn(Pulse::Time began);
  [[nodiscard]] bool await_gap(Pulse::Time began, Nanos time);
  [[nodiscard]] Threads starved(Pulse::Time now) const;
  [[nodiscard]] Pulse::Time rescue_time(const Pulse& pulse) const;
  [[nodiscard]] Pulse::Time next_poll() const;
  void give_slice() const;  // To all but the timing thread.
  void attend_to_command(Pulse::Time now);
  [[nodiscard]] bool rest(Nanos time, Pulse::Time idle_until = {});

  const Pulses& pulses_;
  int priority_;
  Scheduler& scheduler_;
  std::array<Nanos, 2> cpu_times_{};  // Of the two threads, at the last poll.
  bool starving_ = false;             // The last poll found no gap in a controller's work.
  Pulse::Time lifted_at_;             // When the last turn above a controller began.
  int hasty_turns_ = 0;
  int failed_turns_ = 0;  // In a row.
  std::optional<Command> command_;
};

}  // namespace cotime::rescue
