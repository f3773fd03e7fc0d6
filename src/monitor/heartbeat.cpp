#include "monitor/heartbeat.h"

#include <sys/stat.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "common/base/kernel_clocks.h"
#include "protocol/regions/entries.h"

namespace cotime::monitor {
namespace {

using namespace std::chrono_literals;
using transport::GuestRegion;

constexpr Nanos kLongestPeriod = 1s;  // Also limits how long a forged period can hold up a poll.
constexpr Nanos kHeartbeatPollPeriod = 1ms;
// For a checksum: an alarm has taken the time away. Anybody may raise one, so that is no sign of life.
constexpr std::uint64_t kNoTime = 1;
constexpr const char* kAllRefused = "all-refused";

struct Probe {
  const NamedRegion* guest;
  std::uint64_t checksum = 0;   // At the start. 0 if the record was never written.
  Nanos period{};               // Its writer is silent once it has stood still for kRiddenOut beyond this.
  std::optional<Nanos> waited;  // Until it was known to live.
};

template <class Checksum>
void watch(std::vector<Probe>& probes, Checksum checksum, Heartbeats::Stillness& still,
           const Waiting& on_wait) {
  const auto start = std::chrono::steady_clock::now();
  Heartbeats::Stillness before;
  for (const Probe& probe : probes) {
    if (probe.waited) continue;
    const auto known = still.find(probe.guest->name);
    before[probe.guest->name] = known != still.end() && known->second.first == probe.checksum
                                    ? known->second
                                    : std::pair{probe.checksum, start};
  }
  for (bool waiting = !before.empty(); std::exchange(waiting, false);) {
    if (on_wait) on_wait();
    std::this_thread::sleep_for(kHeartbeatPollPeriod);
    const auto now = std::chrono::steady_clock::now();
    for (Probe& probe : probes) {
      if (probe.waited) continue;
      const auto [sum, since] = before.at(probe.guest->name);
      if (const std::uint64_t latest = checksum(*probe.guest->region); latest != sum && latest != kNoTime) {
        probe.waited = now - start;
        before.erase(probe.guest->name);
      } else if (sum != 0 && now - since < probe.period + kRiddenOut) {
        waiting = true;
      }
    }
  }
  still = std::move(before);
}

// A responder itself publishes the time. Without a reference it cannot, and the record that says so has to do
// instead. That record may be a dead daemon's, whose standby publishes.
std::uint64_t daemons_checksum(const GuestRegion& region) {
  const auto host = region.host.read();
  const auto time =
      static_cast<std::uint64_t>(region.host_status.host_time_ns.load(std::memory_order_relaxed));
  if (time != 0 || !host) return time;
  return host->reference != records::ReferenceState::kFine ? region.host.checksum() : kNoTime;
}

}  // namespace

std::vector<bool> are_served(const std::vector<NamedRegion>& regions, const Waiting& on_wait) {
  std::vector<Probe> probes;
  probes.reserve(regions.size());
  for (const NamedRegion& guest : regions)
    probes.push_back({&guest, daemons_checksum(*guest.region), kDaemonPeriod});
  Heartbeats::Stillness none;
  watch(probes, daemons_checksum, none, on_wait);
  std::vector<bool> served;
  served.reserve(probes.size());
  for (const Probe& probe : probes) served.push_back(probe.waited.has_value());
  return served;
}

void note_all_refused(const std::filesystem::path& regions) try {
  regions::create_entry(regions / kAllRefused, {}, 0, S_IRUSR | S_IWUSR);
  ::futimens(regions::open_entry(regions / kAllRefused, platform::Access::kWrite).get(), nullptr);
} catch (const std::runtime_error&) {
  return;
}

bool are_all_refused(const std::filesystem::path& regions) {
  struct stat facts{};
  if (::lstat((regions / kAllRefused).c_str(), &facts) != 0) return false;
  const Nanos age = utc_now() - std::chrono::seconds{facts.st_mtim.tv_sec} - Nanos{facts.st_mtim.tv_nsec};
  return std::chrono::abs(age) < kDaemonPeriod + kRiddenOut;
}

std::vector<Condition> Heartbeats::conditions(const std::vector<NamedRegion>& regions, const HostClock& now,
                                              const Waiting& on_wait) {
  std::vector<Probe> probes;
  std::vector<std::optional<Nanos>> late;
  for (const NamedRegion& guest : regions) {
    // First, or a round that ended in between would leave us waiting for the next.
    const std::uint64_t checksum = guest.region->report.checksum();
    const auto report = guest.region->report.read();
    const Nanos period = report ? std::clamp(report->period, Nanos{}, kLongestPeriod) : Nanos{};
    late.push_back(past_booking(*guest.region, now(*guest.region)));
    // A round is booked for the guest's next place but one at the latest.
    const bool not_due = late.back() && *late.back() < Nanos{} && *late.back() > -2 * period;
    probes.push_back({&guest, checksum, period, not_due ? std::optional{Nanos{}} : std::nullopt});
  }
  watch(probes, [](const GuestRegion& region) { return region.report.checksum(); }, still_, on_wait);

  std::vector<Condition> found;
  for (std::size_t i = 0; i < regions.size(); ++i) {
    const GuestRegion& region = *regions[i].region;
    found.push_back(condition_of(region, probes[i].waited.has_value(), now(region)));
    found[i].guest = regions[i].name;
    if (late[i] && probes[i].waited)
      found[i].overdue = std::max(found[i].overdue, *late[i] + *probes[i].waited);
  }
  return found;
}

}  // namespace cotime::monitor
