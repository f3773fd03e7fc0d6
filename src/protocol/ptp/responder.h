// The host's side of an exchange, as master and as transparent clock. It does no I/O and reads no clock.
#pragma once

#include <cstdint>

#include "protocol/ptp/message.h"

namespace cotime::ptp {

// How long the host polls a streamed request. A poll takes the cache line from the sender, so between dies
// this is time for two.
constexpr Nanos kPollingSpan{500};

// How long it keeps its Sync fresh. The guest must first take in the Sync itself, often with cold caches.
constexpr Nanos kStreamingSpan = 2 * kPollingSpan;

// `entered` is when the host first saw the request whole; t4 is when it served it.
[[nodiscard]] Message delay_resp_for(const Message& request, std::uint64_t timescale, HostTime entered,
                                     HostTime t4);

// The reply to a streamed request, made from a poll that found the request refreshed.
[[nodiscard]] Message delay_resp_for(const Message& request, std::uint64_t timescale,
                                     const ArrivalSample<HostTime>& sample);

// The sequence id is given as the Sync leaves the host, so each copy that leaves has its own Follow_Up.
[[nodiscard]] Message sync_for(const PortIdentity& host, std::uint16_t sequence_id, HostTime t1,
                               bool streamed = false);

// Requires `left` to be stamped before any byte of the Sync became visible.
[[nodiscard]] Message follow_up_for(const Message& sync, HostTime left);

}  // namespace cotime::ptp
