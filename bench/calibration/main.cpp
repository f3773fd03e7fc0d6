// What the host's copy costs: the time for all guests to save at once, and the idle daemon's CPU.
// The store is in $TMPDIR.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <vector>

#include "common/base/errors.h"
#include "storage/store/host_replica.h"
#include "storage/store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

using Steady = std::chrono::steady_clock;

void measure(std::uint64_t guests, bool slow, std::uint64_t saves) {
  const ScratchFolder folder;
  std::vector<Mailboxes> mailboxes(guests);
  std::vector<Tenant> tenants;
  tenants.reserve(guests);
  for (std::uint64_t i = 0; i < guests; ++i) tenants.push_back({"guest", i, &mailboxes[i]});
  int flushes = 0;
  sim::disk::install([&](sim::disk::Operation operation, const auto&) {
    flushes += static_cast<int>(operation == sim::disk::Operation::kFlush);
    return sim::disk::Faults{.slow = slow};
  });

  HostReplica replica{folder.path()};
  HostReplica::Time now;
  std::vector<double> times_ms;
  for (std::uint64_t version = 1; version <= saves; ++version) {
    for (std::uint64_t i = 0; i < guests; ++i) {
      mailboxes[i].offer().post(
          {.ticket = version, .guest = sample(i, 1).guest, .record = sample(i, version)});
    }
    const auto begun = Steady::now();
    replica.serve(tenants, now += kCheckPeriod);
    times_ms.push_back(std::chrono::duration<double, std::milli>(Steady::now() - begun).count());
    if (stored_in(folder.path()).at(guests - 1).version != version) throw std::runtime_error("a save failed");
  }
  std::ranges::sort(times_ms);

  constexpr int kIdleSeconds = 50;
  const std::clock_t before = std::clock();
  for (const auto end = now + std::chrono::seconds{kIdleSeconds}; now < end;
       now += HostReplica::kPollPeriod) {
    replica.serve(tenants, now);
  }
  const double idle_percent =
      100.0 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC / kIdleSeconds;
  fmt::print("{:6} {:5} {:6} {:8} {:10.1f} {:9.1f} {:9.3f}\n", guests, slow ? "slow" : "real", saves, flushes,
             times_ms[times_ms.size() / 2], times_ms.back(), idle_percent);
}

}  // namespace
}  // namespace cotime::store

int main() {
  return cotime::exit_code_of("bench_calibration", [] {
    fmt::print("guests disk  rounds  flushes  median_ms  worst_ms  idle_cpu%\n");
    for (const std::uint64_t guests : {24, 256, 1024}) {
      cotime::store::measure(guests, false, 100);
      cotime::store::measure(guests, true, 5);
    }
    return cotime::kExitFine;
  });
}
