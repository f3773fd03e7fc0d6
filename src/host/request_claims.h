// The requests that some responder has taken, so that one that wakes does not answer them again.
//
// These are hints, and nobody waits for them. Two responders that both take a request each give it a sound
// answer.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/path.h"
#include "base/time.h"
#include "host/rate_limit.h"
#include "transport/layout.h"

namespace cotime::host {

// With two, a guest on the core of one has a single chance left. More cost an idle host wake-ups.
constexpr std::size_t kResponders = 4;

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
