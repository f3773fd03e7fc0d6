// Keeps the agent's housekeeping out of the controllers' way.
//
// A controller takes its CPU back at once from a thread that computes. But many kernels let a system call end
// first, and a cold one takes tens of microseconds. So housekeeping is cut into pieces, and each piece waits
// for a gap that has room for it. Where there is no gap, the pieces keep apart. A flush cannot be cut, since
// it goes on whenever the disk answers. So disk work moves to a CPU that has no cycle, if the agent may use
// one.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "servo/rounds/slack.h"

namespace cotime::guest {

// The time until the next spell of housekeeping, by the machine's clock.
class Countdown {
 public:
  explicit Countdown(Nanos length);

  [[nodiscard]] Nanos left() const;  // It stops at zero.

 private:
  Nanos end_;
};

// Any thread but the timing thread may use this. Work on a detached thread must hold a shared_ptr to it.
class HousekeepingPacer {
 public:
  // The main thread calls this as each spell of housekeeping begins. `now` is the guest's counter.
  // An `urgent` spell may restore the clock's bound, so its pieces do not wait.
  //
  // It also frees the disk work of earlier spells to use every CPU again, since a real-time program that the
  // table does not show may be starving it.
  void begin_spell(const clock::CycleTable& table, RawTime now, bool urgent = false);

  // Returns when a piece of work can begin. Whatever the table says, no wait lasts beyond 20 ms into the
  // spell.
  void await_slack();

  // Runs `work` on the calling thread, which may wait for up to 20 ms before it and after it.
  void do_disk_work(const std::function<void()>& work);

 private:
  void wait_for_gap(bool within_spell);
  void leave_cycles();
  void end_move();

  std::mutex mutex_;
  rounds::Slack slack_;
  RawTime began_{};
  // `began_` on CLOCK_MONOTONIC, since a detached thread may outlive the counter's file.
  Nanos began_monotonic_{};
  bool urgent_ = false;
  bool outranks_controllers_ = false;        // True while the rescuer boosts the main thread.
  std::vector<int> allowed_;                 // The main thread's CPUs, if there is any cycle.
  std::map<pid_t, std::vector<int>> moved_;  // Each thread, and the CPUs that it goes back to.
};

}  // namespace cotime::guest
