#include "host/timing_loop.h"

#include "host/cadence.h"
#include "host/windows.h"
#include "platform/process.h"

namespace cotime::host {
namespace {

using transport::ReferenceState;

// With no guest to serve, or no reference to serve them, the core is given back.
constexpr Nanos kIdlePeriod{5'000'000};

constexpr std::size_t kToldAtOnce = 4;

// The reference may have stepped back, so time passes in either direction.
bool due(HostTime now, HostTime last, Nanos period) { return std::chrono::abs(now - last) >= period; }

}  // namespace

TimingLoop::TimingLoop(const Options& options, const Reference& reference, Handoff<Roster>& rosters,
                       platform::FaultPoints& faults)
    : options_(options),
      reference_(reference),
      rosters_(rosters),
      server_(reference, faults),
      watch_(options, reference, faults) {}

void TimingLoop::run(const std::stop_token& stop) {
  platform::prepare_timing_thread(options_.cpu);
  keep_house(reference_.now());
  while (!stop.stop_requested()) {
    const HostTime now = reference_.now();
    if (ns(now) < 0 || server_.ports().members().empty()) {
      platform::sleep_for(kIdlePeriod);
      keep_house(reference_.now());
    } else if (options_.mode == Mode::kWindows) {
      platform::sleep_for(Windows::next_opening(now) - now);
      serve_window();
    } else {
      step(now);
      if (due(now, time_published_, publishing_step_)) publish_time(now, kToldAtOnce);
    }
  }
}

void TimingLoop::step(HostTime now) {
  if (due(now, house_kept_, kHousePeriod)) keep_house(now);
  server_.work(now);
}

void TimingLoop::serve_window() {
  const HostTime opened = reference_.now();
  keep_house(opened);
  const std::size_t guests = server_.ports().members().size();
  publish_time(opened, guests);
  const Nanos length = Windows::spread(guests) + Windows::kGrace;
  for (HostTime now = opened; ns(now) >= 0; now = reference_.now()) {
    const bool quiet = due(now, server_.last_request(), Windows::kQuiet);
    if (due(now, opened, quiet ? length : length + Windows::most_overtime(guests))) break;
    step(now);
  }
  const HostTime next = Windows::next_opening(reference_.now());
  for (const Port* port : server_.ports().members()) {
    port->region->asleep_until_ns.store(ns(next), std::memory_order_relaxed);
  }
}

void TimingLoop::keep_house(HostTime now) {
  house_kept_ = now;
  if (const Roster& roster = rosters_.acquire(); &roster != roster_) {
    roster_ = &roster;
    server_.adopt(roster);
    publishing_step_ = kPublishingGap / static_cast<std::int64_t>(roster.members.size() / kToldAtOnce + 1);
  }

  if (watch_.check()) {
    for (const Port* port : server_.ports().members()) port->region->notice.raise_alarm();
  }
  const bool fine = watch_.state() == ReferenceState::kFine;
  server_.set_answering(fine);
  if (fine) last_fine_ = now;

  DaemonReport report = server_.report();
  report.reference = watch_.state();
  report.reference_alarms = watch_.alarms();
  report.time = last_fine_;
  report_.write(report);
  heartbeats_.store(heartbeats() + 1, std::memory_order_relaxed);
}

void TimingLoop::publish_time(HostTime now, std::size_t count) {
  time_published_ = now;
  if (watch_.state() != ReferenceState::kFine) return;
  const auto& members = server_.ports().members();
  for (count = std::min(count, members.size()); count > 0; --count) {
    next_told_ = next_told_ + 1 < members.size() ? next_told_ + 1 : 0;
    members[next_told_]->region->notice.host_time_ns.store(ns(now), std::memory_order_relaxed);
  }
}

}  // namespace cotime::host
