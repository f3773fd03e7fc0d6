// Tells a living writer from a silent one.
//
// An agent whose next round is booked and not yet due has done all that a living one would have. Any other
// writer is watched until its record changes, since its dates may be forged, wrong, or beyond our checking.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "monitor/condition.h"

namespace cotime::monitor {

// The longest between the daemon's writes of either of its records.
constexpr Nanos kDaemonPeriod = std::chrono::milliseconds{250};

struct NamedRegion {
  std::string name;
  const transport::GuestRegion* region = nullptr;
};

// Is called before each pause of a wait, and may throw to end it.
using Waiting = std::function<void()>;

// For each region, whether the daemon or its standby publishes the time there.
[[nodiscard]] std::vector<bool> are_served(const std::vector<NamedRegion>& regions,
                                           const Waiting& on_wait = {});

// A daemon that has refused every region has none in which to show that it lives. It then dates a file beside
// them, several times a second, if it can.
void note_all_refused(const std::filesystem::path& regions);
[[nodiscard]] bool are_all_refused(const std::filesystem::path& regions);

class Heartbeats {
 public:
  using HostClock = std::function<std::optional<HostTime>(const transport::GuestRegion&)>;

  // It waits for all the agents at once, and not at all for one that was already silent at the last call.
  [[nodiscard]] std::vector<Condition> conditions(const std::vector<NamedRegion>& regions,
                                                  const HostClock& now = reference_now,
                                                  const Waiting& on_wait = {});

  // Since when each silent record has had its checksum, by its guest's name.
  using Stillness = std::map<std::string, std::pair<std::uint64_t, std::chrono::steady_clock::time_point>>;

 private:
  Stillness still_;
};

}  // namespace cotime::monitor
