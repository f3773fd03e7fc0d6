// A controller on a cycle, which works for all but `free` of each period.
//
//   cyclic-controller HZ FREE_NS TIMESCALE
//
// It prints a line as it begins. At SIGTERM it prints its ticks, the late ones, how often it lost its trust
// in the clock, and the longest time for which it did, in ns. It gives up after a minute.
#include <cotime.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <iostream>
#include <string>

namespace {

using Steady = std::chrono::steady_clock;
using std::chrono::nanoseconds;

std::atomic<bool> stopping{false};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const std::int64_t hz = std::stol(argv[1]);
  const nanoseconds period{1'000'000'000 / hz};
  const nanoseconds work = period - nanoseconds{std::stol(argv[2])};
  static_cast<void>(std::signal(SIGTERM, [](int) { stopping = true; }));
  ::alarm(60);
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  cotime_clock* clock = nullptr;
  cotime_cycle* cycle = nullptr;
  if (cotime_open(nullptr, &clock) != 0 ||
      cotime_cycle_open_hz(clock, std::stoi(argv[3]), hz, period.count() / 3, 20'000, 1000, &cycle) != 0)
    return 3;
  std::cout << '\n' << std::flush;

  std::int64_t ticks = 0;
  std::int64_t late = 0;
  std::int64_t dropouts = 0;
  nanoseconds longest{};
  bool was_trusted = true;
  for (auto trusted_at = Steady::now(); !stopping; ++ticks) {
    cotime_tick tick{};
    const int outcome = cotime_cycle_wait(cycle, &tick);
    const auto woke = Steady::now();
    // A cycle also trusts a narrow bound in HOLDOVER, which comes and goes during a recovery.
    const bool trusted = outcome < 0 ? was_trusted : tick.woke.status == COTIME_SYNCED;
    late += outcome == COTIME_LATE ? 1 : 0;
    dropouts += was_trusted && !trusted ? 1 : 0;
    if (trusted || was_trusted) trusted_at = woke;
    longest = std::max(longest, woke - trusted_at);
    was_trusted = trusted;
    while (Steady::now() < woke + work) {
    }
  }
  std::cout << ticks << ' ' << late << ' ' << dropouts << ' ' << longest.count() << '\n';
}
