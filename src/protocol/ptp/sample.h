// What one finished exchange measured, and the reasons for which an exchange is thrown away.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/base/path.h"
#include "common/base/time.h"

namespace cotime::ptp {

// No message arrives before it is sent, so with the declared floors:
//   reference at t3 <= t4 - residence_to_host  - floor_to_host
//   reference at t2 >= t1 + residence_to_guest + floor_to_guest
// The guest starts the exchange, so the order in time is t3, t4, t1, t2.
struct Sample {
  Path path = Path::kRing;
  HostTime t1{};               // The host sent Sync.
  RawTime t2{};                // The guest received it.
  RawTime t3{};                // The guest sent Delay_Req.
  HostTime t4{};               // The host received it.
  Nanos residence_to_guest{};  // The correction fields of Sync and Follow_Up, rounded down.
  Nanos residence_to_host{};   // The correction field of Delay_Resp, rounded down.
  // Each sender took the cache line before its stamp. That often saves over half of the crossing, but in one
  // direction as readily as in both. So the sample is sound proof, and no guide to the estimate.
  bool hurried = false;

  // When the request reached the host, and when the Sync left it.
  [[nodiscard]] constexpr HostTime arrived() const { return t4 - residence_to_host; }
  [[nodiscard]] constexpr HostTime left() const { return t1 + residence_to_guest; }
  // Less the time inside the host.
  [[nodiscard]] constexpr Nanos round_trip() const { return (t2 - t3) - (left() - arrived()); }
};

enum class Discard : std::uint8_t {
  kTimeout,     // A reply did not come while the guest waited.
  kMalformed,   // Not a well-formed reply.
  kStale,       // A reply to another exchange, or a second copy.
  kUnpaired,    // A Follow_Up that belongs to another Sync.
  kWrongHost,   // Stamped on another timescale.
  kImpossible,  // The corrected round trip is shorter than the declared floors.
  kStalled,     // Its interval is too wide for the estimate.
  kDisrupted,   // The counter froze or jumped, or the reference broke, during its round.
};

constexpr std::array<std::string_view, 8> kDiscardNames{"timeout",    "malformed",  "stale",   "unpaired",
                                                        "wrong_host", "impossible", "stalled", "disrupted"};

using DiscardCounts = std::array<std::uint64_t, kDiscardNames.size()>;

}  // namespace cotime::ptp
