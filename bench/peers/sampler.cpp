// Visits each guest's clock about 128 times a second until it is killed, and prints a line for each visit:
// guest, status, error against the middle of its bracket, half the bracket, and the claimed bound, in ns.
// Every reading that breaks a promise is named on standard error.
#include <chrono>
#include <thread>
#include <vector>

#include "../visit.h"

int main(int argc, char** argv) {
  std::vector<cotime::bench::VisitedGuest> guests;
  for (int i = 1; i < argc; ++i) guests.emplace_back(guests.size(), argv[i]);
  // Not a multiple of the agents' period, so that every phase of it is seen.
  constexpr std::chrono::microseconds kPeriod{7700};
  while (std::fflush(stdout) == 0) {
    for (std::size_t guest = 0; guest < guests.size(); ++guest) {
      if (!guests[guest].open()) continue;
      const auto seen = guests[guest].visit();
      if (seen.reading.status == COTIME_UNSYNCED) continue;
      std::printf("%zu %d %" PRId64 " %" PRId64 " %" PRId64 "\n", guest, seen.reading.status,
                  seen.reading.time_ns - seen.before - seen.width() / 2, seen.width() / 2,
                  seen.reading.error_ns);
    }
    std::this_thread::sleep_for(kPeriod);
  }
}
