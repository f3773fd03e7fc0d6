#include "daemon/serve/publisher.h"

namespace cotime::host {
namespace {

// Publishing to so many takes a few microseconds.
constexpr int kPortsBetweenChecks = 16;

}  // namespace

// It stops once another has raised them all, since guests may have new bounds by the time that it goes on.
void Publisher::raise_alarms(ReferenceStanding::Word standing, const PortTable& port_table) {
  const bool is_standby = group_.is_standby();
  if (!standing.owes_alarm(is_standby)) return;
  const bool blind = standing.alarm_for() == records::ReferenceState::kUnreadable;
  const auto raise = blind ? &records::HostStatus::warn_of_blindness : &records::HostStatus::raise_alarm;
  for (const Member& member : port_table.members) {
    if (!group_.standing.load().owes_alarm(is_standby)) return;
    (member.region().host_status.*raise)();
  }
  // Nothing is served in a trouble, so a guest that the daemon admits after this look has no bound to lose.
  group_.standing.alarm_raised(standing, is_standby && (!group_.duty.has_daemons_words() ||
                                                        port_table.digest() != group_.duty.daemon_list));
}

// Readers follow the host's time in stairs, so it must not go back, though this thread may stall anywhere in
// here while another publishes a later time or raises an alarm. Either makes the swap fail.
bool Publisher::publish(HostTime now, ReferenceStanding::Word vouched) {
  std::int64_t last_found = 0;
  for (int visited = 0; const Port* port : ports_.members()) {
    if (++visited % kPortsBetweenChecks == 0) boost_.goes_on(group_.reference.now());
    records::HostStatus& status = port->region->host_status;
    const records::Signal signal = status.signal();
    const std::int64_t before = status.host_time_ns.load();
    if (group_.standing.load() != vouched) return false;
    // A daemon on another reference may have come, without a way to dismiss the standby. Its alarm takes the
    // time away, and it names its timescale before it publishes one.
    if (group_.is_standby() && (before == 0 || status.timescale != group_.reference.timescale())) continue;
    // A time that has not yet come was written by the guest, unless the reference has just stepped back.
    if (before >= ns(now) && before <= ns(group_.reference.now())) continue;
    // A process with other notes cannot tell this one of a step either. It leaves 0, and then a new time.
    const bool in_doubt = std::exchange(last_found, before) != before || before == 0;
    if (in_doubt && group_.reference.steered() && watch_.check() != vouched) return false;
    status.swap_time(signal, before, now);
  }
  return true;
}

}  // namespace cotime::host
