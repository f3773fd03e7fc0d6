// The daemon's schedule: when it sleeps, listens, publishes its time and leaves its core. No I/O and no
// clock, so cotime-host, virtual time and the tests drive the same one.
#pragma once

#include <span>

#include "rounds/timetable.h"

namespace cotime::rounds {

class DaemonMachine {
 public:
  // To be done in this order.
  struct Actions {
    bool publish = false;     // Tell every guest the time.
    bool leave_core = false;  // A guest that cannot be served may be tied to this core.
    bool listen = false;      // Serve requests, or else sleep,
    HostTime until{};  // and ask again by then. While listening, ask too when a booking may have changed.
  };

  // One that `polls` never sleeps while it has a guest, and publishes more often.
  explicit DaemonMachine(bool polls) : polls_(polls) {}

  // `bookings` has one for each guest, and may hold anything.
  [[nodiscard]] Actions next(HostTime now, std::span<const Booking> bookings);

 private:
  [[nodiscard]] bool should_move(HostTime now, Nanos unserved_for);

  bool polls_;
  bool listening_ = false;
  HostTime next_tick_{};
  HostTime moved_{};
};

}  // namespace cotime::rounds
