// IEEE 1588's four delay request-response messages, and their wire format.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/base/packet.h"
#include "common/base/time.h"

namespace cotime::ptp {

enum class MessageType : std::uint8_t { kSync = 0, kDelayReq = 1, kFollowUp = 8, kDelayResp = 9 };

// The type that a message's first byte gives. It may be none of the four.
[[nodiscard]] constexpr MessageType type_in(std::uint8_t first_byte) {
  return static_cast<MessageType>(first_byte & 0x0FU);
}

struct PortIdentity {
  std::uint64_t clock = 0;
  std::uint16_t port = 0;

  friend bool operator==(const PortIdentity&, const PortIdentity&) = default;
};

// The correctionField: nanoseconds x 65536.
struct Correction {
  static constexpr int kShift = 16;

  std::int64_t scaled = 0;

  // Saturates at 39 hours, which understates a residence and so stays safe.
  [[nodiscard]] static Correction of(Nanos residence);
  [[nodiscard]] constexpr Nanos floor() const { return Nanos{scaled >> kShift}; }

  friend bool operator==(const Correction&, const Correction&) = default;
};

struct Message {
  MessageType type = MessageType::kSync;
  Correction correction;
  PortIdentity source;
  std::uint16_t sequence_id = 0;
  HostTime timestamp{};     // originTimestamp, preciseOriginTimestamp or receiveTimestamp; never negative.
  PortIdentity requesting;  // Delay_Resp only.
  // The flag "PTP profile specific 1". The sender of such a Delay_Req or Sync keeps its correction fresh.
  // Such a Delay_Resp returns the request's correction as it stood at t4, in the guest's own nanoseconds.
  bool streamed = false;

  friend bool operator==(const Message&, const Message&) = default;
};

// One sample of a timed message's arrival. Its sender's stamp, plus the correction, is earlier than `at`.
template <class Time>
struct ArrivalSample {
  Time at{};
  Nanos correction{};

  void keep_quicker(const ArrivalSample& other) {
    if (other.at - other.correction < at - correction) *this = other;
  }
};

[[nodiscard]] constexpr std::size_t wire_size(MessageType type) {
  return type == MessageType::kDelayResp ? 54 : 44;
}

[[nodiscard]] Packet encode(const Message& message, std::uint64_t nonce);

void set_correction(Packet& packet, Correction correction);

// Empty unless the bytes start with one of the four messages, in version 2, with a time that fits 62 bits.
[[nodiscard]] std::optional<Message> decode(std::span<const std::uint8_t> bytes);

}  // namespace cotime::ptp
