// Tells a living writer from a silent one, by whether its record changes while we watch.
//
// A date in the record would not do: a hostile guest can forge one, a paused guest's clock is wrong, and
// with the daemon dead nobody has the reference to compare it with.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "transport/layout.h"

namespace cotime::monitor {

struct Probe {
  std::string key;                          // Names the record from one look to the next.
  std::function<std::uint64_t()> checksum;  // 0 if the record was never written.
  Nanos patience{};                         // Its writer is silent once it has stood still for this long.
};

[[nodiscard]] Probe agent_probe(const std::string& guest, const transport::GuestRegion& region);
[[nodiscard]] Probe daemon_probe(const std::string& guest, const transport::GuestRegion& region);

class Heartbeats {
 public:
  // For each probe, whether its record was written during this call. It waits for all of them at once, and
  // not at all for one that was already silent at the last call.
  [[nodiscard]] std::vector<bool> check(const std::vector<Probe>& probes);

 private:
  struct Stillness {
    std::uint64_t checksum = 0;
    std::chrono::steady_clock::time_point since;
  };

  std::map<std::string, Stillness> still_;
};

}  // namespace cotime::monitor
