#include "servo/rounds/booker.h"

#include <algorithm>
#include <utility>

namespace cotime::rounds {
namespace {

// The highest rate that can be set, and under a third of what the daemon takes from one guest.
constexpr Nanos kShortestPeriod = kTick / 8;

// The CPU time of a round without its spinning.
constexpr Nanos kRoundCost{100'000};

constexpr int kTriesInMargin = 16;

}  // namespace

Booker::Booker(const sync::Settings& settings, const sync::Synchronizer& synchronizer)
    : synchronizer_(synchronizer),
      usual_period_(settings.period),
      auto_rate_(settings.auto_rate),
      period_(settings.period) {}

std::optional<Nanos> Booker::begin_round(const Woke& event) {
  note_published(event.published, event.now);
  announced_ = event.host.timescale != 0;
  if (!announced_) return std::nullopt;

  phase_ = event.host.phase;
  least_period_ = std::min(event.host.least_period, kRest);
  // Neighbours that seldom ask need little room.
  if (watches() && event.host.demand != 0)
    least_period_ =
        std::min(least_period_, least_period(std::min<std::uint64_t>(event.host.demand, INT32_MAX)));
  cores_ = static_cast<std::int64_t>(std::clamp<std::uint64_t>(event.host.cores_to_spin_on, 1, INT32_MAX));

  // Spinning for a dead daemon would, summed over the guests, starve the one that is starting.
  // But a daemon that lives may publish nothing for a tick, so a shorter silence does not show its death.
  if (!std::exchange(daemon_lives_, false) && std::chrono::abs(event.now - answered_at_) >= kTick)
    return std::nullopt;
  return longest_spin(guests_per_core());
}

void Booker::note_answer(const ptp::Sample& sample) {
  daemon_lives_ = true;
  answered_at_ = sample.t2;
}

Sleep Booker::end_round(const Published& event, const Outcome& outcome) {
  note_published(event.published, event.now);
  const HostTime now = rough_.at(event.now);
  if (outcome.served) {
    unserved_since_ = {};
  } else if (outcome.sent && (unserved_since_ == HostTime{} || unserved_since_ > now)) {
    unserved_since_ = now;
  }
  period_ = choose_period(outcome);

  // A guest rests for as long as all the guests would take to spin as it did, on the cores that they may use
  // for that. So a host that answers slowly is asked less often. One long wait alone costs no rest.
  const Nanos rested = std::chrono::abs(event.now - std::exchange(rest_counted_, event.now));
  // The wake-up and the work count too, unless the first knock was answered.
  const Nanos spent =
      outcome.spun + (outcome.sent && outcome.spun < Burst::kLeastPatience ? Nanos::zero() : kRoundCost);
  const Nanos price = spent * guests() / cores_;
  rest_owed_ = std::min(std::max(rest_owed_ - rested, -kRest) + price, std::max(price, 2 * kRest));
  // But a guest that is SYNCED comes before those that wait to enter, and CPU time is never saved at the
  // price of a dropout: the holdover margin must have room for many more tries.
  if (const Nanos margin = synchronizer_.holdover_margin(); margin > Nanos::zero())
    rest_owed_ = std::min({rest_owed_, 2 * kRest, outcome.sent ? margin / kTriesInMargin : kUnbounded});

  // A daemon that takes turns on its core can be away at the same place for dozens of periods on end. So each
  // unanswered round moves the next to another place, but never so as to add a round.
  const bool unanswered = outcome.sent && !outcome.answered;
  const std::uint16_t missed_before = std::exchange(missed_, unanswered ? missed_ + 1 : 0);
  const Nanos place = missed_ == 0 ? phase_ : phase_ - spread_over(period_, missed_);
  // A round that ends just before its own place does not run again in that place.
  const Nanos soonest = std::min(period_, kTick) / (missed_ == missed_before ? 4 : 2);
  const HostTime next = next_multiple(now + std::max(soonest, rest_owed_), period_, place);
  if (unanswered) rough_.forget();  // The guest may be wrong about the time.
  return Sleep{next - now, {next, unserved_since_}};
}

Nanos Booker::promised_gap() const {
  const Nanos period = std::max(period_, watches() ? kTick : kSlowestPeriod);
  return period + reach_within(period) * 3 / 4;  // The rest is for the round itself.
}

void Booker::note_published(HostTime published, RawTime now) {
  if (std::exchange(published_, published) == published || published == HostTime{}) return;
  daemon_lives_ = true;
  rough_.saw(now, published);
}

// On an own oscillator, a failure of the counter is promised to show within the usual period. So such a guest
// makes only the room that the host cannot do without.
bool Booker::watches() const {
  return synchronizer_.holdover_margin() > Nanos::zero() && !synchronizer_.evidence().shared();
}

// Always the usual period or the tick, times a power of two, so that guests still share wake-ups.
Nanos Booker::choose_period(const Outcome& outcome) const {
  Nanos period = synchronizer_.period();
  Nanos least = std::max({least_period_, kShortestPeriod, sync::shortest_period(usual_period_)});
  if (!announced_) {
    // No daemon has said how many guests there are. A crowd of them would starve the one that is starting.
    least = std::max(least, std::min(2 * period_, kRest));
  } else if (!daemon_lives_ && !outcome.sent) {
    least = std::max(least, std::min(usual_period_, kTick));  // Haste does not bring it back.
  } else if (!outcome.served) {
    while (period > kTick) period /= 2;  // A missed round is made up as soon as the rest allows.
  } else if (auto_rate_) {
    // In a crowd, a guest with time in hand leaves the cores and the daemon to those that have none. The
    // period is rounded up, and many tries must still fit in that time. A wrong stated rate must show in time
    // too. A wide envelope may never give the margin for an outage, so none is kept back.
    const Nanos kept = synchronizer_.evidence().has_wide_envelope() ? Nanos::zero() : sync::kRideThrough;
    const Nanos spare = synchronizer_.holdover_margin() - kept;
    const Nanos room = guests() * kRoundCost / (watches() ? cores_ : 1);
    least = std::max(least, std::min({room, spare / (kTriesInMargin * 3 / 2),
                                      synchronizer_.checked_margin() / 4, kSlowestPeriod}));
  }
  while (period < least) period *= 2;
  return period;
}

}  // namespace cotime::rounds
