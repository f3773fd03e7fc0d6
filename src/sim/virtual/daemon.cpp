#include "sim/virtual/daemon.h"

namespace cotime::sim {

Daemon::Daemon(const Scenario& scenario, std::size_t guest, Outages& outages)
    : outages_(outages),
      random_(scenario.seed, {kMachineStream, guest, 3}),
      polls_(scenario.host_mode.value_or(host::Options{}.mode) == host::Mode::kPoll),
      machine_(polls_) {}

void Daemon::book(Nanos now, const rounds::Booking& booking) {
  if (heartbeat(now).asleep_until == HostTime{}) next_step_ = now;
  booking_ = booking;
}

std::optional<Nanos> Daemon::sees(Nanos now, Nanos arrives) {
  if (heartbeat(now).asleep_until != HostTime{} || outages_.silence(arrives) != nullptr) return std::nullopt;
  const Span* stop = outages_.stop(arrives);
  return stop != nullptr ? stop->until : arrives;
}

void Daemon::step() {
  const Nanos now = next_step_;
  if (const Span* silence = outages_.silence(now)) {
    machine_ = rounds::DaemonMachine(polls_);
    next_step_ = silence->until;
  } else if (const Span* stop = outages_.stop(now)) {
    next_step_ = stop->until;
  } else {
    const auto actions = machine_.next(kVirtualStart + now, {&booking_, 1});
    if (actions.publish) heartbeat_.published = kVirtualStart + now;
    heartbeat_.asleep_until = actions.listen ? HostTime{} : actions.until;
    next_step_ = actions.until - kVirtualStart + (actions.listen ? Nanos::zero() : wake_up_latency(random_));
  }
}

}  // namespace cotime::sim
