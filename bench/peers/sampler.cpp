// Reads each guest's clock 128 times a second until it is killed, and prints a line for each reading:
// guest, status, error against the middle of its bracket, half the bracket, and the claimed bound, in ns.
#include <cotime.h>

#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <ctime>
#include <thread>
#include <vector>

namespace {

std::int64_t reference_ns() {
  timespec now{};
  static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// The first reads after a sleep miss the cache, so the narrowest of a few brackets is kept.
void sample(std::size_t guest, cotime_clock* clock) {
  cotime_reading kept{};
  std::int64_t kept_before = 0;
  std::int64_t narrowest = INT64_MAX;
  for (int attempt = 0; attempt < 8; ++attempt) {
    const std::int64_t before = reference_ns();
    const cotime_reading reading = cotime_now(clock);
    if (const std::int64_t width = reference_ns() - before; width < narrowest) {
      kept = reading;
      kept_before = before;
      narrowest = width;
    }
  }
  if (kept.status == COTIME_UNSYNCED) return;
  std::printf("%zu %d %" PRId64 " %" PRId64 " %" PRId64 "\n", guest, kept.status,
              kept.time_ns - kept_before - narrowest / 2, narrowest / 2, kept.error_ns);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<const char*> pages(argv + 1, argv + argc);
  std::vector<cotime_clock*> clocks(pages.size());
  // Not a multiple of the agents' period, so that every phase of it is seen.
  constexpr std::chrono::microseconds kPeriod{7700};
  while (std::fflush(stdout) == 0) {
    for (std::size_t guest = 0; guest < pages.size(); ++guest) {
      if (clocks[guest] != nullptr || cotime_open(pages[guest], &clocks[guest]) == 0)
        sample(guest, clocks[guest]);
    }
    std::this_thread::sleep_for(kPeriod);
  }
}
