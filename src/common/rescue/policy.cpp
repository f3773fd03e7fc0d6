#include "common/rescue/policy.h"

namespace cotime::rescue {
namespace {

// A lift lasts this long. It has room for the late round, which the daemon may have given up on, and for the
// one that this books. The threads sleep through most of it.
constexpr Nanos kTurn = std::chrono::milliseconds{40};

// A guest that waits to be SYNCED has a long slack, so it may keep time for a while on a host that is still
// full.
constexpr Nanos kCrowdIsOver = std::chrono::minutes{1};

// With less CPU time between two polls, no thread is serving a command.
constexpr Nanos kLeastProgress{50'000};

// A command may need milliseconds. It gets them in slices that hold a controller up for less than a round
// does.
constexpr Nanos kSlice = std::chrono::microseconds{100};
constexpr Nanos kBetweenSlices = 20 * kSlice;
constexpr Nanos kLongestPause = 10 * kTurn;  // Of a command that waits for a disk or for the daemon.
constexpr Nanos kLongestCommand = std::chrono::seconds{5};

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

template <class Threads, class Test>
void drop_from(Threads& threads, Test test) {
  threads.erase(std::remove_if(threads.begin(), threads.end(), test), threads.end());
}

}  // namespace

void Policy::run() {
  // A thread that got nowhere in its turn may be waiting for a lock that another starved thread holds.
  for (bool stuck = false; await_next_poll();) {
    stuck = rescue(stuck);
    // One turn may fail because the whole machine stood still in it.
    if (failed_turns_ >= 2 && !rest(std::max(kTurn, pulses_.crowd.load()))) return;
  }
}

// False once it is time to stop.
bool Policy::await_next_poll() {
  const Pulse::Time began = scheduler_.now();
  if (!starving_ && !command_ && !scheduler_.await_alarm()) return false;
  if (scheduler_.now() - began >= kCrowdIsOver) failed_turns_ = 0;
  return rest({}, next_poll());
}

// Returns whether a thread was lifted, and is still overdue.
bool Policy::rescue(bool with_all_threads) {
  const Pulse::Time began = scheduler_.now();
  Threads threads;
  for (const Pulse* pulse : pulses_.both()) {
    if (rescue_time(*pulse) <= began) threads.push_back({pulse, scheduler_.cpu_time_of(pulse->thread())});
  }
  const auto has_timing = [&] { return !threads.empty() && threads.front().pulse == &pulses_.timing; };
  const bool goes_on = starving_;
  const bool judges_timing = threads.empty() || has_timing();
  // The least priority gets the first place in a controller's next gap, and holds nobody up.
  if (const Nanos wait = end_of_gap(began) - began; !threads.empty() && wait > Nanos::zero()) {
    const BoostScope boosts(scheduler_);
    lend(threads, 1, with_all_threads);
    if (!rest(wait)) return false;
  }
  const Pulse::Time now = scheduler_.now();
  drop_from(threads, [&](Overdue one) {
    return one.pulse->due() > began || one.pulse->due() + slack_of(*one.pulse) > now;
  });
  const Nanos lateness = threads.empty() ? Nanos::zero() : now - threads.front().pulse->due();
  // A thread that has its core nearly all the time would gain nothing.
  drop_from(threads, [&](Overdue one) {
    return scheduler_.cpu_time_of(one.pulse->thread()) - one.cpu_time > (now - began) * 3 / 4;
  });
  if (judges_timing) starving_ = has_timing();
  if (threads.empty()) {
    // It may hang, and then the watchdog needs the core.
    if (lateness > Nanos::zero()) static_cast<void>(rest(std::min(lateness, kTurn)));
    return false;
  }

  if (command_) command_->starved = true;
  // It is one below this thread's, so that even a thread that spins for ever loses it again.
  const int priority = std::max(priority_ - 1, 1);
  const BoostScope boosts(scheduler_);
  lend(threads, priority, with_all_threads);
  scheduler_.lend(pulses_.timing.thread(), priority);  // It may fall due meanwhile.
  if (!rest(kTurn)) return false;
  // After one late round, the other threads still get the controller's gaps.
  if (goes_on) give_slice();
  end_turn(began);
  return std::ranges::any_of(threads, [began](Overdue one) { return one.pulse->due() <= began; });
}

void Policy::lend(const Threads& threads, int priority, bool with_all_threads) {
  for (const Overdue& overdue : threads) {
    scheduler_.lend(overdue.pulse->thread(), priority);
    scheduler_.wake(overdue.pulse->thread());
  }
  if (with_all_threads) scheduler_.lend_to_all(priority, 0);
}

// The wait for one thread's gap must not make the other's rescue late.
Pulse::Time Policy::end_of_gap(Pulse::Time began) const {
  Pulse::Time end = Pulse::Time::max();
  for (const Pulse* pulse : pulses_.both()) {
    const Pulse::Time time = rescue_time(*pulse);
    end = std::min(end, time <= began ? began + wait_for_a_gap(*pulse) : time);
  }
  return end;
}

// The turn has failed if it got no round served. At a stop the timing thread has ended, and has no CPU time.
void Policy::end_turn(Pulse::Time began) {
  const Pulse& timing = pulses_.timing;
  const bool failed = timing.due() <= began || timing.slack() == Nanos::zero();
  starving_ = starving_ && !failed;
  failed_turns_ = failed && scheduler_.cpu_time_of(timing.thread()) > Nanos::zero() ? failed_turns_ + 1 : 0;
}

void Policy::give_slice() const {
  const BoostScope boosts(scheduler_);
  // A round in slices would be of no use.
  scheduler_.lend_to_all(std::max(priority_ - 1, 1), pulses_.timing.thread());
  scheduler_.sleep_for(kSlice);
}

// A command may be waiting for a round. And a controller that has left no room will hardly leave any soon.
Nanos Policy::slack_of(const Pulse& pulse) const {
  const bool starves = starving_ && &pulse == &pulses_.timing;
  return std::min(pulse.slack(), starves ? kWaitForAGap : command_ ? kTurn : kUnbounded);
}

Nanos Policy::wait_for_a_gap(const Pulse& pulse) const {
  const bool starves = starving_ && &pulse == &pulses_.timing;
  return starves ? slack_of(pulse) : std::min(slack_of(pulse) / 4, kWaitForAGap);
}

Pulse::Time Policy::rescue_time(const Pulse& pulse) const {
  const Pulse::Time due = pulse.due();
  return due == Pulse::Time::max() ? due : due + slack_of(pulse) - wait_for_a_gap(pulse);
}

// A thread that has not begun may do so at any moment.
Pulse::Time Policy::next_poll() const {
  const Pulse::Time timing = rescue_time(pulses_.timing);
  const Pulse::Time main = rescue_time(pulses_.main);
  const bool begun = std::max(timing, main) != Pulse::Time::max();
  return std::min({timing, main, begun ? Pulse::Time::max() : scheduler_.now() + kTurn});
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

// For `time`, and on until `idle_until` unless a command needs a look. False once it is time to stop.
bool Policy::rest(Nanos time, Pulse::Time idle_until) {
  for (const Pulse::Time soonest = scheduler_.now() + time;;) {
    const Pulse::Time until =
        std::min(std::max(soonest, idle_until), command_ ? command_->due : Pulse::Time::max());
    const Scheduler::Event event = scheduler_.wait_until(until, !command_);
    if (event == Scheduler::Event::kStop) return false;
    const Pulse::Time now = scheduler_.now();
    if (command_ ? now >= command_->due : event == Scheduler::Event::kCall) attend_to_command(now);
    if (now >= soonest) return true;
  }
}

}  // namespace cotime::rescue
