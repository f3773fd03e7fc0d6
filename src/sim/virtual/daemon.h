// The daemon as one guest meets it in virtual time: a responder that keeps to servo/rounds/polling.h, driven
// by that guest's bookings. It runs only when somebody looks. Other guests' bookings could only make it look
// more often.
#pragma once

#include "daemon/serve/cadence.h"
#include "servo/rounds/polling.h"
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

  [[nodiscard]] HostTime published(Nanos now) {
    run_until(now);
    return published_;
  }

  void book(Nanos now, const rounds::Booking& booking);

  // When it sees a request that is sent now and `arrives` then. Empty if it never will.
  [[nodiscard]] std::optional<Nanos> sees(Nanos now, Nanos arrives);
  void replies(Nanos left) { burst_.until = std::max(burst_.until, left + host::kBurstGap); }

  [[nodiscard]] Outages& outages() { return outages_; }

 private:
  void run_until(Nanos now) {
    while (next_step_ <= now) step();
  }
  void step();

  Outages& outages_;
  Random random_;
  std::int64_t guests_;
  bool polls_;
  rounds::Appointment appointment_;
  HostTime booked_{};
  HostTime heard_{};
  HostTime published_{};
  bool listens_ = false;
  Span burst_;  // For which it stays awake.
  Nanos next_step_{};
};

}  // namespace cotime::sim
