// A packet's place in shared memory.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "common/base/packet.h"
#include "protocol/transport/checksummed.h"

namespace cotime::transport {

// The first 48 bytes of a packet's message hold a whole Sync or Delay_Req. With the nonce and the checksum
// they fill one cache line, so a timed message costs one transfer.
struct EventPacket {
  std::uint64_t nonce = 0;
  std::array<std::uint8_t, 48> bytes{};

  [[nodiscard]] static EventPacket of(const Packet& packet) {
    EventPacket event{.nonce = packet.nonce};
    std::memcpy(event.bytes.data(), packet.bytes.data(), event.bytes.size());
    return event;
  }

  [[nodiscard]] Packet widened() const {
    Packet packet{.nonce = nonce};
    std::memcpy(packet.bytes.data(), bytes.data(), bytes.size());
    return packet;
  }
};
static_assert(sizeof(Snapshot<EventPacket>) == 64);

[[nodiscard]] inline Snapshot<EventPacket> snapshot_of(const Packet& event) {
  return Snapshot<EventPacket>::of(EventPacket::of(event));
}

// A nonce's lowest bit asks both senders to take their frame's line before they stamp: see Sample::hurried.
constexpr std::uint64_t kHurriedBit = 1;

using EventFrame = Checksummed<EventPacket>;
using GeneralFrame = Checksummed<Packet>;

// Without a branch: a wrongly predicted one would fetch the line too, and hurry a message that must not be.
inline void take_line_if_hurried(EventFrame& frame, std::uint64_t nonce) {
  EventFrame decoy;
  const std::array<EventFrame* volatile, 2> targets{&decoy, &frame};
  targets[nonce & kHurriedBit]->take_line();
}

}  // namespace cotime::transport
