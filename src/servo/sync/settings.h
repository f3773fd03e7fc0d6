// What the operator declares: the assumptions that the proof rests on, and the sync period.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "common/base/path.h"
#include "common/base/time.h"

namespace cotime::sync {

// What the counter's frequency may do against the reference. Over any span T it changes by at most
// step_ppm + ramp_ppm_per_s x T.
struct Envelope {
  double max_ppm = 500;
  double step_ppm = 0.25;
  double ramp_ppm_per_s = 0.1;

  friend bool operator==(const Envelope&, const Envelope&) = default;
};

// The least one-way delays, as the operator declares them.
struct Floors {
  Nanos to_host{};
  Nanos to_guest{};

  friend bool operator==(const Floors&, const Floors&) = default;
};

// Slower rounds would take over 3 s to prove a frequency that lasts from one to the next.
constexpr double kLeastRoundsPerSecond = 4;

[[nodiscard]] inline Nanos period_for(double rounds_per_second) {
  return Nanos{std::llround(1e9 / std::max(rounds_per_second, kLeastRoundsPerSecond))};
}

enum class OscillatorSetting : std::uint8_t { kAuto, kShared, kOwn };

constexpr Nanos kDefaultPeriod{7'812'500};

// No herd: however urgent, rounds come at most four times as often as at the default rate, or the guest's
// own. It rounds up, so that four of it are no less than the usual period.
[[nodiscard]] constexpr Nanos shortest_period(Nanos usual) {
  return (std::min(usual, kDefaultPeriod) + Nanos{3}) / 4;
}

struct Settings {
  Envelope envelope;
  PerPath<Floors> floors;
  Nanos period = kDefaultPeriod;
  bool auto_rate = true;  // Rounds may then be further apart than `period`, while the margin is long.
  OscillatorSetting oscillator = OscillatorSetting::kAuto;
  Nanos max_unchecked =
      std::chrono::seconds{30};  // How long a shared oscillator is trusted with no exchange.
};

}  // namespace cotime::sync
