// The messages by which ptp4l and chronyd are asked what they follow. No I/O and no clock.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "records/translation.h"

namespace cotime::host {

using Datagram = std::vector<std::uint8_t>;

class Peer {
 public:
  Peer() = default;
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  virtual ~Peer() = default;

  [[nodiscard]] virtual bool send(std::span<const std::uint8_t> request) = 0;
  [[nodiscard]] virtual bool receive(Datagram& reply) = 0;
};

// ptp4l ignores a message unless both match its settings. `transport` is 1 for gPTP, and otherwise 0.
struct PtpDomain {
  std::uint8_t number = 0;
  std::uint8_t transport = 0;
};

// Tries them all, and leaves `domain` as it is if none answers.
[[nodiscard]] bool find_ptp_domain(Peer& ptp4l, PtpDomain& domain);

// Each gives kSilent if the peer fails, and takes a bounded number of replies.
[[nodiscard]] records::TimeSource ask_ptp4l(Peer& ptp4l, PtpDomain domain);
[[nodiscard]] records::TimeSource ask_chronyd(Peer& chronyd);

}  // namespace cotime::host
