#include "ptp/message.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <limits>

namespace cotime::ptp {
namespace {

namespace endian = boost::endian;

struct WirePort {
  endian::big_uint64_buf_t clock;
  endian::big_uint16_buf_t port;
};

// Delay_Resp. The other three messages end before `requesting`.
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
  endian::big_uint48_buf_t seconds;
  endian::big_uint32_buf_t nanoseconds;
  WirePort requesting;
};
static_assert(sizeof(Wire) == wire_size(MessageType::kDelayResp));
static_assert(offsetof(Wire, requesting) == wire_size(MessageType::kSync));

constexpr std::uint8_t kVersion = 2;
constexpr std::uint16_t kTwoStepFlag = 0x0200;
constexpr std::uint16_t kUnicastFlag = 0x0400;
constexpr std::uint8_t kNoInterval = 0x7F;
constexpr std::int64_t kSecond = 1'000'000'000;

// Leaves room to add or subtract two times without overflow. The limit is in the year 2116 on TAI.
constexpr std::uint64_t kMaxSeconds = (std::int64_t{1} << 62) / kSecond - 1;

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
  Wire wire{};
  wire.type = static_cast<std::uint8_t>(message.type);
  wire.version = kVersion;
  wire.length = static_cast<std::uint16_t>(wire_size(message.type));
  wire.flags = message.type == MessageType::kSync ? kUnicastFlag | kTwoStepFlag : kUnicastFlag;
  wire.correction = message.correction.scaled;
  put(wire.source, message.source);
  wire.sequence_id = message.sequence_id;
  wire.control = control_field(message.type).value_or(0);
  wire.log_interval = kNoInterval;
  wire.seconds = static_cast<std::uint64_t>(ns(message.timestamp) / kSecond);
  wire.nanoseconds = static_cast<std::uint32_t>(ns(message.timestamp) % kSecond);
  if (message.type == MessageType::kDelayResp) put(wire.requesting, message.requesting);

  Packet packet{.nonce = nonce};
  std::memcpy(packet.bytes.data(), &wire, sizeof wire);
  return packet;
}

std::optional<Message> decode(std::span<const std::uint8_t> bytes) {
  if (bytes.size() < wire_size(MessageType::kSync)) return std::nullopt;
  Wire wire{};
  // Two fixed sizes, so that each copy is a few moves.
  if (bytes.size() >= sizeof wire) {
    std::memcpy(&wire, bytes.data(), sizeof wire);
  } else {
    std::memcpy(&wire, bytes.data(), wire_size(MessageType::kSync));
  }

  const auto type = type_in(wire.type);
  if (!control_field(type) || (wire.version & 0x0FU) != kVersion) return std::nullopt;
  if (wire.length.value() < wire_size(type) || wire.length.value() > bytes.size()) return std::nullopt;
  if (wire.seconds.value() > kMaxSeconds || wire.nanoseconds.value() >= kSecond) return std::nullopt;

  return Message{
      .type = type,
      .correction = {wire.correction.value()},
      .source = get(wire.source),
      .sequence_id = wire.sequence_id.value(),
      .timestamp =
          host_time(static_cast<std::int64_t>(wire.seconds.value()) * kSecond + wire.nanoseconds.value()),
      .requesting = type == MessageType::kDelayResp ? get(wire.requesting) : PortIdentity{},
  };
}

}  // namespace cotime::ptp
