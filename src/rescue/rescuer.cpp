// The rescuer's thread takes no lock and allocates nothing, since a starved thread may hold any lock.
#include "rescue/rescuer.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/kernel_clocks.h"
#include "platform/scheduling.h"

namespace cotime::rescue {
namespace {

using Steady = std::chrono::steady_clock;

// A rescue lasts this long, and as long again passes after one that failed, unless the slack is shorter. It
// has room for the late round, which the daemon may have given up on, and for the one that this books. The
// threads sleep through most of it.
constexpr Nanos kTurn = std::chrono::milliseconds{40};

// In a row, with only a short wait for a gap. That may never meet the gap of a controller with the rounds'
// period.
constexpr int kMostHastyTurns = 8;

// Ends a sleep, and does nothing else. On a PREEMPT_RT kernel the timer of a normal thread is served by a
// kernel thread, which is starved too.
constexpr int kWakeSignal = SIGURG;

// With this much CPU time in each turn's length, a thread finishes a round within a few. A rescue would gain
// it little, and hold up a controller for a whole round.
constexpr Nanos kLeastProgress{50'000};

// A command may need milliseconds. It gets them in slices that hold a controller up for less than a round
// does.
constexpr Nanos kSlice = std::chrono::microseconds{100};
constexpr Nanos kBetweenSlices = 20 * kSlice;
constexpr Nanos kLongestPause = 10 * kTurn;  // Of a command that waits for a disk or for the daemon.
constexpr Nanos kLongestCommand = std::chrono::seconds{5};

// This is pthread_getcpuclockid(), for a thread's id.
Nanos cpu_time_of(const Pulse& pulse) {
  constexpr unsigned kOfOneThread = 6;
  timespec used{};
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(pulse.thread()) << 3 | kOfOneThread);
  static_cast<void>(::clock_gettime(clock, &used));  // A thread that has ended gets no loan either.
  return std::chrono::seconds{used.tv_sec} + Nanos{used.tv_nsec};
}

// Threads that have been lent a priority, for as long as this lives.
class Loans {
 public:
  explicit Loans(int priority) : lent_{priority} {}
  Loans(const Loans&) = delete;
  Loans& operator=(const Loans&) = delete;
  ~Loans() {
    for (const Boosted& boosted : boosted_) set(boosted.thread, boosted.policy, boosted.own);
  }

  void lend(pid_t thread) {
    Boosted boosted{.thread = thread, .policy = ::sched_getscheduler(thread)};
    if (boosted_.size() == boosted_.capacity() || ::sched_getparam(thread, &boosted.own) != 0) return;
    if (boosted.own.sched_priority < lent_.sched_priority && set(thread, SCHED_FIFO, lent_))
      boosted_.push_back(boosted);
  }

  void lend_to_all(int folder, pid_t except = 0) {
    alignas(dirent64) std::array<char, 4096> names{};
    ::lseek(folder, 0, SEEK_SET);
    const ssize_t size = ::getdents64(folder, names.data(), names.size());
    for (ssize_t at = 0; at < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(names.data() + at);
      const auto thread =
          static_cast<pid_t>(std::strtol(static_cast<const char*>(entry->d_name), nullptr, 10));
      if (thread > 0 && thread != except) lend(thread);
      at += entry->d_reclen;
    }
  }

 private:
  struct Boosted {
    pid_t thread;
    int policy;
    sched_param own{};
  };

  // The id must be one of this process's threads, and still be. What the thread starts does not inherit the
  // loan.
  static bool set(pid_t thread, int policy, const sched_param& priority) {
    return ::tgkill(::getpid(), thread, 0) == 0 &&
           ::sched_setscheduler(thread, policy | SCHED_RESET_ON_FORK, &priority) == 0;
  }

