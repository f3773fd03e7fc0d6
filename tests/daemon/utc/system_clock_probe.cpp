// Compares this machine's system clock with the host's UTC, twenty times a second, until it is killed.
// Each line has that UTC, the system clock's offset from it, how far that may be off, and the disruptions.
#include <cotime.hpp>
#include <cstdio>
#include <thread>

#include "agent/clock_comparison.h"

int main() try {
  using namespace std::chrono_literals;
  const cotime::Clock clock;
  for (;; std::this_thread::sleep_for(50ms)) {
    const auto found = cotime::guest::compare_clocks(clock.handle());
    if (!found) continue;
    std::printf("%ld %ld %ld %u\n", (found->system_time - found->offset).count(), found->offset.count(),
                found->bound.count(), clock.now().disruptions);
    static_cast<void>(std::fflush(stdout));
  }
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 3;
}
