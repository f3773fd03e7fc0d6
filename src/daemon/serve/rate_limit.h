// A cap on the messages taken from one guest by one path, so that a flood costs the others little.
#pragma once

#include <atomic>

#include "common/base/time.h"

namespace cotime::host {

// The responders share it. Two that spend at the very same moment may count as one.
class RateLimit {
 public:
  [[nodiscard]] bool spent(HostTime now) const { return used(now) >= kMessages; }

  void spend(HostTime now) {
    const int before = used(now);
    if (before == 0) since_.store(now, std::memory_order_relaxed);
    used_.store(before + 1, std::memory_order_relaxed);
  }

 private:
  // Over three times what a guest sends at the highest sync rate.
  static constexpr int kMessages = 32;
  static constexpr Nanos kSpan{1'000'000};

  [[nodiscard]] int used(HostTime now) const {
    const bool current = std::chrono::abs(now - since_.load(std::memory_order_relaxed)) < kSpan;
    return current ? used_.load(std::memory_order_relaxed) : 0;
  }

  std::atomic<HostTime> since_;
  std::atomic<int> used_;
};

}  // namespace cotime::host
