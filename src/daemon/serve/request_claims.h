// The requests that some responder has taken, so that one that wakes does not answer them again.
//
// These are hints, and nobody waits for them. Two responders that both take a request each give it a sound
// answer.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "common/base/path.h"
#include "common/base/time.h"
#include "daemon/serve/cadence.h"
#include "daemon/serve/rate_limit.h"
#include "protocol/transport/layout.h"

namespace cotime::host {

struct RequestClaims {
  struct Guest {
    std::atomic<std::uint64_t> serial;  // Of the member that the rest is about.
    std::atomic<std::uint64_t> lane;    // The checksum of its last frame.
    std::atomic<HostTime> heard;        // When its last request came, by either path.
    PerPath<RateLimit> rate_limit;
  };

  std::vector<Guest> guests{transport::kMaxGuests + 1};  // By port.
  std::atomic<const transport::RingRegion*> ring;
  RateLimit unbooked_on_ring;
  alignas(64) std::array<std::atomic<std::uint64_t>, transport::RingRegion::kSlots> slots;  // Checksums.
};

}  // namespace cotime::host
