// The guest's side of one four-message exchange. It does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/packet.h"
#include "protocol/ptp/message.h"
#include "protocol/ptp/sample.h"

namespace cotime::ptp {

// Who talks to whom. The host's clock identity names its timescale.
struct Association {
  PortIdentity guest;
  std::uint64_t timescale = 0;
};

class Exchange {
 public:
  Exchange(const Association& association, Path path, std::uint16_t sequence_id, std::uint64_t nonce,
           bool streamed = false);

  // The Delay_Req, which also asks for a Sync.
  [[nodiscard]] Packet request() const;

  // Requires a stamp taken before any byte of the request became visible.
  void sent_at(RawTime t3) { sample_.t3 = t3; }

  // Takes replies in any order, and says why if it refuses one. `seen` was stamped after the reply was
  // copied out; it matters for Sync only.
  std::optional<Discard> accept(const Packet& reply, RawTime seen);

  // A later poll of the Sync that was accepted. It counts only if the host says that it streams that Sync.
  void saw_sync_again(const ArrivalSample<RawTime>& sample) {
    if (sync_.streamed) sync_seen_.keep_quicker(sample);
  }

  // By how much the stamps that count were refreshed.
  [[nodiscard]] Nanos request_correction() const { return request_correction_; }
  [[nodiscard]] Nanos sync_correction() const { return sync_.correction.floor() + sync_seen_.correction; }

  [[nodiscard]] bool has_sync() const { return has_sync_; }
  [[nodiscard]] bool complete() const { return has_sync_ && has_follow_up_ && has_delay_resp_; }

  // Requires complete().
  [[nodiscard]] Sample sample() const;

 private:
  std::optional<Discard> accept_sync(const Message& sync, RawTime seen);
  std::optional<Discard> accept_follow_up(const Message& follow_up);
  std::optional<Discard> accept_delay_resp(const Message& delay_resp);

  Association association_;
  std::uint16_t sequence_id_;
  std::uint64_t nonce_;
  bool streamed_;
  Sample sample_;
  Nanos request_correction_{};
  ArrivalSample<RawTime> sync_seen_;
  Message sync_;
  Message follow_up_;
  bool has_sync_ = false;
  bool has_follow_up_ = false;
  bool has_delay_resp_ = false;
};

}  // namespace cotime::ptp
