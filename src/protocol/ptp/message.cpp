#include "protocol/ptp/message.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <limits>
#include <new>

namespace cotime::ptp {
namespace {

namespace endian = boost::endian;

struct WirePort {
  endian::big_uint64_buf_t clock;
  endian::big_uint16_buf_t port;
};

// What all four messages start with. Delay_Resp goes on with the requesting port.
//
// Both are used in place. Copying one that was just written field by field would stall the processor.
struct Wire {
  std::uint8_t type;
  std::uint8_t version;
  endian::big_uint16_buf_t length;
  std::uint8_t domain;
  std::uint8_t minor_sdo_id;
  endian::big_uint16_buf_t flags;
  endian::big_int64_buf_t correction;
  endian::big_uint32_buf_t type_specific;
  WirePort source;
  endian::big_uint16_buf_t sequence_id;
  std::uint8_t control;
  std::uint8_t log_interval;
  endian::big_uint16_buf_t seconds_high;
  endian::big_uint32_buf_t seconds_low;
  endian::big_uint32_buf_t nanoseconds;
};
static_assert(alignof(Wire) == 1 && sizeof(Wire) == wire_size(MessageType::kSync));
static_assert(sizeof(Wire) + sizeof(WirePort) == wire_size(MessageType::kDelayResp));

constexpr std::uint8_t kVersion = 2;
constexpr std::uint16_t kTwoStepFlag = 0x0200;
constexpr std::uint16_t kUnicastFlag = 0x0400;
constexpr std::uint16_t kStreamedFlag = 0x2000;
constexpr std::uint8_t kNoInterval = 0x7F;
constexpr std::int64_t kSecond = 1'000'000'000;

// Leaves room to add or subtract two times without overflow. The limit is in the year 2116 on TAI.
constexpr std::int64_t kMaxSeconds = (std::int64_t{1} << 62) / kSecond - 1;

constexpr std::optional<std::uint8_t> control_field(MessageType type) {
  switch (type) {
    case MessageType::kSync:
      return 0;
    case MessageType::kDelayReq:
      return 1;
    case MessageType::kFollowUp:
      return 2;
    case MessageType::kDelayResp:
      return 3;
  }
  return std::nullopt;
}

void put(WirePort& wire, const PortIdentity& identity) {
  wire.clock = identity.clock;
  wire.port = identity.port;
}

PortIdentity get(const WirePort& wire) { return {wire.clock.value(), wire.port.value()}; }

}  // namespace

Correction Correction::of(Nanos residence) {
  constexpr std::int64_t kMax = std::numeric_limits<std::int64_t>::max() >> kShift;
  return {std::clamp<std::int64_t>(residence.count(), -kMax, kMax) * (std::int64_t{1} << kShift)};
}

Packet encode(const Message& message, std::uint64_t nonce) {
  Packet packet{.nonce = nonce};
  Wire& wire = *new (packet.bytes.data()) Wire{};
  wire.type = static_cast<std::uint8_t>(message.type);
  wire.version = kVersion;
  wire.length = static_cast<std::uint16_t>(wire_size(message.type));
  wire.flags =
      static_cast<std::uint16_t>(kUnicastFlag | (message.type == MessageType::kSync ? kTwoStepFlag : 0U) |
                                 (message.streamed ? kStreamedFlag : 0U));
  wire.correction = message.correction.scaled;
  put(wire.source, message.source);
  wire.sequence_id = message.sequence_id;
  wire.control = control_field(message.type).value_or(0);
  wire.log_interval = kNoInterval;
  const std::int64_t seconds = ns(message.timestamp) / kSecond;
  wire.seconds_high = static_cast<std::uint16_t>(seconds >> 32);
  wire.seconds_low = static_cast<std::uint32_t>(seconds);
  wire.nanoseconds = static_cast<std::uint32_t>(ns(message.timestamp) % kSecond);
  if (message.type == MessageType::kDelayResp)
    put(*new (packet.bytes.data() + sizeof wire) WirePort{}, message.requesting);
  return packet;
}

void set_correction(Packet& packet, Correction correction) {
  reinterpret_cast<Wire*>(packet.bytes.data())->correction = correction.scaled;
}

std::optional<Message> decode(std::span<const std::uint8_t> bytes) {
  if (bytes.size() < wire_size(MessageType::kSync)) return std::nullopt;
  const auto& wire = *reinterpret_cast<const Wire*>(bytes.data());
  const std::int64_t seconds = std::int64_t{wire.seconds_high.value()} << 32 | wire.seconds_low.value();
  const auto type = type_in(wire.type);
  if (!control_field(type) || (wire.version & 0x0FU) != kVersion) return std::nullopt;
  if (wire.length.value() < wire_size(type) || wire.length.value() > bytes.size()) return std::nullopt;
  if (seconds > kMaxSeconds || wire.nanoseconds.value() >= kSecond) return std::nullopt;

  return Message{
      .type = type,
      .correction = {wire.correction.value()},
      .source = get(wire.source),
      .sequence_id = wire.sequence_id.value(),
      .timestamp = host_time(seconds * kSecond + wire.nanoseconds.value()),
      .requesting = type == MessageType::kDelayResp ? get(*reinterpret_cast<const WirePort*>(&wire + 1))
                                                    : PortIdentity{},
      .streamed = (wire.flags.value() & kStreamedFlag) != 0,
  };
}

}  // namespace cotime::ptp
