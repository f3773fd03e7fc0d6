// What the reference has done while the daemon watched it. Only an agent of release 0.5.0 reads it. If that
// sees an alarm late, it would otherwise have to allow for a reference that stood still for all of its
// absence.
//
// It is part of HostInfo, which a daemon of any release writes afresh before it serves. So no later daemon
// serves beside an earlier one's account. Readers of the clock never look at it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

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
};

}  // namespace cotime::records
