// The host's time, well enough to keep a booking. It does not come from the steered clock, which may be unset
// or far off. It errs early, so that the guest comes late: the daemon keeps looking for it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "protocol/ptp/sample.h"

namespace cotime::rounds {

class RoughTime {
 public:
  [[nodiscard]] HostTime at(RawTime now) const { return host_time(ns(now) + offset_); }

  // The next fresh time from the daemon replaces it, even if that is earlier.
  void forget() { forgotten_ = true; }

  // The daemon has published `host` since the guest last looked. The word may hold anything.
  void saw(RawTime now, HostTime host) {
    if (host <= HostTime{} || host > host_time(std::int64_t{1} << 62)) return;
    const std::int64_t least = ns(host) - ns(now);
    offset_ = forgotten_ ? least : std::max(offset_, least);
    forgotten_ = false;
  }

  // A stalled exchange is milliseconds wide, so a sample only confines the time to its interval.
  void heard(const ptp::Sample& sample) {
    const std::int64_t least = ns(sample.t1 + sample.residence_to_guest) - ns(sample.t2);
    const std::int64_t most = ns(sample.t4 - sample.residence_to_host) - ns(sample.t3);
    offset_ = std::max(least, std::min(offset_, most));
    forgotten_ = false;
  }

 private:
  std::int64_t offset_ = 0;
  bool forgotten_ = true;
};

}  // namespace cotime::rounds
