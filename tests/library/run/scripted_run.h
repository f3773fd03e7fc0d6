// A program under `cotime run`, on scripted time. The real loops, timers and clock offset run above a model
// of the kernel and of the reference. One thread runs at a time, and time passes only as the script says. So
// nothing here depends on how busy the machine is.
#pragma once

#include <functional>
#include <optional>

#include "common/base/time.h"
#include "library/run/ledger.h"

namespace cotime::run::scripted {

using namespace std::chrono_literals;

// The kernel wakes a thread this late, and a wait that spins ends this late.
constexpr Nanos kKernelLatency = 30us;
constexpr Nanos kSpinLatency = 100ns;

struct Machine {
  Nanos period = 1ms;        // `--period`.
  int kernel_ppm = 0;        // By how much the kernel's clock is faster than the reference.
  Nanos setting_cost = 2us;  // Of a timerfd_settime().
  bool relative_sleeps = false;
  bool has_one_cpu = false;  // As the library is told. Threads still never wait for each other.
};

// Runs `program` as the main thread, and returns once all threads have ended. The rest is for those threads.
void play(const Machine& machine, const std::function<void()>& program);

void start_thread(std::function<void()> body);
[[nodiscard]] bool main_has_ended();

// The reference, and the program's CLOCK_MONOTONIC.
[[nodiscard]] Nanos truth();
[[nodiscard]] Nanos now();

// How far the program's clock has been moved from the kernel's.
[[nodiscard]] Nanos gained();

// The next time of the program's clock at which the reference has this phase.
[[nodiscard]] Nanos time_with_phase(Nanos period, Nanos phase);

void sleep_to(Nanos deadline);
Nanos sleep_for(Nanos length);  // Gives what a signal has left of it.
void interrupt_next_wait(Nanos after);
void idle(Nanos span);
void work(Nanos span);

// A blocking timerfd. Its first expiry is an absolute time, unless `relative`.
[[nodiscard]] int new_timer();
void set_timer(int timer, Nanos first, Nanos period, bool relative = false);
std::int64_t expiries(int timer);
std::int64_t expiries_unseen(int timer);  // As io_uring reads them.
[[nodiscard]] int kernel_settings();      // So far, of all timers.

// What the agent was last told. `tick` is on the reference.
struct ToldSleep {
  Nanos period{};
  Nanos tick{};
  Nanos spare{};
  std::optional<Nanos> advance;
};
[[nodiscard]] ToldSleep last_told_sleep();

// The clock has no bound between these two, and then finds the reference to have leapt.
void lose_trust();
void regain_trust(Nanos leap);

// Goes through so many periods from `deadline`, and leaves that at the last one.
void run_loop(Nanos& deadline, Nanos period, int ticks);

// Starts a thread that loops until the main one ends, and lets it run for 20 periods. It fails the test if it
// has one tick twice, unless it `may_double`.
void loop_beside(Nanos deadline, Nanos period, bool may_double = false);

[[nodiscard]] inline bool is_on_tick(Nanos period) { return truth() % period <= 2 * kSpinLatency; }

}  // namespace cotime::run::scripted
