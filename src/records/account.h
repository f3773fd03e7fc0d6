// What the reference has done while the daemon watched it. An agent with no ceiling that sees an alarm late
// goes by this, where it would otherwise have to allow for a reference that stood still for all of its
// absence.
//
// It is part of HostInfo, which a daemon of any release writes afresh before it serves. So no later daemon
// serves beside an earlier one's account. Readers of the clock never look at it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cotime::records {

struct Account {
  // The reference fell behind the host's TSC: it stepped back, stood still or was steered slow.
  struct Setback {
    HostTime until{};  // No later time had been published before it.
    Nanos length{};
  };

  // A reference that is slow by less than one part in this many has no setback.
  static constexpr int kSteady = 1000;

  std::uint64_t timescale = 0;  // 0 if there is no account.
  std::uint64_t steered = 0;
  HostTime time{};   // The reference at the daemon's last look.
  HostTime since{};  // Nothing is known of what followed a published time, unless that is later than this.
  std::array<Setback, 4> setbacks{};  // The latest last.

  void add(Setback setback) {
    setback.until = std::max(setback.until, setbacks.back().until);
    setbacks[1].length += setbacks[0].length;
    std::ranges::rotate(setbacks, setbacks.begin() + 1);
    setbacks.back() = setback;
  }

  // The most that the reference has lost since the daemon published `published`.
  [[nodiscard]] std::optional<Nanos> lost_after(HostTime published) const {
    constexpr Nanos kLongest{std::int64_t{1} << 58};
    if (timescale == 0 || published <= since) return std::nullopt;
    Nanos lost{};
    for (const Setback& setback : setbacks) {
      if (published <= setback.until) lost += std::clamp(setback.length, Nanos::zero(), kLongest);
    }
    return lost;
  }
};

}  // namespace cotime::records
