#include "monitor/heartbeat.h"

#include <algorithm>
#include <thread>

namespace cotime::monitor {

using namespace std::chrono_literals;

namespace {

constexpr Nanos kGrace = 400ms;       // What a guest's readers ride out, so any shorter silence is harmless.
constexpr Nanos kLongestPeriod = 1s;  // Also limits how long a forged period can hold up a look.
constexpr Nanos kDaemonPeriod = 250ms;  // The longest between its writes of either record.
constexpr Nanos kGlance = 4ms;

}  // namespace

Probe agent_probe(const std::string& guest, const transport::GuestRegion& region) {
  const auto report = region.report.read();
  const Nanos period = report ? std::clamp(report->period, Nanos{}, kLongestPeriod) : Nanos{};
  return {"agent " + guest, [&region] { return region.report.checksum(); }, period + kGrace};
}

// The timing thread itself publishes the time. Without a reference it cannot, and the record that says so
// has to do instead.
Probe daemon_probe(const std::string& guest, const transport::GuestRegion& region) {
  const auto checksum = [&region] {
    const auto host = region.host.read();
    if (host && host->reference != records::ReferenceState::kFine) return region.host.checksum();
    // An alarm zeroes the time, which must not pass for a region that was never served.
    const auto time =
        static_cast<std::uint64_t>(region.host_status.host_time_ns.load(std::memory_order_relaxed));
    return time == 0 && host ? 1 : time;
  };
  return {"daemon " + guest, checksum, kDaemonPeriod + kGrace};
}

std::vector<bool> Heartbeats::check(const std::vector<Probe>& probes) {
  const auto start = std::chrono::steady_clock::now();
  std::vector<Stillness> before;
  for (const Probe& probe : probes) {
    const std::uint64_t checksum = probe.checksum();
    const auto known = still_.find(probe.key);
    before.push_back(known != still_.end() && known->second.checksum == checksum
                         ? known->second
                         : Stillness{checksum, start});
  }

  std::vector<bool> alive(probes.size());
  for (bool waiting = true; waiting;) {
    std::this_thread::sleep_for(kGlance);
    const auto now = std::chrono::steady_clock::now();
    waiting = false;
    for (std::size_t i = 0; i < probes.size(); ++i) {
      if (alive[i]) continue;
      alive[i] = probes[i].checksum() != before[i].checksum;
      if (!alive[i] && before[i].checksum != 0 && now - before[i].since < probes[i].patience) waiting = true;
    }
  }

  still_.clear();
  for (std::size_t i = 0; i < probes.size(); ++i) {
    if (!alive[i]) still_.emplace(probes[i].key, before[i]);
  }
  return alive;
}

}  // namespace cotime::monitor
