#include "rounds/glances.h"

namespace cotime::rounds {
namespace {

// The CPU time of a wake-up on a busy core, with a look at every lane.
constexpr double kGlanceCostNs = 25'000;

}  // namespace

HostTime next_glance(HostTime after, std::span<const HostTime> appointments) {
  HostTime glance = next_multiple(after, kTick);
  double arrivals_per_ns = 0;
  for (const HostTime due : appointments) {
    if (due >= after) {
      glance = std::min(glance, due);
    } else if (due > HostTime{}) {
      arrivals_per_ns += 1 / static_cast<double>((after - due).count());
    }
  }
  if (arrivals_per_ns == 0) return glance;
  return std::min(glance, after + Nanos{std::llround(std::sqrt(2 * kGlanceCostNs / arrivals_per_ns))});
}

HostTime next_turn(HostTime now, std::span<const HostTime> appointments, std::span<const HostTime> promised) {
  HostTime turn = next_glance(now, appointments);
  for (const HostTime other : promised) {
    if (other > now && other <= turn + kShortestSleep)
      turn = std::max(turn, next_glance(other + kShortestSleep, appointments));
  }
  return turn;
}

}  // namespace cotime::rounds
