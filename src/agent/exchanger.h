// Carries one exchange through shared memory, and takes the guest's two timestamps.
#pragma once

#include <cstdint>

#include "agent/link.h"
#include "agent/service.h"
#include "common/platform/counter.h"
#include "common/platform/fault_points.h"
#include "protocol/ptp/exchange.h"
#include "servo/rounds/events.h"

namespace cotime::guest {

class Exchanger {
 public:
  Exchanger(const platform::Counter& counter, platform::FaultPoints& faults, ptp::DiscardCounts& discards);

  // Spins for at most the attempt's patience. Fills `record` if the exchange completes, and points to its
  // sample.
  rounds::Exchanged run(const Link& link, const ptp::Association& association, const rounds::Attempt& attempt,
                        std::uint64_t nonce, ExchangeRecord& record);

 private:
  // The checksums of the replies that were last taken.
  struct Seen {
    std::uint64_t sync = 0;
    std::uint64_t follow_up = 0;
    std::uint64_t delay_resp = 0;
  };

  RawTime send(const Link& link, Path path, const transport::Snapshot<transport::EventPacket>& request);
  void stream_request(transport::GuestRegion& region, std::uint64_t checksum, RawTime t3,
                      ptp::Exchange& exchange, ExchangeRecord& record);
  void take_refreshed_sync(const transport::Stream& stream, Nanos& newest, ptp::Exchange& exchange);
  void take_sync(const transport::EventFrame& frame, Path path, ptp::Exchange& exchange,
                 ExchangeRecord& record);
  void take_general(const transport::GeneralFrame& frame, std::uint64_t& seen, ptp::Exchange& exchange,
                    Packet& kept);
  [[nodiscard]] RawTime stamp_arrival(Path path);
  void offer(ptp::Exchange& exchange, const Packet& reply, RawTime seen, Packet& kept);

  const platform::Counter& counter_;
  platform::FaultPoints& faults_;
  ptp::DiscardCounts& discards_;
  bool emulated_;
  bool pauses_ = false;  // Before each receive stamp of this exchange.
  PerPath<Seen> seen_;
  std::uint16_t sequence_id_ = 0;
};

}  // namespace cotime::guest
