// By when the next round must be served, and so how late the timing thread may come before it is lifted.
//
// The time counts from the last round that was served. Neither CPU time nor a round that merely ended will
// do: beside a controller with short sleeps, the thread gets both, and no exchange that proves anything.
// journal/rescue-deadline.md has the options and the measurements.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/rescue/pulse.h"

namespace cotime::rescue {

// A rescue takes up to a quarter of a millisecond of a core that other guests may share. With this long
// between two of each guest's, all of them together leave most of that core.
[[nodiscard]] constexpr Nanos room_for_a_crowd(std::int64_t guests_per_core) {
  return std::min<Nanos>(guests_per_core * std::chrono::milliseconds{1}, Pulse::kLongestSlack);
}

class Deadline {
 public:
  struct Round {
    bool cut = false;  // Another task took the core from it, and it was left with no quick exchange.
    Nanos sleep{};     // Until the next one.
    Nanos period{};
    Nanos promised{};  // The longest time between two rounds in which a failure of the counter shows in time.
    Nanos holdover_margin{};
    Nanos crowd{};  // From room_for_a_crowd().
  };

  // Call it as each round ends. Zero means that the next one is to be lifted as it begins.
  [[nodiscard]] constexpr Nanos slack_after(const Round& round, RawTime now) {
    if (!round.cut || now < served_) served_ = now;
    const Nanos left = longest_gap(round) - (now - served_) - round.sleep;
    return std::clamp(left, round.cut ? Nanos::zero() : kLeastSlack, Pulse::kLongestSlack);
  }

 private:
  // A thread whose core is free has finished a round by then.
  static constexpr Nanos kLeastSlack = std::chrono::microseconds{600};

  // Most of the holdover margin is kept for the daemon's outages, unless a crowd needs it.
  //
  // A guest with no margin has no dropout to fear. If it sleeps long, it is making room for a crowd or for a
  // daemon that is starting, and prompt rescues would take that room.
  [[nodiscard]] static constexpr Nanos longest_gap(const Round& round) {
    const Nanos margin = round.holdover_margin;
    if (margin <= Nanos::zero())
      return round.sleep + std::max({4 * round.sleep, Pulse::kUsualSlack, round.crowd});
    // With each further guest, more rounds are late, and more rescuers would lift them. Beside controllers
    // that leaves the daemon no core, so the promise gives way with the square of the crowd.
    const Nanos promised = std::max(round.promised, round.crowd * (round.crowd / room_for_a_crowd(1)) / 10);
    return std::max(std::min(promised, round.period + margin / 8), std::min(round.crowd, margin * 3 / 4));
  }

  RawTime served_{};
};

}  // namespace cotime::rescue
