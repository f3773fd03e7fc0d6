// Carries one guest's exchanges in virtual time: the paths, the daemon's part, and the faults on the way.
// The messages are the real ones, encoded and decoded, and every stamp is a reading of a clock.
#pragma once

#include <vector>

#include "ptp/exchange.h"
#include "rounds/burst.h"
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
    Packet packet;
  };

  // One stall, spent at whichever of a side's points it was drawn for.
  class Freeze {
   public:
    Freeze(const std::optional<DrawnStall>& stall, int points)
        : point_(stall ? static_cast<int>(stall->place * points) : -1),
          length_(stall ? stall->length : Nanos{}) {}
    [[nodiscard]] Nanos at(int point) const { return point == point_ ? length_ : Nanos{}; }

   private:
    int point_;
    Nanos length_;
  };

  [[nodiscard]] Nanos crossing();
  template <class Deliver>
  void through_queue(Nanos entered, Direction direction, Deliver deliver);
  void carry(const Packet& request);
  void answer(const Packet& request, Nanos entered, Nanos served, const Freeze& freeze);
  void post(Nanos left, const ptp::Message& message, std::uint64_t nonce);
  Nanos collect(ptp::Exchange& exchange, std::uint64_t nonce, Nanos deadline, const Freeze& freeze);

  Machine& machine_;
  Daemon& daemon_;
  FaultDraws draws_;
  Random random_;
  ptp::Association association_;
  std::uint16_t sequence_id_ = 0;
  std::uint16_t sync_id_ = 0;
  Path path_ = Path::kRing;
  bool cold_ = false;
  bool hurried_ = false;
  PerPath<std::vector<Reply>> in_flight_;
};

}  // namespace cotime::sim
