// A controller: real-time-loop PERIOD_NS WORK_NS PHASE_NS [busy]. It prints a line as it begins, and ends by
// itself. With `busy` it has a normal thread that never sleeps, and prints a line for each period in which
// the kernel stopped it in that thread's favour. Keep it on one core.
#include <sched.h>

#include <atomic>
#include <chrono>
#include <iostream>
#include <span>
#include <string>
#include <thread>
#include <utility>

int main(int count, char** words) {
  using namespace std::chrono_literals;
  using std::chrono::nanoseconds;
  using Clock = std::chrono::steady_clock;
  const std::span arguments(words, static_cast<std::size_t>(count));
  if (arguments.size() < 4) return 1;
  const nanoseconds period{std::stoll(arguments[1])};
  const nanoseconds work{std::stoll(arguments[2])};
  const nanoseconds phase{std::stoll(arguments[3])};

  // It counts only short steps, so a hypervisor that takes the core adds nothing.
  std::atomic<nanoseconds::rep> busy_for = 0;
  std::jthread busy;
  if (arguments.size() > 4) {
    busy = std::jthread([&](const std::stop_token& stop) {
      for (auto last = Clock::now(); !stop.stop_requested();) {
        const auto now = Clock::now();
        if (const nanoseconds step = now - std::exchange(last, now); step < 10us) busy_for += step.count();
      }
    });
  }

  const sched_param priority{50};
  if (::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) return 1;
  const auto into_period = [&] { return (Clock::now().time_since_epoch() - phase) % period; };
  std::cout << '\n' << std::flush;
  for (const auto end = Clock::now() + 30s; Clock::now() < end;) {
    busy_for = 0;
    std::this_thread::sleep_for(period - into_period());
    while (into_period() < work) {
    }
    if (const nanoseconds lost{busy_for}; lost > period + 1ms)
      std::cout << "stopped for " << lost / 1ms << " ms\n" << std::flush;
  }
}
