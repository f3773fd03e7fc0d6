// The daemon as one guest meets it in virtual time: the shipped rounds::DaemonMachine, driven by that guest's
// bookings. It runs only when somebody looks. Other guests' bookings could only make it listen for longer.
#pragma once

#include "rounds/daemon_machine.h"
#include "sim/scenario/random.h"
#include "sim/virtual/outages.h"

namespace cotime::sim {

// How much later than it asked a thread runs again.
[[nodiscard]] inline Nanos wake_up_latency(Random& random) {
  constexpr Nanos kLeast{70'000};
  constexpr double kJitterNs = 40'000;
  return kLeast + Nanos{static_cast<std::int64_t>(random.exponential(kJitterNs))};
}

// The times that it is given must not go back.
class Daemon {
 public:
  Daemon(const Scenario& scenario, std::size_t guest, Outages& outages);

  [[nodiscard]] const rounds::Heartbeat& heartbeat(Nanos now) {
    while (next_step_ <= now) step();
    return heartbeat_;
  }

  void book(Nanos now, const rounds::Booking& booking);

  // When it sees a request that is sent now and `arrives` then. Empty if it will not answer in time.
  [[nodiscard]] std::optional<Nanos> sees(Nanos now, Nanos arrives);

  [[nodiscard]] Outages& outages() { return outages_; }

 private:
  void step();

  Outages& outages_;
  Random random_;
  bool polls_;
  rounds::DaemonMachine machine_;
  rounds::Booking booking_;
  rounds::Heartbeat heartbeat_;
  Nanos next_step_{};
};

}  // namespace cotime::sim
