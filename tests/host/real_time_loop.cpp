// A controller: real-time-loop PERIOD_NS WORK_NS PHASE_NS. It prints a line as it begins, and one for each
// period in which the kernel stopped it. It ends by itself.
#include <sched.h>

#include <chrono>
#include <iostream>
#include <span>
#include <string>
#include <thread>

#include "platform/run_delay.h"

int main(int count, char** words) {
  using std::chrono::nanoseconds;
  using Clock = std::chrono::steady_clock;
  const std::span arguments(words, static_cast<std::size_t>(count));
  const sched_param priority{50};
  if (arguments.size() != 4 || ::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) return 1;
  const nanoseconds period{std::stoll(arguments[1])};
  const nanoseconds work{std::stoll(arguments[2])};
  const nanoseconds phase{std::stoll(arguments[3])};
  const auto into_period = [&] { return (Clock::now().time_since_epoch() - phase) % period; };
  cotime::platform::RunDelay run_delay;
  std::cout << '\n' << std::flush;
  for (const auto end = Clock::now() + std::chrono::seconds{30}; Clock::now() < end;) {
    std::this_thread::sleep_for(period - into_period());
    if (run_delay.take() > std::chrono::milliseconds{40}) std::cout << "stopped\n" << std::flush;
    while (into_period() < work) {
    }
  }
}
