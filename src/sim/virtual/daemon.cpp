#include "sim/virtual/daemon.h"

namespace cotime::sim {

Daemon::Daemon(const Scenario& scenario, std::size_t guest, Outages& outages)
    : outages_(outages),
      random_(scenario.seed, {kMachineStream, guest, 3}),
      guests_(std::ssize(scenario.guests)),
      polls_(scenario.host_mode.value_or(host::Options{}.mode) == host::Mode::kPoll) {}

void Daemon::book(Nanos now, const rounds::Booking& booking) {
  run_until(now);
  booked_ = booking.next_round;
  if (listens_) next_step_ = now;
}

std::optional<Nanos> Daemon::sees(Nanos now, Nanos arrives) {
  run_until(now);
  Nanos seen = listens_ || burst_.contains(arrives) ? arrives : std::max(arrives, next_step_);
  if (outages_.silence(seen) != nullptr) return std::nullopt;
  if (const Span* stop = outages_.stop(seen)) seen = stop->until;
  if (!burst_.contains(seen)) burst_ = {seen, seen + host::kBurstGap};
  heard_ = kVirtualStart + seen;
  return seen;
}

void Daemon::step() {
  listens_ = false;
  if (const Span* silence = outages_.silence(next_step_)) {
    appointment_ = {};
    next_step_ = silence->until;
    return;
  }
  if (const Span* stop = outages_.stop(next_step_)) {
    next_step_ = stop->until;
    return;
  }
  const HostTime now = kVirtualStart + next_step_;
  const Nanos period = host::publishing_period(polls_);
  const HostTime tick = rounds::next_multiple(now, period);
  if (published_ < tick - period) published_ = now;
  const HostTime due = appointment_.follow([this] { return booked_; }, heard_, now);
  const rounds::Schedule schedule{{&due, 1}, guests_};
  listens_ = polls_ || schedule.listens(now);
  if (listens_) {
    next_step_ += polls_ ? tick - now : rounds::kShortestSleep;
  } else {
    next_step_ += schedule.next_poll(now) - now + wake_up_latency(random_);
  }
}

}  // namespace cotime::sim
