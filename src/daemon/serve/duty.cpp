#include "daemon/serve/duty.h"

#include "common/base/kernel_clocks.h"
#include "daemon/serve/cadence.h"

namespace cotime::host {

// A guest's times are only compared, since they may be anything.
bool goes_unserved(const transport::GuestRegion& region, HostTime now, Nanos time) {
  const std::int64_t since = region.unserved_since_ns.load(std::memory_order_relaxed);
  return since != 0 && since <= ns(now - time) &&
         region.next_round_ns.load(std::memory_order_relaxed) > ns(now - kWordLasts);
}

bool Duty::follow() {
  if (!group_.is_standby()) return true;
  const Nanos kept = group_.duty.daemon_kept;
  const Nanos raw = read_clock(CLOCK_MONOTONIC_RAW);
  const bool dismissed = group_.duty.terms != group_.reference.news().terms;
  if (!dismissed) group_.duty.standby_ready.store(raw, std::memory_order_relaxed);
  serves_ = !dismissed && std::chrono::abs(raw - kept) > rounds::kTick + kDaemonLate;
  return !dismissed;
}

void Duty::note_kept() {
  if (!group_.is_standby())
    group_.duty.daemon_kept.store(read_clock(CLOCK_MONOTONIC_RAW), std::memory_order_relaxed);
}

void Duty::note_published() {
  note_kept();
  if (group_.is_standby()) ++group_.duty.standby_ticks;
}

// The threads of an idle standby take turns, so that each wakes in every other tick.
HostTime Duty::next_poll(HostTime last) const {
  using rounds::kTick;
  last = std::max(last, HostTime{});
  if (serves_) return rounds::next_multiple(last, kTick);
  return rounds::next_multiple(last, 2 * kTick, kTick * (number_ % 2) + kStandbyPolls * (1 + number_ / 2));
}

}  // namespace cotime::host
