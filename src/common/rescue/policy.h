// When the rescuer lends a thread real-time priority, how high, and for how long.
//
// It sleeps until a thread has used up most of its slack, which for the timing thread deadline.h sets. It
// then lends that thread the least priority, which gets it the next gap in a controller's work. If the thread
// has not done its work when the slack is over, the rescuer lifts it over the controller for a short turn.
// Turns then follow one another until the controller leaves room for a round.
//
// Lateness may also come from a crowd of agents on the same cores, whose rescues then starve one another.
// Only then do turns fail to get a round served, and the rescuer *gives way*: it rests after each rescue, for
// longer in a larger crowd, until the thread has long kept time or a turn shows a controller.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "common/rescue/pulse.h"
#include "common/rescue/scheduler.h"

namespace cotime::rescue {

// A controller of 100 Hz or more that sleeps at all has done so by then.
constexpr Nanos kWaitForAGap = std::chrono::milliseconds{10};

class Policy {
 public:
  // `priority` is the calling thread's own.
  Policy(const Pulses& pulses, int priority, Scheduler& scheduler)
      : pulses_(pulses), priority_(priority), scheduler_(scheduler) {}

  void run();  // Until the scheduler says to stop.

 private:
  struct Overdue {
    const Pulse* pulse;
    Nanos cpu_time;  // Of its thread, when the rescue began.
  };
  using Threads = boost::container::static_vector<Overdue, 2>;

  // It is taken to be under way from a call until the threads that might be serving it fall idle.
  struct Command {
    Pulse::Time began;
    Pulse::Time progressed;
    Nanos cpu_time{};  // Of those threads, by then.
    Pulse::Time due;   // The next poll or slice.
    bool starved = false;
  };

  [[nodiscard]] bool await_next_poll();
  [[nodiscard]] bool rescue(bool with_all_threads);
  void lend(const Threads& threads, int priority, bool with_all_threads);
  [[nodiscard]] Pulse::Time end_of_gap(Pulse::Time began) const;
  void end_turn(Pulse::Time began);
  [[nodiscard]] Nanos slack_of(const Pulse& pulse) const;
  [[nodiscard]] Nanos wait_for_a_gap(const Pulse& pulse) const;
  [[nodiscard]] Pulse::Time rescue_time(const Pulse& pulse) const;
  [[nodiscard]] Pulse::Time next_poll() const;
  void give_slice() const;  // To all but the timing thread.
  void attend_to_command(Pulse::Time now);
  [[nodiscard]] bool rest(Nanos time, Pulse::Time idle_until = {});

  const Pulses& pulses_;
  int priority_;
  Scheduler& scheduler_;
  bool starving_ = false;  // The last round that was rescued needed a lift, and that worked.
  int failed_turns_ = 0;   // In a row.
  std::optional<Command> command_;
};

}  // namespace cotime::rescue
