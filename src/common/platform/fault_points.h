// Named points at which a module, loaded only by --fault-module, may delay, stall or divert the daemon or
// the agent. In production they do nothing. A module never returns a number, so neither program can learn
// an injected delay except by timing it.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/packet.h"
#include "common/base/path.h"
#include "common/base/time.h"
#include "common/platform/bell.h"
#include "common/platform/system_clock.h"

namespace cotime::ptp {
struct Sample;
}  // namespace cotime::ptp

namespace cotime::platform {

enum class Point : std::uint8_t {
  // The agent's timing thread, in order.
  kRoundBegin,
  kExchangeBegin,
  kBeforeSendStamp,  // The slot is claimed.
  kAfterSendStamp,   // Time spent here is hidden delay to the host.
  kAfterCommit,
  kBeforeReceiveStamp,  // This exchange's Sync has been seen; time spent here is hidden delay to the guest.
  kAfterReceiveStamp,
  kExchangeEnd,
  kPublishBegin,
  kPublishWritten,  // The spare copy is filled.
  kPublishFlipped,
  kPublishEnd,
  // Each of the daemon's responders, in order.
  kBeforeArrivalStamp,  // A request is copied out.
  kAfterArrivalStamp,
  kBeforeServeStamp,  // t4, which is also t1.
  kAfterServeStamp,
  kBeforeDepartureStamp,
  kAfterDepartureStamp,
  kAfterSyncCommit,
  kTrafficServed,  // A ring message that is not a time request was served.
};

enum class SnapshotPoint : std::uint8_t { kBeforeSteering, kBeforeFlip };

// The daemon's two queues. Time spent in either is residence, which it measures.
enum class Queue : std::uint8_t { kToHost, kToGuest };

// A message inside the daemon.
struct QueuedMessage {
  Packet packet;
  HostTime entered{};
  std::uint16_t port = 0;  // The guest's place in the daemon.
  Path path = Path::kRing;
};

class FaultPoints {
 public:
  FaultPoints() = default;
  FaultPoints(const FaultPoints&) = delete;
  FaultPoints& operator=(const FaultPoints&) = delete;
  virtual ~FaultPoints() = default;

  // The path is meaningful inside an exchange. The port is meaningful in the daemon from
  // kBeforeServeStamp on; a ring message's sender is not known before.
  virtual void at(Point /*point*/, Path /*path*/ = Path::kRing, std::uint16_t /*port*/ = 0) {}

  // The agent's timing thread sleeps. A VM's timers stand still while its counter is frozen; a stopped
  // process's do not. True if the bell ended the sleep.
  virtual bool sleep_for(Nanos time, const Bell& bell) { return bell.sleep_for(time); }

  // How long a timer must run until the counter has advanced by so much. A test's counter may stand still.
  virtual Nanos real_time(Nanos by_counter) { return by_counter; }

  // The agent completed an exchange.
  virtual void exchanged(const ptp::Sample& /*sample*/) {}

  // The daemon gave a port to the guest of this name. Not called on the timing thread.
  virtual void assigned(std::uint16_t /*port*/, const std::string& /*guest*/) {}

  // Offered each Delay_Req when its turn in the queue comes, and each reply. True if the module keeps it;
  // it may then hand it back later, twice, or never.
  virtual bool divert(Queue /*queue*/, const QueuedMessage& /*queued*/) { return false; }
  virtual bool release(Queue /*queue*/, QueuedMessage& /*queued*/) { return false; }
  virtual bool holds_message() { return false; }

  // The points for one more of the daemon's responders. They live as long as these. Only the main thread
  // calls it.
  virtual FaultPoints& for_another_thread() { return *this; }

  // True while the device behind the ring still works on the last message. The daemon keeps looking ahead.
  virtual bool ring_occupied() { return false; }

  // True to make the daemon's next check of its reference fail.
  virtual bool reference_fails() { return false; }

  // What the daemon takes for the machine's system clock, so that a test can steer one and leave the real
  // one.
  virtual const SystemClock& system_clock() {
    static const SystemClock kernels;
    return kernels;
  }

  // The agent has just looked at its markers, and will act on what it saw.
  virtual void took_snapshot(SnapshotPoint /*point*/) {}

  // It is about to look whether its clock has been disrupted.
  virtual void checking() {}

  // This exchange is streamed. Each refreshed stamp passes kAfterSendStamp or kAfterDepartureStamp again, and
  // each poll that finds one kBeforeReceiveStamp or kBeforeArrivalStamp.
  virtual void streaming() {}
};

// A module exports this function under the name kFaultModuleEntry. The result lives as long as the process.
using FaultModuleEntry = FaultPoints* (*)(const char* argument);
constexpr const char* kFaultModuleEntry = "cotime_fault_points";

// Loads the module, or gives the empty points if `module` is empty.
FaultPoints& load_fault_points(const std::string& module, const std::string& argument);

}  // namespace cotime::platform
