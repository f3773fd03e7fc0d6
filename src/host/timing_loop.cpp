#include "host/timing_loop.h"

#include "host/cadence.h"
#include "platform/scheduling.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// The reference may have stepped back, so time passes in either direction.
bool due(HostTime now, HostTime last, Nanos period) { return std::chrono::abs(now - last) >= period; }

}  // namespace

TimingLoop::TimingLoop(const Options& options, const Reference& reference, Handoff<PortTable>& port_tables,
                       platform::FaultPoints& faults)
    : options_(options),
      reference_(reference),
      port_tables_(port_tables),
      machine_(options.mode == Mode::kPoll),
      server_(reference, faults),
      watch_(options, reference, faults),
      system_clock_(options, reference, faults) {}

void TimingLoop::run(const std::stop_token& stop) {
  platform::prepare_timing_thread(options_.cpu);
  for (bool listened = false; !stop.stop_requested();) {
    // The time that is published has been read before the check that vouches for it.
    const HostTime now = reference_.now();
    const auto actions = machine_.next(std::max(now, HostTime{}), read_bookings());
    if (!listened || actions.publish || due(now, house_kept_, kHousePeriod)) keep_house(now);
    if (actions.publish) publish(now);
    if (actions.leave_core) leave_core();
    const bool listens = actions.listen && watch_.state() == ReferenceState::kFine;
    if (!listens || !listened || actions.publish) announce_sleep(listens ? HostTime{} : actions.until);
    if (listens) {
      listen(actions.until);
    } else {
      // Guests learn to avoid its core, which is of no use if the kernel picks another at each wake-up.
      if (options_.cpu < 0) cores_.keep_core();
      platform::sleep_for(std::min(actions.until - reference_.now(), rounds::kTick));
    }
    listened = listens;
  }
}

void TimingLoop::keep_house(HostTime now) {
  house_kept_ = now;
  platform::give_way();
  if (const PortTable& port_table = port_tables_.acquire(); &port_table != port_table_) {
    port_table_ = &port_table;
    server_.adopt(port_table);
  }

  if (watch_.check()) {
    for (const Port* port : server_.ports().members()) port->region->host_status.raise_alarm();
  }
  if (watch_.state() == ReferenceState::kFine) last_fine_ = now;

  DaemonReport report = server_.report();
  report.reference = watch_.state();
  report.reference_alarms = watch_.alarms();
  report.time = last_fine_;
  report_.write(report);
  heartbeats_.store(heartbeats() + 1, std::memory_order_relaxed);
}

std::span<const rounds::Booking> TimingLoop::read_bookings() {
  std::size_t count = 0;
  for (const Port* port : server_.ports().members()) {
    bookings_[count++] = {host_time(port->region->next_round_ns.load(std::memory_order_relaxed)),
                          host_time(port->region->unserved_since_ns.load(std::memory_order_relaxed))};
  }
  return std::span(bookings_).first(count);
}

void TimingLoop::publish(HostTime now) {
  if (watch_.state() != ReferenceState::kFine) return;
  for (const Port* port : server_.ports().members())
    port->region->host_status.host_time_ns.store(ns(now), std::memory_order_relaxed);
  system_clock_.keep(now, *port_table_);
}

void TimingLoop::announce_sleep(HostTime until) {
  // Pairs with the agent's load: a guest that finds the daemon listening also sees that its time has moved.
  for (const Port* port : server_.ports().members())
    port->region->asleep_until_ns.store(ns(until), std::memory_order_release);
}

// A guest that runs on a polling daemon's core must have preempted it. Without that evidence, a guest's word
// alone could drive the daemon off a quiet core.
void TimingLoop::leave_core() {
  if (options_.cpu < 0 && (options_.mode == Mode::kWindows || cores_.was_preempted())) cores_.leave_core();
}

// Returns when it is time to keep house, or to look at the bookings. That look delays whatever arrives
// meanwhile, so it waits for a gap between bursts, and takes a small share of the time.
void TimingLoop::listen(HostTime until) {
  const auto guests = static_cast<std::int64_t>(server_.ports().members().size());
  const Nanos between_looks = options_.mode == Mode::kPoll ? kHousePeriod : Nanos{5000 + 100 * guests};
  const HostTime began = reference_.now();
  for (HostTime now = began; now < until && !due(now, house_kept_, kHousePeriod); now = reference_.now()) {
    if (due(now, began, between_looks) && due(now, server_.last_request(), Ports::kBurstGap)) return;
    server_.work(now);
  }
}

}  // namespace cotime::host
