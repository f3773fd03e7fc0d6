// What the responders of one process share.
#pragma once

#include <array>
#include <atomic>

#include "daemon/options.h"
#include "daemon/reference/reference_watch.h"
#include "daemon/serve/main_thread_boost.h"
#include "daemon/serve/request_claims.h"
#include "daemon/serve/responder_boost.h"
#include "daemon/utc/system_clock_watch.h"

namespace cotime::host {

struct ResponderGroup {
  struct alignas(128) Slot {
    std::atomic<HostTime>
        listened;                 // Renewed every few microseconds while it listens, so it lapses by itself.
    std::atomic<HostTime> wakes;  // When it will wake, if it sleeps.
    std::atomic<int> core;        // The core of its last turn.
    alignas(64) ResponderBoost boost;
  };

  const Options& options;
  const Reference& reference;
  SystemClockWatch system_clock;
  MainThreadBoost main_boost;
  records::Duty& duty = reference.news().notes->duty;
  ReferenceStanding& standing = duty.standing;
  RequestClaims taken;
  std::array<Slot, kResponders> slots;
  std::atomic<HostTime> published;   // The end of the last tick in which the time was published.
  std::atomic<HostTime> relief_due;  // When the listener's turn ends, until another undertakes to come then.
  std::atomic<bool> sweep_owed;      // Every lane must be polled once in each tick.
  std::atomic<HostTime>
      kept_apart;  // When a guest last went unserved, and even a raised responder had to wait.
  std::atomic<HostTime> out_of_reach;  // When a guest last stayed unserved in spite of the calls.
  std::atomic<HostTime> sampled;       // The end of the last tick in which the system clock was sampled.
  std::atomic<HostTime> help_wanted;   // When the standby last found a guest that the daemon leaves unserved.

  [[nodiscard]] bool is_standby() const { return options.role == Role::kStandby; }
  void note_list(const PortTable& port_table) {
    (is_standby() ? duty.standby_list : duty.daemon_list) = port_table.digest();
  }
};

// The reference may have stepped back, so time passes in either direction.
[[nodiscard]] inline bool due(HostTime now, HostTime last, Nanos period) {
  return std::chrono::abs(now - last) >= period;
}

}  // namespace cotime::host
