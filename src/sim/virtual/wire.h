// Carries one guest's exchanges in virtual time: the paths, the daemon's part, and the faults on the way.
// The messages are the real ones, encoded and decoded, and every stamp is a reading of a clock.
#pragma once

#include <vector>

#include "protocol/ptp/exchange.h"
#include "servo/rounds/burst.h"
#include "sim/scenario/fault_draws.h"
#include "sim/virtual/machine.h"

namespace cotime::sim {

class Wire {
 public:
  struct Carried {
    std::optional<ptp::Sample> sample;
    Nanos late_residence{};  // Of the replies to earlier exchanges that were seen meanwhile.
    Nanos took{};
    Nanos publishing_stall{};  // A stall that this exchange drew for the end of its round.
  };

  Wire(const Scenario& scenario, std::size_t guest, Machine& machine, Daemon& daemon,
       std::span<std::uint64_t> hits);

  // The first exchange of a round meets cold caches.
  [[nodiscard]] Carried exchange(const rounds::Attempt& attempt, bool cold);

 private:
  struct Reply {
    // Encodes in place, since copying a packet that was just written stalls the processor.
    Reply(Nanos when, const ptp::Message& message, std::uint64_t nonce)
        : visible(when),
          is_sync(message.type == ptp::MessageType::kSync),
          packet(ptp::encode(message, nonce)) {}

    Nanos visible;
    bool is_sync;
    Span refreshed{};  // From a streamed Sync's own stamp to the last that was written in time.
    Packet packet;
  };

  // One stall, spent at whichever of a side's points it was drawn for. A stream passes two of them again.
  class Freeze {
   public:
    Freeze(const std::optional<DrawnStall>& stall, int points, bool streamed)
        : point_(stall ? static_cast<int>(stall->place * points) : -1),
          stamp_(stall && streamed ? stall->spared_stamps() : 0),
          length_(stall ? stall->length : Nanos{}) {}
    [[nodiscard]] Nanos at(int point) const { return point == point_ ? length_ : Nanos{}; }
    [[nodiscard]] Nanos at(int point, int stamp) const { return stamp == stamp_ ? at(point) : Nanos{}; }

   private:
    int point_;
    int stamp_;
    Nanos length_;
  };

  [[nodiscard]] Nanos crossing();
  [[nodiscard]] Nanos age_at_poll(Nanos senders_delay);
  template <class Deliver>
  void through_queue(Nanos entered, Direction direction, Deliver deliver);
  void carry(const Packet& request, Nanos now);
  void answer(const Packet& request, Nanos entered, Nanos served, const Freeze& freeze);
  ptp::ArrivalSample<HostTime> poll_request(Nanos entered, Nanos& time, const Freeze& freeze);
  Reply& post(Nanos left, const ptp::Message& message, std::uint64_t nonce);
  Nanos collect(ptp::Exchange& exchange, std::uint64_t nonce, Nanos deadline);
  void poll_sync(ptp::Exchange& exchange, const Span& refreshed, Nanos hidden);

  Machine& machine_;
  Daemon& daemon_;
  FaultDraws draws_;
  Random random_;
  ptp::Association association_;
  std::uint16_t sequence_id_ = 0;
  std::uint16_t sync_id_ = 0;
  // Of the exchange that is under way.
  Path path_ = Path::kRing;
  bool cold_ = false;
  bool hurried_ = false;
  bool streamed_ = false;
  Freeze agent_freeze_{std::nullopt, 0, false};
  RawTime t3_{};
  Nanos hidden_to_host_{};
  Nanos stream_ends_{};
  PerPath<std::vector<Reply>> in_flight_;
};

}  // namespace cotime::sim
