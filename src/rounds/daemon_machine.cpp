#include "rounds/daemon_machine.h"

#include <utility>

namespace cotime::rounds {
namespace {

// A sleep costs about as much as spinning for this long.
constexpr Nanos kShortestSleep{60'000};

// A guest that can change its own core has done so by then.
constexpr Nanos kWaitBeforeMoving = kTick * 7 / 2;

// However old a guest's complaint, the daemon tries another core this often.
constexpr Nanos kLongestStay = 40 * kTick;

}  // namespace

DaemonMachine::Actions DaemonMachine::next(HostTime now, std::span<const Booking> bookings) {
  const HostTime tick = next_multiple(now, polls_ ? kTick / 4 : kTick);
  HostTime wake = tick;
  HostTime give_up = tick;
  bool awaited = false;
  Nanos unserved_for{};
  // A guest's times are compared before they are subtracted.
  for (const Booking& booking : bookings) {
    if (booking.next_round <= now - kLongestWait) continue;  // Paused or dead.
    if (booking.next_round <= now + kShortestSleep) {
      awaited = true;
      give_up = std::min(give_up, booking.next_round + kLongestWait);
    } else {
      wake = std::min(wake, booking.next_round);
    }
    if (booking.unserved_since > HostTime{} && booking.unserved_since < now)
      unserved_for = std::max(unserved_for, now - booking.unserved_since);
  }

  const bool listen = awaited || (polls_ && !bookings.empty());
  const bool woke = !std::exchange(listening_, listen);
  const bool ticked = std::exchange(next_tick_, tick) != tick;
  return {.publish = woke || ticked,
          .leave_core = should_move(now, unserved_for),
          .listen = listen,
          .until = listen ? give_up : wake};
}

// Each move makes other guests look for a new core, so a wait that moving does not end gets ever fewer.
bool DaemonMachine::should_move(HostTime now, Nanos unserved_for) {
  const Nanos stay = std::clamp(unserved_for / 3 * 2, kWaitBeforeMoving, kLongestStay);
  if (unserved_for < kWaitBeforeMoving || std::chrono::abs(now - moved_) < stay) return false;
  moved_ = now;
  return true;
}

}  // namespace cotime::rounds
