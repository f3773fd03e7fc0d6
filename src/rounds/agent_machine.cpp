#include "rounds/agent_machine.h"

#include <algorithm>
#include <utility>

namespace cotime::rounds {
namespace {

// Far beyond any crossing, and less than a thread takes to come back after it has lost its core.
constexpr Nanos kQuick{20'000};

// The first sleep for a daemon that is late. Each later one is as long as it is late by then.
constexpr Nanos kNap{50'000};
constexpr int kMostNaps = 10;

// The highest rate that can be set, and a quarter of what the daemon takes from one guest.
constexpr Nanos kShortestPeriod = kTick / 8;

bool was_quick(const ptp::Sample& sample) {
  return sample.t2 - sample.t3 - sample.residence_to_host - sample.residence_to_guest < kQuick;
}

}  // namespace

AgentMachine::AgentMachine(const sync::Settings& settings, ptp::DiscardCounts& discards)
    : synchronizer_(settings),
      discards_(discards),
      usual_period_(settings.period),
      period_(settings.period) {}

Action AgentMachine::on(const Woke& event) {
  if (!std::exchange(in_round_, true)) {
    sent_ = false;
    naps_ = 0;
    samples_.clear();
  }
  if (event.disrupted) disrupt();
  look_at(event.daemon, event.now);
  woke_at_ = rough_.at(event.now);
  if (event.host.timescale == 0) return Check{};

  synchronizer_.follow({.id = event.host.timescale, .steering_limit_ppm = event.host.steering_limit_ppm});
  synchronizer_.assure(event.assurances);
  phase_ = event.host.phase;
  least_period_ = std::min(event.host.least_period, 4 * kTick);

  if (event.daemon.asleep_until != HostTime{}) return wait_for(event.daemon.asleep_until);
  // Spinning for a daemon that died awake would, summed over the guests, starve the one that is starting.
  if (!sent_ && !std::exchange(daemon_lives_, false)) return Check{};
  if (!std::exchange(sent_, true)) burst_.begin_round(event.paths);
  return next_exchange();
}

Action AgentMachine::on(const Exchanged& event) {
  // A reply is late either because it was queued, which its residence shows, or because the daemon was not
  // running. Spinning for longer helps only the first, and may be the cause of the second.
  burst_.finished(attempt_, event.sample != nullptr, event.took, event.late_residence > kQuick);
  if (event.sample != nullptr) {
    samples_.push_back(*event.sample);
    daemon_lives_ = true;
  }
  // The daemon may be waiting for this very core. One miss is more likely a lost message, or another's doing.
  if (samples_.empty() && burst_.next()) return Sleep{.time = kQuick, .leave_core = !served_};
  return next_exchange();
}

Action AgentMachine::on(const Checked& event) {
  if (event.disrupted) disrupt();
  for (const ptp::Sample& sample : samples_) {
    const auto discard = event.disrupted ? ptp::Discard::kDisrupted : synchronizer_.observe(sample);
    if (discard) ++discards_[static_cast<std::size_t>(*discard)];
    if (!event.disrupted) rough_.heard(sample);
  }
  model_ = synchronizer_.steer(event.current, event.next_switch);
  return Publish{&model_};
}

Action AgentMachine::on(const Published& event) {
  in_round_ = false;
  look_at(event.daemon, event.now);
  const HostTime now = rough_.at(event.now);
  if (sent_) {
    served_ = std::ranges::any_of(samples_, was_quick);
    if (served_) {
      unserved_since_ = {};
    } else if (unserved_since_ == HostTime{} || unserved_since_ > now) {
      unserved_since_ = now;
    }
  }
  period_ = choose_period();

  // A daemon that takes turns on its core can be away at the same place for dozens of periods on end. So each
  // unanswered round moves the next to another place, but never so as to add a round.
  const std::uint16_t missed_before = std::exchange(missed_, sent_ && samples_.empty() ? missed_ + 1 : 0);
  const Nanos place = phase_ - spread_over(period_, missed_);
  // A round that ends just before its own place does not run again in that place. And a daemon that sleeps
  // will see the booking only when it wakes.
  const HostTime soonest = now + std::min(period_, kTick) / (missed_ == missed_before ? 4 : 2);
  const HostTime next =
      next_multiple(std::clamp(event.daemon.asleep_until, soonest, now + kLongestWait), period_, place);
  return Sleep{.time = next - now,
               .leave_core = !samples_.empty() && !served_,
               .booking = Booking{next, unserved_since_}};
}

void AgentMachine::disrupt() {
  synchronizer_.disrupt();
  rough_.forget();
}

void AgentMachine::look_at(const Heartbeat& daemon, RawTime now) {
  if (std::exchange(published_, daemon.published) == daemon.published || daemon.published == HostTime{})
    return;
  daemon_lives_ = true;
  rough_.saw(now, daemon.published);
}

// The guest sleeps for a daemon that is late, and so leaves its core to one that may be waiting for it.
// The region's times may be anything, so they are compared before they are subtracted.
Action AgentMachine::wait_for(HostTime waking) {
  if (waking > woke_at_ + kNap) return Check{};  // It has not seen the booking, or has given up on it.
  if (waking > woke_at_ - kTick && ++naps_ <= kMostNaps)
    return Sleep{.time = std::max(kNap, woke_at_ - waking)};
  // Either the daemon is gone, or the guest is wrong about the time.
  daemon_lives_ = false;
  rough_.forget();
  return Check{};
}

Action AgentMachine::next_exchange() {
  const auto attempt = burst_.next();
  if (!attempt) return Check{};
  attempt_ = *attempt;
  return attempt_;
}

// Always the usual period or the tick, times a power of two, so that guests still share wake-ups.
Nanos AgentMachine::choose_period() const {
  Nanos period = synchronizer_.period();
  Nanos least = std::max({least_period_, kShortestPeriod, sync::shortest_period(usual_period_)});
  if (!daemon_lives_ && !sent_) {
    least = std::max(least, std::min(usual_period_, kTick));  // Haste does not bring it back.
  } else if (samples_.empty() || !served_) {
    while (period > kTick) period /= 2;  // A missed round is made up at once.
  }
  while (period < least) period *= 2;
  return period;
}

}  // namespace cotime::rounds
