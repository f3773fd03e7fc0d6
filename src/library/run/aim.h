// The wait for one moment at which a loop is to fire.
#pragma once

#include <cstdint>

#include "library/run/clock_offset.h"

namespace cotime::run {

// A wait for a tick spins at its end. With less time than this to spare it would hardly sleep, and would
// starve the threads below it. So it sleeps in the kernel, as the program did.
constexpr std::int64_t kLeastSpare = 150'000;

struct Aim {
  Fix fix;
  std::int64_t time;  // On the program's clock.
  std::int64_t left;  // From the fix.
  bool on_tick;       // Else the kernel's clock says when it has come.

  enum class End : std::uint8_t {
    kOnTime,
    kLate,
    kUntrusted,
    kOffSchedule,
    kLost,  // The clock lost its trust or was disrupted, so the fix no longer holds.
    kSignal,
  };

  // Waits until `short_of` before it.
  [[nodiscard]] End approach(bool may_spin, std::int64_t short_of = 0) const;

  // For one of the first four ends. `tally` may be null.
  void arrive(End end, Tally* tally) const;
};

}  // namespace cotime::run
