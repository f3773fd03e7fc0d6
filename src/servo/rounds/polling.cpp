#include "servo/rounds/polling.h"

#include <utility>

namespace cotime::rounds {
namespace {

// The CPU time of a wake-up on a busy core, with a poll of the lanes.
constexpr double kPollCostNs = 25'000;

// No guest on an idle host comes later.
constexpr Nanos kBusy{1'000'000};

// Lingering that does not pay is still tried after about one burst in so many, and so many lingers that paid
// are remembered.
constexpr int kLingerMemory = 16;

}  // namespace

// A guest's times are compared before they are subtracted.
HostTime Schedule::next_poll(HostTime after) const {
  HostTime poll = next_multiple(after, kTick);
  Nanos least_late = kUnbounded;
  bool busy = false;
  double arrivals_per_ns = 0;
  for (const HostTime due : appointments) {
    if (due >= after) {
      poll = std::min(poll, due);
    } else if (due > HostTime{}) {
      least_late = std::min(least_late, after - due);
      busy = busy || (after - due > kBusy && after - due < kRest);
      arrivals_per_ns += 1 / static_cast<double>((after - due).count());
    }
  }
  // Where one guest is kept waiting for its core, so are the next, and listening for them would be in vain.
  if (busy) poll = std::max(poll, after + kShortestSleep);
  if (!busy && least_late < kShortestSleep) return after;
  if (least_late == kUnbounded) return poll;
  Nanos gap{std::llround(std::sqrt(2 * (kPollCostNs + real(latency)) / arrivals_per_ns))};
  // A guest that is only busy must not have given up before the next.
  if (least_late < kRest) gap = std::min(gap, longest_spin(guests) / 2);
  return std::min(poll, after + std::max(gap, kShortestSleep));
}

bool Schedule::awaits(HostTime now) const {
  return std::ranges::any_of(appointments,
                             [now](HostTime due) { return due < now - kBusy && due > now - 8 * kRest; });
}

Nanos Schedule::longest_linger(HostTime now) const {
  const auto due =
      std::ranges::count_if(appointments, [now](HostTime time) { return time <= now && time > now - kRest; });
  return std::min(2 * kPlace * due, kLeastSpin) - latency;
}

HostTime Schedule::next_turn(HostTime now, std::span<const HostTime> promised, Nanos apart) const {
  HostTime turn = next_poll(now);
  for (const HostTime other : promised) {
    if (other > now && other <= turn + apart)
      turn = std::max({turn, next_poll(other + Nanos{1}), other + apart});
  }
  return turn;
}

// A guest that comes during a linger has been saved a gap between polls.
bool Linger::goes_on(HostTime now, HostTime last_reply, Nanos longest) {
  if (std::exchange(lull_, last_reply) != last_reply) {
    saved_ =
        std::min(saved_ + kShortestSleep / (lingers_ ? 1 : kLingerMemory), kLingerMemory * kShortestSleep);
    lingers_ = saved_ > Nanos::zero();
  }
  if (lingers_ && std::chrono::abs(now - lull_) >= longest) {
    saved_ -= std::max(longest, Nanos::zero());
    lingers_ = false;
  }
  return lingers_;
}

}  // namespace cotime::rounds
