// Visits each guest's clock about 128 times a second until it is killed, and prints a line for each visit:
// guest, status, error against the middle of its bracket, half the bracket, and the claimed bound, in ns.
// Every reading that breaks a promise is named on standard error. No guest may be marked meanwhile.
#include <cotime.h>

#include <algorithm>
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

struct Guest {
  cotime_clock* clock = nullptr;
  std::int64_t latest_ns = 0;
  std::int64_t synced_until_ns = 0;
};

// The promise that the reading broke, or null. A breach must hold at the bracket's near end.
const char* breach(const Guest& guest, const cotime_reading& reading, std::int64_t before,
                   std::int64_t after) {
  const bool synced = reading.status == COTIME_SYNCED;
  if (reading.time_ns < guest.latest_ns) return "never_backwards";
  if (reading.status == COTIME_UNSYNCED) return nullptr;
  if (std::max(before - reading.time_ns, reading.time_ns - after) > reading.error_ns)
    return synced ? "synced_within_1us" : "holdover_honest";
  if (synced && reading.error_ns > 1000) return "synced_within_1us";
  return !synced && reading.time_ns < guest.synced_until_ns ? "synced_until_kept" : nullptr;
}

// The first reads after a sleep miss the cache, so the narrowest of a few brackets is printed.
void sample(std::size_t number, Guest& guest) {
  cotime_reading kept{};
  std::int64_t kept_before = 0;
  std::int64_t narrowest = INT64_MAX;
  for (int attempt = 0; attempt < 8; ++attempt) {
    const std::int64_t before = reference_ns();
    const cotime_reading reading = cotime_now(guest.clock);
    const std::int64_t after = reference_ns();
    if (const char* promise = breach(guest, reading, before, after)) {
      static_cast<void>(std::fprintf(
          stderr, "%s, guest %zu: %" PRId64 " within %" PRId64 " at %" PRId64 " to %" PRId64 "\n", promise,
          number, reading.time_ns, reading.error_ns, before, after));
    }
    guest.latest_ns = reading.time_ns;
    if (after - before < narrowest) {
      kept = reading;
      kept_before = before;
      narrowest = after - before;
    }
  }
  guest.synced_until_ns = std::max(guest.synced_until_ns, cotime_synced_until(guest.clock));
  if (kept.status == COTIME_UNSYNCED) return;
  std::printf("%zu %d %" PRId64 " %" PRId64 " %" PRId64 "\n", number, kept.status,
              kept.time_ns - kept_before - narrowest / 2, narrowest / 2, kept.error_ns);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<const char*> pages(argv + 1, argv + argc);
  std::vector<Guest> guests(pages.size());
  // Not a multiple of the agents' period, so that every phase of it is seen.
  constexpr std::chrono::microseconds kPeriod{7700};
  while (std::fflush(stdout) == 0) {
    for (std::size_t guest = 0; guest < pages.size(); ++guest) {
      if (guests[guest].clock != nullptr || cotime_open(pages[guest], &guests[guest].clock) == 0)
        sample(guest, guests[guest]);
    }
    std::this_thread::sleep_for(kPeriod);
  }
}
