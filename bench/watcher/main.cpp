// Visits each guest's clock until it is killed. It prints a line when something is new, and now and then
// otherwise: guest, the reference's time, 1 if SYNCED, and the worst true error so far while SYNCED, in ns.
// The lines that come now and then end with the bound.
// Every reading that breaks a promise is named on standard error.
#include <chrono>
#include <thread>
#include <vector>

#include "../visit.h"

namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kWidestBracketNs = 150;
constexpr std::int64_t kBoundGapNs = 317'000'000;  // In step with no guest's rounds.

struct Watched {
  cotime::bench::VisitedGuest clock;
  bool synced = false;
  std::int64_t worst_error_ns = 0;
  std::int64_t next_bound_ns = 0;
};

void watch(std::size_t number, Watched& guest) {
  if (!guest.clock.open()) return;
  const auto seen = guest.clock.visit();
  const bool synced = seen.reading.status == COTIME_SYNCED;
  const std::int64_t error =
      synced && seen.width() <= kWidestBracketNs
          ? std::max(seen.reading.time_ns - seen.before, seen.after - seen.reading.time_ns)
          : 0;
  const bool due = seen.after >= guest.next_bound_ns;
  if (!due && synced == guest.synced && error <= guest.worst_error_ns) return;
  guest.synced = synced;
  guest.worst_error_ns = std::max(guest.worst_error_ns, error);
  std::printf("%zu %" PRId64 " %d %" PRId64, number, seen.after, synced ? 1 : 0, guest.worst_error_ns);
  if (due) {
    guest.next_bound_ns = seen.after + kBoundGapNs;
    std::printf(" %" PRId64, seen.reading.error_ns);
  }
  std::printf("\n");
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<Watched> guests;
  for (int i = 1; i < argc; ++i) guests.push_back({{guests.size(), argv[i]}});
  // It may have to share the host's cores, so it stays under a tenth of one.
  const auto period = std::max<std::chrono::microseconds>(3700us, 20us * guests.size());
  while (std::fflush(stdout) == 0) {
    for (std::size_t number = 0; number < guests.size(); ++number) watch(number, guests[number]);
    std::this_thread::sleep_for(period);
  }
}