  sched_param lent_;
  boost::container::static_vector<Boosted, 64> boosted_;
};

}  // namespace

Rescuer::Rescuer(const Pulses& pulses, int priority)
    : pulses_(pulses), wanted_(priority), priority_(platform::granted_priority(priority)) {
  if (priority_ == 0) return;
  // A thread that stops being real-time gets the timer slack that its creator had.
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  struct sigaction wake{};
  wake.sa_handler = [](int) {};
  wake.sa_flags = SA_RESTART;
  ::sigaction(kWakeSignal, &wake, nullptr);
  threads_ = platform::Descriptor{::open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  calls_ = platform::Descriptor{::epoll_create1(EPOLL_CLOEXEC)};
  thread_ = std::jthread([this] { run(); });
  const sched_param own{priority_};
  ::pthread_setschedparam(thread_.native_handle(), SCHED_FIFO, &own);
}

Rescuer::~Rescuer() { stop_.ring(); }

void Rescuer::log_limit() const {
  if (priority_ < wanted_) {
    spdlog::info(
        "may use real-time priorities only up to {} (RLIMIT_RTPRIO), so a task that never yields can "
        "starve this agent",
        priority_);
  }
}

void Rescuer::listen_for(int calls) const {
  epoll_event wanted{.events = EPOLLIN};
  if (priority_ > 0) ::epoll_ctl(calls_.get(), EPOLL_CTL_ADD, calls, &wanted);
}

void Rescuer::run() {
  ::prctl(PR_SET_NAME, "cotime-rescuer");
  // A thread that got nowhere in its turn may be waiting for a lock that another starved thread holds.
  for (bool stuck = false; starving_ ? rest(next_look() - Steady::now())
                                     : rest(std::min(kTurn, pulses_.timing.slack()), next_look());) {
    stuck = rescue(stuck);
    std::ranges::transform(pulses_.both(), cpu_times_.begin(),
                           [](const Pulse* pulse) { return cpu_time_of(*pulse); });
  }
}

// Returns whether a thread was lent a priority, and is still overdue.
bool Rescuer::rescue(bool with_all_threads) {
  const Pulse::Time began = Steady::now();
  // No margin shortens the first wait, since a controller that yields must not be interrupted.
  const bool goes_on =
      starving_ && began - lifted_at_ < kTurn + kWaitForAGap && hasty_turns_ < kMostHastyTurns;
  hasty_turns_ = goes_on ? hasty_turns_ + 1 : 0;
  const Nanos wait = goes_on ? kLeastSlack : kWaitForAGap;
  int turns = 0;
  // The least priority gets the first place in a controller's next gap, and holds nobody up. The other is one
  // below this thread's, so that even a thread that spins for ever loses it again.
  for (const auto& [priority, time] : {std::pair{1, wait}, std::pair{std::max(priority_ - 1, 1), kTurn}}) {
    const auto threads = starved(began);
    if (threads.empty()) break;
    const bool lifts = ++turns == 2;
    if (lifts) lifted_at_ = Steady::now();
    if (lifts && command_) command_->starved = true;
    Loans loans(priority);
    for (const pid_t thread : threads) {
      loans.lend(thread);
      ::tgkill(::getpid(), thread, kWakeSignal);
    }
    if (lifts) loans.lend(pulses_.timing.thread());  // It may fall due meanwhile.
    if (with_all_threads) loans.lend_to_all(threads_.get());
    if (!(lifts ? rest(time) : await_gap(began, time))) return false;
    if (lifts) give_slice();
  }
  const bool stuck = turns > 0 && std::ranges::any_of(pulses_.both(), [this, began](const Pulse* pulse) {
                       return rescue_time(*pulse) <= began;
                     });
  starving_ = turns == 2 && !stuck;
  return stuck;
}

// It ends soon after a gap, since the next round may be starved in its turn. False once it is time to stop.
bool Rescuer::await_gap(Pulse::Time began, Nanos time) {
  const Pulse::Time end = Steady::now() + time;
  for (Nanos left = time; left > Nanos::zero() && !starved(began).empty(); left = end - Steady::now()) {
    if (!rest(std::min(left, pulses_.timing.slack()))) return false;
  }
  return true;
}

void Rescuer::give_slice() const {
  Loans loans(std::max(priority_ - 1, 1));
  loans.lend_to_all(threads_.get(), pulses_.timing.thread());  // A round in slices would be of no use.
  platform::sleep_for(kSlice);
}

Rescuer::Threads Rescuer::starved(Pulse::Time now) const {
  Threads threads;
  for (std::size_t index = 0; const Pulse* pulse : pulses_.both()) {
    const Nanos before = cpu_times_[index++];
    if (rescue_time(*pulse) <= now && cpu_time_of(*pulse) - before < kLeastProgress)
      threads.push_back(pulse->thread());
  }
  return threads;
}

// A command may be waiting for a round.
Pulse::Time Rescuer::rescue_time(const Pulse& pulse) const {
  const Pulse::Time due = pulse.due();
  return due == Pulse::Time::max() || starving_
             ? due
             : due + std::min(command_ ? kTurn : kUnbounded, pulse.slack());
}

// A thread that has not begun may do so at any moment.
Pulse::Time Rescuer::next_look() const {
  const Pulse::Time timing = rescue_time(pulses_.timing);
  const Pulse::Time main = rescue_time(pulses_.main);
  return std::max(timing, main) == Pulse::Time::max() ? Steady::now() : std::min(timing, main);
}

// Requires that `command_` is empty or due.
void Rescuer::attend_to_command(Pulse::Time now) {
  pollfd calls{.fd = calls_.get(), .events = POLLIN};
  const bool call_waits = ::poll(&calls, 1, 0) > 0;
  const Nanos timing = cpu_time_of(pulses_.timing);
  const Nanos used = read_clock(CLOCK_PROCESS_CPUTIME_ID) - read_clock(CLOCK_THREAD_CPUTIME_ID) - timing;
  if (!command_) {
    command_ = {.began = now, .progressed = now, .cpu_time = used};
  } else if (used - command_->cpu_time > kLeastProgress) {
    command_->progressed = now;
    command_->cpu_time = used;
  } else if (call_waits) {
    command_->starved = true;
  }
  if (now > std::min(command_->progressed + kLongestPause, command_->began + kLongestCommand))
    return command_.reset();
  if (command_->starved) give_slice();
  command_->due = Steady::now() + (command_->starved ? kBetweenSlices : kTurn);
}

// For `time`, and on until `idle_until` unless a command comes. False once it is time to stop.
bool Rescuer::rest(Nanos time, Pulse::Time idle_until) {
  for (const Pulse::Time soonest = Steady::now() + time;;) {
    const Pulse::Time until = command_ ? std::min(soonest, command_->due) : std::max(soonest, idle_until);
    std::array news{pollfd{.fd = stop_.descriptor(), .events = POLLIN},
                    pollfd{.fd = command_ ? -1 : calls_.get(), .events = POLLIN}};
    const timespec timeout = to_timespec(std::max<Nanos>(until - Steady::now(), {}));
    ::ppoll(news.data(), news.size(), &timeout, nullptr);
    if (news[0].revents != 0) return false;
    const Pulse::Time now = Steady::now();
    if (command_ ? now >= command_->due : news[1].revents != 0) attend_to_command(now);
    if (now >= soonest) return true;
  }
}

}  // namespace cotime::rescue
