#include "host/timing_loop.h"

#include "host/cadence.h"
#include "platform/process.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// With no guest to serve, or no reference to serve them, the core is given back.
constexpr Nanos kIdlePeriod{5'000'000};

constexpr std::size_t kToldAtOnce = 4;

// A guest that can change its own core has done so by then.
constexpr Nanos kWaitBeforeMoving = Windows::kPeriod * 7 / 2;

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
  moved_ = reference_.now();
  keep_house(moved_);
  publish_time(moved_, server_.ports().members().size());  // Guests send nothing until they see it move.
  while (!stop.stop_requested()) {
    const HostTime now = reference_.now();
    if (ns(now) < 0 || server_.ports().members().empty()) {
      platform::sleep_for(kIdlePeriod);
      keep_house(reference_.now());
    } else if (sleeps(options_.mode, server_.ports().members().size())) {
      serve_period(Windows::next_opening(now));
    } else {
      step(now);
      if (due(now, time_published_, publishing_step_)) publish_time(now, kToldAtOnce);
      if (due(now, waits_checked_, Windows::kPeriod)) make_way(now, longest_wait(now));
    }
  }
}

void TimingLoop::step(HostTime now) {
  if (due(now, house_kept_, kHousePeriod)) keep_house(now);
  server_.work(now);
}

void TimingLoop::serve_period(HostTime opening) {
  // Guests learn to avoid its core, which is of no use if the kernel picks another at each wake-up.
  if (options_.cpu < 0) cores_.keep_core();
  Nanos length = Windows::spread(server_.ports().members().size()) + Windows::kGrace;
  for (int extra = 0;; ++extra, length = Windows::kExtraLength) {
    const HostTime now = reference_.now();
    if (ns(now) < 0) return;
    platform::sleep_for(std::min(opening - now, Windows::kPeriod));
    const HostTime closed = serve_window(length);
    if (ns(closed) < 0) return;
    const auto waited = longest_wait(closed);
    const bool again = waited && extra < Windows::kMostExtra;
    opening = again ? Windows::extra_opening(closed) : Windows::next_opening(closed);
    announce_sleep(opening);
    make_way(closed, waited);
    if (opening == Windows::next_opening(closed)) return;
  }
}

// Time for which the daemon was not running does not count as quiet: it may have kept the guests away.
HostTime TimingLoop::serve_window(Nanos length) {
  const HostTime opened = reference_.now();
  keep_house(opened);
  const std::size_t guests = server_.ports().members().size();
  publish_time(opened, guests);
  announce_sleep(opened);
  for (HostTime last = opened;;) {
    const HostTime now = reference_.now();
    if (due(now, std::exchange(last, now), Windows::kQuiet))
      length = std::max(length, std::min(now - opened + Windows::kQuiet, Windows::kPeriod / 2));
    const bool quiet = due(now, server_.last_request(), Windows::kQuiet);
    if (ns(now) < 0 || due(now, opened, quiet ? length : length + Windows::most_overtime(guests))) return now;
    step(now);
  }
}

void TimingLoop::announce_sleep(HostTime until) {
  for (const Port* port : server_.ports().members()) {
    port->region->asleep_until_ns.store(ns(until), std::memory_order_relaxed);
  }
}

std::optional<Nanos> TimingLoop::longest_wait(HostTime now) {
  waits_checked_ = now;
  std::optional<Nanos> longest;
  if (watch_.state() != ReferenceState::kFine) return longest;
  for (const Port* port : server_.ports().members()) {
    const HostTime since = host_time(port->region->waiting_since_ns.load(std::memory_order_relaxed));
    if (ns(since) > 0 && since <= now && now - since < records::kLongestWait)
      longest = std::max(longest.value_or(Nanos::zero()), now - since);
  }
  return longest;
}

// Each move makes other guests look for a new core, so a wait that moving does not end gets ever fewer.
// A guest that runs on a polling daemon's core must have preempted it. Without that evidence, a guest's word
// alone could drive the daemon off a quiet core.
void TimingLoop::make_way(HostTime now, std::optional<Nanos> waited) {
  if (options_.cpu >= 0 || !waited || *waited < kWaitBeforeMoving ||
      !due(now, moved_, std::max(kWaitBeforeMoving, *waited * 2 / 3)))
    return;
  moved_ = now;
  if (options_.mode == Mode::kWindows || cores_.was_preempted()) cores_.leave_core();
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
