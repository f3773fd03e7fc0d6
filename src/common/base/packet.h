// One message in transit, as the transports carry it.
#pragma once

#include <array>
#include <cstdint>

namespace cotime {

struct Packet {
  // Unguessable, drawn by the guest for one exchange, and echoed in each reply.
  std::uint64_t nonce = 0;
  // An IEEE 1588 message, padded with zeros. The longest, Delay_Resp, has 54 bytes.
  std::array<std::uint8_t, 56> bytes{};

  friend bool operator==(const Packet&, const Packet&) = default;
};

}  // namespace cotime
