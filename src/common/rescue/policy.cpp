#include "common/rescue/policy.h"

namespace cotime::rescue {
namespace {

// A rescue lasts this long, and as long again passes after one that failed, unless the slack is shorter. It
// has room for the late round, which the daemon may have given up on, and for the one that this books. The
// threads sleep through most of it.
constexpr Nanos kTurn = std::chrono::milliseconds{40};

// In a row, with only a short wait for a gap. That may never meet the gap of a controller with the rounds'
// period.
constexpr int kMostHastyTurns = 8;

// A rescue takes up to a quarter of a millisecond, so hundreds of rescuers that rest this long leave most of
// a core.
constexpr Nanos kRestInACrowd = std::chrono::seconds{1};
// A guest that waits to be SYNCED has a long slack, so it may keep time for a while on a host that is still
// full.
constexpr Nanos kCrowdIsOver = std::chrono::minutes{1};

// With this much CPU time in each turn's length, a thread finishes a round within a few. A rescue would gain
// it little, and hold up a controller for a whole round.
constexpr Nanos kLeastProgress{50'000};

// A command may need milliseconds. It gets them in slices that hold a controller up for less than a round
// does.
constexpr Nanos kSlice = std::chrono::microseconds{100};
constexpr Nanos kBetweenSlices = 20 * kSlice;
constexpr Nanos kLongestPause = 10 * kTurn;  // Of a command that waits for a disk or for the daemon.
constexpr Nanos kLongestCommand = std::chrono::seconds{5};

// A controller that yields must not be interrupted, however short the margin is. But on the shortest the
// slack counts as part of the wait, which still has room for a controller that takes the advised 85%.
Nanos full_wait_after(Nanos slack) { return slack > kLeastSlack ? kWaitForAGap : kWaitForAGap - kLeastSlack; }

// Takes back whatever is lent while it lives.
class BoostScope {
 public:
  explicit BoostScope(Scheduler& scheduler) : scheduler_(scheduler), older_(scheduler.boosts()) {}
  BoostScope(const BoostScope&) = delete;
  BoostScope& operator=(const BoostScope&) = delete;
  ~BoostScope() { scheduler_.take_back_all_but(older_); }

 private:
  Scheduler& scheduler_;
  std::size_t older_;
};

}  // namespace

void Policy::run() {
  // A thread that got nowhere in its turn may be waiting for a lock that another starved thread holds.
  for (bool stuck = false; await_next_poll();) {
    stuck = rescue(stuck);
    if (gives_way() && !rest(kRestInACrowd)) return;
  }
}

// One turn may fail because the whole machine stood still in it.
bool Policy::gives_way() const { return failed_turns_ >= 2; }

// False once it is time to stop.
bool Policy::await_next_poll() {
  const Pulse::Time began = scheduler_.now();
  const Pulse::Time soonest = began + std::min(kTurn, pulses_.timing.slack());
  if (!starving_ && !command_ && !scheduler_.await_alarm()) return false;
  if (scheduler_.now() - began >= kCrowdIsOver) failed_turns_ = 0;
  std::ranges::transform(pulses_.both(), cpu_times_.begin(),
                         [this](const Pulse* pulse) { return scheduler_.cpu_time_of(pulse->thread()); });
  return starving_ ? rest(next_poll() - scheduler_.now()) : rest(soonest - scheduler_.now(), next_poll());
}

// Returns whether a thread was lent a priority, and is still overdue.
bool Policy::rescue(bool with_all_threads) {
  const Pulse::Time began = scheduler_.now();
  const bool goes_on =
      starving_ && began - lifted_at_ < kTurn + kWaitForAGap && hasty_turns_ < kMostHastyTurns;
  hasty_turns_ = goes_on ? hasty_turns_ + 1 : 0;
  const Nanos wait = goes_on ? kLeastSlack : full_wait_after(pulses_.timing.slack());
  int turns = 0;
  // The least priority gets the first place in a controller's next gap, and holds nobody up. The other is one
  // below this thread's, so that even a thread that spins for ever loses it again.
  for (const auto& [priority, time] : {std::pair{1, wait}, std::pair{std::max(priority_ - 1, 1), kTurn}}) {
    const auto threads = starved(began);
    if (threads.empty()) break;
    const bool lifts = ++turns == 2;
    if (lifts) lifted_at_ = scheduler_.now();
    if (lifts && command_) command_->starved = true;
    const BoostScope boosts(scheduler_);
    for (const pid_t thread : threads) {
      scheduler_.lend(thread, priority);
      scheduler_.wake(thread);
    }
    if (lifts) scheduler_.lend(pulses_.timing.thread(), priority);  // It may fall due meanwhile.
    if (with_all_threads) scheduler_.lend_to_all(priority, 0);
    if (!(lifts ? rest(time) : await_gap(began, time))) return false;
    if (lifts) end_turn(began);
  }
  const bool stuck = turns > 0 && std::ranges::any_of(pulses_.both(), [this, began](const Pulse* pulse) {
                       return rescue_time(*pulse) <= began;
                     });
  starving_ = turns == 2 && !stuck;
  return stuck;
}

// The turn has failed if the timing thread got no core in it. At a stop it has ended, and has no CPU time.
void Policy::end_turn(Pulse::Time began) {
  give_slice();
  const pid_t thread = pulses_.timing.thread();
  const bool failed =
      scheduler_.cpu_time_of(thread) > Nanos::zero() && std::ranges::count(starved(began), thread) > 0;
  failed_turns_ = failed ? failed_turns_ + 1 : 0;
}

// It ends soon after a gap, since the next round may be starved in its turn. False once it is time to stop.
bool Policy::await_gap(Pulse::Time began, Nanos time) {
  const Pulse::Time end = scheduler_.now() + time;
  for (Nanos left = time; left > Nanos::zero() && !starved(began).empty(); left = end - scheduler_.now()) {
    if (!rest(std::min(left, pulses_.timing.slack()))) return false;
  }
  return true;
}

void Policy::give_slice() const {
  const BoostScope boosts(scheduler_);
  // A round in slices would be of no use.
  scheduler_.lend_to_all(std::max(priority_ - 1, 1), pulses_.timing.thread());
  scheduler_.sleep_for(kSlice);
}

Policy::Threads Policy::starved(Pulse::Time now) const {
  Threads threads;
  for (std::size_t index = 0; const Pulse* pulse : pulses_.both()) {
    const Nanos before = cpu_times_[index++];
    if (rescue_time(*pulse) <= now && scheduler_.cpu_time_of(pulse->thread()) - before < kLeastProgress)
      threads.push_back(pulse->thread());
  }
  return threads;
}

// A command may be waiting for a round.
Pulse::Time Policy::rescue_time(const Pulse& pulse) const {
  const Pulse::Time due = pulse.due();
  return due == Pulse::Time::max() || starving_
             ? due
             : due + std::min(command_ ? kTurn : kUnbounded, pulse.slack());
}

// A thread that has not begun may do so at any moment.
Pulse::Time Policy::next_poll() const {
  const Pulse::Time timing = rescue_time(pulses_.timing);
  const Pulse::Time main = rescue_time(pulses_.main);
  return std::max(timing, main) == Pulse::Time::max() ? scheduler_.now() : std::min(timing, main);
}

// Requires that `command_` is empty or due.
void Policy::attend_to_command(Pulse::Time now) {
  const Nanos used = scheduler_.cpu_time_of_others() - scheduler_.cpu_time_of(pulses_.timing.thread());
  if (!command_) {
    command_ = {.began = now, .progressed = now, .cpu_time = used};
  } else if (used - command_->cpu_time > kLeastProgress) {
    command_->progressed = now;
    command_->cpu_time = used;
  } else if (scheduler_.call_waits()) {
    command_->starved = true;
  }
  if (now > std::min(command_->progressed + kLongestPause, command_->began + kLongestCommand))
    return command_.reset();
  if (command_->starved) give_slice();
  command_->due = scheduler_.now() + (command_->starved ? kBetweenSlices : kTurn);
}

// For `time`, and on until `idle_until` unless a command comes. False once it is time to stop.
bool Policy::rest(Nanos time, Pulse::Time idle_until) {
  for (const Pulse::Time soonest = scheduler_.now() + time;;) {
    const Pulse::Time until = command_ ? std::min(soonest, command_->due) : std::max(soonest, idle_until);
    const Scheduler::Event event = scheduler_.wait_until(until, !command_);
    if (event == Scheduler::Event::kStop) return false;
    const Pulse::Time now = scheduler_.now();
    if (command_ ? now >= command_->due : event == Scheduler::Event::kCall) attend_to_command(now);
    if (now >= soonest) return true;
  }
}

}  // namespace cotime::rescue
