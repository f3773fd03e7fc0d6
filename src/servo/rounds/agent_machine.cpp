#include "servo/rounds/agent_machine.h"

#include <utility>

namespace cotime::rounds {
namespace {

sync::Timescale timescale_of(const records::HostInfo& host) {
  return {host.timescale, host.steering_limit_ppm, host.most_steered_ppm()};
}

}  // namespace

AgentMachine::AgentMachine(const sync::Settings& settings, ptp::DiscardCounts& discards)
    : synchronizer_(settings), discards_(discards), booker_(settings, synchronizer_) {}

bool AgentMachine::may_skim(const records::HostInfo& host, const sync::Assurances& assurances,
                            RawTime now) const {
  return spot_checks_.size() < spot_checks_.capacity() &&
         synchronizer_.goes_by(timescale_of(host), assurances) &&
         !synchronizer_.needs_model(last_full_round_, now);
}

Action AgentMachine::on(const Woke& event) {
  samples_.clear();
  skimmed_ = event.skimmed;
  if (!skimmed_) last_full_round_ = event.now;
  if (event.disrupted) disrupt();
  if (event.host.timescale != 0 && !skimmed_) follow_host(event);
  const std::optional<Nanos> longest_wait = booker_.begin_round(event);
  sent_ = longest_wait.has_value();
  if (!longest_wait) return Check{};
  burst_.begin_round(event.paths, *longest_wait, skimmed_ || !synchronizer_.needs_burst(event.now));
  return next_exchange();
}

Action AgentMachine::on(const Exchanged& event) {
  const bool is_spot_check = burst_.is_spot_check();
  burst_.finished(attempt_, event.sample, event.took, event.late_residence);
  if (event.sample == nullptr) return next_exchange();
  const ptp::Sample& sample = samples_.emplace_back(*event.sample);
  booker_.note_answer(sample);
  if (!is_spot_check || !synchronizer_.is_confirmed_by(sample)) return next_exchange();
  if (!skimmed_ || event.marked) return Check{};
  spot_checks_.push_back(sample);
  booker_.learn_time(sample);
  return Keep{};
}

Action AgentMachine::on(const Checked& event) {
  if (event.disrupted) disrupt();
  // Whatever has voided the evidence may have come between these.
  if (!synchronizer_.evidence().empty()) {
    for (const ptp::Sample& sample : spot_checks_) synchronizer_.observe_spot_check(sample);
  }
  steered_ = true;
  for (const ptp::Sample& sample : samples_) {
    const auto discard = event.disrupted ? ptp::Discard::kDisrupted : synchronizer_.observe(sample);
    if (discard) ++discards_[static_cast<std::size_t>(*discard)];
    if (!event.disrupted) booker_.learn_time(sample);
  }
  if (sent_) synchronizer_.note_requests();
  model_ = synchronizer_.steer(event.current, event.next_switch);
  return Publish{&model_};
}

Action AgentMachine::on(const Published& event) {
  if (std::exchange(steered_, false)) spot_checks_.clear();
  if (!sent_) return booker_.end_round(event, {});
  return booker_.end_round(
      event, {.sent = true, .answered = !samples_.empty(), .served = burst_.served(), .spun = burst_.spun()});
}

void AgentMachine::follow_host(const Woke& event) {
  synchronizer_.follow(timescale_of(event.host));
  synchronizer_.assure(event.assurances);
  if (event.host.serial < std::exchange(host_serial_, event.host.serial)) synchronizer_.note_new_daemon();
  has_entered_ = has_entered_ || synchronizer_.holdover_margin() > Nanos::zero();
  synchronizer_.expect_gap(has_entered_ ? Nanos::zero() : boot_of_all(event.host));
}

void AgentMachine::disrupt() {
  synchronizer_.disrupt();
  booker_.forget_time();
}

Action AgentMachine::next_exchange() {
  const auto attempt = burst_.next();
  if (!attempt) return Check{};
  attempt_ = *attempt;
  // Floors are declared for messages, and a refreshed stamp can be quicker than any.
  if (synchronizer_.evidence().assumptions().floors(attempt_.path) != sync::Floors{})
    attempt_.streamed = false;
  return attempt_;
}

}  // namespace cotime::rounds
