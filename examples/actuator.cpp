// Fires once a millisecond, at the same instant in every guest of a host. It follows docs/guide/real-time.md.
//
// An axis needs time to stop, so it goes safe while the clock is still SYNCED: as soon as SYNCED may end
// within that time, or at once on a disruption. It prints a line for each event, and stops on SIGINT or
// SIGTERM.
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <atomic>
#include <cotime.hpp>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace std::chrono_literals;
using cotime::Clock;

constexpr auto kPeriod = 1ms;
constexpr auto kPhase = 0ms;
constexpr auto kTolerance = 50us;
constexpr auto kMaxError = 1us;
constexpr auto kTimeToStop = 100ms;
constexpr sched_param kPriority{.sched_priority = 50};

std::atomic<bool> stopping{false};

// Only the thread that holds a tick touches it, so it needs no lock.
class Axis {
 public:
  explicit Axis(const Clock& clock) : clock_(clock) {}

  // It fires first, and then decides whether it may fire the next tick too.
  void serve(const Clock::Tick& tick) {
    if (armed_ && tick.outcome == Clock::Outcome::on_time) act("fired", tick.reading.time);
    if (armed_ && tick.outcome == Clock::Outcome::late) act("missed", tick.deadline);
    arm(tick.outcome != Clock::Outcome::untrusted && clock_.synced_until() > tick.reading.time + kTimeToStop);
  }

  void arm(bool armed) {
    if (std::exchange(armed_, armed) == armed) return;
    act(armed ? "armed" : "safe", clock_.now().time);
    std::cout.flush();
  }

 private:
  // Stands in for the hardware. A real controller would not print from this thread.
  static void act(const char* event, Clock::time_point time) {
    std::cout << event << ' ' << time.time_since_epoch().count() << '\n';
  }

  const Clock& clock_;
  bool armed_ = false;
};

// It works without the privilege for these, but fires late more often.
void become_real_time(int cpu) {
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  if (::sched_setaffinity(0, sizeof only, &only) != 0) std::perror("actuator: not pinned");
  if (::sched_setscheduler(0, SCHED_FIFO, &kPriority) != 0) std::perror("actuator: no real-time priority");
  ::prctl(PR_SET_TIMERSLACK, 1UL);
}

}  // namespace

int main() try {
  for (const int signal : {SIGINT, SIGTERM})
    static_cast<void>(std::signal(signal, [](int) { stopping = true; }));
  const Clock clock;
  Clock::Cycle cycle(clock, kPeriod, kPhase, kTolerance, kMaxError);
  Axis axis(clock);
  const auto run = [&](int cpu, bool backup) {
    become_real_time(cpu);
    while (!stopping) {
      const Clock::Tick tick = backup ? cycle.back_up() : cycle.wait();
      if (tick.outcome != Clock::Outcome::interrupted) axis.serve(tick);
    }
  };

  // The last CPU that it may use fires, and the one before, if there is one, backs it up.
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<std::jthread> threads;
  for (int cpu = CPU_SETSIZE - 1; cpu >= 0 && threads.size() < 2; --cpu) {
    if (CPU_ISSET(cpu, &allowed)) threads.emplace_back(run, cpu, !threads.empty());
  }
  if (::mlockall(MCL_CURRENT | MCL_FUTURE) != 0) std::perror("actuator: memory is not locked");
  threads.clear();
  axis.arm(false);
} catch (const std::exception& error) {
  std::cerr << "actuator: " << error.what() << '\n';
  return 3;
}
