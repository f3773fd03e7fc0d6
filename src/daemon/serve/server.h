// Serves the four-message exchange on the ring and the lanes, and is the transparent clock of both.
// Each responder has its own: no allocation, lock, log or disk, and nothing waits for a guest.
#pragma once

#include <cstdint>
#include <optional>

#include "common/platform/fault_points.h"
#include "daemon/reference/reference.h"
#include "daemon/reference/reference_watch.h"
#include "daemon/serve/port_table.h"
#include "daemon/serve/ports.h"
#include "daemon/serve/ring_watcher.h"
#include "daemon/service.h"
#include "protocol/ptp/message.h"

namespace cotime::host {

class Server {
 public:
  // With a `watch`, each exchange ends with a check of the reference.
  Server(const Reference& reference, const ReferenceStanding& standing, platform::FaultPoints& faults,
         RequestClaims& taken, std::size_t responder, ReferenceWatch* watch = nullptr)
      : reference_(reference),
        standing_(standing),
        watch_(watch),
        faults_(faults),
        responder_(responder),
        ring_(taken),
        ports_(taken),
        unbooked_on_ring_(taken.unbooked_on_ring) {}

  void adopt(const PortTable& port_table);

  // After this, the server is not idle until it has polled each expected guest's lane.
  void begin_sweep();

  // Polls and serves for a microsecond or so. `now` is the reference, freshly read.
  void work(HostTime now);

  [[nodiscard]] Ports& ports() { return ports_; }
  // True if it has polled each expected guest's lane, and no guest is in the middle of a burst.
  [[nodiscard]] bool idle(HostTime now) const;
  [[nodiscard]] HostTime last_reply() const { return last_reply_; }
  [[nodiscard]] bool holds_request() const { return ring_.holds_request() || faults_.holds_message(); }

  // Fills in only the fields that a server counts.
  [[nodiscard]] DaemonReport report() const;

 private:
  void take_from_ring(const EventSnapshot& snapshot);
  void serve_ring();
  void serve_lane(Port& port);
  void serve_released();
  [[nodiscard]] std::optional<platform::QueuedMessage> admit(const EventSnapshot& snapshot, HostTime entered,
                                                             Port* lane_owner);
  [[nodiscard]] bool pay_for_ring(Port& named);
  void serve(const platform::QueuedMessage& request);
  void answer(const platform::QueuedMessage& request);
  [[nodiscard]] ptp::ArrivalSample<HostTime> quickest_sample(const platform::QueuedMessage& request,
                                                             const Port& port);
  void send(const platform::QueuedMessage& reply);
  void deliver(const platform::QueuedMessage& reply);
  void deliver_sync(const platform::QueuedMessage& queued, Port& port);
  void stream_sync(const Port& port, std::uint64_t checksum, HostTime left);
  [[nodiscard]] HostTime stamp_arrival(Path path);

  const Reference& reference_;
  const ReferenceStanding& standing_;
  ReferenceWatch* watch_;
  platform::FaultPoints& faults_;
  std::size_t responder_;
  RingWatcher ring_;
  Ports ports_;
  RateLimit& unbooked_on_ring_;
  DaemonReport counts_;
  platform::QueuedMessage released_;
  HostTime now_{};
  const Port* awaited_ = nullptr;  // No other lane is served until its next request.
  HostTime last_reply_{};
  std::size_t swept_ = 0;
  HostTime last_crowded_{};
};

}  // namespace cotime::host
