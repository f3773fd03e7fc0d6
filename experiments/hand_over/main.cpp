// How long a message takes between two processes that share one core, and yield it to each other.
//
//   c++ -O2 -std=c++20 -Isrc experiments/hand_over/main.cpp -lfmt && taskset -c CORE ./a.out
#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/kernel_clocks.h"

int main() {
  using cotime::read_clock;
  constexpr int kExchanges = 200'000;
  void* const page = ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return 1;
  auto& asked = *new (page) std::atomic<bool>;
  const pid_t responder = ::fork();
  if (responder < 0) return 1;
  std::vector<cotime::Nanos> round_trips(kExchanges);
  for (cotime::Nanos& round_trip : round_trips) {
    const cotime::Nanos sent = read_clock(CLOCK_MONOTONIC_RAW);
    if (responder != 0) asked = true;
    while (asked == (responder != 0)) ::sched_yield();
    if (responder == 0) asked = false;
    round_trip = read_clock(CLOCK_MONOTONIC_RAW) - sent;
  }
  if (responder == 0) return 0;
  ::waitpid(responder, nullptr, 0);
  std::ranges::sort(round_trips);
  fmt::print("round trip: least {} ns, median {} ns\n", round_trips.front().count(),
             round_trips[kExchanges / 2].count());
}
